//! Which connections are kept. Nobody is refused: when there is no room, another connection makes way.
//!
//! A limit that refused newcomers would let whoever came first keep all others out, and on loopback nobody can be told
//! apart by address. Each [`Rank`] has room of its own, so callers displace only their equals.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, watch};

const MOST_OF_A_RANK: usize = 512;
/// How long a connection may take to read an answer and send the next request's headers.
const ANSWER_PATIENCE: Duration = Duration::from_secs(30);

/// The most that a connection has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    Stranger,
    Reader,
    /// It may change the cluster, as the cluster's own machines may.
    Administrator,
}

/// All of a console's connections.
#[derive(Clone, Default)]
pub(crate) struct Connections(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    admitted: u64,
    ranks: [Room; 3],
}

/// What ends each connection, by its address and then by its age.
#[derive(Default)]
struct Room(BTreeMap<IpAddr, BTreeMap<u64, Arc<Notify>>>);

/// One connection's entry, until it is dropped.
pub(crate) struct Ticket {
    pub address: IpAddr,
    number: u64,
    connections: Connections,
    eviction: Arc<Notify>,
    is_served: watch::Sender<bool>,
}

impl Connections {
    pub fn admit(&self, address: IpAddr) -> Ticket {
        let (mut table, eviction) = (self.table(), Arc::<Notify>::default());
        table.admitted += 1;
        let number = table.admitted;
        table.ranks[Rank::Stranger as usize].add(address, number, eviction.clone());
        Ticket { address, number, connections: self.clone(), eviction, is_served: watch::Sender::new(false) }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Ticket {
    /// Raises the connection to `rank`, if it is lower.
    pub fn promote(&self, rank: Rank) {
        let mut table = self.connections.table();
        if let Some(eviction) =
            table.ranks[..rank as usize].iter_mut().find_map(|room| room.remove(self.address, self.number))
        {
            table.ranks[rank as usize].add(self.address, self.number, eviction);
        }
    }

    /// The time that `work` takes is the console's, and is not held against the caller.
    pub async fn serve<T>(&self, work: impl Future<Output = T>) -> T {
        self.is_served.send_replace(true);
        let outcome = work.await;
        self.is_served.send_replace(false);
        outcome
    }

    /// Waits until the connection must be closed: to make room, or because its caller is too slow.
    pub async fn revoked(&self) {
        let mut is_served = self.is_served.subscribe();
        let dawdling = async {
            while is_served.wait_for(|is_served| !is_served).await.is_ok() {
                if tokio::time::timeout(ANSWER_PATIENCE, is_served.changed()).await.is_err() {
                    return;
                }
            }
        };
        tokio::select! {
            () = self.eviction.notified() => {}
            () = dawdling => {}
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.connections.table().ranks.iter_mut().for_each(|room| drop(room.remove(self.address, self.number)));
    }
}

impl Room {
    /// If it is full, the oldest connection of the address that has the most makes way.
    fn add(&mut self, address: IpAddr, number: u64, eviction: Arc<Notify>) {
        if self.0.values().map(BTreeMap::len).sum::<usize>() >= MOST_OF_A_RANK {
            let oldest =
                self.0.iter().filter_map(|(address, own)| Some((own.len(), Reverse(*own.keys().next()?), *address)));
            let (_, Reverse(oldest), busiest) = oldest.max().expect("a full room is not empty");
            self.remove(busiest, oldest).expect("it was just found").notify_one();
        }
        self.0.entry(address).or_default().insert(number, eviction);
    }

    fn remove(&mut self, address: IpAddr, number: u64) -> Option<Arc<Notify>> {
        let own = self.0.get_mut(&address)?;
        let eviction = own.remove(&number);
        if own.is_empty() {
            self.0.remove(&address);
        }
        eviction
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_crowd_displaces_only_itself_and_is_bounded() {
        let (connections, [near, far]) = (Connections::default(), [1, 2].map(|last| IpAddr::from([10, 0, 0, last])));
        let is_kept = |ticket: &Ticket| tokio::task::unconstrained(ticket.revoked()).now_or_never().is_none();
        let admit = |address, rank| {
            let ticket = connections.admit(address);
            ticket.promote(rank);
            ticket
        };
        let bystanders = [admit(near, Rank::Administrator), admit(far, Rank::Reader), admit(far, Rank::Stranger)];
        bystanders[0].promote(Rank::Reader);

        for rank in [Rank::Reader, Rank::Stranger] {
            let crowd: Vec<_> = (0..2 * MOST_OF_A_RANK).map(|_| admit(near, rank)).collect();
            let (older, newer) = crowd.split_at(MOST_OF_A_RANK + 1);
            assert!(!older.iter().any(is_kept) && newer.iter().all(is_kept), "{rank:?}");
            assert!(bystanders.iter().all(is_kept), "{rank:?}");
        }
        drop(bystanders);
        assert!(connections.table().ranks.iter().all(|room| room.0.is_empty()));
    }
}
