//! The coordinator's dealings with the sources.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use weir_catalog::incarnations::LogGap;
use weir_catalog::job::{ExcusedSources, Generation, JobRelease, NoteLost, ReleaseId};
use weir_catalog::log::{DeclareInputs, ReadHeldInputs, Survey};
use weir_meta::Meta;
use weir_runtime::Host;
use weir_runtime::version::ClusterVersion;

use super::machine::Event;
use crate::checkpoint::{Manifest, Offsets};
use crate::dataflow::Outline;
use crate::pipeline::held_topics;
use crate::report::Holdup;
use crate::resuming::Resuming;
use crate::{Environment, Partitions};

/// The sources are asked for new partitions twice in an interval, within these limits.
const SHORTEST_WATCH_PERIOD: Duration = Duration::from_millis(50);
const WATCH_PERIOD: Duration = Duration::from_secs(5);
/// A checkpoint that moves the watermark is given up if it has not heard of them after so long. That doubles
/// while it recurs, so a source that is only slow gets enough in the end.
const GROWTH_PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Inputs {
    host: Host,
    meta: Meta,
    /// Until the log goes by it alone.
    declaration: RefCell<Option<DeclareInputs>>,
    needs_order: bool,
    /// Those of the last checkpoint that this process has completed.
    pub holdups: RefCell<Vec<Holdup>>,
    sources: BTreeMap<String, Rc<dyn Partitions>>,
    /// The partitions that were found while the job ran. Recovery takes them from here, and so waits for no source.
    added: RefCell<Offsets>,
    /// Where the last recovery has resumed the sources.
    resumed: RefCell<Option<Offsets>>,
    growth_patience: Cell<Duration>,
}

impl Inputs {
    pub fn new(Environment { host, meta, settings, .. }: &Environment, job: &Outline) -> Inputs {
        Inputs {
            host: host.clone(),
            meta: meta.clone(),
            declaration: Some(job.declaration(settings.program.release)).into(),
            holdups: RefCell::default(),
            needs_order: job.needs_order,
            sources: job.sources.clone(),
            added: RefCell::default(),
            resumed: RefCell::default(),
            growth_patience: GROWTH_PATIENCE.into(),
        }
    }

    /// Tells the log which topics the job reads and what it tolerates there. No source may be started before that.
    ///
    /// The log also goes on refusing what it has refused for earlier programs.
    pub async fn declare(&self) {
        let Some(own) = self.declaration.borrow().clone() else { return };
        if self.needs_order {
            self.meta.execute(weir_catalog::log::KeepOrder).await;
        }
        let guarded = own.keeping_guards_of(self.meta.job(), &self.meta.query(Survey).await.0.rules);
        let is_final = guarded.topics == own.topics;
        self.meta.execute(guarded).await;
        self.declaration.borrow_mut().take_if(|_| is_final);
    }

    /// Ends what the log refuses only for earlier programs. This one must have completed a checkpoint.
    pub async fn lift_former_guards(&self) {
        let declaration = self.declaration.borrow().clone();
        if let Some(declaration) = declaration {
            self.meta.execute(declaration).await;
            self.declaration.take();
        }
    }

    /// Adds to `checkpoint` the sources and partitions that it lacks. Refuses an input that is not the one it has read,
    /// and one that comes back as another or with a gap, unless the upgrade drops that.
    ///
    /// From cluster version 3, the catalog hears which records the `generation` skips.
    pub async fn resume(&self, generation: Generation, checkpoint: &mut Manifest) -> anyhow::Result<()> {
        let lists_losses = self.meta.version() >= ClusterVersion::THIRD;
        let excused = if lists_losses { self.meta.query(ExcusedSources).await } else { BTreeSet::new() };
        let may_have_stopped = !self.meta.job().is_first() && self.meta.version() >= ClusterVersion::FOURTH;
        let held = if may_have_stopped { self.meta.query(ReadHeldInputs).await } else { BTreeMap::new() };
        let mut gaps = Vec::new();
        let drops = checkpoint.spend_drops(self.meta.query(JobRelease).await.program);
        for (name, source) in &self.sources {
            match checkpoint.offsets.get_mut(name) {
                Some(offsets) => {
                    for (&partition, &beginning) in self.added.borrow().get(name).into_iter().flatten() {
                        offsets.entry(partition).or_insert(beginning);
                    }
                }
                None => _ = self.added.borrow_mut().remove(name),
            }
            let held = held_topics(name, &**source).find_map(|topic| held.get(&topic)).map_or(&[][..], |it| it);
            let resuming =
                Resuming { name, source: &**source, drops: &drops, skips_lost: excused.contains(name), held };
            gaps.extend(resuming.enter_in(checkpoint).await?.into_iter().map(|(partition, lost)| LogGap {
                topic: name.clone(),
                partition: partition as i32,
                first_offset: lost.start,
                next_offset: lost.end,
                ..LogGap::default()
            }));
        }
        if lists_losses && !gaps.is_empty() {
            self.meta.execute(NoteLost(generation, gaps)).await?;
        }
        self.resumed.replace(Some(checkpoint.offsets.clone()));
        Ok(())
    }

