//! Runs the `weir` binary in a folder, with the words of a string as its arguments.

use std::path::Path;
use std::process::{Command, Output};

pub const WEIR: &str = env!("CARGO_BIN_EXE_weir");

/// Gives what it printed.
pub fn succeed(dir: impl AsRef<Path>, arguments: &str) -> String {
    let output = weir(dir.as_ref(), arguments);
    assert!(output.status.success(), "weir {arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// It must fail, and say `message`.
pub fn fail(dir: impl AsRef<Path>, arguments: &str, message: &str) {
    let output = weir(dir.as_ref(), arguments);
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains(message), "weir {arguments}: {error}");
}

fn weir(dir: &Path, arguments: &str) -> Output {
    Command::new(WEIR).current_dir(dir).args(arguments.split_whitespace()).output().unwrap()
}

/// Lowers the limit on open files of the ledger node with this process id.
pub fn leave_files_for_200_clients(node: u32) {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let files = Some(2500 + 200);
    prlimit(Pid::from_raw(node as i32), Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
}
