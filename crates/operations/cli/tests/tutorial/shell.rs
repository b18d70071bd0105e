//! The reader's terminal.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process};

use crate::command::WEIR;

const END_OF_STEP: &str = "-- end of step --";
/// Only against hanging. It includes a first build, on few cores that other tests use too.
const PATIENCE: &str = "30m";

/// One `bash` with `weir` on its path, which ends at the first command that fails.
pub struct Shell {
    bash: Child,
    output: BufReader<ChildStdout>,
    cluster: PathBuf,
}

impl Shell {
    /// Starts in `dir`. Cargo keeps what it compiles in `build`. Dropping the shell stops the `cluster` in that folder.
    pub fn start(dir: &Path, build: &Path, cluster: &Path) -> Shell {
        let path = format!("{}:{}", Path::new(WEIR).parent().unwrap().display(), std::env::var("PATH").unwrap());
        let mut command = Command::new("timeout");
        command.args([PATIENCE, "bash", "-euo", "pipefail"]).current_dir(dir).env("PATH", path);
        command.env("CARGO_TARGET_DIR", "target").env("CARGO_BUILD_BUILD_DIR", build).env("PSQLRC", "/dev/null");
        let mut bash = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Shell { output: BufReader::new(bash.stdout.take().unwrap()), bash, cluster: cluster.to_owned() }
    }

    /// Runs `commands`, which must succeed, and gives their standard output.
    pub fn run(&mut self, commands: &str) -> String {
        let began = Instant::now();
        writeln!(self.bash.stdin.as_ref().unwrap(), "{{\n{commands}}} </dev/null; echo '{END_OF_STEP}'").unwrap();
        let mut printed = String::new();
        loop {
            let has_ended = self.output.read_line(&mut printed).unwrap() == 0;
            assert!(!has_ended, "this failed:\n{commands}\nafter printing:\n{printed}");
            if let Some(whole) = printed.trim_end().strip_suffix(END_OF_STEP) {
                println!("{commands}{whole}[{:.1?}]\n", began.elapsed());
                return whole.to_owned();
            }
        }
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        // `timeout` passes this on to all that the shell has started, but for machines, which have groups of their own.
        let _ = kill_process(Pid::from_child(&self.bash), Signal::TERM);
        let _ = self.bash.wait();
        let _ = Command::new(WEIR).args(["down", "--dir"]).arg(&self.cluster).output();
    }
}
