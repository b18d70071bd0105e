//! What each part has to do in one generation, as follows from what its checkpoint knows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use weir::Data;
use weir_runtime::faults::planted;
use weir_runtime::version::ClusterVersion;

use super::{Kind, Part};

/// What each checkpoint says of the parts.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, Data)]
pub(super) struct Known {
    /// Counts the upgrades that have added parts.
    pub round: u64,
    /// The round in which each part was added. An output is here under the name of its table too, and so is each [`Fact`].
    pub added: BTreeMap<String, u64>,
    pub behind: BTreeSet<String>,
    /// All that a source has ever read.
    pub topics: BTreeSet<String>,
}

/// What else a checkpoint may say of a part, from cluster version 3 on.
#[derive(Clone, Copy, Debug)]
pub(super) enum Fact {
    /// A view has given this node's history in the latest round.
    Lent,
    /// This source's history has a [reader of its own](crate::backfill) in the latest round.
    Beside,
    /// So many other sources of its topic were added in the same round, before it.
    Siblings,
    /// This view lacks a row that is too long. Only cluster version 3 says so.
    Flawed,
    /// This view lacks no such row. From version 4 on, a checkpoint that says nothing vouches for nothing.
    Complete,
    /// This node's rows are all in the table whose name follows.
    Shown,
}

impl Fact {
    pub fn of(self, part: &Part) -> String {
        format!("{self:?}: {}", part.name)
    }
}

pub(super) struct Duties {
    pub round: u64,
    /// No checkpoint has this round yet.
    pub opens_round: bool,
    pub parts: Vec<Duty>,
    /// The nodes whose history a table gives, each with that.
    pub tables: BTreeMap<usize, String>,
    pub topics: BTreeSet<String>,
}

/// Where one part stands as a generation begins.
#[derive(Clone, Copy, Default)]
pub(crate) struct Duty {
    /// The round in which it was added.
    pub added: u64,
    /// No checkpoint has it yet.
    pub is_new: bool,
    pub is_behind: bool,
    /// It is kept, and has to give its history, or to pass that of its inputs on.
    pub gives_history: bool,
    /// It is a node whose history this view [gives](crate::lending) in its place.
    pub lender: Option<usize>,
    /// It is a source that has to read its topic from its start.
    pub replays: bool,
    /// It does that beside the job's own reader, since views of a kept source would otherwise wait.
    pub reads_beside: bool,
    /// It is an output that is kept, but has a new table to fill.
    pub refills: bool,
    /// It is a new output, and begins with the rows of this one.
    pub copies: Option<usize>,
    pub(super) is_lent: bool,
    pub(super) siblings: u64,
    pub(super) is_retired: bool,
}

impl Duty {
    /// Tells the ids of this source from those of all others that its topic has ever had.
    pub fn id_space(&self) -> u64 {
        self.added + (self.siblings << 32)
    }

    pub(super) fn facts(&self) -> impl Iterator<Item = (Fact, u64)> {
        let all = [(Fact::Lent, self.is_lent.into()), (Fact::Beside, self.reads_beside.into())];
        all.into_iter().chain([(Fact::Siblings, self.siblings)]).filter(|(_, value)| *value > 0)
    }
}

impl Duties {
    /// The engine goes on in the `resumed` topics, with workers of this cluster `version`.
    pub fn new(parts: &[Part], known: Known, resumed: &BTreeSet<String>, version: ClusterVersion) -> Result<Duties> {
        let own = || parts.iter().filter(|part| !part.is_former);
        let is_new = |part: &Part| !known.added.contains_key(&part.name);
        let has_new = own().any(is_new);
        ensure!(
            !has_new || !own().any(|part| known.behind.contains(&part.name)),
            "the views of the last upgrade are still catching up. Wait until they can be read, or first cancel that \
             upgrade or remove them"
        );
        let (round, read) = (known.round + u64::from(has_new), &known.topics | resumed);
        let fact = |fact: Fact, part: &Part| known.added.get(&fact.of(part)).copied().unwrap_or(0);
        let can_lend = |view: &Part, node: &Part| {
            let is_whole = |&added: &u64| added <= view.whole_through || node.inherits;
            let is_complete = match version >= ClusterVersion::FOURTH {
                true => fact(Fact::Complete, view) > 0,
                false => fact(Fact::Flawed, view) == 0,
            };
            known.added.get(&view.name).is_some_and(is_whole) && is_complete
        };
        let (mut duties, mut is_wanted) = (vec![Duty::default(); parts.len()], vec![false; parts.len()]);
        let table_of = |node: &Part| {
            let start = Fact::Shown.of(node);
            Some(known.added.range(start.clone()..).next()?.0.strip_prefix(&start)?.to_owned())
        };
        let mut tables = BTreeMap::new();
        for (place, part) in parts.iter().enumerate().rev() {
            let added = known.added.get(&part.name).copied();
            let copies = part.twins.iter().copied().find(|&it| added.is_none() && !is_new(&parts[it]));
            // The past of a node that inherits must come from its view, and not from whatever its input may give.
            let is_as_kept = copies.is_some() || part.inherits && !is_new(&parts[part.inputs[0]]);
            let is_behind = added.is_none() && !is_as_kept || known.behind.contains(&part.name);
            let is_sibling = |it: &&Part| it.topic() == part.topic() && !it.is_former && is_new(it);
            let siblings = match (part.topic(), added) {
                (Some(_), None) => parts[..place].iter().filter(is_sibling).count() as u64,
                _ => fact(Fact::Siblings, part),
            };
            let duty = Duty { added: added.unwrap_or(round), siblings, ..Duty::default() };
            if part.is_former {
                duties[place] = Duty { is_retired: is_behind, ..duty };
                continue;
            }
            // State gives all of its history before the round's first checkpoint.
            let is_asked = !is_behind && is_wanted[place] && (has_new || part.kind != Kind::Stateful);
            let lender = part.lenders.iter().copied().find(|&it| is_asked && has_new && can_lend(&parts[it], part));
            let was_lent = !has_new && fact(Fact::Lent, part) > 0 && !planted("loan-is-forgotten");
            let may_read = is_asked && has_new && lender.is_none() && part.may_have_table;
            tables.extend(table_of(part).filter(|_| may_read).map(|table| (place, table)));
            let is_lent = lender.is_some() || was_lent || tables.contains_key(&place);
            let gives_history = is_asked && !is_lent;
            if is_behind || gives_history && part.kind == Kind::Stateless {
                part.inputs.iter().for_each(|&input| is_wanted[input] = true);
            }
            let replays = part.topic().is_some_and(|topic| read.contains(topic)) && (is_behind || gives_history);
            let is_shown = |it: &Part| it.topic() == part.topic() && !is_new(it);
            let reads_beside = match has_new {
                true => replays && version >= ClusterVersion::THIRD && own().any(is_shown),
                false => replays && fact(Fact::Beside, part) > 0,
            };
            let refills = added.is_some() && part.names().any(|name| !known.added.contains_key(name));
            let is_new = added.is_none();
            duties[place] = Duty {
                is_new,
                is_behind,
                gives_history,
                lender,
                replays,
                reads_beside,
                refills,
                copies,
                is_lent,
                ..duty
            };
        }
        let topics = read.into_iter().chain(own().filter_map(Part::topic).cloned()).collect();
        Ok(Duties { round, opens_round: has_new, parts: duties, tables, topics })
    }
}