    /// Waits until a source has partitions beside `known`, or fails.
    pub async fn watch(&self, known: &Offsets, interval: impl Fn() -> Duration) -> Event {
        loop {
            for (name, source) in &self.sources {
                match source.added(&known[name]).await {
                    Ok(added) if added.is_empty() => {}
                    Ok(added) => {
                        self.added.borrow_mut().entry(name.clone()).or_default().extend(added);
                        return Event::InputGrew(name.clone());
                    }
                    Err(error) => return Event::Obstructed(format!("cannot look at the source `{name}`: {error:#}")),
                }
            }
            self.host.sleep((interval() / 2).clamp(SHORTEST_WATCH_PERIOD, WATCH_PERIOD)).await;
        }
    }

    /// The first of the sources called `names` that has partitions beside `known`. Fails unless each of them says.
    pub async fn grown<'a>(
        &self,
        names: impl Iterator<Item = &'a String>,
        known: &Offsets,
    ) -> anyhow::Result<Option<String>> {
        let (began, patience) = (self.host.now(), self.growth_patience.get());
        let ask = async |name: &String| {
            let Some((source, known)) = self.sources.get(name).zip(known.get(name)) else { return Ok(None) };
            let answer = self.host.timeout(patience, source.surely_added(known)).await;
            let answer = answer.inspect_err(|_| self.growth_patience.set(patience * 2));
            let added = answer.unwrap_or_else(|_| Err(anyhow::anyhow!("it does not answer"))).with_context(|| {
                format!("the watermark waits until the source `{name}` says whether it has new partitions")
            })?;
            if added.is_empty() {
                return Ok(None);
            }
            self.added.borrow_mut().entry(name.clone()).or_default().extend(added);
            anyhow::Ok(Some(name.clone()))
        };
        let grown = futures::future::try_join_all(names.map(ask)).await?;
        self.growth_patience.set(GROWTH_PATIENCE.max(2 * (self.host.now() - began)));
        Ok(grown.into_iter().flatten().next())
    }

    /// Where the `known` partitions end, for the sources that can tell.
    pub async fn ends(&self, known: &Offsets) -> anyhow::Result<Offsets> {
        let sources = self.sources.iter().filter_map(|(name, source)| Some((name, source, known.get(name)?)));
        let asked = sources.map(async |(name, source, known)| anyhow::Ok((name.clone(), source.ends(known).await?)));
        Ok(futures::future::try_join_all(asked).await?.into_iter().collect())
    }

    /// Like [`Inputs::ends`], but it misses no partition that has a record.
    pub async fn all_ends(&self) -> anyhow::Result<Offsets> {
        let mut known = self.resumed.borrow().clone().context("the job has yet to start")?;
        for (name, source) in &self.sources {
            let known = known.entry(name.clone()).or_default();
            known.extend(source.surely_added(known).await?);
        }
        self.ends(&known).await
    }

    /// Makes the sources keep all that they have, in new partitions too, for a job that cannot start yet.
    pub async fn keep_holding(&self) -> Infallible {
        self.declare().await;
        loop {
            for (name, source) in &self.sources {
                if let Err(error) = source.start().await {
                    tracing::warn!("the source `{name}` may drop records before the job starts: {error:#}");
                }
            }
            self.host.sleep(WATCH_PERIOD).await;
        }
    }

    /// Every name under which a source may hold a topic of Weir's own log.
    pub fn held_topics(&self) -> BTreeSet<String> {
        self.sources.iter().flat_map(|(name, source)| held_topics(name, &**source)).collect()
    }

    /// The offsets from which a job that goes on from `checkpoint` reads.
    pub fn needed_by(&self, checkpoint: &Manifest) -> Offsets {
        checkpoint.needed_offsets(&self.sources)
    }

    /// Lets the `chosen` sources forget what lies before `offsets`, which must be those of a complete checkpoint.
    /// Says whether all of them have heard.
    pub async fn release(&self, offsets: &Offsets, chosen: fn(&dyn Partitions) -> bool) -> bool {
        let mut have_heard = true;
        for (name, source) in self.sources.iter().filter(|(_, source)| chosen(&***source)) {
            if let Some(offsets) = offsets.get(name)
                && let Err(error) = source.release(offsets).await
            {
                tracing::warn!("the source `{name}` has not heard how far the job has got: {error:#}");
                have_heard = false;
            }
        }
        have_heard
    }
}

impl Outline {
    /// What the job, as this `release`, needs of the log's topics.
    pub(crate) fn declaration(&self, release: ReleaseId) -> DeclareInputs {
        let topics = self.sources.iter().flat_map(|(name, source)| {
            held_topics(name, &**source).map(|topic| (topic, self.tolerated.get(name).cloned().unwrap_or_default()))
        });
        let lasting = self.lasting.iter().filter_map(|name| self.sources.get(name)?.held_topic()).collect();
        DeclareInputs { release, topics: topics.collect(), lasting }
    }
}
