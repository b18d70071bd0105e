//! Keeps a machine's processes as the plan wants them.
//!
//! A machine starts with the last plan that it heard of, since there may be no quorum until it has. If that is old, it
//! runs the wrong workers for a moment. That undoes nothing: the coordinator goes by the catalog, and leaves them out.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::plan::{Duty, Plan, PlanRevision, ReadPlan, Revision};
use weir_meta::Voters;
use weir_runtime::{Host, Task};

use super::folder::Folder;
use super::restart::take_turn;
use super::supervisor::Program;
use super::{Launcher, Site};
use crate::config::remember_plan;

/// A catalog that has stopped stays so until it is restarted.
const HALTED_PAUSE: Duration = Duration::from_secs(5);

/// Why a machine stops its processes.
pub(super) enum Ending {
    /// The plan has no place for it any more.
    Removed,
    /// It is its turn in this rolling restart.
    Restart(Revision),
}

/// Runs the machine's processes until it has to end, and then stops them.
pub(super) async fn supervise(site: &Site, folder: &Rc<Folder>, launcher: &Launcher, mut plan: Plan) -> Ending {
    let name = site.machine().name;
    let mut running = BTreeMap::new();
    // Only the catalog's own word is a reason to restart.
    let mut is_fresh = false;
    let ending = loop {
        converge(site, folder, launcher, &mut running);
        let restart = plan.restart_due(&name).filter(|_| is_fresh);
        let newer = tokio::select! {
            newer = next_plan(&site.host, &site.voters, is_fresh.then_some(plan.revision)) => newer,
            restart = take_turn(site, launcher, restart) => break Ending::Restart(restart),
        };
        if newer != plan
            && let Err(error) = remember_plan(&folder.path, &newer)
        {
            tracing::warn!("cannot keep the plan for the next start: {error:#}");
        }
        (plan, is_fresh) = (newer, true);
        if plan.wanted.duty_of(&name) == Duty::Removed {
            break Ending::Removed;
        }
        site.set_config(launcher.founding.following(&plan));
    };
    drop(running);
    loop {
        site.host.sleep(Duration::from_millis(20)).await;
        if site.processes().len() <= 1 {
            return ending;
        }
    }
}

/// Starts the processes that are lacking, and stops those that are not wanted. The others are left alone.
fn converge(site: &Site, folder: &Rc<Folder>, launcher: &Launcher, running: &mut BTreeMap<String, Task>) {
    let mut before = std::mem::take(running);
    for node in site.machine().nodes() {
        let start = || {
            let (program, folder): (Program, _) = (launcher.program(site, node), folder.clone());
            site.host.spawn(async move { program.keep_running(&folder).await })
        };
        running.insert(node.name(), before.remove(&node.name()).unwrap_or_else(start));
    }
    before.keys().for_each(|name| tracing::info!("stopping {name}, which the plan no longer has"));
}

/// The catalog's plan, once there is a quorum, and once it is not the `known` one.
pub(super) async fn next_plan(host: &Host, voters: &Voters, known: Option<Revision>) -> Plan {
    loop {
        let answer = async {
            if let Some(known) = known {
                voters.watch(PlanRevision, &known).await?;
            }
            voters.query(ReadPlan).await
        };
        match answer.await {
            Ok(plan) => return plan,
            Err(_) => host.sleep(HALTED_PAUSE).await,
        }
    }
}
