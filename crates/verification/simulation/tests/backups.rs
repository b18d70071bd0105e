//! Backups under faults, and restores from final ones.

use weir_simulation::story_with_backups;
use weir_simulator::{PlantedBug, check_seeds};

#[test]
fn seeds_with_backups_pass() {
    let summary = check_seeds(0..60, story_with_backups);
    for case in [
        "backup-is-checked-in-a-storm",
        "extent-is-spared-for-backup",
        "closed-cluster-holds-command-back",
        "backup-makes-room",
    ] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn bugs_planted_in_backups_are_caught() {
    for (bug, symptom) in [
        ("backup-skips-sync", "the backup cannot be restored"),
        ("backup-deletes-before-its-point", "the backup cannot be restored"),
        ("final-backup-is-claimed-twice", "two clusters go on from one final backup"),
        ("closed-cluster-takes-records", "acknowledged"),
    ] {
        PlantedBug::new(bug, symptom).assert_caught(0..60, story_with_backups);
    }
}

// Expected to fail: a known issue in README.md.
#[test]
#[should_panic(expected = "Choose an empty place")]
fn a_first_backup_goes_on_in_its_folder_after_write_errors_and_a_power_cut() {
    weir_simulator::simulate(45_000_521, story_with_backups);
}
