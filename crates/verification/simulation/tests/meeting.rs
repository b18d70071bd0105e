//! The story in which features meet, and the bugs of earlier releases that it catches.

use weir_simulation::story_where_features_meet;
use weir_simulator::{PlantedBug, Summary, check_seeds};

#[test]
fn seeds_in_which_features_meet_pass() {
    let summary = check_seeds(0..40, story_where_features_meet);
    for case in [
        "topic-is-recreated",
        "topic-is-undeleted",
        "undeleted-topic-jumps",
        "records-expire",
        "added-job-covers-its-input",
        "job-is-added-again",
        "job-outgrows-its-budget",
        "stopped-job-resumes",
        "log-codes-flush-with-dictionary",
        "log-reads-dictionary",
        "record-is-read-with-key",
        "record-is-read-without-key",
        "keys-are-looked-up",
        "name-outlasts-changes",
        "name-keeps-its-floor",
        "name-lacks-a-table",
        "ledger-drops-an-expired-run",
        "ledger-trims-a-run",
        "savepoint-is-read",
        "older-backup-is-restored",
        "final-backup-is-restored",
        "copy-shares-the-bucket",
        "copy-is-restored-beside-its-original",
    ] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
    // One seed in fifteen gets there, and each new feature draws all anew. So more are run, and must pass, until one has.
    let is_reached =
        |summary: &Summary| summary.passed == 1 || summary.reached.contains_key("older-moment-is-restored");
    let mut more = (40..200).step_by(8).map(|first| check_seeds(first..first + 8, story_where_features_meet));
    assert!(is_reached(&summary) || more.any(|summary| is_reached(&summary)), "no seed restored an older moment");
}

#[test]
fn bugs_between_features_are_caught() {
    for (bug, symptom) in [
        ("recreated-topic-begins-at-zero", "is given out again"),
        ("undeleted-topic-reuses-offsets", "is given out again"),
        ("deleted-topic-keeps-no-flushes", "in vain for the operations to end"),
        ("savepoint-ignores-backlog", "lacks acknowledged records"),
        ("ledger-drops-what-an-earlier-epoch-needs", "has wrong rows"),
        ("ledger-drops-a-row-that-hides-another", "has wrong rows"),
        ("floor-rises-after-a-restore", "the floor of"),
        ("final-backup-is-claimed-twice", "two clusters go on from one final backup"),
        ("backup-keeps-only-older-points", "the backup cannot be restored"),
        ("log-leaves-added-partition-unheld", "held"),
    ] {
        PlantedBug::new(bug, symptom).assert_caught(0..100, story_where_features_meet);
    }
}
