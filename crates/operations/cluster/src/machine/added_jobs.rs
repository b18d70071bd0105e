//! The processes of the added jobs. They get the processor time and the memory that the cluster's own leave.

use std::io::Write;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::Result;
use tokio::process::Command;
use weir_catalog::job::{CurrentRelease, JobRelease, Release};
use weir_catalog::jobs::{JobId, JobProcess};
use weir_catalog::sessions;
use weir_meta::Identity;

use super::Site;
use super::folder::{Folder, open_log};
use super::supervisor::{repeat, spawn};
use crate::process::{Stat, name_in_job};
use crate::{Node, Role};

/// Where all want a core, such a process gets a tenth of what one of the cluster's own does.
const NICENESS: i32 = 10;
/// What a process may have beyond twice its worker's budget: its code, and what the allocator has yet to give back.
const SPARE_MEMORY_BYTES: u64 = 512 << 20;
const MEMORY_CHECK_PERIOD: Duration = Duration::from_secs(1);
const ASKING_PAUSE: Duration = Duration::from_secs(1);

/// One that the plan wants on this machine.
pub(super) struct AddedProcess {
    /// That of its folder and its log.
    pub name: String,
    job: JobId,
    node: Node,
    port: u16,
}

impl Site {
    pub(super) fn added_processes(&self) -> Vec<AddedProcess> {
        let mut own = Vec::new();
        for (&job, planned) in &self.plan.borrow().jobs {
            for JobProcess { role, index, port, .. } in
                planned.processes().into_iter().filter(|it| it.machine == self.name)
            {
                let role = if role == sessions::Role::Worker { Role::Worker } else { Role::Coordinator };
                let node = Node { role, index: index as u16 };
                own.push(AddedProcess { name: name_in_job(&planned.name, node), job, node, port });
            }
        }
        own
    }
}

impl AddedProcess {
    /// Tells it from any that has to be started in another way.
    pub fn key(&self) -> String {
        format!("{} of {}, on its port {}", self.name, self.job, self.port)
    }

    /// Runs whichever program is the job's, again whenever it ends. Cancelling kills it.
    pub async fn keep_running(&self, site: &Site, folder: &Folder) {
        loop {
            let Ok(Ok(release)) = site.voters.query_in(self.job, JobRelease).await else {
                site.host.sleep(ASKING_PAUSE).await;
                continue;
            };
            tokio::select! {
                biased;
                _ = site.voters.watch_in(self.job, CurrentRelease, &release.id) => {}
                () = repeat(&self.name, async || self.run_once(site, folder, &release).await) => {}
            }
        }
    }

    async fn run_once(&self, site: &Site, folder: &Folder, release: &Release) -> Result<ExitStatus> {
        let program = site.find_program(release).await?;
        let mut launch = super::launch(&site.config(), &site.machine(), self.node);
        let address = Some(site.machine().address(Node { role: Role::Worker, index: self.port }));
        launch.identity = Identity { job: self.job, address, ..launch.identity };
        launch.workers = site.plan.borrow().jobs.get(&self.job).map_or(1, |job| job.settings.workers.into());
        let mut command = Command::from(program.command(&launch, release.id)?);
        command.arg(self.node.role.name());
        give_way(&mut command);
        let home = folder.home_named(&self.name)?;
        let mut child = spawn(command, &self.name, folder, &home, &site.redirections.path())?;
        let pid = child.id().expect("nobody has waited for it");
        // Where this cannot be written, the limit below still holds.
        _ = std::fs::write(format!("/proc/{pid}/oom_score_adj"), "1000");
        tokio::select! {
            biased;
            status = child.wait() => return Ok(status?),
            reason = self.until_too_large(site, pid) => {
                // Whoever wonders why the job restarts looks there.
                _ = writeln!(open_log(&folder.present_path(), &self.name)?, "ERROR the machine kills this process: {reason}");
            }
        }
        child.start_kill()?;
        Ok(child.wait().await?)
    }

    /// A worker keeps to its budget, but a job's own code may not.
    async fn until_too_large(&self, site: &Site, pid: u32) -> String {
        loop {
            site.host
                .sleep_until(site.host.tick_from(site.host.now() + MEMORY_CHECK_PERIOD / 2, MEMORY_CHECK_PERIOD))
                .await;
            let budget = site.plan.borrow().jobs.get(&self.job).map_or(0, |job| job.settings.worker_memory_bytes);
            let used = Stat::read(pid).map_or(0, |stat| stat.resident_pages) * rustix::param::page_size() as u64;
            if used > budget.saturating_mul(2).saturating_add(SPARE_MEMORY_BYTES) {
                return format!("it takes {} MiB, and its budget is {} MiB", used >> 20, budget >> 20);
            }
        }
    }
}

#[expect(unsafe_code, reason = "threads inherit their priority, so it must be set before the program starts any")]
fn give_way(command: &mut Command) {
    // SAFETY: This makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(rustix::process::nice(NICENESS).map(drop)?)) };
}
