use std::collections::BTreeMap;

use weir_catalog::log::{Bounds, Broker, BrokerId, Layout, PartitionId};
use weir_catalog::sessions::{ClusterId, SessionId};
use weir_kafka::{ErrorCode, TopicId};

/// What a broker knows of the catalog. It may lag, but all in it was committed, and it never goes back.
pub(crate) struct View {
    session: SessionId,
    cluster: ClusterId,
    pub layout: Layout,
    topic_names: BTreeMap<TopicId, String>,
    /// The same by [`Naming::Lasting`].
    lasting_names: BTreeMap<TopicId, String>,
    /// This broker's id, once it is in the layout.
    own_id: Option<BrokerId>,
    leaders: Vec<Option<BrokerId>>,
    /// See [`Layout::ranks`].
    ranks: Vec<u32>,
    /// Whether this broker has led each partition at some time.
    has_led: Vec<bool>,
    /// For each partition, the version of the latest layout in which this broker saw that it did not lead.
    unled_in: Vec<u64>,
    bounds: Vec<Bounds>,
    can_relay: bool,
}

/// The partitions for which a broker serves a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reach {
    Led,
    /// For a client that takes this broker for the leader of all.
    All,
}

/// Which ids of topics a client is told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Naming {
    /// Each topic's own.
    Own,
    /// One for all topics of a name.
    Lasting,
    /// None.
    Withheld,
}

impl View {
    pub fn new(session: SessionId, cluster: ClusterId) -> View {
        View {
            session,
            cluster,
            layout: Layout::default(),
            topic_names: BTreeMap::new(),
            lasting_names: BTreeMap::new(),
            own_id: None,
            leaders: Vec::new(),
            ranks: Vec::new(),
            has_led: Vec::new(),
            unled_in: Vec::new(),
            bounds: Vec::new(),
            can_relay: false,
        }
    }

    /// Takes in a survey. Surveys may arrive in any order.
    pub fn update(&mut self, layout: Layout, bounds: Vec<Bounds>) {
        if layout.version > self.layout.version {
            self.own_id = layout.broker_of(self.session).map(|broker| broker.id);
            (self.leaders, self.ranks) = (layout.leaders(), layout.ranks());
            self.bounds.resize(self.leaders.len(), Bounds::default());
            self.has_led.resize(self.leaders.len(), false);
            self.unled_in.resize(self.leaders.len(), 0);
            for (place, leader) in self.leaders.iter().enumerate() {
                match leader.is_some() && *leader == self.own_id {
                    true => self.has_led[place] = true,
                    false => self.unled_in[place] = layout.version,
                }
            }
            self.can_relay = layout.broker_of(self.session).is_some_and(Broker::can_relay);
            self.layout = layout;
            let by =
                |naming| self.layout.topics.keys().map(|name| (self.topic_id(name, naming), name.clone())).collect();
            (self.topic_names, self.lasting_names) = (by(Naming::Own), by(Naming::Lasting));
        }
        for (id, bounds) in (0..).zip(bounds) {
            self.advance(PartitionId(id), bounds);
        }
    }

    /// Gives whether that was news.
    pub fn advance(&mut self, partition: PartitionId, Bounds { start, origin, end }: Bounds) -> bool {
        let known = &mut self.bounds[partition.0 as usize];
        let advanced =
            Bounds { start: known.start.max(start), origin: known.origin.max(origin), end: known.end.max(end) };
        std::mem::replace(known, advanced) != advanced
    }

    /// The catalog's answers may name a partition that is newer than the view. That is empty, and has no leader.
    pub fn bounds(&self, partition: PartitionId) -> Bounds {
        self.bounds.get(partition.0 as usize).copied().unwrap_or_default()
    }

    pub fn rank(&self, partition: PartitionId) -> u32 {
        self.ranks[partition.0 as usize]
    }

    pub fn leader(&self, partition: PartitionId) -> Option<BrokerId> {
        *self.leaders.get(partition.0 as usize)?
    }

    /// It is nil if there is no such topic.
    pub fn topic_id(&self, name: &str, naming: Naming) -> TopicId {
        TopicId::from_u128(self.layout.topics.get(name).map_or(0, |topic| match naming {
            Naming::Own => topic.identity(name, self.cluster),
            Naming::Lasting => topic.identity_of_name(name, self.cluster),
            Naming::Withheld => 0,
        }))
    }

