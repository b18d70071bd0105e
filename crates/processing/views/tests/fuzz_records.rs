//! Any record gives a row or a reason, and the same one from its bytes and from the log's columns.
//!
//! Instrument: `weir-views`.

#[path = "views/both_ways.rs"]
mod both_ways;

use weir_fuzz::{Limit, Target};

const BETWEEN_RECORDS: u8 = 0x1e;

#[test]
fn records() {
    let plan = both_ways::plan("");
    let limit = Limit { memory_bytes: 16 << 20, memory_per_byte: 2048, ..Limit::DEFAULT };
    let seeds = (0..50).map(|seed| both_ways::drawn(seed, 4).join(&BETWEEN_RECORDS));
    Target::new("sql-source-records").limit(limit).seeds(seeds).run(|input| {
        let records = input[..input.len().min(weir_columns::LARGEST_RECORD)].split(|&byte| byte == BETWEEN_RECORDS);
        both_ways::decode(&plan, &Vec::from_iter(records.take(64).map(|value| (None, Some(value)))));
    });
}
