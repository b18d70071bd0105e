//! What the log notes of its earlier records when the cluster's version becomes 3.

use weir_runtime::version::Versions;

use super::*;
use crate::plan::{self, ChangePlan, PlannedMachine};

impl Fixture {
    fn append_at(&mut self, partition: u32, max_timestamp: i64) {
        self.append_ranges(vec![StagedRange {
            pieces: vec![StagedPiece { max_timestamp, ..PIECE }],
            ..self.range(partition)
        }]);
    }

    /// Lets a partition's first `pieces` go.
    fn expire(&mut self, partition: usize, pieces: i64) {
        self.catalog.log.partitions[partition].trim(&mut self.catalog.extents, pieces * i64::from(PIECE.records));
    }

    fn raise_version(&mut self) {
        let (node, zone) =
            (NodeId { machine: "new".into(), role: Role::Ledger, index: 0, job: Default::default() }, "new".into());
        let build = Versions::SOURCE;
        self.change(Change::Register(Registration { node, zone, address: None, nonce: 0, replaces: None, build }));
        self.catalog.plan.wanted.machines.push(PlannedMachine { name: "new".into(), ..Default::default() });
        assert_eq!(self.apply(ChangePlan(plan::Change::RaiseVersion)).unwrap().version, ClusterVersion::NEWEST);
    }
}

#[test]
fn no_record_from_before_the_third_version_expires_above_its_partitions_peak() {
    let mut log = Fixture::new(2);
    (log.catalog.plan.version, log.context.now_ms) = (ClusterVersion::SECOND, 1000);
    for timestamp in [700, 900, 100] {
        (0..2).for_each(|partition| log.append_at(partition, timestamp));
    }
    log.expire(1, 2);
    log.raise_version();
    let peaks = |log: &Fixture| ExpiredPeaks(vec![PartitionId(0), PartitionId(1)]).answer(&log.catalog);
    let unknown = Some(1000 + TIMESTAMP_AFTER_MAX_MS);
    assert_eq!(peaks(&log), [None, unknown]);
    log.expire(0, 1);
    assert_eq!(peaks(&log), [Some(700), unknown]);
    for partition in 0..2 {
        log.append_at(partition, 200);
        log.expire(partition as usize, 4);
    }
    assert_eq!(peaks(&log), [Some(900), unknown]);
}