    /// Any client may have learnt a topic's own id elsewhere.
    pub fn topic_name(&self, id: TopicId, naming: Naming) -> Result<&str, ErrorCode> {
        let lasting = || self.lasting_names.get(&id).filter(|_| naming == Naming::Lasting);
        self.topic_names.get(&id).or_else(lasting).map(String::as_str).ok_or(ErrorCode::UnknownTopicId)
    }

    pub fn find(&self, topic: &str, number: i32) -> Result<PartitionId, ErrorCode> {
        let partition = self.layout.topics.get(topic).and_then(|topic| topic.partition(number));
        partition.ok_or(ErrorCode::UnknownTopicOrPartition)
    }

    /// Finds a partition that this broker leads.
    pub fn find_led(&self, topic: &str, number: i32) -> Result<PartitionId, ErrorCode> {
        let partition = self.find(topic, number)?;
        if self.leads(partition) { Ok(partition) } else { Err(ErrorCode::NotLeaderOrFollower) }
    }

    /// Finds a partition for which this broker serves a request.
    pub fn find_within(&self, reach: Reach, topic: &str, number: i32) -> Result<PartitionId, ErrorCode> {
        if reach == Reach::All && self.is_serving() { self.find(topic, number) } else { self.find_led(topic, number) }
    }

    pub fn leads(&self, partition: PartitionId) -> bool {
        self.own_id.is_some() && self.leader(partition) == self.own_id
    }

    /// Whether it leads `partition`, and has in each layout that it has seen from `version` on.
    pub fn has_led_since(&self, partition: PartitionId, version: u64) -> bool {
        self.leads(partition) && self.unled_in[partition.0 as usize] < version
    }

    /// Whether its zone's clients may take it for the leader of all.
    pub fn can_relay(&self) -> bool {
        self.can_relay
    }

    /// The leader of a partition that has moved away from this broker, although this one is fit to lead.
    pub fn successor(&self, partition: PartitionId) -> Option<BrokerId> {
        let is_fit =
            self.layout.broker_of(self.session).is_some_and(|it| it.is_up && !it.is_suspect && !it.stands_back);
        self.leader(partition).filter(|_| is_fit && self.has_led[partition.0 as usize] && !self.leads(partition))
    }

    /// This broker's id, if it may have sequence numbers to merge. The first that serves has those of deleted topics.
    pub fn id_if_merger(&self) -> Option<BrokerId> {
        let first = self.layout.serving().next().filter(|_| self.layout.deleted_partitions > 0);
        self.id_if_leader().or(first.filter(|it| it.session == self.session).map(|it| it.id))
    }

    /// This broker's id, if it leads any partition.
    pub fn id_if_leader(&self) -> Option<BrokerId> {
        self.own_id.filter(|_| self.leads_any())
    }

    pub fn leads_any(&self) -> bool {
        self.own_id.is_some() && self.leaders.contains(&self.own_id)
    }

    pub fn is_up(&self) -> bool {
        self.layout.broker_of(self.session).is_some_and(|broker| broker.is_up)
    }

    /// Whether clients are told of this broker.
    pub fn is_serving(&self) -> bool {
        self.layout.serving().any(|broker| broker.session == self.session)
    }

    /// Whether clients are told to send their changes of topics to this broker.
    pub fn is_controller(&self) -> bool {
        self.layout.serving().next().is_some_and(|broker| broker.session == self.session)
    }

    /// Changes whenever this broker has been down.
    pub fn returned_at(&self) -> Option<u64> {
        self.layout.broker_of(self.session).map(|broker| broker.returned_at)
    }

    pub fn coordinates(&self, group: &str) -> bool {
        self.coordinator(group).is_some_and(|broker| broker.session == self.session)
    }

    /// The broker at which the members of `group` meet. A broker's failure moves only its own groups.
    pub fn coordinator(&self, group: &str) -> Option<&Broker> {
        let score =
            |broker: &&Broker| weir_kafka::partition_for_key(format!("{}/{group}", broker.id.0).as_bytes(), i32::MAX);
        self.layout.serving().max_by_key(score)
    }
}

#[test]
fn a_partition_that_is_newer_than_the_view_is_not_led() {
    let (view, partition) = (View::new(SessionId::default(), ClusterId(0)), PartitionId(24));
    assert_eq!((view.leads(partition), view.bounds(partition)), (false, Bounds::default()));
}
