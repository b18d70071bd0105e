//! Keeps a machine's processes as the plan wants them.
//!
//! A machine starts with the last plan that it heard of, since there may be no quorum until it has. If that is old, it
//! runs the wrong workers for a moment. That undoes nothing: the coordinator goes by the catalog, and leaves them out.
//! A machine that has heard of none runs only its voter, since all else would rest on what its `cluster.toml` says.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use weir_catalog::plan::{Duty, Plan, PlanRevision, ReadPlan, Revision};
use weir_catalog::settings::Found;
use weir_meta::{Roster, Voters};
use weir_runtime::version::{Versions, WrongVersion};
use weir_runtime::{Host, Task};

use super::folder::Folder;
use super::incarnation::has_restored_voter;
use super::restart::{take_leave, take_turn};
use super::{Launcher, Site};
use crate::Role;
use crate::config::{founding_in, remember_plan};
use crate::status::{PROBE_PATIENCE, QUORUM_PATIENCE};

/// A catalog that has stopped stays so until it is restarted.
const HALTED_PAUSE: Duration = Duration::from_secs(5);
const GATE_PAUSE: Duration = Duration::from_millis(200);

/// Why a machine stops its processes.
pub(super) enum Ending {
    /// The plan has no place for it any more.
    Removed,
    /// The plan never had one.
    Unknown,
    /// This build cannot take part.
    WrongVersion(WrongVersion),
    /// It is its turn in this rolling restart.
    Restart(Revision),
}

/// Runs the machine's processes until it has to end, and then stops them.
pub(super) async fn supervise(site: &Rc<Site>, folder: &Rc<Folder>, launcher: &Launcher, mut plan: Plan) -> Ending {
    let name = site.machine().name;
    let mut running = BTreeMap::new();
    // Only the catalog's own word is a reason to restart.
    let mut is_fresh = false;
    let founding = founding_in(&folder.path).filter(|_| !plan.is_founded());
    // A machine that has lost its disk first tries to learn from the cluster whether it has a voter.
    let mut may_start = plan.is_founded() || founding.is_some();
    // A machine that the restore has left out may tell of moves that are being given up.
    let is_restored = has_restored_voter(&folder.path);
    let mut is_probing = false;
    let ending = loop {
        if site.has_plan() && !std::mem::replace(&mut is_probing, true) {
            start_prober(site);
        }
        if may_start {
            converge(site, folder, &mut running);
        }
        if let Some(founding) = founding.as_ref().filter(|_| is_fresh && !plan.is_founded()) {
            propose(site, founding).await;
            is_fresh = false;
        }
        let restart = plan.restart_due(&name).filter(|_| is_fresh);
        let mut newer = tokio::select! {
            newer = next_plan(&site.host, &site.voters, is_fresh.then_some(plan.revision)) => {
                is_fresh = true;
                newer
            }
            // There may be no quorum until this machine has started the voter whose vote has moved here.
            _ = site.voters.membership_after(plan.membership.version), if is_fresh || !is_restored => plan.clone(),
            never = ask_for_voters(site), if !is_fresh && !is_restored => match never {},
            restart = take_turn(site, launcher, restart) => match take_leave(site).await {
                true => break Ending::Restart(restart),
                false => continue,
            },
            () = site.host.sleep(QUORUM_PATIENCE), if !may_start => {
                may_start = true;
                continue;
            }
        };
        site.voters.learn(&newer.membership);
        newer.membership = (*site.voters.membership()).clone();
        if newer != plan
            && newer.wanted.machine(&name).is_some()
            && let Err(error) = remember_plan(&folder.present_path(), &newer)
        {
            tracing::warn!("cannot keep the plan for the next start: {error:#}");
        }
        (plan, may_start) = (newer, true);
        if plan.wanted.duty_of(&name) == Duty::Removed {
            break Ending::Removed;
        } else if plan.is_founded() && plan.wanted.machine(&name).is_none() {
            break Ending::Unknown;
        } else if let Err(wrong) = Versions::own().check(plan.version)
            && plan.is_founded()
        {
            break Ending::WrongVersion(wrong);
        }
        let roster = site.config().roster();
        site.follow(&plan);
        if plan.membership.has_moves() {
            site.voters.prefer(&site.config().addresses(Role::Meta));
        }
        if site.config().roster() != roster {
            // Its voter was started from a file that is wrong about the voters, so the others ignore it.
            running.remove(Role::Meta.name());
        }
    };
    if !matches!(ending, Ending::Restart(_)) {
        site.requests.close(&site.host).await;
    }
    drop(running);
    loop {
        site.host.sleep(Duration::from_millis(20)).await;
        if site.processes().len() <= 1 {
            return ending;
        }
    }
}

