//! The durable steps: completing a checkpoint, committing it, and recovering from a crash in between.
//!
//! Completing is one command in the catalog, and from then on the checkpoint is the truth. Its transactions
//! are committed afterwards, by whichever coordinator gets that far. Every step can be repeated, and a
//! coordinator that has been replaced can only commit what was decided or abort what never can be.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use weir_catalog::extents;
use weir_catalog::incarnations::ListGaps;
use weir_catalog::job::{
    BeginGeneration, Checkpoint, CloseSinks, CompleteCheckpoint, Epoch, Generation, JobRelease, JobState, LastOpened,
    OpenSinks, Refusal, SinksToClose,
};
use weir_catalog::log::NarrowJobHold;
use weir_catalog::plan::AssignmentOf;
use weir_runtime::faults;
use weir_store::{Appender, AppenderOptions};

use super::inputs::Inputs;
use super::machine::Event;
use super::objects::Objects;
use crate::checkpoint::{Manifest, Offsets};
use crate::dataflow::Outline;
use crate::layout::Layout;
use crate::stored::misfit;
use crate::{Commit, Environment, Recovery, Sink, Skip};

/// For how long an upgrade waits for a sink that it drops, if it may leave that with transactions.
const CLOSING_PATIENCE: Duration = Duration::from_secs(15);

pub(super) struct Committer {
    environment: Environment,
    pub job: Outline,
    layout: Layout,
    pub inputs: Inputs,
    pub objects: Objects,
    /// They never go to a bucket, since nobody else would look whether they have reached the right server.
    manifests: Appender,
    /// Where the latest checkpoint takes the watermark.
    target: Cell<i64>,
}

impl Committer {
    pub fn new(environment: &Environment, (layout, job): (Layout, Outline)) -> Committer {
        let manifests = environment.store.appender(AppenderOptions::default());
        let inputs = Inputs::new(environment, &job);
        let (objects, target) = (Objects::new(environment), Cell::default());
        Committer { environment: environment.clone(), job, layout, inputs, objects, manifests, target }
    }

    /// Begins a generation, and leaves the sinks with exactly the output of the checkpoint that it starts from.
    pub async fn recover(&self) -> anyhow::Result<Event> {
        // One command fences and reads, so a decision that is still on its way is either seen here or refused.
        let (begun, ()) = futures::join!(self.environment.meta.execute(BeginGeneration), self.inputs.declare());
        let (generation, latest) = begun?;
        self.inputs.holdups.take();
        faults::crash_point("coordinator-after-new-generation");
        let reaches_bucket = self.objects.check_bucket().await?;
        let mut manifest = match latest {
            Some(checkpoint) => self.read(checkpoint, reaches_bucket).await?,
            None => Manifest::default(),
        };
        let gap = self.environment.meta.query(ListGaps).await.epochs.pop();
        manifest.jumps_to = gap.map(|gap| gap.next).filter(|&next| next > manifest.epoch);
        if manifest.jumps_to.is_some() {
            // The next sweep may delete what the former incarnation has written, and that may be all that is still whole.
            self.environment.check_objects(manifest.ends()).await.with_context(|| {
                format!("the bucket lacks state of {}: restore it to the same time as the cluster", manifest.epoch)
            })?;
        }
        self.objects.start_from(&manifest);
        self.environment.recall_brokers(&manifest.brokers);
        let dropped = self.check_fit(&manifest).await?;
        let closing = self.environment.meta.query(SinksToClose).await;
        if !closing.is_empty() {
            self.close_sinks(generation, &manifest, &closing).await?;
            // The new program has taken over, as this process is about to hear.
            return std::future::pending().await;
        }

        for (name, sink) in &self.job.sinks {
            manifest.admit_sink(name, &**sink)?;
            let settling = self.settle(name, &**sink, generation, &manifest);
            settling.await.with_context(|| format!("cannot open the sink `{name}`"))?;
            manifest.check_added_sink(name, &**sink).await.with_context(|| format!("cannot add the sink `{name}`"))?;
        }
        // Any of them may show that this cluster is only a copy, so none is taken over until all have been asked.
        for (name, sink) in &self.job.sinks {
            sink.fence(generation).await.with_context(|| format!("cannot open the sink `{name}`"))?;
        }
        faults::crash_point("coordinator-after-fence");
        if manifest.epoch > Epoch(0) && !faults::planted("recovery-aborts-decided-transactions") {
            self.commit(&manifest).await?;
        }
        faults::crash_point("coordinator-after-finishing-commits");
        for (name, sink) in &self.job.sinks {
            sink.abort_before(generation).await.with_context(|| format!("cannot clean up the sink `{name}`"))?;
        }
        faults::crash_point("coordinator-after-aborts");

        manifest.let_go(&self.layout);
        manifest.clock = manifest.clock.restaged(&manifest.layout.stages, &self.layout.stages);
        if faults::planted("upgrade-forgets-watermark") && !dropped.is_disjoint(&manifest.layout.sources) {
            manifest.clock = Default::default();
        }
        self.target.set(manifest.clock.target());
        self.open_sinks(generation, &mut manifest).await?;
        self.inputs.resume(generation, &mut manifest).await?;
        Ok(Event::Recovered(generation, Box::new(manifest)))
    }

