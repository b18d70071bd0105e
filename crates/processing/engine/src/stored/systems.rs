//! Whether a job can be led to outside systems by new settings.
//!
//! Offsets mean something only in the log that gave them, and transactions only in the store that holds them. So an
//! address or a password may change, but never the system behind it.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_catalog::job::{Generation, JobState, ListSavepoints};

use super::{PATIENCE, Program, read, with_latest};
use crate::checkpoint::Manifest;
use crate::{Environment, Job, Sink};

const WRITING_PATIENCE: Duration = Duration::from_secs(10);

/// Which of a job's systems to ask. Only those whose settings change are, so that any other may be down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Systems {
    /// The inputs.
    pub sources: bool,
    /// The output stores.
    pub sinks: bool,
    /// The bucket.
    pub bucket: bool,
}

/// Fails unless the `systems` of `environment` are those of the latest checkpoint, and would do their work.
///
/// Gives the generation that completed that checkpoint, if there is one.
pub async fn check_systems(environment: &Environment, job: &Job, systems: Systems) -> Result<Option<Generation>> {
    let outline = Program::new(environment, job)?.dataflow.outline;
    if systems.bucket {
        environment.check_bucket().await?;
    }
    let latest = with_latest(environment, async |latest| {
        let Some((checkpoint, generation)) = latest else { return Ok((Manifest::default(), None)) };
        let manifest = read(environment, checkpoint).await?;
        if systems.bucket {
            check_objects(environment, &manifest).await?;
        }
        Ok((manifest, Some(generation)))
    });
    let (mut manifest, generation) = latest.await?;

    if systems.bucket {
        for (name, savepoint) in environment.meta.query(ListSavepoints).await {
            let Some(savepoint) = savepoint else { continue };
            let check = async { check_objects(environment, &read(environment, savepoint.checkpoint).await?).await };
            let checked = environment.host.timeout(PATIENCE, check).await.context("the bucket does not answer");
            checked
                .and_then(|it| it)
                .with_context(|| format!("cannot read the savepoint `{name}` from that bucket"))?;
        }
    }
    for (name, source) in outline.sources.iter().filter(|_| systems.sources) {
        let identity = source.identity().await.with_context(|| format!("cannot open the source `{name}`"))?;
        manifest.check_source(name, identity.as_ref())?;
    }
    for (name, sink) in outline.sinks.iter().filter(|_| systems.sinks) {
        let unfit = || format!("cannot write to the sink `{name}`");
        check_sink(&mut manifest, name, &**sink).await.with_context(unfit)?;
        check_fence(environment, &**sink).await.with_context(unfit)?;
    }
    if let Some(bucket) = environment.bucket.as_ref().filter(|_| systems.bucket) {
        let trial = [Bytes::from_static(b"a trial")];
        let written = environment.host.timeout(WRITING_PATIENCE, bucket.write_parts(&trial)).await.ok();
        written.with_context(|| bucket.problem().unwrap_or_else(|| "the bucket takes no object".to_owned()))?;
    }
    Ok(generation)
}

/// The catalog is asked second, since the job may be beginning a generation.
async fn check_fence(environment: &Environment, sink: &dyn Sink) -> Result<()> {
    let Some(fence) = sink.last_fence().await? else { return Ok(()) };
    let own = environment.meta.query(JobState).await.generation;
    ensure!(fence <= own, "a copy of this cluster has taken it over with {fence}, and the job is only at {own}");
    Ok(())
}

/// A copy of the bucket may lack some objects, or their ends.
async fn check_objects(environment: &Environment, manifest: &Manifest) -> Result<()> {
    environment.check_objects(manifest.ends()).await
}

/// Fails unless `job` has all that the latest checkpoint has in these `systems`. It would pass over what it lacks.
pub async fn check_stand_in(environment: &Environment, job: &Job, systems: Systems) -> Result<()> {
    let own = Program::new(environment, job)?.layout;
    let needed = with_latest(environment, async |latest| match latest {
        Some((checkpoint, _)) => Ok(read(environment, checkpoint).await?.layout),
        None => Ok(Default::default()),
    });
    let needed = needed.await?;
    let sources = needed.sources.difference(&own.sources).filter(|_| systems.sources);
    let tables = needed.tables.keys().filter(|name| !own.tables.contains_key(*name));
    let outputs = needed.sinks.difference(&own.sinks).chain(tables).filter(|_| systems.sinks);
    let Some(name) = sources.chain(outputs).next() else { return Ok(()) };
    bail!("this program cannot check for the job's, since it lacks `{name}`. Nothing was changed")
}

/// Fails unless `sink` would take the job's output, and has all that was ever committed under its `name`.
pub(super) async fn check_sink(manifest: &mut Manifest, name: &str, sink: &dyn Sink) -> Result<()> {
    manifest.admit_sink(name, sink)?;
    sink.check().await?;
    manifest.check_added_sink(name, sink).await?;
    let in_use = manifest.transactions.contains_key(name).then_some(manifest.epoch);
    let Some(latest) = in_use.or(manifest.former_sinks.get(name).copied()) else { return Ok(()) };
    sink.check_holds(latest, manifest.transactions.get(name).map_or(&[], Vec::as_slice)).await
}
