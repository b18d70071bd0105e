//! What a job has as it is upgraded, and how far a view can trust each part of that to have all records.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use weir_dialect::{Result, SqlState};

use crate::operators::Role;
use crate::plan::{Node, Plan, Relation, RelationKind};

pub(super) type Ids = BTreeSet<u128>;

/// What a job has as it is upgraded.
#[derive(Default)]
pub struct Past {
    /// False for a cluster's first job.
    pub is_upgrade: bool,
    /// Its own plan, and then those that it keeps in reserve.
    pub plans: Vec<Plan>,
    /// The ids of their nodes that have caught up.
    pub whole: BTreeSet<u128>,
    /// The views that are as the cluster's first job had them, and so lack no records.
    pub first_views: BTreeSet<String>,
    /// The topics of which new views may lack some records.
    pub partial_topics: BTreeSet<String>,
    /// Whether new views build on any state that will do, though they may then fail on rows that they do not need.
    /// Otherwise they share only a whole plain view that the job keeps anyway.
    pub spares_the_log: bool,
}

impl Past {
    /// That of a job whose `plans` have all caught up, and lack no records unless they say so.
    pub fn of(plans: Vec<Plan>) -> Past {
        Past {
            is_upgrade: true,
            first_views: plans.iter().flat_map(|plan| &plan.relations).map(|it| it.name.clone()).collect(),
            whole: plans.iter().flat_map(|plan| &plan.nodes).map(|node| node.id).collect(),
            plans,
            ..Past::default()
        }
    }

    /// Whether `relation`, as one of its plans has it, lacks records, if that is known.
    pub(super) fn is_partial(&self, relation: &Relation) -> Option<bool> {
        match relation.kind {
            RelationKind::Source { .. } => Some(false),
            _ => relation.is_partial.or(self.first_views.contains(&relation.name).then_some(false)),
        }
    }

    /// The nodes that lack records, and those of which that is not known.
    pub(super) fn flawed_nodes(&self) -> [Ids; 2] {
        let [partial, unknown, mut sound] =
            [Some(true), None, Some(false)].map(|verdict| self.nodes_read_by(|it| self.is_partial(it) == verdict));
        sound.extend(self.plans.iter().flat_map(|plan| &plan.relations).flat_map(|it| &it.sound_nodes));
        // Reading such a node is enough to make a view partial, so it is sound if any other view reads it.
        [&(&partial - &unknown) - &sound, &unknown - &sound]
    }

    /// Whether `node` has yet to read a topic whose records the upgrade gives up.
    pub(super) fn reads_dropped(&self, plan: &Plan, node: usize) -> bool {
        needs(plan, node, &self.whole).iter().any(|it| self.partial_topics.contains(*it))
    }

    fn topics_among(&self, ids: &Ids) -> BTreeSet<&String> {
        let nodes = self.plans.iter().flat_map(|plan| &plan.nodes);
        nodes.filter(|it| ids.contains(&it.id)).filter_map(topic_of).collect()
    }

    fn nodes_read_by(&self, is_meant: impl Fn(&Relation) -> bool) -> Ids {
        BTreeSet::from_iter(self.plans.iter().flat_map(|plan| {
            let views = plan.relations.iter().filter(|it| it.kind != RelationKind::View && is_meant(it));
            with_inputs(plan, views.map(|it| it.node)).map(|(_, node)| node.id)
        }))
    }
}

/// How one new or changed view stands to the job's state.
pub(super) struct Heritage<'a> {
    past: &'a Past,
    partial: &'a Ids,
    unknown: &'a Ids,
    /// The views whose place it takes: those of its name, or else those of its topics that the upgrade removes.
    pub forerunners: BTreeSet<&'a str>,
    is_namesake: bool,
    /// Their nodes and topics.
    former: Ids,
    former_topics: BTreeSet<&'a String>,
}

/// The state that a view may build on: all of it first, and then ever smaller parts that it trusts more.
pub(super) struct Offer<'a> {
    past: &'a Past,
    tiers: Vec<Ids>,
}

/// How much of its past a node may lack on an [`Offer`]. Less is better.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lack {
    /// The topics that it would read though their records are gone.
    dropped_topics: usize,
    /// Those that it would have to read, with only the state of each tier.
    topics: Vec<usize>,
    /// If it reads a dropped topic, how many nodes with state it builds on even so.
    kept: Reverse<usize>,
}

