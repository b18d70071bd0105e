//! Write a stream processing job whose results are never lost or counted twice.
//!
//! A job is a function that lays out a [`Pipeline`], in a program that hands it to [`main`]:
//!
//! ```no_run
//! use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
//! use weir::{Current, Interrupt, Operator, Output, Pipeline, State};
//!
//! fn word_count(pipeline: &Pipeline) {
//!     weir::log::read(pipeline, "lines", |record| String::from_utf8_lossy(record.value.unwrap_or(b"")).into_owned())
//!         .flat_map(|line| line.split_whitespace().map(String::from).collect::<Vec<_>>())
//!         .combine_by(|word| (word, 1), |sum, more| *sum += more)
//!         .process("count", |setup| Count(setup.state("counts")))
//!         .into_stream()
//!         .map(|(word, count)| Counted { word, count })
//!         .write_to(Ledger::new(pipeline).table());
//! }
//!
//! struct Count(State<String, i64>);
//!
//! impl Operator for Count {
//!     type Key = String;
//!     type Input = i64;
//!     type Output = i64;
//!
//!     fn process(&mut self, word: Current<String>, more: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
//!         let mut count = self.0.get_mut(word);
//!         *count += more;
//!         output.emit(word, *count);
//!         Ok(())
//!     }
//! }
//!
//! struct Counted {
//!     word: String,
//!     count: i64,
//! }
//!
//! impl Row for Counted {
//!     fn schema() -> TableSchema {
//!         TableSchema::new("words").key("word", ColumnType::Text).column("count", ColumnType::BigInt)
//!     }
//!
//!     fn write(&self, cells: &mut Cells) {
//!         cells.text(&self.word).integer(self.count);
//!     }
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     weir::main(word_count)
//! }
//! ```
//!
//! Run it with `weir up --dir D --job PATH`. Write to the topic with any Kafka client, and read the table with
//! any PostgreSQL client. `weir new NAME` makes such a crate, with a test, and `docs/tutorial.md` goes on from there.
//!
//! | to | see |
//! | --- | --- |
//! | read records | [`log::read_json`], [`log::read`], [`json::object`] |
//! | change, filter and group them | [`Stream`], [`Keyed`] |
//! | remember things for each key | [`Operator`], [`State`], [`Spilling`] for keys that may not fit in memory, and [`Archive`] for history |
//! | keep or send a type of your own | [`Data`], [`Opaque`] |
//! | keep many sorted values for each key | [`OrderedMap`] |
//! | drop records that were sent twice | [`Keyed::dedup_by`], [`Stream::dedup_by`] |
//! | let the log take what it refuses by default | [`Pipeline::tolerate`] |
//! | keep a topic beyond the log's retention | [`Pipeline::keep_for_ever`] |
//! | look things up in a small table | [`Broadcast`] |
//! | set bad records aside | [`SideOutput`] |
//! | write results | [`ledger::Ledger`], [`ledger::Row`], [`topics::Topics`] |
//! | start from existing state | [`import`] |
//! | connect another system | [`Source`], [`Sink`] |
//! | test all that, with crashes | the crate `weir-testing` |

pub mod ask;
mod export;
pub mod import;
pub mod json;
mod launch;
pub mod ledger;
pub mod log;
pub mod logs;
pub mod program;
mod s3;
pub mod topics;

pub use anyhow::{Error, Result};
pub use launch::{Launch, main, main_with_import};
#[doc(hidden)]
pub use s3::{BUCKET_REQUESTS_VARIABLE, S3Objects};
pub use weir_allocator::Allocator;
pub use weir_catalog::job::{Epoch, Generation};
pub use weir_catalog::{Token, Tokenizer};
pub use weir_engine::connections::{self, Connections};
#[doc(hidden)]
pub use weir_engine::derived;
pub use weir_engine::{
    Appended, Archive, Arrival, Broadcast, Commit, Current, Data, Destination, Edition, Either, Emitter, Entries,
    Environment, Expiring, Hazard, HeapSize, Interrupt, Job, Key, Keyed, Name, Offsets, Opaque, Operator, OrderedMap,
    Output, Partitions, Pipeline, ProgramId, QueueBound, Reader, Recovery, Rejected, Replica, Settings, Setup,
    SideOutput, Sink, Skip, Source, Spilling, SpillingBroadcast, SpillingReplica, State, Stream, Timed, Timers,
    Transaction, Watermarks, Window, Windows,
};
