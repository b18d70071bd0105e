//! Bugs that are planted on purpose, to show that the simulation would catch their like.

use weir_simulator::{Campaign, Failure, Simulation};

use crate::story;

/// The [planted](weir_runtime::faults::planted) bugs that the first thousand seeds of [`story`] catch.
pub const PLANTED_BUGS: &[&str] = &[];

/// The first of `seeds` seeds that fails with `bug` planted.
pub fn hunt(bug: &str, seeds: u64) -> Option<Failure> {
    let bug = bug.to_owned();
    let flawed = async move |simulation: Simulation| {
        simulation.plant(&bug);
        story(simulation).await;
    };
    Campaign::new(0..seeds).run(flawed).failures.into_iter().next()
}
