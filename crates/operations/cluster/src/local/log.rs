//! How much room a local cluster's log takes, for benchmarks and tests.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use weir_catalog::log::{LogSize, MeasureLog};
use weir_meta::Voters;
use weir_runtime::Host;

use super::LocalCluster;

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
}
