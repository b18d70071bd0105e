//! The alignment benchmark. Run it with `scripts/alignment-benchmark`; `journal/alignment.md` has the findings.
//!
//! This one program is both the driver and the job that the driver's clusters run.

mod check;
mod job;
mod options;
mod report;
mod run;
mod slow;
mod traffic;

use std::sync::Mutex;

use anyhow::{Result, ensure};
use clap::Parser;

use crate::options::Options;

fn main() -> Result<()> {
    match std::env::var_os(weir::Launch::VARIABLE) {
        Some(_) => job::main(),
        None => compare(&Options::parse()),
    }
}

/// Runs every design in every case, each on a cluster of its own.
fn compare(options: &Options) -> Result<()> {
    let runs = options.cases.iter().flat_map(|&case| options.designs.iter().map(move |&design| (case, design)));
    let (runs, failures) = (Mutex::new(runs), Mutex::new(0));
    let next = || runs.lock().expect("nothing panics with the lock").next();
    let work = || {
        while let Some((case, design)) = next() {
            let outcome = run::run(options, case, design).and_then(|run| {
                println!("{}", report::row(options, &run));
                run.verdict()
            });
            if let Err(error) = outcome {
                eprintln!("{case:?} with {design:?} failed: {error:#}");
                *failures.lock().expect("nothing panics with the lock") += 1;
            }
        }
    };
    println!("{}", report::HEADING);
    std::thread::scope(|scope| (0..options.at_once).for_each(|_| _ = scope.spawn(work)));
    let failures = failures.into_inner()?;
    ensure!(failures == 0, "{failures} runs failed");
    Ok(())
}
