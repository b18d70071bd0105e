//! Any records must come back from columns with the same bytes and verdicts, and any bytes must be safe to read as a block.
//!
//! Instrument: `weir-columns`, `weir-packed`.

#[path = "columns/checks.rs"]
#[expect(dead_code)]
mod checks;
#[path = "columns/encodings.rs"]
mod encodings;
#[path = "columns/recoded.rs"]
mod recoded;
#[path = "columns/records.rs"]
mod records;

use std::time::Duration;

use weir_columns::{LARGEST_RECORD, MOST_RECORDS};
use weir_fuzz::{Limit, Target};

use crate::checks::{Sent, check, pack, read_all};
use crate::encodings::cutting;

const BETWEEN_RECORDS: u8 = 0x1e;
/// A record is its value, and then perhaps its key and its headers.
const BETWEEN_PARTS: u8 = 0x1f;
/// A few bytes can be a full block.
const LIMIT: Limit = Limit { memory_bytes: 16 << 20, memory_per_byte: 1024, ..Limit::DEFAULT };
/// Or the longest lists that any recoder writes. Only brokers write those, so no client can ask for that.
const RECODED_LIMIT: Limit = Limit { memory_bytes: 512 << 20, cpu: Duration::from_secs(2), ..LIMIT };

fn seeds() -> impl Iterator<Item = Vec<Sent>> {
    let kinds = |seed| [records::of_seed(seed), encodings::of_seed(seed), encodings::mixed(seed)];
    (0..200).flat_map(kinds).filter(|records| records.len() <= 30)
}

fn joined_seeds() -> impl Iterator<Item = Vec<u8>> {
    let join = |Sent { value, key, headers, .. }| {
        Vec::from_iter([value, key, headers].into_iter().flatten()).join(&BETWEEN_PARTS)
    };
    seeds().map(move |records| Vec::from_iter(records.into_iter().take(8).map(join)).join(&BETWEEN_RECORDS))
}

fn records_in(input: &[u8]) -> Vec<Sent> {
    let record = |bytes: &[u8]| {
        let mut parts = bytes.splitn(3, |&byte| byte == BETWEEN_PARTS).map(Vec::from);
        Sent { timestamp: bytes.len() as i64, value: parts.next(), key: parts.next(), headers: parts.next() }
    };
    let records = input[..input.len().min(LARGEST_RECORD)].split(|&byte| byte == BETWEEN_RECORDS);
    records.take(MOST_RECORDS).map(record).collect()
}

#[test]
fn records() {
    let target = Target::new("columns-records").limit(LIMIT).seeds(joined_seeds());
    target.run(|input| _ = check(&mut cutting(), &records_in(input)));
}

/// A fuzzer would seldom make a key that equals its value, so each value that has no key is its own.
#[test]
fn own_keys() {
    Target::new("columns-own-keys").limit(LIMIT).seeds(joined_seeds()).run(|input| {
        let own = |record: Sent| Sent { key: record.key.or(record.value.clone()), ..record };
        let records = Vec::from_iter(records_in(&input[..input.len().min(LARGEST_RECORD / 2)]).into_iter().map(own));
        check(&mut cutting(), &records);
        recoded::check(&[pack(&mut cutting(), &records)], &mut Vec::new(), 1 << 20);
    });
}

#[test]
fn blocks() {
    let seeds = seeds().map(|records| pack(&mut cutting(), &records).to_vec());
    Target::new("columns-block").limit(LIMIT).seeds(seeds).run(|input| _ = read_all(input.to_vec().into()));
}

/// The input's records come again and again, in an order that its bytes give.
#[test]
fn recoding() {
    Target::new("columns-recoding").limit(RECODED_LIMIT).seeds(joined_seeds()).run(|input| {
        let (records, mut parts) = (records_in(&input[..input.len().min(2_000)]), Vec::new());
        let again = input.iter().take(400).map(|&byte| records[usize::from(byte) % records.len()].clone());
        for records in Vec::from_iter(again).chunks(300) {
            let blocks = Vec::from_iter(records.chunks(70).map(|some| pack(&mut cutting(), some)));
            recoded::check(&blocks, &mut parts, 16 * (input.len() % 16));
        }
        let numbers = input.windows(2).map(|pair| i64::from(pair[0].cast_signed()).rotate_left(pair[1].into()));
        recoded::check_numbers(&Vec::from_iter(numbers));
    });
}

#[test]
fn recoded_blocks() {
    let mut parts = Vec::new();
    let seeds = Vec::from_iter(seeds().take(16).flat_map(|records| {
        let blocks = vec![pack(&mut cutting(), &records); 12];
        let (whole, part) = recoded::check(&blocks, &mut parts, 1 << 20);
        let dictionary = &mut weir_columns::recoded::Dictionary::new(&parts, 0).unwrap();
        [whole, part, recoded::check_keys_only(&blocks, dictionary, &parts)]
    }));
    Target::new("columns-recoded").limit(RECODED_LIMIT).seeds(seeds).run(move |input| {
        _ = (recoded::decode(input, &parts, 12), weir_columns::recoded::Part::read(input));
    });
}
