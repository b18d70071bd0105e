//! The whole system in the simulator, from producer to reader, judged by the oracle.
//!
//! Every role runs its real code. A seed of [`story`] draws a cluster's [`Shape`], a workload and a storm of
//! faults, and then demands progress with one zone away, a right answer in every epoch, and a tidy cluster.
//! Some seeds also run a job in event time beside billing, whose sources and sinks come and go with upgrades.
//! [`story_where_features_meet`] draws all that an operator can do instead, and judges it by a plain model.
//! Scripted tests take the same [`Trial`] through faults of their own.
//!
//! ```text
//! cargo run --release -p weir-simulation -- run --seeds 100000    # a campaign
//! WEIR_LOG=info cargo run --release -p weir-simulation -- replay 17
//! cargo run --release -p weir-simulation -- planted               # each planted bug is caught
//! cargo run --release -p weir-simulation -- sweep                 # what slow machines cost
//! ```

mod ailment;
mod backups;
mod bucket;
mod builds;
mod cluster;
mod copies;
mod hindrance;
mod import;
mod input;
mod limping;
mod mangle;
mod meeting;
mod moves;
mod offload;
mod operator;
mod output;
mod planted;
mod settings;
mod shape;
mod storm;
mod supervisor;
mod tables;
mod trial;
mod upgrades;
mod votes;
mod workload;

pub use ailment::{Ailment, Symptom};
pub use backups::{Vault, copier_of, story_with_backups, story_with_offloaded_backups};
pub use bucket::{Buckets, SimulatedBucket};
pub use cluster::Cluster;
pub use hindrance::{Hindrance, Port};
pub use input::Input;
pub use limping::{Case, Cost, Victim};
pub use mangle::mangle;
pub use meeting::story_where_features_meet;
pub use moves::story_with_moves;
pub use operator::Operator;
pub use output::Output;
pub use planted::PLANTED_BUGS;
pub use settings::Administrator;
pub use shape::Shape;
pub use trial::{
    Trial, story, story_with_ailing_bucket, story_with_bucket, story_with_changes, story_with_few_zones,
    story_with_growth, story_with_import, story_with_import_in_parts, story_with_large_zones, story_with_little_memory,
    story_with_moving_votes, story_with_next_release, story_with_offloading,
};
