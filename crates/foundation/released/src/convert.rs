//! Turns the catalog of `b3f16ceb` into today's. Whoever changes the catalog's types keeps this right.
//!
//! The old state is written out as a [`Tree`] of named fields, edited, and read as today's types. So a new field with
//! `#[serde(default)]` needs nothing here, and nor does a new variant. Anything else gets a step in [`STEPS`]. A field
//! that today's types do not read stops the conversion, so none is lost by an oversight.

mod s3_prefix;

use std::time::Duration;

use weir_catalog::Catalog;
use weir_catalog::extents::Unindexed;
use weir_catalog::log::{ProducerId, RecentBatch, Sequences, Stream, StreamId, UserId};
use weir_runtime::tagged;

use crate::catalog as old;
use crate::tree::Tree;

/// Each is given the old state, and the tree as the steps before it have left it.
const STEPS: &[fn(&old::Catalog, &mut Tree)] = &[
    // One a line.
    forget_replies,
    await_rebuilt_program,
    s3_prefix::spell_as_stored,
    hand_streams_to_partitions,
    merge_quarantines,
];

pub(crate) fn catalog(old: &old::Catalog) -> Catalog {
    let (mut tree, extents) = set_extents_apart(old.clone());
    STEPS.iter().for_each(|step| step(old, &mut tree));
    let mut catalog: Catalog = tree.read();
    catalog.adopt(extents).expect("each copy is on a store of the catalog");
    catalog
}

/// The extents need no editing, and would take kilobytes each in a tree.
fn set_extents_apart(mut old: old::Catalog) -> (Tree, Unindexed) {
    old.extents.stores.iter_mut().for_each(|store| store.copies.clear());
    old.extents.repair_queue.clear();
    // All of its log is in flushes, which do not outlast their recoding.
    let flushes = std::mem::take(&mut old.log.history.last_writes).into_iter().map(|(id, index)| (id, (index, false)));
    let extents = (std::mem::take(&mut old.extents.extents), std::collections::BTreeMap::from_iter(flushes));
    let bytes = tagged::encode(&extents);
    let mut tree = Tree::of(old);
    tree.each("extents", |extents| extents.set("repair_queue", Tree::empty_map()));
    (tree, tagged::decode(&bytes).expect("an extent has only gained fields"))
}

/// They are kept encoded, for processes of the old release. None of those can reach today's voters.
fn forget_replies(_: &old::Catalog, tree: &mut Tree) {
    tree.each("history.senders.*", |sender| sender.set("replies", Tree::empty_map()));
}

/// No program of the old release can join the cluster. So the machines agree on its rebuilt file, as they did on the first.
///
/// An upgrade that had yet to take over is called off.
fn await_rebuilt_program(old: &old::Catalog, tree: &mut Tree) {
    tree.each("job", |job| job.set("offers", Tree::empty_map()));
    tree.each("job.release", |release| {
        release.set("outdated", &old.job.release.program);
        release.set("program", None::<()>);
        release.set("next", None::<()>);
    });
    tree.each("job.savepoints.*.0", |savepoint| savepoint.set("program", None::<()>));
}

/// The catalog held every producer's sequence numbers. Each partition's leader moves them to the stores with its first merge.
fn hand_streams_to_partitions(old: &old::Catalog, tree: &mut Tree) {
    let mut sequences = vec![Sequences::default(); old.log.partitions.len()];
    for (user, own) in &old.log.producers.users {
        for ((producer, partition), stream) in &own.streams {
            let id = StreamId { user: UserId(user.0), producer: ProducerId(producer.0) };
            let recent =
                stream.recent.iter().map(|it| RecentBatch { records: it.records, offset: it.offset, checksum: None });
            let stream = Stream { epoch: stream.epoch, next: stream.next, recent: recent.collect() };
            sequences[partition.0 as usize].inline.push((id, stream));
        }
    }
    tree.each("log.producers", |producers| _ = (producers.take("users"), producers.take("last_sweep_ms")));
    let mut sequences = sequences.into_iter();
    tree.each("log.partitions.*", |partition| partition.set("sequences", sequences.next()));
    for policy in ["log.policy", "plan.settings.log"] {
        tree.each(policy, |policy| _ = policy.take("producer_idle_ms"));
    }
}

/// A machine that was left out is a suspect like any other now. Only a verdict on its disk says less.
fn merge_quarantines(old: &old::Catalog, tree: &mut Tree) {
    use old::health::{Ailment, Suspect, Verdict};
    let (mut suspects, zero) = (old.health.suspects.clone(), Duration::ZERO);
    let verdict = Verdict { ailment: Ailment::Stalls, waited: zero, usual: zero, harmless: zero };
    for (machine, left_out) in old.health.left_out.iter().filter(|(_, it)| it.is_out) {
        if suspects.get(machine).is_none_or(|it| it.verdict.ailment == Ailment::Disk) {
            suspects.insert(machine.clone(), Suspect { verdict, relapses: left_out.relapses });
        }
    }
    tree.each("health", |health| {
        health.take("left_out");
        health.set("suspects", &suspects);
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_was_left_out_is_in_quarantine() {
        let mut old = old::Catalog::default();
        for (machine, is_out) in [("m1", true), ("m2", false)] {
            old.health
                .left_out
                .insert(machine.to_owned(), old::health::LeftOut { is_out, relapses: 2, ..Default::default() });
        }
        let health = catalog(&old).health;
        let suspect = health.suspect("m1").unwrap();
        assert_eq!((suspect.verdict.ailment, suspect.relapses), (weir_catalog::health::Ailment::Stalls, 2));
        assert!(health.suspect("m2").is_none());
    }

    #[test]
    fn an_empty_catalog_converts() {
        assert_eq!(catalog(&old::Catalog::default()).sessions.iter().count(), 0);
    }
}
