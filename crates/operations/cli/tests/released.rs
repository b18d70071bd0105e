//! What each release stored opens whole in this build. `checks/released/README.md` describes the cases.

use std::path::Path;
use std::process::Command;

use crate::command::WEIR;

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/released");

/// It has no number, but it is deployed.
const FIRST_OF_THIRD_VERSION: &str = "2c403a07";

/// The changelog's headings name the others, so none can be made without its clusters.
fn releases() -> Vec<String> {
    let changelog = std::fs::read_to_string(format!("{STORED}/../../CHANGELOG.md")).unwrap();
    let headings = changelog.lines().filter_map(|line| line.strip_prefix("## "));
    let numbered = headings.filter(|heading| *heading != "Unreleased");
    let releases = Vec::from_iter([FIRST_OF_THIRD_VERSION].into_iter().chain(numbered).map(String::from));
    assert_eq!(releases.last().unwrap(), "0.1.0");
    releases
}

fn open(release: &str, case: &str) {
    let mut command = Command::new(format!("{STORED}/run"));
    command.args(["open", release]).arg(Path::new(WEIR).parent().unwrap()).args(case.split(' '));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{case} of {release}: {}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn an_old_log_shrinks_by_itself_and_keeps_its_records() {
    open("0.1.0", "billing --recoded");
}

#[test]
fn a_copy_of_a_cluster_of_any_release_is_closed_and_leaves_its_bucket_alone() {
    releases().iter().for_each(|release| open(release, "bucket --unasked"));
}

macro_rules! cases {
    ($($case:ident)*) => {
        $(#[test]
        fn $case() {
            releases().iter().for_each(|release| open(release, stringify!($case)));
        })*

        #[test]
        fn every_stored_cluster_has_a_test() {
            for archive in releases().iter().flat_map(|it| std::fs::read_dir(format!("{STORED}/{it}")).unwrap()) {
                let name = archive.unwrap().file_name();
                assert!([$(concat!(stringify!($case), ".tar.xz")),*].iter().any(|it| name == *it), "{name:?}");
            }
        }
    };
}

cases! {
    billing spilled export upgraded secured bucket postgres timers windows join sessions
    recoded offloaded compacted maps sql backup replaying
    idle undoable kafka remade restored
    staged watermarks floors moments deleted coded objects borrowed rights jobs
}