impl<'a> Heritage<'a> {
    /// That of the view `name`, which is `node` of `plan`, in a job that will have these materialized `views`.
    pub fn of(
        (past, [partial, unknown]): (&'a Past, &'a [Ids; 2]),
        views: &BTreeSet<String>,
        name: &str,
        (plan, node): (&Plan, usize),
    ) -> Self {
        let namesakes = past.plans.iter().flat_map(shown).filter(|it| it.name == name);
        let mut forerunners = BTreeSet::from_iter(namesakes.map(|it| &*it.name));
        let is_namesake = !forerunners.is_empty();
        if let Some(last) = past.plans.first().filter(|_| !is_namesake) {
            let own = BTreeSet::from_iter(topics(plan, node));
            let removed = shown(last).filter(|it| !views.contains(&it.name));
            forerunners
                .extend(removed.filter(|it| topics(last, it.node).any(|it| own.contains(it))).map(|it| &*it.name));
        }
        let former = past.nodes_read_by(|it| forerunners.contains(&*it.name));
        let former_topics = past.topics_among(&former);
        Heritage { past, partial, unknown, forerunners, is_namesake, former, former_topics }
    }

    /// Only these `nodes`, and none of others' that lack records.
    pub fn offer_of(&self, nodes: &Ids) -> Offer<'a> {
        Offer { past: self.past, tiers: vec![nodes - &(self.partial - &self.former)] }
    }

    /// All state, but only a view with a new name gets others' that lacks records.
    pub fn whole_offer(&self) -> Offer<'a> {
        let (whole, own) = (&self.past.whole, &self.past.whole & &self.former);
        let sound = whole - self.partial;
        let mut tiers = match self.is_namesake {
            true => vec![&sound | &own, own],
            // Not all views that are removed need be forms of this one.
            false => vec![whole.clone(), &sound | &own, sound.clone(), &sound - self.unknown, &own - self.partial],
        };
        tiers.retain(|tier| !tier.is_empty());
        Offer { past: self.past, tiers }
    }

    /// Others' state that lacks only dropped records, for a changed view whose `node` would have nothing but the log.
    pub fn last_offer(&self, plan: &Plan, node: usize) -> Option<Offer<'a>> {
        let has_state = states(plan, node).any(|(_, id)| self.past.whole.contains(&id));
        if !self.is_namesake || has_state || !self.past.reads_dropped(plan, node) {
            return None;
        }
        let mut offer = self.whole_offer();
        let mut all = offer.tiers.first()?.clone();
        for earlier in &self.past.plans {
            let is_dropped = |at| topics(earlier, at).all(|it| self.past.partial_topics.contains(it));
            let partial = earlier.nodes.iter().enumerate().filter(|(_, it)| self.partial.contains(&it.id));
            all.extend(
                partial.filter(|(at, it)| self.past.whole.contains(&it.id) && is_dropped(*at)).map(|it| it.1.id),
            );
        }
        (all != offer.tiers[0]).then(|| offer.tiers.insert(0, all))?;
        Some(offer)
    }

    /// Whether `node` builds on state that may lack records, and that is not surely its own.
    pub fn is_in_doubt(&self, plan: &Plan, node: usize) -> bool {
        states(plan, node).any(|(at, id)| match self.former.contains(&id) {
            _ if !self.is_namesake => self.partial.contains(&id) || self.unknown.contains(&id),
            true => false,
            false if self.unknown.contains(&id) => topics(plan, at).any(|it| self.former_topics.contains(it)),
            false => self.partial.contains(&id),
        })
    }

    /// Refuses to move the view `name` onto state that lacks records, unless the upgrade gives those up. If that
    /// depends on whether any have expired, it goes among the plan's [doubts](Plan::doubts).
    pub fn check(&self, name: &str, plan: &mut Plan, node: usize) -> Result<()> {
        let (mut doubts, sound) = (Vec::new(), &self.past.whole - self.partial);
        for (at, id) in states(plan, node).filter(|_| !self.former.is_empty()) {
            let is_kept = |topic: &&String| !self.past.partial_topics.contains(*topic);
            if self.unknown.contains(&id) {
                let each = self.forerunners.iter().map(|name| self.past.nodes_read_by(|it| it.name == *name));
                for had in each.filter(|nodes| !nodes.contains(&id)).map(|nodes| self.past.topics_among(&nodes)) {
                    doubts.extend(topics(plan, at).filter(|it| had.contains(it)).filter(is_kept).cloned());
                }
            } else if self.partial.contains(&id)
                && !self.former.contains(&id)
                && let suspects = needs(plan, at, &sound)
                && let Some(topic) = topics(plan, at).filter(is_kept).find(|it| suspects.contains(it))
            {
                return Err(SqlState::NOT_SUPPORTED.error(format!(
                    "\"{name}\" would use state that lacks records since an earlier upgrade. Leave the view as it was, or \
                     give those up with `--drop 'expired records of {topic}'`"
                )));
            }
        }
        plan.doubts.extend(doubts.into_iter().map(|topic| (topic, name.to_owned())));
        Ok(())
    }

    /// Whether a forerunner ends in the node with this `id`.
    pub fn ends_in(&self, id: u128) -> bool {
        let is_meant =
            |plan: &Plan, it: &Relation| self.forerunners.contains(&*it.name) && plan.nodes[it.node].id == id;
        self.past.plans.first().is_some_and(|plan| shown(plan).any(|it| is_meant(plan, it)))
            && self.past.whole.contains(&id)
    }

    /// Whether `node` reads any topic that the forerunners do.
    pub fn shares_a_topic(&self, plan: &Plan, node: usize) -> bool {
        topics(plan, node).any(|it| self.former_topics.contains(it))
    }

    /// What [`Relation::is_partial`] and [`Relation::sound_nodes`] are to say of `node`.
    pub fn marks(&self, plan: &Plan, node: usize) -> (Option<bool>, Ids) {
        let is_partial = |node| {
            let reads_any = |ids: &Ids| states(plan, node).any(|(_, id)| ids.contains(&id));
            match self.past.reads_dropped(plan, node) || reads_any(self.partial) {
                true => Some(true),
                false => (self.past.is_upgrade && !reads_any(self.unknown)).then_some(false),
            }
        };
        let verdict = is_partial(node);
        let sound = states(plan, node).filter(|(at, _)| verdict != Some(false) && is_partial(*at) == Some(false));
        (verdict, sound.map(|(_, id)| id).collect())
    }
}