/// All the voters that a machine knows of may have been removed while it was down.
async fn ask_for_voters(site: &Site) -> Infallible {
    loop {
        site.host.sleep(PROBE_PATIENCE).await;
        // The file may name machines that its plan does not, and the other way.
        for config in [&*site.config(), &site.file()] {
            if let Some(plan) = config.plan_after_moves(&site.host, &site.machine().name).await {
                site.voters.learn(&plan.membership);
            }
        }
        site.host.sleep(HALTED_PAUSE).await;
    }
}

/// The prober is a thread of the machine's own process, and so shares the fate of the whole machine.
fn start_prober(site: &Site) {
    let identity = site.config().prober(&site.machine());
    site.host.spawn_thread("prober", async move |host| {
        loop {
            let error = weir_meta::probe(&host, identity.clone()).await;
            tracing::error!("the prober cannot listen, so this machine cannot be found slow: {error}");
            host.sleep(HALTED_PAUSE).await;
        }
    });
}

/// Founds the cluster, if most voters agree with `founding` on who the voters are. That is so if this machine's own
/// does and has passed the boot gate. Any other plan would give the voters slots that their journals refuse.
async fn propose(site: &Site, founding: &Found) {
    let (config, voters) = (site.config(), founding.machines.iter().filter(|machine| machine.is_voter));
    let own = config.voter(&site.machine()).filter(|own| own.roster == Roster::of(voters.map(|it| it.name.as_str())));
    match own {
        Some(own) if site.voters.status(PROBE_PATIENCE).await[own.slot].is_some_and(|it| !it.is_gated) => {
            _ = site.in_session(async |meta| meta.execute(founding.clone()).map(Ok).await).await;
        }
        _ => site.host.sleep(GATE_PAUSE).await,
    }
}

/// Starts the processes that are lacking, and stops those that are not wanted. The others are left alone.
fn converge(site: &Rc<Site>, folder: &Rc<Folder>, running: &mut BTreeMap<String, Task>) {
    let mut before = std::mem::take(running);
    let handing_over = site.config().membership.slot_leaving(&site.machine().name).map(|_| Role::Meta.into());
    for node in site.machine().nodes().chain(handing_over).filter(|node| node.role == Role::Meta || site.has_plan()) {
        let start = || {
            let (program, folder) = (super::program(site, node), folder.clone());
            site.host.spawn(async move { program.keep_running(&folder).await })
        };
        running.insert(node.name(), before.remove(&node.name()).unwrap_or_else(start));
    }
    for process in site.added_processes() {
        let (key, site, folder) = (process.key(), site.clone(), folder.clone());
        let start = || site.host.clone().spawn(async move { process.keep_running(&site, &folder).await });
        running.insert(key.clone(), before.remove(&key).unwrap_or_else(start));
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
            // A leader that a restore had overlooked has answered. Unlike a store, a supervisor keeps nothing of that.
            Err(rewound) if rewound.is_given_up => voters.forget_history(),
            Err(_) => host.sleep(HALTED_PAUSE).await,
        }
    }
}
