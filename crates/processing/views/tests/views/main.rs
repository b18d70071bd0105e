//! After every epoch, each view is what a real PostgreSQL answers for its query.

mod both_ways;
mod decoding;
mod drawn;
mod freeing;
mod growth;
mod indexes;
mod pair;
mod records;
mod spelling;
mod starts;
mod stored;
mod tpch;
mod tpch_files;
mod traps;
mod unneeded;
