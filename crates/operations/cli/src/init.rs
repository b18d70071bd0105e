//! What the first process of a container must do.
//!
//! Linux drops each signal for which process 1 has no handler, and makes it the parent of every orphan. So that process only
//! stands by, and the command runs in a child, where it behaves as it does anywhere else.

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, wait};
use tokio::signal::unix::{SignalKind, signal};

pub fn is_first_process() -> bool {
    getpid().is_init()
}

/// Runs this command line again, passes on the signals that end it, and ends as it does. Linux then ends all other processes.
pub fn run() -> Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut terminations, mut interrupts) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let (mut endings, mut arguments) = (signal(SignalKind::child())?, std::env::args_os());
        let mut command = Command::new(std::env::current_exe()?);
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        let child = Pid::from_child(&command.spawn().context("cannot start the command")?);
        loop {
            tokio::select! {
                _ = terminations.recv() => kill_process(child, Signal::TERM)?,
                _ = interrupts.recv() => kill_process(child, Signal::INT)?,
                _ = endings.recv() => {}
            }
            while let Some((ended, status)) = wait(WaitOptions::NOHANG)? {
                if ended == child {
                    // As a shell reports it.
                    let code = status.exit_status().or(status.terminating_signal().map(|signal| 128 + signal));
                    return Ok(code.map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)));
                }
            }
        }
    })
}