    /// Fails if `sink` shows that `manifest` is not the job's newest checkpoint.
    async fn settle(
        &self,
        name: &str,
        sink: &dyn Sink,
        generation: Generation,
        manifest: &Manifest,
    ) -> anyhow::Result<()> {
        let Environment { meta, settings, .. } = &self.environment;
        let (last_opened, assignment, gaps) =
            futures::join!(meta.query(LastOpened), meta.query(AssignmentOf(meta.session())), meta.query(ListGaps));
        let planned: usize = assignment.places.values().copied().map(usize::from).sum();
        let workers = if planned == 0 { settings.workers } else { planned };
        let transactions = manifest.transactions.get(name).map_or(&[][..], Vec::as_slice);
        sink.settle(Recovery { generation, last_opened, epoch: manifest.epoch, transactions, workers, gaps: &gaps })
            .await
    }

    /// Tells the sinks which epochs they will never get, and the catalog which sinks will be written to.
    async fn open_sinks(&self, generation: Generation, manifest: &mut Manifest) -> anyhow::Result<()> {
        let through = Epoch(manifest.next_epoch().0 - 1);
        for (name, sink) in &self.job.sinks {
            let after = match manifest.transactions.contains_key(name) {
                true => manifest.epoch,
                false => manifest.former_sinks.remove(name).unwrap_or_default(),
            };
            if after < through && !faults::planted("added-sink-hears-of-no-gap") {
                let skipping = sink.skip(Skip { generation, after, through });
                skipping.await.with_context(|| format!("cannot add the sink `{name}`"))?;
            }
        }
        Ok(self.environment.meta.execute(OpenSinks(generation, self.layout.sinks.clone())).await?)
    }

    /// Leaves nothing unfinished in the sinks that an upgrade drops, and then lets the new program take over.
    async fn close_sinks(
        &self,
        generation: Generation,
        manifest: &Manifest,
        names: &BTreeSet<String>,
    ) -> anyhow::Result<()> {
        let Environment { host, meta, .. } = &self.environment;
        for (name, sink) in self.job.sinks.iter().filter(|(name, _)| names.contains(*name)) {
            let close = async {
                self.settle(name, &**sink, generation, manifest).await?;
                sink.fence(generation).await?;
                commit_to(name, &**sink, manifest).await?;
                sink.abort_before(generation).await
            };
            let waits = format!("the upgrade waits until the sink `{name}` is closed");
            if manifest.transactions.contains_key(name) || !meta.query(JobState).await.has_inherited_sinks() {
                close.await.context(waits)?;
                continue;
            }
            // It is owed no epoch, and has never worked in this program. Only a person can tell whether it ever will.
            let waiver = crate::Waiver::Transactions(name);
            if !meta.query(JobRelease).await.next.is_some_and(|next| waiver.is_in(&next.drops)) {
                let advice = format!("If this program cannot do that, upgrade again with `{}`", waiver.option());
                close.await.with_context(|| format!("{waits}. {advice}, and abort those by hand"))?;
            } else if !matches!(host.timeout(CLOSING_PATIENCE, close).await, Ok(Ok(()))) {
                tracing::warn!("the sink `{name}` may be left with pre-committed transactions: abort them by hand");
            }
        }
        faults::crash_point("upgrade-before-closing-sinks");
        Ok(meta.execute(CloseSinks(generation)).await?)
    }

    /// Lets the input forget what lies before the `offsets` of a complete checkpoint, and all of any dropped source.
    pub async fn release(&self, generation: Generation, offsets: &Offsets) {
        let own_log = async {
            // Narrowing ends the hold that an upgrade has promised, so the job's own must be back at a replay by then.
            let narrow =
                || self.environment.meta.execute(NarrowJobHold { generation, kept: self.inputs.held_topics() });
            if faults::planted("promise-ends-before-the-hold-is-back") {
                narrow().await;
            }
            let is_held = self.inputs.release(offsets, |source| source.held_topic().is_some()).await;
            if is_held && !faults::planted("dropped-source-keeps-its-hold") {
                narrow().await;
            }
        };
        futures::join!(own_log, self.inputs.release(offsets, |source| source.held_topic().is_none()));
    }

