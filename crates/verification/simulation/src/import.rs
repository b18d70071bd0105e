//! Imports a made-up history, in the midst of whatever befalls the cluster.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::try_join_all;
use weir_billing::history::{PastInterval, import_meters};
use weir_catalog::job::{DiscardParts, ImportPart, ImportPlan, ImportProgress, ImportState};
use weir_catalog::sessions::Role;
use weir_engine::import::{Import, announce, build_share, join_parts, publish, shares_of, stage};
use weir_engine::{Environment, Job};
use weir_oracle::History;
use weir_runtime::faults::reached;
use weir_simulator::Simulation;

use crate::Cluster;
use crate::workload::START;

/// Starts rival imports on two machines, each of which runs again if it is interrupted. Returns what they import.
pub(crate) fn start(simulation: &Simulation, cluster: &Cluster, meters: &[i64]) -> (History, Vec<i64>) {
    // It may end before the meters' first readings or after them, and reach beyond what the job remembers.
    let end = (START + 900 * simulation.pick(&[-100, 0, 1, 50])) as u32;
    let history = History { seed: simulation.seed(), end, days: simulation.pick(&[1, 1, 5, 37]) };
    let meters: Vec<_> = meters.iter().copied().filter(|_| simulation.chance(0.8)).collect();
    if let Some(parts) = cluster.shape.import_parts {
        start_in_parts(simulation, cluster, parts, history, &meters);
        return (history, meters);
    }
    for machine in cluster.machines.iter().take(2) {
        let (environment, meters, shares) = (cluster.environments(), meters.clone(), simulation.pick(&[1, 2, 5]));
        cluster.run(machine, Role::Tool, 0, None, async move |host, meta| {
            let environment = environment(&host, meta);
            if announce(&environment, None).await.is_err() {
                return std::future::pending().await;
            }
            import(&environment, history, &meters, None, shares).await.inspect_err(|_| reached("import-is-refused"))
        });
    }
    (history, meters)
}

/// Tools on three machines each import one part and exit, again and again, at times a part that is in already.
///
/// The first may stage a part of another history. No bill may show it, and whoever meets it starts over.
fn start_in_parts(simulation: &Simulation, cluster: &Cluster, parts: u32, history: History, meters: &[i64]) {
    let plan = ImportPlan { parts, input: history.seed };
    let other_plan =
        simulation.pick(&[ImportPlan { parts: parts + 1, ..plan }, ImportPlan { input: !plan.input, ..plan }]);
    let is_mistake_due = Rc::new(Cell::new(parts > 1 && simulation.chance(0.3)));
    for machine in cluster.machines.iter().take(3) {
        let (environment, meters) = (cluster.environments(), meters.to_vec());
        let (simulation, is_mistake_due) = (simulation.clone(), is_mistake_due.clone());
        cluster.run(machine, Role::Tool, 0, None, async move |host, meta| {
            let environment = environment(&host, meta.clone());
            let mut choice: Vec<_> = (0..parts).collect();
            match meta.query(ImportState).await {
                ImportProgress::Staged(staged) if staged.plan != plan => {
                    reached("import-starts-over");
                    meta.execute(DiscardParts).await?;
                }
                // If the last part's tool did not join them, that is left to the coordinators.
                ImportProgress::Staged(staged) if staged.is_complete() => return std::future::pending().await,
                ImportProgress::Staged(staged) if simulation.chance(0.9) => choice = staged.missing().collect(),
                ImportProgress::Over => return std::future::pending().await,
                _ => {}
            }
            let other = (other_plan, History { seed: other_plan.input ^ 1, ..history });
            let (plan, history) = if is_mistake_due.take() { other } else { (plan, history) };
            let part = ImportPart { index: simulation.pick(&choice), plan };
            import(&environment, history, &meters, Some(part), simulation.pick(&[1, 2, 3])).await
        });
    }
}

async fn import(
    environment: &Environment,
    history: History,
    meters: &[i64],
    part: Option<ImportPart>,
    shares: usize,
) -> anyhow::Result<()> {
    let job = Job::new(weir_billing::billing);
    let of_meter =
        |meter| history.intervals(meter).map(|(start, seen, milli_wh)| PastInterval { start, seen, milli_wh });
    let fill = async |import: &Import| import_meters(import, meters, of_meter).await;
    let building = shares_of(part, shares).map(|share| build_share(environment, &job, share, |_| (), fill));
    let (built, _holds): (Vec<_>, Vec<_>) = try_join_all(building).await?.into_iter().unzip();
    let Some(part) = part else { return Ok(publish(environment, built).await?) };
    stage(environment, part, built).await?;
    join_parts(environment).await.map(drop)
}
