//! Log that moves to the bucket, and files of the ledger that are written there.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::extents::{ExtentId, ListLedgerObjects, ListOffloaded, Span};
use weir_catalog::plan::ReadPlan;
use weir_catalog::settings::{ReadSettings, Settings, SettingsVersion};
use weir_runtime::version::ClusterVersion;
use weir_simulator::Simulation;
use weir_store::{blocks, object_name};

use crate::Cluster;

const SECOND: Duration = Duration::from_secs(1);

/// Demands, again and again, that all that has left the stores is in the bucket that the settings name.
pub(crate) async fn watch(simulation: Simulation, cluster: Rc<Cluster>) {
    loop {
        simulation.sleep(simulation.duration(Duration::ZERO..SECOND * 2)).await;
        let (mut absent, _) = cluster.query(ListOffloaded(ExtentId(0))).await;
        let settings = cluster.query(ReadSettings).await.expect("the cluster was founded");
        keep_absent(&cluster, &settings, &mut absent);
        if !absent.is_empty() {
            let lost = cluster.query(ListOffloaded(ExtentId(0))).await.0.into_iter().find(|it| absent.contains(it));
            assert_eq!(lost, None, "the log needs an object that the bucket lacks");
        }
        if cluster.query(ReadPlan).await.version >= ClusterVersion::THIRD {
            check_ledger(&cluster).await;
        }
    }
}

/// Keeps those `objects` that the bucket lacks, or has at another length.
fn keep_absent(cluster: &Cluster, settings: &Settings, objects: &mut Vec<Span>) {
    cluster.buckets.named_by(settings).with_contents(|contents| {
        let size = |it: &Span| contents.get(&object_name(cluster.tool().cluster, it.extent)).map(|it| it.len());
        objects.retain(|object| size(object) != Some(blocks::stored_bytes(object.blocks().end) as usize));
    });
}

/// An object that is needed both before and after a look at the bucket, under the same settings, was needed during it.
async fn check_ledger(cluster: &Cluster) {
    let (version, settings) = (cluster.query(SettingsVersion).await, cluster.query(ReadSettings).await);
    let (mut absent, _) = cluster.query(ListLedgerObjects(ExtentId(0))).await;
    keep_absent(cluster, &settings.expect("the cluster was founded"), &mut absent);
    if !absent.is_empty() {
        let lost = cluster.query(ListLedgerObjects(ExtentId(0))).await.0.into_iter().find(|it| absent.contains(it));
        let is_current = cluster.query(SettingsVersion).await == version;
        assert_eq!(lost.filter(|_| is_current), None, "the ledger needs an object that the bucket lacks");
    }
}
