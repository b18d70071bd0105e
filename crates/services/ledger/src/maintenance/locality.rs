//! Leaving a large merge to a node in the zone whose stores have most of its files.
//!
//! The catalog gives one zone at a time a copy of all new ones. Any other node reads about half of them from other zones.

use std::collections::{BTreeMap, BTreeSet};

use weir_catalog::extents::{ExtentId, Locate};
use weir_meta::Meta;

use super::policy::Work;

/// A smaller merge is not worth a question to the catalog, nor any wait.
const FEWEST_ROWS: u64 = 256 * 1024;
/// A zone is as good as the best if it has at most one part in this many of the rows less.
const PARTS_OF_THE_ROWS: u64 = 16;

/// Whether another zone than this node's has clearly more of the files that `work` reads.
///
/// An index stands for the files that it lists, which as a rule lie in the same extent.
pub(super) async fn is_nearer_to_others(meta: &Meta, work: &Work) -> bool {
    let mut rows = BTreeMap::<ExtentId, u64>::new();
    let files = work.inputs.iter().flat_map(|run| &run.files).filter(|file| !file.span.extent.is_object());
    files.for_each(|file| *rows.entry(file.span.extent).or_default() += file.rows);
    let all: u64 = rows.values().sum();
    if all < FEWEST_ROWS {
        return false;
    }
    let mut by_zone = BTreeMap::<String, u64>::new();
    for location in meta.query(Locate(rows.keys().copied().collect())).await.into_iter().flatten() {
        let zones = location.replicas.into_iter().filter(|it| !it.is_doubtful).map(|it| it.zone);
        for zone in BTreeSet::from_iter(zones) {
            *by_zone.entry(zone).or_default() += rows[&location.extent];
        }
    }
    let own = by_zone.get(&meta.identity().zone).copied().unwrap_or(0);
    by_zone.values().any(|&rows| rows > own + all / PARTS_OF_THE_ROWS)
}
