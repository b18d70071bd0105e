use std::ops::Range;

use super::*;

const PARTITION: (Topic, i32) = (Topic::Readings, 3);

fn tile(start: i64, batches: impl IntoIterator<Item = Range<i64>>) -> Result<Tiling> {
    let mut tiling = Tiling::after(&[(PARTITION, start)].into());
    batches
        .into_iter()
        .try_for_each(|offsets| tiling.add(&Acknowledged { partition: PARTITION, offsets, due: None }))?;
    Ok(tiling)
}

fn fills(tiling: &Tiling, end: i64) -> bool {
    tiling.check_fills(&[(PARTITION, end)].into()).is_ok()
}

#[test]
fn batches_in_any_order_fill_the_log_and_are_then_forgotten() {
    let tiling = tile(5, [700..1000, 5..130, 130..700]).unwrap();
    assert!(fills(&tiling, 1000) && !fills(&tiling, 999) && !fills(&tiling, 1001));
    assert_eq!(tiling.0[&PARTITION].words.len(), 1);
}

#[test]
fn a_gap_or_a_batch_past_the_end_does_not_fill_the_log() {
    let tiling = tile(0, [0..100, 101..200]).unwrap();
    assert!([100, 199, 200].iter().all(|&end| !fills(&tiling, end)));
    assert!(tiling.check_fills(&Offsets::new()).is_err());
}

#[test]
fn an_overlap_is_found_wherever_it_is() {
    assert!(tile(0, [0..500, 3..4]).is_err());
    assert!(tile(0, [300..500, 200..301]).is_err());
    assert!(tile(10, [20..30, 9..12]).is_err());
}
