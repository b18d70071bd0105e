//! The story in which users' rights meet the other features. `checks/meeting/README.md` describes it.

use std::process::Command;

use crate::command::WEIR;

const RUN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/meeting/run");

/// Gives the last line of its output, which counts the cases that it has met.
fn run(seed: u64) -> String {
    let output = Command::new(RUN).args([WEIR, &seed.to_string()]).output().unwrap();
    let told = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "seed {seed}: {told}{}", String::from_utf8_lossy(&output.stderr));
    told.lines().last().unwrap().to_owned()
}

#[test]
fn each_user_gets_what_the_model_says_among_faults_and_restores() {
    let met = [0, 1].map(run).concat();
    for case in [
        "faults",
        "former user tried",
        "record refused",
        "fetch refused",
        "look-up refused",
        "short path",
        "named epoch refused",
        "added job answered",
        "added job refused",
        "job removed",
        "topic recreated",
        "topic undeleted",
        "view renamed",
        "floor raised",
        "older moment restored",
        "wait for a lost record refused",
    ] {
        assert!(met.contains(case), "no seed met {case}: {met}");
    }
}
