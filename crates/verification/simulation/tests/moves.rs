//! Keys that move, and state that is kept. See `journal/shares.md`.

use weir_simulation::story_with_moves;
use weir_simulator::{PlantedBug, check_seeds};

#[test]
fn seeds_in_which_keys_move_all_the_time_pass() {
    let summary = check_seeds(0..60, story_with_moves);
    let of_state = ["sheet-is-kept", "kept-sheet-loses-a-new-key", "kept-sheet-loses-all-values", "page-is-split"];
    for case in of_state.into_iter().chain(["workers-borrow-keys"]) {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn those_seeds_notice_state_that_should_not_have_been_kept() {
    for bug in ["kept-sheet-forgets-the-open-epoch", "kept-sheet-trusts-other-patches"] {
        PlantedBug::new(bug, "wrong").assert_caught(0..60, story_with_moves);
    }
}
