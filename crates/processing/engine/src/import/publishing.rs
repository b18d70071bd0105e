//! From built shares to the checkpoint of epoch 0.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use weir_catalog::job::{
    BeginImport, ImportCheckpoint, ImportPart, ImportProgress, ImportState, Refusal, StagePart, StagedParts,
};
use weir_runtime::faults;
use weir_store::{AppenderOptions, Written};

use super::BuiltShare;
use crate::Environment;
use crate::checkpoint::Manifest;

const JOINING_RETRY: Duration = Duration::from_secs(5);

/// Keeps the job waiting for `part`, or else for an import in one piece, for as long as this session lives.
///
/// Fails if that would be refused, to save building it. From then on, the bucket cannot be changed.
pub async fn announce(environment: &Environment, part: Option<ImportPart>) -> Result<(), Refusal> {
    environment.meta.execute(BeginImport(part.map(|part| part.plan))).await
}

/// Makes all of an import's `shares` the state that the job starts from.
pub async fn publish(environment: &Environment, shares: impl IntoIterator<Item = BuiltShare>) -> Result<(), Refusal> {
    let manifest = manifest_of(shares);
    let written = write(environment, &manifest).await;
    faults::crash_point("import-before-publishing");
    let command = ImportCheckpoint { manifest: written.span, extents: manifest.extents(), joins: None };
    environment.meta.execute(command).await?;
    faults::crash_point("import-after-publishing");
    Ok(())
}

/// Has the catalog keep `shares`, which make up `part`, until the other parts are in.
pub async fn stage(
    environment: &Environment,
    part: ImportPart,
    shares: impl IntoIterator<Item = BuiltShare>,
) -> Result<(), Refusal> {
    let manifest = manifest_of(shares);
    let written = write(environment, &manifest).await;
    faults::crash_point("import-part-before-staging");
    environment.meta.execute(StagePart { part, manifest: written.span, extents: manifest.extents() }).await?;
    faults::crash_point("import-part-after-staging");
    Ok(())
}

/// Makes the staged parts the state that the job starts from, if all are in. Says how the import then stands.
///
/// Any number of processes may do this at once, and parts may be replaced meanwhile.
pub async fn join_parts(environment: &Environment) -> Result<ImportProgress> {
    let mut progress = environment.meta.query(ImportState).await;
    while let ImportProgress::Staged(parts) = &progress
        && parts.is_complete()
    {
        let outcome = join(environment, parts).await;
        let since = environment.meta.query(ImportState).await;
        // Otherwise somebody else got in between, which explains any failure.
        if since == progress {
            outcome?;
        }
        progress = since;
    }
    Ok(progress)
}

/// Waits until the job has its first state. The tool that staged the last part may have died before joining them.
pub(crate) async fn await_import(environment: &Environment) {
    loop {
        match join_parts(environment).await {
            Ok(ImportProgress::Over) => return,
            Ok(progress) => _ = environment.meta.watch(ImportState, &progress).await,
            Err(error) => {
                tracing::warn!("cannot join the parts of the import: {error:#}");
                environment.host.sleep(JOINING_RETRY).await;
            }
        }
    }
}

async fn join(environment: &Environment, parts: &StagedParts) -> Result<()> {
    let reads = parts.manifests.iter().map(async |(index, span)| {
        let read = async { Manifest::decode(&environment.depot().read(*span).await?) };
        read.await.with_context(|| format!("part {index} cannot be read, so run it again"))
    });
    let built = try_join_all(reads).await?;
    let is_alike = built.windows(2).all(|pair| pair[0].layout == pair[1].layout);
    anyhow::ensure!(is_alike, "the parts were built by programs with different state, so run them again with one");
    let manifest = manifest_of(built.into_iter().map(BuiltShare));
    environment.check_objects(manifest.ends()).await.context("a part's state is not in the bucket, so run it again")?;
    let written = write(environment, &manifest).await;
    faults::crash_point("import-parts-before-joining");
    let command = ImportCheckpoint { manifest: written.span, extents: manifest.extents(), joins: Some(parts.clone()) };
    environment.meta.execute(command).await?;
    faults::crash_point("import-parts-after-joining");
    Ok(())
}

fn manifest_of(shares: impl IntoIterator<Item = BuiltShare>) -> Manifest {
    let mut shares = shares.into_iter().map(|share| share.0);
    let mut manifest = shares.next().unwrap_or_default();
    manifest.state.extend(shares.flat_map(|share| share.state));
    manifest
}

async fn write(environment: &Environment, manifest: &Manifest) -> Written {
    environment
        .store
        .appender(AppenderOptions::default())
        .write_parts(&[manifest.encode(environment.meta.version())])
        .await
}
