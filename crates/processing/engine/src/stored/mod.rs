//! What a tool can learn from a complete checkpoint, given the job's code.
//!
//! All of it reads immutable files in a session of its own, so the running job takes no part and never waits.

mod export;
mod lookup;
mod requests;
mod systems;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use weir_catalog::backups::{Closure, ReadClosure};
use weir_catalog::extents::ExtentId;
use weir_catalog::job::{Checkpoint, Epoch, Generation, LatestCheckpoint, ListSavepoints, Refusal};
use weir_catalog::log::DeclareInputs;
use weir_runtime::version::ClusterVersion;
use weir_state::{AddedFields, StateError, StateFailure};

pub use self::export::{Export, Origin};
pub use self::lookup::{Found, FoundEntry, FoundState, Lookup, look_up};
pub use self::requests::{
    change_settings, job_settings, keep_latest_checkpoint, settings, skip_lost, take_savepoint, upgrade, upgrade_on,
};
pub use self::systems::{Systems, check_stand_in, check_systems};
use crate::checkpoint::Manifest;
pub use crate::dataflow::Entry;
use crate::dataflow::{Context, Dataflow};
pub use crate::layout::Changes;
use crate::layout::Layout;
use crate::pipeline::held_topics;
use crate::protocol::WorkerIndex;
use crate::resuming::Resuming;
use crate::{Environment, Job, Waiver};

/// How long to read the latest checkpoint before asking whether it still is. Its files may be gone once it is not.
const PATIENCE: Duration = Duration::from_secs(10);
const ATTEMPTS: usize = 4;

/// A program can carry on from the latest checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fit {
    /// The generation that completed that checkpoint, if there is one.
    pub generation: Option<Generation>,
    /// How the program differs.
    pub changes: Changes,
    /// The names of its sinks.
    pub sinks: BTreeSet<String>,
    /// The topics that are held for the sources which the checkpoint lacks, or which it will read again.
    pub added_topics: BTreeSet<String>,
    /// That checkpoint's epoch. A program of an earlier release does not say.
    #[serde(default)]
    pub epoch: Option<Epoch>,
    /// What it needs of the log's topics. A first job's program of an earlier release does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inputs: Option<DeclareInputs>,
}

/// Fails unless `job` can carry on from the latest checkpoint, losing nothing but what it `drops`.
pub async fn check_fit(environment: &Environment, job: &Job, drops: &BTreeSet<String>) -> Result<Fit> {
    let program = Program::new(environment, job)?;
    let fit = with_latest(environment, async |latest| {
        let Some((checkpoint, generation)) = latest else { return Ok(Default::default()) };
        let manifest = read(environment, checkpoint).await?;
        let changes = manifest.admit(&program.layout, drops).with_context(|| misfit(checkpoint.epoch))?;
        let restored = program.restored_for_checks(environment, job, &manifest).await?;
        Ok((
            Fit { generation: Some(generation), epoch: Some(checkpoint.epoch), changes, ..Fit::default() },
            manifest,
            restored,
        ))
    });
    let (fit, mut manifest, restored) = fit.await?;
    let outline = &program.dataflow.outline;
    let mut added_topics = BTreeSet::new();
    let former = manifest.former_sources.iter().map(|(name, it)| (name.clone(), it.offsets.clone()));
    let offsets = crate::Offsets::from_iter(former.chain(manifest.offsets.clone()));
    for check in restored.upgrade_checks.values() {
        let checked = check(manifest.replays(&outline.sources), offsets.clone()).await;
        added_topics.extend(checked.context("nothing was changed")?);
    }
    for name in outline.sources.keys().filter(|name| manifest.offsets.contains_key(*name)) {
        ensure!(
            environment.meta.version() < ClusterVersion::THIRD || !Waiver::Compacted(name).is_in(drops),
            "nothing was changed: `{}` is only for a source that comes back. To go on without what a running one has \
             lost, run `weir skip-lost {name}`",
            Waiver::Compacted(name).option()
        );
    }
    let added = outline.sources.iter().filter(|(name, _)| !manifest.offsets.contains_key(*name));
    added_topics.extend(added.clone().flat_map(|(name, source)| held_topics(name, &**source)));
    let checks = added.map(async |(name, source)| {
        let resuming = Resuming { name, source: &**source, drops, skips_lost: false, held: &[] };
        let checked = resuming.check_addition_to(&manifest).await;
        checked.with_context(|| format!("Nothing was changed, since this program could not read the source `{name}`"))
    });
    futures::future::try_join_all(checks).await?;
    // A sink also remembers tables that no checkpoint names any more.
    for (name, sink) in &outline.sinks {
        let unfit = || format!("Nothing was changed, since this program could not write to the sink `{name}`");
        systems::check_sink(&mut manifest, name, &**sink).await.with_context(unfit)?;
    }
    let inputs = Some(outline.declaration(Default::default()));
    Ok(Fit { sinks: program.layout.sinks, added_topics, inputs, ..fit })
}

