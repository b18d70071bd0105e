//! Imports a made-up history, in the midst of whatever befalls the cluster.

use futures::future::try_join_all;
use weir_billing::history::{PastInterval, import_meters};
use weir_catalog::sessions::Role;
use weir_engine::import::{Import, build_share, check_not_begun, publish};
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
    for machine in cluster.machines.iter().take(2) {
        let (settings, meters, shares) = (cluster.shape.job.clone(), meters.clone(), simulation.pick(&[1, 2, 5]));
        let brokers = cluster.brokers();
        cluster.run(machine, Role::Tool, 0, None, async move |host, meta| {
            let environment = Environment::new(&host, meta, brokers.clone(), settings.clone());
            if check_not_begun(&environment).await.is_err() {
                return std::future::pending().await;
            }
            import(&environment, history, &meters, shares).await.inspect_err(|_| reached("import-is-refused"))
        });
    }
    (history, meters)
}

async fn import(environment: &Environment, history: History, meters: &[i64], shares: usize) -> anyhow::Result<()> {
    let job = Job::new(weir_billing::billing);
    let of_meter =
        |meter| history.intervals(meter).map(|(start, seen, milli_wh)| PastInterval { start, seen, milli_wh });
    let fill = async |import: &Import| import_meters(import, meters, of_meter).await;
    let building = (0..shares).map(|share| build_share(environment, &job, (share, shares), |_| (), fill));
    let (built, _holds): (Vec<_>, Vec<_>) = try_join_all(building).await?.into_iter().unzip();
    Ok(publish(environment, built).await?)
}
