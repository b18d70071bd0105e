//! Starting a job from state that was built outside it.
//!
//! Give [`main_with_import`](crate::main_with_import) a function that fills the job's state from files, and start
//! the job with `weir up --dir D --job PATH --import FILE…`. The function runs on several threads at once, each time
//! for one share of the keys:
//!
//! ```no_run
//! # fn word_count(_: &weir::Pipeline) {}
//! use weir::import::Import;
//!
//! async fn old_counts(import: &Import, files: &[std::path::PathBuf]) -> weir::Result<()> {
//!     let mut counts = import.state::<String, i64>("count/counts")?;
//!     weir::import::read_lines(import, files, |line| {
//!         let (word, count) = line.split_once(' ').ok_or(weir::Error::msg("write a word and its count"))?;
//!         if import.owns(&word.to_owned()) {
//!             counts.insert(word.to_owned(), count.parse()?);
//!         }
//!         Ok(())
//!     })
//!     .await
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     weir::main_with_import(word_count, old_counts)
//! }
//! ```
//!
//! For CSV, use [`read_rows`].
//!
//! The job starts only once all of it has succeeded. An import that fails or is interrupted can be run again.
//! With `weir import --part I/N`, several computers share the work, and the function needs no change.

mod csv;
mod lines;
mod progress;

use std::num::NonZero;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};
use weir_catalog::TokenRange;
use weir_catalog::job::{DiscardParts, ImportProgress, JobRelease};
pub use weir_catalog::job::{ImportPart, ImportPlan};
use weir_engine::import::{BuiltShare, announce, build_share, join_parts, publish, shares_of, stage};
pub use weir_engine::import::{Consent, Import, ImportedArchive, ImportedState};
use weir_engine::{Environment, Job, Pipeline};
use weir_meta::Meta;
use weir_runtime::Host;

pub use self::csv::Csv;
pub use self::lines::{read_lines, read_rows, require_rows};
use self::progress::Progress;
use crate::Launch;
use crate::program::{Image, OWN_IMAGE};

/// More would mostly wait for the stores.
const MOST_THREADS_BY_DEFAULT: usize = 8;
/// As much as a worker has, so that any value which it has saved can be saved again.
const STACK_BYTES: usize = 8 << 20;
const JOINING_PATIENCE: Duration = Duration::from_secs(30);
const LEAVING_PATIENCE: Duration = Duration::from_secs(3);

/// How much of an import a computer does, and with how many threads.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Options {
    /// By default one a core, and at most 8.
    pub threads: Option<NonZero<usize>>,
    /// By default all of it.
    pub part: Option<ImportPart>,
}

/// Builds the first state of the job that `lay_out` describes with `fill`, and lets the job start from it.
///
/// `launch` has the identity of a tool. This blocks, and shows its progress on standard error.
/// It fails unless this process runs the job's program.
pub fn run(
    launch: &Launch,
    Options { threads, part }: Options,
    lay_out: impl Fn(&Pipeline) + Clone + Sync + 'static,
    fill: impl AsyncFn(&Import) -> Result<()> + Sync,
) -> Result<()> {
    let (image, mut launch) = (Image::read(OWN_IMAGE.as_ref())?, launch.clone());
    launch.program.digest = Some(image.digest().to_owned());
    let launch = &launch;
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let shares = threads.map_or(cores.min(MOST_THREADS_BY_DEFAULT), NonZero::get);
    anyhow::ensure!(shares <= 1024, "an import can use at most 1,024 threads");
    let shares = shares.min(TokenRange::KEY_GROUPS / part.map_or(1, |part| part.plan.parts.max(1) as usize));
    let (progress, (results, mut built)) = (Progress::new(shares), mpsc::channel(shares));
    let builder = &Builder { launch, progress: &progress, lay_out, fill };
    std::thread::scope(|scope| {
        in_session(launch, async |environment| {
            if let Some(program) = environment.meta.query(JobRelease).await.program {
                image.vouched_by(&program).context("nothing was imported, since the job runs another program")?;
            }
            announce(environment, part).await?;
            // Only now can the bucket no longer be changed.
            let environment = &launch.environment(&environment.host, environment.meta.clone()).await;
            environment.check_bucket().await?;
            // Dropping the senders tells the threads to let go of what they wrote, or to stop writing it.
            let (_endings, ended): (Vec<_>, Vec<_>) = (0..shares).map(|_| oneshot::channel()).unzip();
            for (thread, (share, ended)) in shares_of(part, shares).zip(ended).enumerate() {
                let results = results.clone();
                let build = move || builder.build_and_hold(thread, share, &results, ended);
                std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, build)?;
            }
            let all = progress.show_during(&environment.host, gather(&mut built, shares)).await;
            match part {
                Some(part) => hand_in(environment, part, all.context("this part was not imported")?).await,
                None => {
                    Ok(publish(environment, all.context("nothing was imported, and the job has not started")?).await?)
                }
            }
        })
    })
}