    /// Completes the checkpoint, and then commits it.
    pub async fn complete(&self, generation: Generation, mut manifest: Manifest) -> anyhow::Result<Event> {
        manifest.layout = self.layout.clone();
        manifest.brokers = self.environment.known_brokers();
        let host = &self.environment.host;
        let began = host.now();
        // The watermark must not move past the first records of a partition that had no say in it.
        if self.target.replace(manifest.clock.target()) < manifest.clock.target()
            && let Some(source) = self.inputs.grown(self.layout.timed_sources(), &manifest.offsets).await?
        {
            return Ok(Event::InputGrew(source));
        }
        faults::crash_point("coordinator-before-manifest");
        self.objects.follow_reads(&manifest);
        let _sign = self.objects.add_sign(&mut manifest);
        self.decide(generation, &manifest).await?;
        faults::crash_point("coordinator-after-decision");
        manifest.holdups.sort_by_key(|holdup| holdup.partition);
        self.inputs.holdups.replace(std::mem::take(&mut manifest.holdups));
        self.job.chart.stopped_views.replace(std::mem::take(&mut manifest.stopped_views));

        let decided = host.now();
        futures::join!(self.commit(&manifest), self.inputs.lift_former_guards()).0?;
        faults::crash_point("coordinator-after-commit");
        Ok(Event::Committed { decision: decided - began, commit: host.now() - decided })
    }

    /// Stores the manifest, and makes it the truth with one command.
    async fn decide(&self, generation: Generation, manifest: &Manifest) -> anyhow::Result<()> {
        let (host, sinks) = (&self.environment.host, &self.job.sinks);
        let is_committed_here = !sinks.is_empty() && sinks.values().all(|sink| sink.commits_in_catalog());
        loop {
            let began = host.now();
            let written = self.manifests.stage(manifest.encode(self.environment.meta.version())).await;
            let (epoch, bytes, took) = (manifest.epoch.0, written.span.length, host.now() - began);
            tracing::debug!(target: "phases", epoch, bytes, manifest_us = took.as_micros() as u64, "a manifest is written");
            let checkpoint = Checkpoint { epoch: manifest.epoch, manifest: written.span };
            if faults::planted("coordinator-commits-before-deciding") {
                self.commit(manifest).await?;
            }
            futures::try_join!(self.check_prepared(manifest), self.objects.check(manifest))?;
            faults::crash_point("coordinator-before-decision");
            let (extents, seen, answers) = (manifest.extents(), manifest.seen.clone(), Some(manifest.answers));
            let decision = CompleteCheckpoint {
                generation,
                checkpoint,
                extents,
                is_staged: true,
                seen,
                answers,
                is_committed_here,
            };
            match self.environment.meta.execute(decision).await {
                // The extent was sealed under this writer, as when one of its stores has gone.
                Err(Refusal::Extent(extents::Refusal::Unconfirmed(span))) => {
                    faults::reached("manifest-is-rewritten");
                    self.manifests.abandon(span.extent);
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    async fn check_prepared(&self, Manifest { epoch, transactions, .. }: &Manifest) -> anyhow::Result<()> {
        for (name, sink) in &self.job.sinks {
            let Some(transactions) = transactions.get(name) else { continue };
            let check = sink.check_prepared(transactions);
            check.await.with_context(|| format!("{epoch} is given up, since the sink `{name}` could not commit it"))?;
        }
        Ok(())
    }

    async fn commit(&self, manifest: &Manifest) -> anyhow::Result<()> {
        for (name, sink) in &self.job.sinks {
            commit_to(name, &**sink, manifest).await?;
        }
        Ok(())
    }

    async fn read(&self, checkpoint: Checkpoint, reaches_bucket: bool) -> anyhow::Result<Manifest> {
        let read = async {
            let manifest = Manifest::decode(&self.environment.depot().read(checkpoint.manifest).await?)?;
            // Workers may restore without a read. An older copy of the bucket lacks the newest object, if any.
            self.environment.check_objects(manifest.ends().pop_last().filter(|_| reaches_bucket)).await?;
            anyhow::Ok(manifest)
        };
        read.await.with_context(|| {
            format!("cannot read the checkpoint of {}, and will not fall back to an older one", checkpoint.epoch)
        })
    }

    /// Refuses a program that would misread the checkpoint, or silently drop part of it. Says what it may drop.
    async fn check_fit(&self, manifest: &Manifest) -> anyhow::Result<BTreeSet<String>> {
        let mut changes = manifest.admit(&self.layout, &BTreeSet::new());
        if changes.is_err() {
            changes = manifest.admit(&self.layout, &self.drops().await);
        }
        Ok(changes.with_context(|| misfit(manifest.epoch))?.dropped)
    }

    /// What the upgrade to this program has allowed it to lose.
    async fn drops(&self) -> BTreeSet<String> {
        self.environment.meta.query(JobRelease).await.program.map(|program| program.drops).unwrap_or_default()
    }
}

async fn commit_to(name: &str, sink: &dyn Sink, manifest: &Manifest) -> anyhow::Result<()> {
    let Manifest { epoch, offsets, transactions, .. } = manifest;
    let Some(transactions) = transactions.get(name) else { return Ok(()) };
    let commit = Commit { epoch: *epoch, transactions, offsets };
    sink.commit(commit).await.with_context(|| format!("cannot commit {epoch} to the sink `{name}`"))
}
