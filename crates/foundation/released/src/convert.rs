//! Turns the catalog of `b3f16ceb` into today's. Whoever changes the catalog's types keeps this right.
//!
//! The old state is written out as a [`Tree`] of named fields, edited, and read as today's types. So a new field with
//! `#[serde(default)]` needs nothing here, and nor does a new variant. Anything else gets a step in [`STEPS`]. A field
//! that today's types do not read stops the conversion, so none is lost by an oversight.

mod s3_prefix;

use weir_catalog::Catalog;
use weir_catalog::log::{ProducerId, RecentBatch, Sequences, Stream, StreamId, UserId};

use crate::catalog as old;
use crate::tree::Tree;

/// Each is given the old state, and the tree as the steps before it have left it.
const STEPS: &[fn(&old::Catalog, &mut Tree)] = &[
    // One a line.
    forget_replies,
    await_rebuilt_program,
    s3_prefix::spell_as_stored,
    hand_streams_to_partitions,
];

pub(crate) fn catalog(old: &old::Catalog) -> Catalog {
    let mut tree = Tree::of(old);
    STEPS.iter().for_each(|step| step(old, &mut tree));
    tree.read()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_catalog_converts() {
        assert_eq!(catalog(&old::Catalog::default()).sessions.iter().count(), 0);
    }
}
