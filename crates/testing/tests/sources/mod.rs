//! The built-in sources, and the suite that judges them.

mod apache_kafka;
mod built_in;
mod fingerprints;
mod guards;
mod hung_reads;
mod owed;
mod planted;
mod replaced;
mod returning;
mod security;
mod turns;

use weir::log::Record;

type Decode = fn(Record<'_>) -> u64;

fn decode(record: Record<'_>) -> u64 {
    str::from_utf8(record.value.unwrap()).unwrap().parse().unwrap()
}
