//! Keeps each partition with a task that talks to its leader. Consumers and producers share this.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::{rc::Rc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::sync::Notify;
use weir_runtime::{Address, Moment};

use crate::client::RETRY_PAUSE;
use crate::{Client, Error, Metadata, TopicPartition};

/// While a lane's answer is this late, the leaders are looked up this often. The cluster gives up on a silent or slow
/// broker sooner than a client's timeout may, and the client should follow at once.
const OVERDUE: Duration = Duration::from_millis(250);

/// The traffic with one broker, for some partitions, which are named by their index in a list.
pub(crate) trait Lanes {
    /// Serves `partitions` through `broker`, until something goes wrong. It may be cancelled at any moment.
    async fn serve(&self, broker: &Address, partitions: Vec<usize>, due_at: &DueAt) -> Result<(), Error>;

    /// Sees `metadata` before it is acted on, and fails if it shows that there is no point in going on.
    fn observe(&self, _metadata: &Metadata) -> Result<(), Error> {
        Ok(())
    }

    /// Whether to give up if no broker says for a long time who leads.
    fn reports_silence(&self) -> bool {
        false
    }
}

/// When the answer that a lane waits for should be there, if it waits for one.
pub(crate) type DueAt = Cell<Option<Moment>>;

struct Lane {
    partitions: Vec<usize>,
    stop: Notify,
    due_at: DueAt,
}

/// Runs a lane for each leader of `partitions`, and finds the leaders again whenever a lane ends. A partition is never
/// in two lanes. Returns only with an error that retrying cannot mend, or to [report silence](Lanes::reports_silence).
pub(crate) async fn route(client: &Client, partitions: &[TopicPartition], lanes: &impl Lanes) -> Error {
    let topics = Vec::from_iter(partitions.iter().map(|key| key.topic.as_str()).collect::<BTreeSet<_>>());
    let look_up = |pause| {
        let topics = &topics;
        let asking = async move {
            client.host.sleep(pause).await;
            let question = client.metadata(topics);
            if lanes.reports_silence() { client.unless_silent(question).await } else { question.await }
        };
        asking.boxed_local()
    };
    let mut lookup = Some(look_up(Default::default()));
    let mut running: BTreeMap<Address, Rc<Lane>> = BTreeMap::new();
    let mut endings = FuturesUnordered::new();
    loop {
        let now = client.host.now();
        let first_due = running.values().map(|lane| lane.due_at.get().unwrap_or(now)).min().unwrap_or(now);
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
                for (broker, lane) in reconcile(&mut running, wanted) {
                    endings.push(async move { (broker.clone(), lane.run(lanes, &broker).await) });
                }
                let served: usize = running.values().map(|lane| lane.partitions.len()).sum();
                lookup = (served < partitions.len()).then(|| look_up(RETRY_PAUSE));
            }
            () = client.host.sleep_until(first_due.max(now) + OVERDUE), if lookup.is_none() && !running.is_empty() => {
                let is_overdue = |lane: &Lane| lane.due_at.get().is_some_and(|at| at + OVERDUE <= client.host.now());
                for (broker, _) in running.iter().filter(|(_, lane)| is_overdue(lane)) {
                    client.suspect(broker);
                    lookup = Some(look_up(Duration::ZERO));
                }
            }
            // There are no partitions.
            else => std::future::pending().await,
        }
    }
}

impl Lane {
    async fn run(&self, lanes: &impl Lanes, broker: &Address) -> Result<(), Error> {
        tokio::select! {
            biased;
            () = self.stop.notified() => Ok(()),
            outcome = lanes.serve(broker, self.partitions.clone(), &self.due_at) => outcome,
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
    running: &mut BTreeMap<Address, Rc<Lane>>,
    wanted: BTreeMap<Address, Vec<usize>>,
) -> Vec<(Address, Rc<Lane>)> {
    for (broker, lane) in running.iter() {
        if wanted.get(broker) != Some(&lane.partitions) {
            lane.stop.notify_one();
        }
    }
    let busy: BTreeSet<usize> = running.values().flat_map(|lane| lane.partitions.iter().copied()).collect();
    let mut starting = Vec::new();
    for (broker, partitions) in wanted {
        if !running.contains_key(&broker) && !partitions.iter().any(|index| busy.contains(index)) {
            let lane = Rc::new(Lane { partitions, stop: Notify::new(), due_at: DueAt::default() });
            running.insert(broker.clone(), lane.clone());
            starting.push((broker, lane));
        }
    }
    starting
}
