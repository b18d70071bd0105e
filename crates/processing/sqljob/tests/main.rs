//! Jobs in SQL on the simulated engine. Each epoch of each view must be the batch answer for that epoch's part of the log.

mod backfills;
mod backlog;
mod clocks;
mod judge;
mod keys;
mod languages;
mod lineage;
mod losses;
mod pasts;
mod recovery;
mod rejects;
mod repeats;
mod replays;
mod rules;
mod sinks;
mod staging;
mod starts;
mod stored;
mod stories;
mod storm;
mod trial;
mod undeleted;
mod way_back;
mod windows;
