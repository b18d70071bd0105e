//! The log, its stores and its voters, in the simulator.

mod bad_input;
mod chaos;
mod columns;
mod crowd;
mod failover;
mod flushing;
mod gathering;
mod groups;
mod hanging_up;
mod idle_producers;
mod live_groups;
mod many_producers;
mod moves;
mod new_epochs;
mod prices;
mod reading;
mod recompression;
mod repeats;
mod restores;
mod rewriting;
mod rules;
mod slow_links;
mod small_requests;
mod static_members;
mod topics;
mod world;
