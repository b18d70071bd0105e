//! Each planted bug must be caught, and for the right reason.

use weir_simulator::{Simulation, try_simulate};

use crate::simulated::{commits, model, traps, upkeep};

fn is_caught(bug: &'static str, symptom: &str, story: impl AsyncFn(Simulation) + Copy + 'static) {
    let run = |seed| {
        try_simulate(seed, async move |simulation| {
            simulation.plant(bug);
            story(simulation).await;
        })
    };
    let failure = (0..16).find_map(|seed| run(seed).err()).unwrap_or_else(|| panic!("{bug} went unnoticed"));
    assert!(failure.to_string().contains(symptom), "{bug} failed in another way: {failure}");
}

#[test]
fn skipping_the_fence() {
    is_caught("ledger-skips-fence", "an old generation got through", traps::frozen_writer);
}

#[test]
fn showing_part_of_an_epoch() {
    is_caught("ledger-shows-partial-epoch", "part of an epoch is missing", commits::under_random_faults);
}

#[test]
fn showing_an_epoch_before_the_previous() {
    is_caught("ledger-shows-epochs-out-of-order", "epochs are missing", traps::later_epoch_first);
}

#[test]
fn serving_a_cached_head() {
    is_caught("ledger-serves-cached-head", "has disappeared", commits::under_random_faults);
}

#[test]
fn deleting_pinned_files() {
    is_caught("ledger-ignores-pins", "a held snapshot lost its files", upkeep::held_snapshot);
}

#[test]
fn installing_a_stale_merge() {
    is_caught("ledger-installs-stale-merge", "a stale merge was installed", upkeep::overtaken_merge);
}

#[test]
fn forgetting_deletes_too_early() {
    is_caught("ledger-forgets-deletes", "wrong rows", model::small_tables);
}

#[test]
fn deleting_a_file_that_another_is_linked_to() {
    is_caught("ledger-forgets-what-files-are-linked-to", "Store(", model::small_chains);
}

#[test]
fn keeping_the_older_row_of_a_chain() {
    is_caught("ledger-prefers-the-older-of-a-chain", "wrong rows", model::small_chains);
}
