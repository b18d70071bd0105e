//! The four things that `weir backup` does, each made of [passes](crate::pass).

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use weir_catalog::backups::{CloseCluster, Closure, ReadClosure, ReopenCluster, SpareExtents};
use weir_catalog::job::Program;
use weir_catalog::plan::Plan;
use weir_meta::{Ended, Identity, Meta};
use weir_runtime::Host;
use weir_runtime::faults::crash_point;
use weir_state::Objects;

use crate::claims::REOPENED;
use crate::listing::Claim;
use crate::pass::Passes;
use crate::{Circumstances, Keep, Pass, Place, Refused};

/// How often a pass begins, when following.
pub(crate) const PERIOD: Duration = Duration::from_secs(10);
const JOINING_PATIENCE: Duration = Duration::from_secs(15);
/// Long enough for the voters to notice that a backup was killed.
const SHORT_WAIT: Duration = Duration::from_secs(3);
/// A final backup catches up in at most so many passes before it closes the cluster.
const MOST_OPEN_PASSES: usize = 5;

/// The cluster that is backed up, and how to reach what its stores do not have.
#[async_trait(?Send)]
pub trait Origin {
    /// That of a tool.
    fn identity(&self) -> Identity;

    /// The same, from whatever may have learnt of new voters since.
    async fn find_again(&self) -> Identity {
        self.identity()
    }

    /// How it runs.
    fn circumstances(&self) -> Circumstances;

    /// The bucket that the settings in `plan` name.
    fn bucket(&self, plan: &Plan) -> Option<Rc<dyn Objects>>;

    /// The file of `program`, from any of the machines in `plan`. The caller verifies it.
    async fn program(&self, plan: &Plan, program: &Program) -> Result<Bytes>;
}

/// Backs one cluster up to one place. Every call may be interrupted, and made again.
pub struct Copier {
    pub(crate) host: Host,
    pub(crate) origin: Box<dyn Origin>,
    pub(crate) place: Place,
    /// Without it, the place keeps to the schedule that it has.
    pub(crate) keep: Option<Keep>,
    /// With the voters that the last session knew.
    last_known: RefCell<Option<Identity>>,
}

impl Copier {
    /// Does nothing yet.
    pub fn new(origin: impl Origin + 'static, place: Place) -> Copier {
        Copier { host: place.host.clone(), origin: Box::new(origin), place, keep: None, last_known: RefCell::default() }
    }

    /// Has its passes change which older moments the place keeps.
    pub fn keeping(self, keep: Option<Keep>) -> Copier {
        Copier { keep, ..self }
    }

    /// Copies what the place lacks.
    pub async fn once(&self) -> Result<Pass> {
        self.in_session(async |passes| passes.next().await).await
    }

    /// Does that again and again, and tells of each pass. Once it has begun, it waits out whatever failure may pass.
    pub async fn follow(&self, mut tell: impl FnMut(Pass)) -> anyhow::Error {
        let mut has_begun = false;
        loop {
            let following = self.in_session(async |passes| -> Result<Infallible> {
                has_begun = true;
                loop {
                    let rest = self.host.sleep(PERIOD);
                    tell(passes.next().await?);
                    rest.await;
                }
            });
            let Err(error) = following.await;
            if !has_begun || error.is::<Refused>() {
                return error;
            }
            // A command shows no message below this level.
            tracing::error!("the backup is falling behind, and will try again: {error:#}");
            self.host.sleep(SHORT_WAIT).await;
        }
    }

    /// Catches up, closes the cluster, and copies the rest. So writes wait only for that last pass.
    pub async fn close_and_copy(&self, mut tell: impl FnMut(&Pass)) -> Result<Pass> {
        self.in_session(async |passes| {
            let closure = passes.ask(passes.meta.query(ReadClosure)).await?;
            let is_here = matches!(&closure, Some(Closure::Final(it)) if self.place.is_that_of(it, &passes.listing));
            if let Some(closure) = closure.filter(|_| !is_here) {
                bail!("nothing was changed: {closure}");
            }
            for _ in 0..MOST_OPEN_PASSES {
                let pass = passes.next().await?;
                tell(&pass);
                if pass.took < PERIOD {
                    break;
                }
            }
            let place = passes.listing.labels().next().expect("a pass labels its place").place;
            let location = self.place.location();
            let identity = self.place.identity(&location, &passes.listing);
            passes.ask(passes.meta.execute(CloseCluster { place, location, identity })).await??;
            crash_point("backup-after-closing");
            passes.next().await.context("the cluster is closed, and its backup is not final yet: run this again")
        })
        .await
    }

    /// Opens the cluster again, unless its final backup has been restored. Says whether it was closed.
    pub async fn reopen(&self) -> Result<bool> {
        self.in_session(async |passes| {
            let Some(closure) = passes.ask(passes.meta.query(ReadClosure)).await? else { return Ok(false) };
            let location = self.place.location();
            let way_out = "Nothing was changed. If no cluster that was restored from it is in use, stop this one and \
                           run `weir reincarnate`: it then opens, and its offsets and epochs jump";
            let Closure::Final(closing) = closure else { bail!("nothing was changed: {closure}") };
            ensure!(
                self.place.is_that_of(&closing, &passes.listing),
                "the final backup is in {}, and {location} holds another or a copy. {way_out}",
                closing.location
            );
            let claim = Claim { closing: closing.number, successor: REOPENED, part: 0 };
            ensure!(claim.make(&self.place).await?, "the final backup in {location} has been restored. {way_out}");
            crash_point("backup-before-reopening");
            passes.ask(passes.meta.execute(ReopenCluster(closing.number))).await.map(|()| true)
        })
        .await
    }

    /// Votes may have moved during the last session, and also while the cluster was out of reach.
    async fn join(&self) -> Option<Meta> {
        let join = async |identity| self.host.timeout(JOINING_PATIENCE, Meta::join(&self.host, identity)).await.ok();
        let Some(last_known) = self.last_known.borrow().clone() else { return join(self.origin.identity()).await };
        match join(last_known).await {
            None => join(self.origin.find_again().await).await,
            joined => joined,
        }
    }

    /// Does `work` as the cluster's one backup. The end of the session lets go of all that was spared.
    async fn in_session<T>(&self, work: impl AsyncFnOnce(&mut Passes) -> Result<T>) -> Result<T> {
        let meta = self.join().await.context("cannot reach the cluster: see `weir status`")?;
        let working = async {
            let mut passes = Passes::begin(self, meta.clone()).await?;
            let gives_up_at = self.host.now() + SHORT_WAIT;
            while let Err(refusal) = passes.ask(meta.execute(SpareExtents::Nothing)).await? {
                ensure!(self.host.now() < gives_up_at, "nothing was changed: {refusal}");
                self.host.sleep(SHORT_WAIT / 10).await;
            }
            work(&mut passes).await
        };
        let outcome = tokio::select! {
            biased;
            ended = meta.ended() => match ended {
                Ended::Expired(_) => Err(anyhow!(ended)),
                Ended::Rewound(rewound) if rewound.is_given_up => {
                    Err(anyhow!(Refused("the cluster has been restored, so it needs a new backup".to_owned())))
                }
                _ => Err(anyhow!(Refused(ended.to_string()))),
            },
            outcome = working => outcome,
        };
        let (voters, membership) = (meta.voters().addresses(), (*meta.voters().membership()).clone());
        self.last_known.replace(Some(Identity { voters, membership, ..meta.identity().clone() }));
        _ = self.host.timeout(SHORT_WAIT, meta.leave()).await;
        outcome
    }
}
