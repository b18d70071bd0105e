//! Planting a bug, to show that a story would catch its like.

use std::ops::Range;

use crate::{Campaign, Failure, Simulation};

/// A [planted](weir_runtime::faults::planted) bug, and the harm that it does.
///
/// Any bug upsets a system in many ways. Only a failure for its own harm shows that a story looks for that harm.
#[derive(Clone, Copy, Debug)]
pub struct PlantedBug {
    /// Its name in the code.
    pub name: &'static str,
    /// A part of the message with which a story must fail.
    pub symptom: &'static str,
}

impl PlantedBug {
    /// The bug `name`, which is caught by a failure that mentions `symptom`.
    pub const fn new(name: &'static str, symptom: &'static str) -> PlantedBug {
        PlantedBug { name, symptom }
    }

    /// One of `seeds` that shows the symptom, or else how those failed that failed in other ways.
    pub fn hunt(
        self,
        seeds: Range<u64>,
        story: impl AsyncFn(Simulation) + Clone + Sync + 'static,
    ) -> Result<Failure, Vec<Failure>> {
        let (caught, others) = self.catches(seeds, 1, story);
        caught.into_iter().next().ok_or(others)
    }

    /// The failures that show the symptom, and the others, of `seeds` in order until `enough` have shown it.
    pub fn catches(
        self,
        seeds: Range<u64>,
        enough: usize,
        story: impl AsyncFn(Simulation) + Clone + Sync + 'static,
    ) -> (Vec<Failure>, Vec<Failure>) {
        let flawed = async move |simulation: Simulation| {
            simulation.plant(self.name);
            story(simulation).await;
        };
        let has_symptom = |failure: &Failure| failure.message.contains(self.symptom);
        let are_enough = |failures: &[Failure]| failures.iter().filter(|it| has_symptom(it)).count() >= enough;
        Campaign::new(seeds).run_until(flawed, |_| {}, are_enough).failures.into_iter().partition(has_symptom)
    }

    /// Panics unless one of `seeds` shows the symptom.
    pub fn assert_caught(self, seeds: Range<u64>, story: impl AsyncFn(Simulation) + Clone + Sync + 'static) {
        let PlantedBug { name, symptom } = self;
        match self.hunt(seeds, story) {
            Ok(failure) => println!("`{name}`: {:.300}", failure.to_string()),
            Err(others) => {
                panic!(
                    "`{name}` never led to \"{symptom}\". {} seeds failed otherwise: {:?}",
                    others.len(),
                    others.first()
                )
            }
        }
    }
}
