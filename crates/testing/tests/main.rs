//! The tests of this crate, as one program, because each program takes long to compile and link.

mod ahead;
mod alignment;
mod backlog;
mod busy;
mod counted;
mod dedup;
mod engine;
mod event_time;
mod failing;
mod lag;
mod moving;
mod number;
mod restating;
mod retention;
mod scale;
mod sinks;
mod sorted_state;
mod sources;
mod upgrades;
mod waiting;
