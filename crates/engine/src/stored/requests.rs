//! Asking for an upgrade or a savepoint. Each is one command, so the asker may die at any moment.

use anyhow::{Context, Result};
use weir_catalog::job::{ListSavepoints, Program, Refusal, ReleaseId, Savepoint, TakeSavepoint, Upgrade};
use weir_meta::Meta;

use super::{ATTEMPTS, Changes, Fit};

/// Makes `program` the job's next, if `check` finds that it [fits](super::check_fit). Otherwise nothing changes.
pub async fn upgrade(
    meta: &Meta,
    program: &Program,
    check: impl AsyncFn() -> Result<Fit>,
) -> Result<(ReleaseId, Changes)> {
    for _ in 0..ATTEMPTS {
        let Fit { generation, changes, sinks } = check().await?;
        match meta.execute(Upgrade { program: program.clone(), fits: generation, sinks }).await {
            Err(Refusal::CheckedAnother) => {}
            outcome => return Ok((outcome?, changes)),
        }
    }
    Err(Refusal::CheckedAnother.into())
}

/// Asks for a savepoint, and waits for its checkpoint.
pub async fn take_savepoint(meta: &Meta, name: &str) -> Result<Savepoint> {
    meta.execute(TakeSavepoint(name.to_owned())).await?;
    let mut savepoints = meta.query(ListSavepoints).await;
    loop {
        if let Some(taken) = savepoints.get(name).context("somebody has just deleted the savepoint")? {
            return Ok(*taken);
        }
        savepoints = meta.watch(ListSavepoints, &savepoints).await;
    }
}
