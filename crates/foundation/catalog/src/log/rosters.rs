//! The members of consumer groups, so that a group's next coordinator carries on where the last one stopped.
//!
//! A coordinator stores a roster whenever members come, go or get partitions, and only then tells them. It can store none
//! once the brokers have changed. So the next coordinator reads all that any member has been told.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Sharers, UserId};
use crate::{Catalog, Command, Context, Query};

/// For the rosters of one user's groups. It is apart from the room for offsets, so that it never costs a commit.
const MOST_BYTES: usize = 16 << 20;
/// The same among very many [`Sharers`].
const SURE_BYTES: usize = 256 << 10;

/// One generation of a group that has members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    /// Its number.
    pub generation: i32,
    /// How far it has got.
    pub phase: RosterPhase,
    /// The way of sharing partitions that it has agreed on.
    pub protocol: String,
    /// The id of the member that shares them.
    pub leader: String,
    /// How far the catalog had got before any member learned of it.
    pub welcomed_after: u64,
    /// By id.
    pub members: BTreeMap<String, RosterMember>,
}

/// What a group is waiting for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RosterPhase {
    /// For every member to join again.
    Joining,
    /// For the leader to share out the partitions.
    Assigning,
    /// For nothing.
    Stable,
}

/// One member of a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterMember {
    /// As it last joined.
    pub applicant: Applicant,
    /// What the leader has given it.
    pub assignment: Bytes,
}

/// What a consumer says of itself when it joins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Applicant {
    /// Who has logged in.
    pub user: UserId,
    /// Whether that user may join the groups of others.
    pub is_administrator: bool,
    /// Its `client.id`.
    pub client_id: String,
    /// A *static* member keeps this name when it restarts.
    pub instance: Option<String>,
    /// `consumer`, or another kind of client that forms groups.
    pub protocol_type: String,
    /// How many partitions had ever been made when it asked.
    pub partition_ids: u32,
    /// The ways of sharing partitions that it knows, best first, each with its subscription.
    pub protocols: Vec<(String, Bytes)>,
    /// For how long it may be silent.
    pub session_timeout_ms: u32,
    /// For how long a round of joining waits for it.
    pub rebalance_timeout_ms: u32,
}

impl Applicant {
    /// What it asks for under `protocol`, if it knows that.
    pub fn subscription(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|(name, _)| name == protocol).map(|(_, bytes)| bytes)
    }
}

impl Roster {
    /// No larger one is stored, since all other commands wait behind it.
    pub const LARGEST: usize = 4 << 20;

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        let of_member = |(id, RosterMember { applicant, assignment }): (&String, &RosterMember)| {
            let names = [id, &applicant.client_id, &applicant.protocol_type].into_iter().chain(&applicant.instance);
            let protocols = applicant.protocols.iter().map(|(name, subscription)| 64 + name.len() + subscription.len());
            256 + names.map(String::len).chain(protocols).sum::<usize>() + assignment.len()
        };
        // A map takes room for eleven entries at once.
        3072 + self.members.iter().map(of_member).sum::<usize>()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Rosters {
    /// Each with the user whose room it takes.
    by_group: BTreeMap<String, (UserId, Roster)>,
    used_bytes: BTreeMap<UserId, usize>,
}

impl Rosters {
    pub fn has_members(&self, group: &str) -> bool {
        self.by_group.contains_key(group)
    }

    pub fn remove(&mut self, group: &str) {
        if let Some((payer, roster)) = self.by_group.remove(group) {
            super::groups::refund(&mut self.used_bytes, payer, roster.bytes());
        }
    }

    fn insert_if_it_fits(&mut self, group: String, roster: Roster, payer: UserId, sharers: Sharers) -> bool {
        let used = self.used_bytes.get(&payer).unwrap_or(&0) + roster.bytes();
        let fits = used <= sharers.share(MOST_BYTES, SURE_BYTES);
        if fits {
            self.used_bytes.insert(payer, used);
            self.by_group.insert(group, (payer, roster));
        }
        fits
    }
}

/// Replaces a group's roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreRoster {
    /// The group's id.
    pub group: String,
    /// There is none if it has no members.
    pub roster: Option<Roster>,
    /// The users who may have groups.
    pub sharers: Sharers,
    /// The [version](super::Layout::version) of the layout by which the sender coordinates the group.
    pub layout_version: u64,
}

/// What has become of a [`StoreRoster`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterOutcome {
    /// It took effect.
    Stored,
    /// The group's owner has no room for it. The former roster is gone, so the next coordinator has all members join again.
    NoRoom,
    /// The brokers have changed, and the group may have another coordinator. Nothing was changed.
    OldLayout,
}

impl Command for StoreRoster {
    type Reply = RosterOutcome;

    fn apply(self, Catalog { log, .. }: &mut Catalog, _: &Context) -> RosterOutcome {
        if log.groups.may_have_moved_since(self.layout_version) {
            return RosterOutcome::OldLayout;
        }
        let (owner, rosters) = (log.groups.owner_of(&self.group), &mut log.groups.rosters);
        rosters.remove(&self.group);
        let insert = |roster| owner.is_some_and(|it| rosters.insert_if_it_fits(self.group, roster, it, self.sharers));
        if self.roster.is_none_or(insert) { RosterOutcome::Stored } else { RosterOutcome::NoRoom }
    }
}

/// Asks for the ids of the groups that have a roster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListRosters;

impl Query for ListRosters {
    type Reply = Vec<String>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Vec<String> {
        log.groups.rosters.by_group.keys().cloned().collect()
    }
}

/// Asks for the rosters of those of these groups that have one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRosters(pub BTreeSet<String>);

impl Query for ReadRosters {
    type Reply = Vec<(String, Roster)>;

    fn answer(&self, Catalog { log, .. }: &Catalog) -> Self::Reply {
        self.0.iter().filter_map(|id| Some((id.clone(), log.groups.rosters.by_group.get(id)?.1.clone()))).collect()
    }
}
