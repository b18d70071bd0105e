//! What each release stored opens whole in this build. `checks/released/README.md` describes the cases.

use std::path::Path;
use std::process::Command;

use crate::command::WEIR;

const RELEASES: [&str; 1] = ["0.1.0"];

fn open(case: &str) {
    for release in RELEASES {
        let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/released/run"));
        let output = command
            .args(["open", release])
            .arg(Path::new(WEIR).parent().unwrap())
            .args(case.split(' '))
            .output()
            .unwrap();
        assert!(output.status.success(), "{case} of {release}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn an_old_log_shrinks_by_itself_and_keeps_its_records() {
    open("billing --recoded");
}

macro_rules! cases {
    ($($case:ident),*) => {
        $(#[test]
        fn $case() {
            open(stringify!($case));
        })*
    };
}

cases!(billing, spilled, export, upgraded, secured, bucket, postgres, timers, windows, join, sessions);
