//! The tests of this crate, as one program, because each program takes long to compile and link.

mod backups;
mod beyond_the_budget;
mod changes;
mod commit_gap;
mod commit_model;
mod crash_points;
mod found;
mod fuzz;
mod half_connected;
mod limping;
mod lost_zone;
mod meeting;
mod moves;
mod progress;
mod recording;
mod recovery;
mod seeds;
mod settings;
mod traps;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
mod votes;
