//! Which machine serves each partition of Weir's own log.

use std::collections::BTreeMap;
use std::convert::Infallible;

use tokio::sync::mpsc;
use weir_catalog::log::{BrokerId, Layout, LayoutVersion, Survey};
use weir_catalog::sessions::{ListSessions, Role};
use weir_meta::Meta;

use super::machine::Event;

#[derive(Debug, Default)]
pub(super) struct Brokers {
    layout: Layout,
    leaders: Vec<Option<BrokerId>>,
    machines: BTreeMap<BrokerId, String>,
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
        let Some(topic) = self.layout.topics.get(source) else { return Server::Outside };
        let leader = topic.partition(partition as i32).and_then(|id| *self.leaders.get(id.0 as usize)?);
        leader.and_then(|leader| self.machines.get(&leader)).map_or(Server::Nobody, |machine| Server::Broker(machine))
    }
}

pub(super) async fn follow(meta: Meta, events: mpsc::Sender<Event>) -> Infallible {
    loop {
        let ((layout, _), sessions) =
            (meta.query(Survey).await, meta.query(ListSessions { role: Some(Role::Log) }).await);
        let machines =
            sessions.into_iter().filter_map(|it| Some((layout.broker_of(it.id)?.id, it.node.machine))).collect();
        let version = layout.version;
        _ = events.send(Event::Brokers(Box::new(Brokers { leaders: layout.leaders(), machines, layout }))).await;
        meta.watch(LayoutVersion, &version).await;
    }
}
