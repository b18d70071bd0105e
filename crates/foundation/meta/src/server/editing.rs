//! Changing the catalog of a stopped cluster, which only measurements do.

use weir_catalog::Catalog;
use weir_consensus::{ForeignJournal, LogId, Owner, Replica, Snapshot, Write, journal_head};

use super::replay::{catalog_after, snapshot_of};

/// The `journals` of all voters, after `edit` has changed the last catalog that each knew to be committed.
///
/// The few entries after that are applied to the changed catalog, so the cluster must have been idle.
pub fn edit_journals(journals: &[Vec<u8>], edit: impl FnOnce(&mut Catalog)) -> Vec<Vec<u8>> {
    let mut voters = Vec::from_iter(journals.iter().map(|journal| boot(journal)));
    let catalogs = voters.iter_mut().map(|(_, replica)| replay(replica));
    let (id, mut catalog) = catalogs.min_by_key(|(id, _)| *id).expect("there is a voter");
    edit(&mut catalog);
    let snapshot = Snapshot { id, data: snapshot_of(&catalog) };
    let rewrite = |(owner, mut replica): (Owner, Replica)| {
        replica.compact(snapshot.clone());
        match replica.take_write() {
            Some(Write::Replace(kept, tail)) if kept == snapshot => [journal_head(owner, &kept), tail.into()].concat(),
            _ => panic!("{owner} has just taken a snapshot: start and stop the cluster, and try again"),
        }
    };
    voters.into_iter().map(rewrite).collect()
}

fn boot(journal: &[u8]) -> (Owner, Replica) {
    let Err(ForeignJournal::Owner { found, .. }) = Replica::boot(Owner { cluster: 0, voters: 1, slot: 0 }, journal, 0)
    else {
        panic!("a journal names no owner")
    };
    (found, Replica::boot(found, journal, 0).expect("it is this owner's"))
}

fn replay(replica: &mut Replica) -> (LogId, Catalog) {
    replica.settle();
    catalog_after(std::iter::from_fn(|| replica.take_event())).expect("this build has written it")
}
