//! Any records must come back from columns with the same bytes and verdicts, and any bytes must be safe to read as a block.
//!
//! Instrument: `weir-columns`, `weir-packed`.

#[path = "columns/checks.rs"]
#[expect(dead_code)]
mod checks;
#[path = "columns/records.rs"]
mod records;

use weir_columns::{LARGEST_RECORD, MOST_RECORDS, Splitter};
use weir_fuzz::{Limit, Target};

use crate::checks::{Sent, check, pack, read_all};

const BETWEEN_RECORDS: u8 = 0x1e;
/// A record is its value, and then perhaps its key and its headers.
const BETWEEN_PARTS: u8 = 0x1f;
/// A few bytes can be a full block.
const LIMIT: Limit = Limit { memory_bytes: 16 << 20, memory_per_byte: 1024, ..Limit::DEFAULT };

fn seeds() -> impl Iterator<Item = Vec<Sent>> {
    (0..200).map(records::of_seed).filter(|records| records.len() <= 30)
}

#[test]
fn records() {
    let join = |Sent { value, key, headers, .. }| {
        Vec::from_iter([value, key, headers].into_iter().flatten()).join(&BETWEEN_PARTS)
    };
    let seeds = seeds().map(|records| Vec::from_iter(records.into_iter().take(8).map(join)).join(&BETWEEN_RECORDS));
    Target::new("columns-records").limit(LIMIT).seeds(seeds).run(|input| {
        let record = |bytes: &[u8]| {
            let mut parts = bytes.splitn(3, |&byte| byte == BETWEEN_PARTS).map(Vec::from);
            Sent { timestamp: bytes.len() as i64, value: parts.next(), key: parts.next(), headers: parts.next() }
        };
        let records = input[..input.len().min(LARGEST_RECORD)].split(|&byte| byte == BETWEEN_RECORDS);
        check(&mut Splitter::default(), &Vec::from_iter(records.take(MOST_RECORDS).map(record)));
    });
}

#[test]
fn blocks() {
    let seeds = seeds().map(|records| pack(&mut Splitter::default(), &records).to_vec());
    Target::new("columns-block").limit(LIMIT).seeds(seeds).run(|input| _ = read_all(input.to_vec().into()));
}