/// Forgets the parts of an unfinished import, so that another can be made, and says so on standard error.
pub fn discard_parts(launch: &Launch) -> Result<()> {
    in_session(launch, async |environment| {
        eprintln!("Discarded {} parts.", environment.meta.execute(DiscardParts).await?);
        Ok(())
    })
}

async fn hand_in(environment: &Environment, part: ImportPart, shares: Vec<BuiltShare>) -> Result<()> {
    stage(environment, part, shares).await?;
    match join_parts(environment).await? {
        ImportProgress::Over => eprintln!("All parts are in, and the job can start."),
        ImportProgress::Staged(parts) if parts.plan == part.plan => eprintln!("{parts}."),
        _ => anyhow::bail!("somebody has just discarded this part"),
    }
    Ok(())
}

/// What all of an import's threads have in common.
struct Builder<'a, LayOut, Fill> {
    launch: &'a Launch,
    progress: &'a Progress,
    lay_out: LayOut,
    fill: Fill,
}

impl<LayOut: Fn(&Pipeline) + Clone + 'static, Fill: AsyncFn(&Import) -> Result<()>> Builder<'_, LayOut, Fill> {
    fn build_and_hold(
        &self,
        thread: usize,
        share: (usize, usize),
        results: &mpsc::Sender<Result<BuiltShare>>,
        ended: oneshot::Receiver<()>,
    ) {
        // After the first failure, nobody listens.
        let send = |result| _ = results.try_send(result);
        let build = async |environment: &Environment| {
            let (job, progress) = (Job::new(self.lay_out.clone()), self.progress.reporter(thread));
            let (built, _holds) = build_share(environment, &job, share, progress, &self.fill).await?;
            send(Ok(built));
            std::future::pending().await
        };
        let outcome = in_session(self.launch, async |environment| {
            tokio::select! {
                biased;
                _ = ended => Ok(()),
                failure = build(environment) => failure,
            }
        });
        outcome.unwrap_or_else(|error| send(Err(error)));
    }
}

async fn gather(built: &mut mpsc::Receiver<Result<BuiltShare>>, shares: usize) -> Result<Vec<BuiltShare>> {
    let mut all = Vec::new();
    while all.len() < shares {
        all.push(built.recv().await.context("the import's threads have stopped")??);
    }
    Ok(all)
}

/// Runs `work` on this thread, in a session of its own. Leaving it frees whatever was written and not published.
pub(crate) fn in_session<T>(launch: &Launch, work: impl AsyncFnOnce(&Environment) -> Result<T>) -> Result<T> {
    launch.on_host(async |host: Host| {
        let joining = async { launch.environment(&host, Meta::join(&host, launch.identity.clone()).await).await };
        let joining = host.timeout(JOINING_PATIENCE, joining);
        let environment = joining.await.context("cannot reach the cluster: see `weir status`")?;
        let meta = environment.meta.clone();
        let outcome = tokio::select! {
            biased;
            outcome = AssertUnwindSafe(work(&environment)).catch_unwind() => {
                outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("the job's code panicked")))
            }
            ended = meta.ended() => Err(ended).context("lost touch with the cluster: run this again"),
        };
        let _ = host.timeout(LEAVING_PATIENCE, meta.leave()).await;
        outcome
    })
}