pub(crate) fn misfit(epoch: Epoch) -> String {
    format!("this program cannot carry on from the checkpoint of {epoch}")
}

/// The job's code, which alone knows the types of its state.
struct Program {
    dataflow: Dataflow,
    layout: Layout,
}

impl Program {
    fn new(environment: &Environment, job: &Job) -> Result<Program> {
        let dataflow = job.instantiate(&Context::new(environment, WorkerIndex(0), crate::Owners::equal(1)))?;
        Ok(Program { layout: dataflow.layout_with_leeway(environment), dataflow })
    }

    /// Another instance of `job`, with the states that its checks of an upgrade read.
    async fn restored_for_checks(&self, environment: &Environment, job: &Job, manifest: &Manifest) -> Result<Dataflow> {
        if self.dataflow.upgrade_checks.is_empty() {
            return Ok(Dataflow::default());
        }
        let context = Context::new(environment, WorkerIndex(0), crate::Owners::equal(1));
        context.identities.replace(manifest.identities.clone());
        let dataflow = job.instantiate(&context)?;
        for name in dataflow.upgrade_checks.keys() {
            let parts = manifest.state.iter().filter(|part| part.name == *name);
            let (state, descriptions) = (&dataflow.states[name], parts.map(|part| part.description.clone()).collect());
            match self.added_fields(manifest, name) {
                added if added.is_empty() => state.restore(descriptions, 0).await?,
                added => state.restore_with_added_fields(descriptions, 0, &added).await?,
            }
        }
        Ok(dataflow)
    }

    /// The fields of its state `name` that the values in `manifest` lack.
    fn added_fields(&self, manifest: &Manifest, name: &str) -> AddedFields {
        manifest.layout.added_fields(&self.layout, name)
    }

    /// Fails unless it can read what `manifest` has of the state `name`.
    fn check_reads(&self, manifest: &Manifest, name: &str) -> Result<()> {
        let epoch = manifest.epoch;
        let is_known = self.dataflow.states.contains_key(name);
        anyhow::ensure!(is_known, "{epoch} holds `{name}`, which this program lacks: use the program that took it");
        manifest.layout.check_state(&self.layout, name).with_context(|| format!("this program cannot read {epoch}"))
    }
}

/// Runs `work` on the latest checkpoint, and again on a newer one if that may be why it failed.
async fn with_latest<T>(
    Environment { host, meta, .. }: &Environment,
    work: impl AsyncFn(Option<(Checkpoint, Generation)>) -> Result<T>,
) -> Result<T> {
    let mut latest = meta.query(LatestCheckpoint).await;
    for _ in 0..ATTEMPTS {
        let error = match host.timeout(PATIENCE, work(latest)).await {
            Ok(Ok(done)) => return Ok(done),
            Ok(Err(error)) => Some(error),
            Err(_) => None,
        };
        let before = std::mem::replace(&mut latest, meta.query(LatestCheckpoint).await);
        let is_of_files = |error: &anyhow::Error| error.is::<StateError>() || error.is::<StateFailure>();
        if let Some(error) = error.filter(|error| before == latest || !is_of_files(error)) {
            return Err(error);
        }
    }
    bail!("the latest checkpoint cannot be read just now: see `weir status`")
}

/// A copy's newest state and input may be older than what the original has shown. This waits until that is known.
pub async fn refuse_copy(meta: &weir_meta::Meta) -> Result<()> {
    Ok(meta.query(ReadClosure).await.filter(|closure| !matches!(closure, Closure::Final(_))).map_or(Ok(()), Err)?)
}

async fn read_savepoint(environment: &Environment, name: &str) -> Result<Manifest> {
    let savepoint = environment.meta.query(ListSavepoints).await.remove(name);
    let savepoint = savepoint.ok_or_else(|| Refusal::NoSuchSavepoint(name.to_owned()))?;
    let savepoint = savepoint.with_context(|| format!("the savepoint `{name}` still waits for a checkpoint"))?;
    read(environment, savepoint.checkpoint).await
}

/// The extents that the checkpoint with this `manifest` needs, each with the end of the last bytes that it needs there.
pub fn needed_ends(manifest: &[u8]) -> Result<impl Iterator<Item = (ExtentId, u64)> + use<>> {
    Ok(Manifest::decode(manifest)?.ends().into_iter())
}

async fn read(environment: &Environment, checkpoint: Checkpoint) -> Result<Manifest> {
    Manifest::decode(&environment.depot().read(checkpoint.manifest).await?)
}
