//! Which machine and zone serve each partition of Weir's own log.

use std::collections::BTreeMap;
use std::convert::Infallible;

use tokio::sync::mpsc;
use weir_catalog::log::{BrokerId, Layout, LayoutVersion, Survey};
use weir_catalog::sessions::{ListSessions, Role, Session};
use weir_meta::Meta;

use super::machine::Event;

#[derive(Debug, Default)]
pub(super) struct Brokers {
    layout: Layout,
    leaders: Vec<Option<BrokerId>>,
    /// Those that there are once the load is no longer light.
    spread_leaders: Vec<Option<BrokerId>>,
    sessions: BTreeMap<BrokerId, Session>,
}

/// Whom a partition is read from.
pub(super) enum Server<'a> {
    /// The broker on this machine.
    Broker(&'a str),
    /// No broker is up.
    Nobody,
    Outside,
}

impl Brokers {
    pub fn server_of(&self, source: &str, partition: u32) -> Server<'_> {
        match self.leader_among(&self.leaders, source, partition) {
            Some(leader) => Server::Broker(&leader.node.machine),
            None if self.layout.topics.contains_key(source) => Server::Nobody,
            None => Server::Outside,
        }
    }

    /// The zone of a partition's leader, and that of its leader under heavy load.
    pub fn zones_of(&self, source: &str, partition: u32) -> [Option<&str>; 2] {
        [&self.leaders, &self.spread_leaders].map(|all| Some(self.leader_among(all, source, partition)?.zone.as_str()))
    }

    fn leader_among(&self, leaders: &[Option<BrokerId>], source: &str, partition: u32) -> Option<&Session> {
        let id = self.layout.topics.get(source)?.partition(partition as i32)?;
        self.sessions.get(leaders.get(id.0 as usize)?.as_ref()?)
    }
}

pub(super) async fn follow(meta: Meta, events: mpsc::Sender<Event>) -> Infallible {
    loop {
        let ((layout, _), sessions) =
            (meta.query(Survey).await, meta.query(ListSessions { role: Some(Role::Log) }).await);
        let sessions = sessions.into_iter().filter_map(|it| Some((layout.broker_of(it.id)?.id, it))).collect();
        let (version, leaders) = (layout.version, layout.leaders());
        let spread_leaders = Layout { is_spread: true, ..layout.clone() }.leaders();
        _ = events.send(Event::Brokers(Box::new(Brokers { leaders, spread_leaders, sessions, layout }))).await;
        meta.watch(LayoutVersion, &version).await;
    }
}
