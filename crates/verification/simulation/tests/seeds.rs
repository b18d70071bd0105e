//! Whole-system seeds: they pass, they replay, and they notice bugs.

use weir_simulation::{
    PLANTED_BUGS, story, story_with_few_zones, story_with_import, story_with_import_in_parts, story_with_large_zones,
};
use weir_simulator::{check_seeds, simulate};

const SEEDS: u64 = 1000;

#[test]
fn a_thousand_seeds_pass() {
    let summary = check_seeds(0..SEEDS, story);
    let of_copies = ["copy-moved", "move-called-off", "reader-found-copy-gone", "three-copies-are-demanded"];
    let of_upgrades = ["source-comes-back", "sink-comes-back", "upgrade-closes-sinks", "event-leaps"];
    let of_speed = ["a-machine-limps", "a-machine-flaps"];
    for case in [
        &of_copies[..],
        &of_upgrades,
        &["log-trims", "log-decodes", "log-codes-flush", "log-reads-runs", "checkpoints-overlap"],
        &of_speed,
    ]
    .concat()
    {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

/// It no longer does, since the draws have changed. `found.rs` has a script for that bug.
#[test]
fn the_seed_in_which_a_journal_loses_its_beginning_passes() {
    check_seeds(22_356_286..22_356_287, story);
}

#[test]
fn seeds_with_few_zones_pass() {
    check_seeds(0..SEEDS / 10, story_with_few_zones);
}

#[test]
fn seeds_with_large_zones_pass() {
    let summary = check_seeds(0..SEEDS / 25, story_with_large_zones);
    assert!(summary.passed == 1 || summary.reached.contains_key("juror-is-replaced"));
}

#[test]
fn seeds_that_import_history_pass() {
    let summary = check_seeds(0..SEEDS / 2, story_with_import);
    let is_one_replay = summary.passed == 1;
    assert!(is_one_replay || summary.reached.contains_key("import-is-refused"));
}

#[test]
fn seeds_that_import_history_in_parts_pass() {
    let summary = check_seeds(0..SEEDS / 4, story_with_import_in_parts);
    for case in ["import-part-is-replaced", "import-starts-over", "import-parts-change-while-joined"] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn a_seed_replays_exactly_in_another_process() {
    for seed in 0..20 {
        let mut replay = std::process::Command::new(env!("CARGO_BIN_EXE_weir-simulation"));
        let printed = String::from_utf8(replay.args(["replay", &seed.to_string()]).output().unwrap().stdout).unwrap();
        let trace = format!("{:016x}", simulate(seed, story).trace_hash);
        assert!(printed.contains(&trace), "seed {seed} has the trace {trace} here, but there: {printed}");
    }
}

#[test]
fn each_planted_bug_is_caught() {
    PLANTED_BUGS.iter().for_each(|bug| bug.assert_caught(0..SEEDS, story));
}
