//! The topics that a hold covers before it has an offset there. Clients commit nothing in a topic until they have read some.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{CommitOffsets, GroupRefusal, Groups, MOST_BYTES, Origin, SUBSCRIPTION_BYTES};
use crate::log::lateness::{Subject, Write};
use crate::{Catalog, Command, Context};

/// Has a hold cover the topics that a member subscribes to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubscribeHold {
    /// The member.
    pub origin: Origin,
    /// The hold's id.
    pub group: String,
    /// They are added to those that it has.
    pub topics: BTreeSet<String>,
}

impl Command for SubscribeHold {
    type Reply = Result<(), GroupRefusal>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let SubscribeHold { origin, group: id, topics } = self;
        CommitOffsets { origin, group: id.clone(), offsets: Vec::new() }.apply(catalog, context)?;
        let Groups { by_id, used_bytes, .. } = &mut catalog.log.groups;
        let Some(hold) = by_id.get_mut(&id).filter(|it| it.founder.for_holds) else { return Ok(()) };
        let used = used_bytes.entry(hold.founder).or_default();
        let growth = SUBSCRIPTION_BYTES * topics.difference(&hold.subscribed).count();
        if growth > 0 && *used + growth > MOST_BYTES {
            return Err(GroupRefusal::TooManyGroups);
        }
        *used += growth;
        hold.subscribed.extend(topics);
        Ok(())
    }
}

/// Notes that a client has asked for a hold's offsets in these topics. Replies with those in which it must not be told
/// that there are none, since it might then read them and believe that they are held.
///
/// A consumer that picks its own partitions says no more than this before it commits. But a tool that reports lag asks the
/// same of every group that it finds, and about all topics. So the question begins a hold, and adds nothing to another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskOfHold(pub SubscribeHold);

impl Command for AskOfHold {
    type Reply = BTreeSet<String>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> BTreeSet<String> {
        let (SubscribeHold { origin, group: id, mut topics }, log) = (self.0, &catalog.log);
        let may_add = match log.groups.by_id.get(&id) {
            // Only members can commit then, and their topics are covered.
            _ if log.groups.rosters.has_members(&id) => return BTreeSet::new(),
            // A tool may have found it just before it was deleted.
            None => log.groups.deletions.get(Subject::Deletion(&id)).is_none_or(|it| it.index <= origin.sent_after),
            Some(hold) => {
                let has_offset = |name: &String| {
                    log.layout
                        .topics
                        .get(name)
                        .is_some_and(|topic| topic.ids().any(|it| hold.offsets.contains_key(&it)))
                };
                topics.retain(|name| !hold.subscribed.contains(name) && !has_offset(name));
                hold.asked.is_some_and(|asked| asked.connection == origin.connection)
            }
        };
        let subscribing = SubscribeHold { origin, group: id.clone(), topics: topics.clone() };
        if topics.is_empty() || !may_add || subscribing.apply(catalog, context).is_err() {
            return topics;
        }
        if let Some(hold) = catalog.log.groups.by_id.get_mut(&id) {
            hold.asked = Some(Write { connection: origin.connection, index: context.index });
        }
        BTreeSet::new()
    }
}
