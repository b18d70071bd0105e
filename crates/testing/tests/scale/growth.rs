//! What an epoch costs for each worker must not grow with their number.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir_simulator::simulate;

use crate::scale::cluster::{Cluster, VOTERS};

/// The source's name, which an epoch's description has once for each partition.
const SOURCE: &[u8] = b"clock";
/// Two voters are not needed for a commit, and hear of it only a little later.
const CATCHING_UP: Duration = Duration::from_secs(1);

/// Each is for one worker and one epoch.
#[derive(Debug)]
struct Cost {
    /// How often the epoch's description goes to a voter.
    descriptions: usize,
    voters_bytes: u64,
    coordinator_bytes: u64,
}

#[test]
fn an_epoch_is_described_once_and_costs_voters_and_coordinator_the_same_for_each_worker() {
    let [few, many] = [72, 264].map(cost_of_an_epoch);
    println!("{few:?}, and then {many:?}");
    assert!([&few, &many].iter().all(|cost| (1..=VOTERS).contains(&cost.descriptions)), "a voter heard it twice");
    assert!(many.voters_bytes < few.voters_bytes * 5 / 4);
    assert!(many.coordinator_bytes < few.coordinator_bytes * 5 / 4);
}

fn cost_of_an_epoch(workers: usize) -> Cost {
    simulate(0, async move |simulation| {
        let cluster = Cluster::start(&simulation, workers, 0).await;
        cluster.next_commit(workers).await;
        let before = cluster.traffic();
        simulation.sleep(CATCHING_UP).await;
        let mentions = Rc::new(Cell::new(0));
        let tally = mentions.clone();
        let voters = cluster.base.voters.tool().voters;
        simulation.tap_requests(move |to, frame| {
            if voters.contains(&to) {
                tally.update(|count| count + mentions_in(frame));
            }
        });
        cluster.next_commit(workers).await;
        let [voters, coordinator, _] = cluster.traffic_since(before).map(|traffic| traffic.bytes / workers as u64);
        simulation.sleep(CATCHING_UP).await;
        Cost { descriptions: mentions.get() / workers, voters_bytes: voters, coordinator_bytes: coordinator }
    })
    .value
}

/// Long commands are compressed: a mark, a length, and a block of LZ4 (`weir_runtime::tagged`). So it looks into those too.
fn mentions_in(frame: &[u8]) -> usize {
    let count = |bytes: &[u8]| bytes.windows(SOURCE.len()).filter(|bytes| *bytes == SOURCE).count();
    let expanded = (0..frame.len()).filter_map(|start| {
        let (length, block) = lz4_flex::block::uncompressed_size(frame[start..].strip_prefix(&[0xc1])?).ok()?;
        let mut plain = (length < 1 << 20).then(|| vec![0; length])?;
        // It fails on whatever follows the block in the frame, by which time it has written all of it.
        _ = lz4_flex::decompress_into(block, &mut plain);
        Some(count(&plain))
    });
    count(frame) + expanded.sum::<usize>()
}
