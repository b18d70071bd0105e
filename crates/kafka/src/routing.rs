//! Keeps each partition with a task that talks to its leader. Consumers and producers share this.

use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::sync::Notify;
use weir_runtime::{Address, Moment};

use crate::client::RETRY_PAUSE;
use crate::{Client, Error, ErrorCode, Metadata, TopicPartition};

/// For how long after a failure the leaders are looked up again and again. The cluster may notice a silent broker later
/// than its client did, and the client should not sit out a second timeout there.
const WATCHFULNESS: Duration = Duration::from_secs(4);

/// The traffic with one broker, for some partitions, which are named by their index in a list.
pub(crate) trait Lanes {
    /// Serves `partitions` through `broker`, until something goes wrong or `stop` is notified.
    async fn serve(&self, broker: &Address, partitions: Vec<usize>, stop: &Notify) -> Result<(), Error>;

    /// Sees `metadata` before it is acted on, and fails if it shows that there is no point in going on.
    fn observe(&self, _metadata: &Metadata) -> Result<(), Error> {
        Ok(())
    }
}

struct Lane {
    partitions: Vec<usize>,
    stop: Rc<Notify>,
}

/// Runs a lane for each leader of `partitions`, and finds the leaders again whenever a lane ends. A partition is never
/// in two lanes. Returns only with an error that retrying cannot mend.
pub(crate) async fn route(client: &Client, partitions: &[TopicPartition], lanes: &impl Lanes) -> Error {
    let topics = Vec::from_iter(partitions.iter().map(|key| key.topic.as_str()).collect::<BTreeSet<_>>());
    let look_up = |pause| {
        let topics = &topics;
        async move { client.host.sleep(pause).then(|()| client.metadata(topics)).await }.boxed_local()
    };
    let mut lookup = Some(look_up(Default::default()));
    let mut running: BTreeMap<Address, Lane> = BTreeMap::new();
    let mut watchful_until = Moment::default();
    let mut endings = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some((broker, outcome)) = endings.next() => {
                running.remove(&broker);
                let pause = match outcome {
                    Ok(()) => Default::default(),
                    Err(error) if !Error::is_retriable(&error) => return error,
                    Err(error) => {
                        tracing::debug!(%broker, %error, "leaving a broker");
                        client.suspect(&broker);
                        // A broker that has handed a partition on has not failed.
                        if !matches!(error, Error::Refused { code: ErrorCode::NotLeaderOrFollower, .. }) {
                            watchful_until = client.host.now() + WATCHFULNESS;
                        }
                        RETRY_PAUSE / 2
                    }
                };
                lookup.get_or_insert_with(|| look_up(pause));
            }
            metadata = async { lookup.as_mut().expect("the branch is guarded").await }, if lookup.is_some() => {
                let wanted = match metadata.and_then(|metadata| lanes.observe(&metadata).map(|()| metadata)) {
                    Ok(metadata) => by_leader(partitions.iter().map(|partition| metadata.leader(partition))),
                    Err(error) => return error,
                };
                for (broker, led, stop) in reconcile(&mut running, wanted) {
                    endings.push(async move { (broker.clone(), lanes.serve(&broker, led, &stop).await) });
                }
                let served: usize = running.values().map(|lane| lane.partitions.len()).sum();
                lookup = (served < partitions.len() || client.host.now() < watchful_until).then(|| look_up(RETRY_PAUSE));
            }
            // There are no partitions.
            else => std::future::pending().await,
        }
    }
}

fn by_leader<'a>(leaders: impl Iterator<Item = Option<&'a Address>>) -> BTreeMap<Address, Vec<usize>> {
    let mut led: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (index, leader) in leaders.enumerate() {
        if let Some(leader) = leader {
            led.entry(leader.clone()).or_default().push(index);
        }
    }
    led
}

/// Tells lanes with the wrong partitions to stop, and gives the lanes that can start now.
fn reconcile(
    running: &mut BTreeMap<Address, Lane>,
    wanted: BTreeMap<Address, Vec<usize>>,
) -> Vec<(Address, Vec<usize>, Rc<Notify>)> {
    for (broker, lane) in running.iter() {
        if wanted.get(broker) != Some(&lane.partitions) {
            lane.stop.notify_one();
        }
    }
    let busy: BTreeSet<usize> = running.values().flat_map(|lane| lane.partitions.iter().copied()).collect();
    let mut starting = Vec::new();
    for (broker, partitions) in wanted {
        if !running.contains_key(&broker) && !partitions.iter().any(|index| busy.contains(index)) {
            let stop = Rc::new(Notify::new());
            running.insert(broker.clone(), Lane { partitions: partitions.clone(), stop: stop.clone() });
            starting.push((broker, partitions, stop));
        }
    }
    starting
}
