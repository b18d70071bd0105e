//! Log that moves to the bucket.

use std::rc::Rc;
use std::time::Duration;

use weir_catalog::extents::{ExtentId, ListOffloaded, Span};
use weir_catalog::log::ConfigureTopic;
use weir_catalog::settings::ReadSettings;
use weir_meta::Meta;
use weir_oracle::Topic;
use weir_simulator::Simulation;
use weir_store::{blocks, object_name};

use crate::Cluster;

const SECOND: Duration = Duration::from_secs(1);

/// Has the topics keep all their records, so that those are soon copied to segments, or only those that the cluster does.
pub(crate) async fn set_keeps_all(simulation: Simulation, cluster: Rc<Cluster>, keeps_all: bool) {
    let configure = async |topic: Topic| {
        let (tool, name) = (Meta::join(&simulation.host(), cluster.tool()).await, topic.name().into());
        let changes = [("retention.ms".into(), keeps_all.then(|| "-1".into()))].into();
        tool.execute(ConfigureTopic { name, changes, is_trial: false }).await
    };
    for topic in Topic::ALL {
        while !matches!(simulation.host().timeout(SECOND * 10, configure(topic)).await, Ok(Ok(()))) {
            simulation.sleep(SECOND / 10).await;
        }
    }
}

/// Demands, again and again, that all that has left the stores is in the bucket that the settings name.
pub(crate) async fn watch(simulation: Simulation, cluster: Rc<Cluster>) {
    loop {
        simulation.sleep(simulation.duration(Duration::ZERO..SECOND * 2)).await;
        let (mut absent, _) = cluster.query(ListOffloaded(ExtentId(0))).await;
        let settings = cluster.query(ReadSettings).await.expect("the cluster was founded");
        cluster.buckets.named_by(&settings).with_contents(|contents| {
            let size = |it: &Span| contents.get(&object_name(cluster.tool().cluster, it.extent)).map(|it| it.len());
            absent.retain(|object| size(object) != Some(blocks::stored_bytes(object.blocks().end) as usize));
        });
        if !absent.is_empty() {
            let lost = cluster.query(ListOffloaded(ExtentId(0))).await.0.into_iter().find(|it| absent.contains(it));
            assert_eq!(lost, None, "the log needs an object that the bucket lacks");
        }
    }
}
