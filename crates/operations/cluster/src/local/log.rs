//! How much room a local cluster's log and its other data take, for benchmarks and tests.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use weir::S3Objects;
use weir_catalog::log::{LogSize, MeasureLog};
use weir_meta::Voters;
use weir_runtime::Host;
use weir_store::Objects;

use super::LocalCluster;
use crate::{Process, Role};

const PATIENCE: Duration = Duration::from_secs(600);

impl LocalCluster {
    /// What its log takes now.
    pub fn log_size(&self) -> Result<LogSize> {
        let config = self.current_config();
        weir_runtime::real::run_as(".".as_ref(), config.operator_credentials()?, async |host: Host| {
            let voters = Voters::of(&host, &config.tool());
            Ok(host.timeout(PATIENCE, voters.query(MeasureLog)).await.context("the voters do not answer")??)
        })
    }

    /// Has all of its log recoded now, and gives what that then takes. Nobody may be writing to it.
    pub fn settle_log(&self) -> Result<LogSize> {
        let recode_every = |seconds: u64| {
            let mut set = Command::new(&self.weir);
            let output =
                set.args(["set", "recode_interval", &format!("{seconds}s"), "--dir"]).arg(&self.dir).output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            Ok(())
        };
        recode_every(1)?;
        let size = crate::wait_for(PATIENCE, || self.log_size().ok().filter(|size| size.is_settled));
        recode_every(self.config.settings.recode_interval.as_secs())?;
        size.with_context(|| format!("after {PATIENCE:?} the log is still not recoded"))
    }

    /// Has its recoded log moved to the bucket now, and gives what the log then takes. Nobody may be writing to it.
    ///
    /// Only a sealed extent moves, and a broker keeps one open for ten minutes. So this restarts the brokers.
    pub fn offload_log(&self) -> Result<LogSize> {
        if self.log_size()?.leaving_bytes > 0 {
            self.processes().iter().filter(|process| process.role == Role::Log).for_each(Process::kill);
        }
        let size = crate::wait_for(PATIENCE, || self.log_size().ok().filter(|size| size.leaving_bytes == 0));
        size.with_context(|| format!("after {PATIENCE:?} the recoded log has still not moved to the bucket"))
    }

    /// What all its stores' folders take.
    pub fn bytes_on_stores(&self) -> u64 {
        self.machines().map(|name| crate::machine::bytes_in(&self.dir.join(name).join(Role::Store.name()))).sum()
    }

    /// What all its objects take, by the bucket's own listing. Without a bucket it is 0.
    pub fn bytes_in_bucket(&self) -> Result<u64> {
        let Some(s3) = &self.config.connections.s3 else { return Ok(0) };
        let (objects, folder) = (S3Objects::new(s3), weir_store::folder_of(self.config.tool().cluster));
        weir_runtime::real::run(".".as_ref(), async |host: Host| {
            let listing = host.timeout(PATIENCE, objects.list_sized(&folder, None, usize::MAX)).await;
            let listed = listing.context("the bucket does not answer")?.context("cannot list the bucket")?;
            Ok(listed.iter().map(|(_, size)| size).sum())
        })
    }
}