impl Offer<'_> {
    pub fn is_empty(&self) -> bool {
        self.tiers.iter().all(Ids::is_empty)
    }

    /// Whether `node` gets all of its past from state.
    pub fn suffices_for(&self, plan: &Plan, node: usize) -> bool {
        self.tiers.first().is_some_and(|all| needs(plan, node, all).is_empty())
    }

    /// False if no other form of `node` can: it keeps no state, or reads a source that is new or has changed.
    pub fn may_suffice_for(&self, plan: &Plan, node: usize) -> bool {
        let mut sources = with_inputs(plan, [node]).filter(|(_, it)| topic_of(it).is_some());
        states(plan, node).next().is_some() && sources.all(|(_, it)| self.past.whole.contains(&it.id))
    }

    pub fn lack_of(&self, plan: &Plan, node: usize) -> Lack {
        let needed = Vec::from_iter(self.tiers.iter().map(|tier| needs(plan, node, tier)));
        let dropped_topics =
            needed.iter().take(1).flatten().filter(|it| self.past.partial_topics.contains(**it)).count();
        let kept = states(plan, node).filter(|(_, id)| dropped_topics > 0 && self.tiers[0].contains(id)).count();
        Lack { dropped_topics, topics: needed.iter().map(BTreeSet::len).collect(), kept: Reverse(kept) }
    }
}

impl Lack {
    pub fn is_none(&self) -> bool {
        self.topics.iter().all(|&count| count == 0)
    }
}

/// The topics from which `node` would have to read its past, if it had only the `usable` state.
pub(super) fn needs<'a>(plan: &'a Plan, node: usize, usable: &Ids) -> BTreeSet<&'a String> {
    let (mut pending, mut topics) = (BTreeSet::from([node]), BTreeSet::new());
    while let Some(position) = pending.pop_last() {
        let node = &plan.nodes[position];
        match node.role() {
            Role::Source(source) => topics.extend([&source.topic]),
            Role::Keyed if usable.contains(&node.id) => {}
            _ => pending.extend(&node.inputs),
        }
    }
    topics
}

pub(super) fn shown(plan: &Plan) -> impl Iterator<Item = &Relation> {
    plan.relations.iter().filter(|it| it.kind == RelationKind::MaterializedView)
}

/// `nodes` and all that they read, each with its position.
pub(super) fn with_inputs(plan: &Plan, nodes: impl IntoIterator<Item = usize>) -> impl Iterator<Item = (usize, &Node)> {
    let is_needed = plan.needed_by(nodes);
    plan.nodes.iter().enumerate().filter(move |(at, _)| is_needed[*at])
}

/// The position and the id of each node with state that `node` is or reads.
pub(super) fn states(plan: &Plan, node: usize) -> impl Iterator<Item = (usize, u128)> {
    with_inputs(plan, [node]).filter(|(_, it)| matches!(it.role(), Role::Keyed)).map(|(at, it)| (at, it.id))
}

pub(super) fn topics(plan: &Plan, node: usize) -> impl Iterator<Item = &String> {
    with_inputs(plan, [node]).filter_map(|(_, it)| topic_of(it))
}

pub(super) fn topic_of(node: &Node) -> Option<&String> {
    if let Role::Source(source) = node.role() { Some(&source.topic) } else { None }
}
