//! Checks that a [`Sink`] keeps its promises, whichever step of whichever call goes wrong.
//!
//! Implement [`Store`] for an empty store of yours, and call [`check`]. It plays the workers and the coordinators.
//! A *step* is a point at which a call waits. At each step of each of the four calls, in turn:
//!
//! - the caller is killed, and its successor recovers;
//! - the caller freezes, and wakes when its successor has pre-committed the next epoch;
//! - the store crashes, and comes back.
//!
//! Throughout, a reader must see exactly the records of the first few decided epochs, and never fewer than before.
//!
//! ```no_run
//! # async fn open_my_store() -> Box<dyn weir_testing::conformance::sink::Store> { unimplemented!() }
//! weir_testing::conformance::sink::on_real_host(async |host| {
//!     let store = open_my_store().await;
//!     weir_testing::conformance::sink::check(&host, &*store).await.unwrap();
//! });
//! ```

mod job;

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use weir::{Destination, Sink};
pub use weir_runtime::Host;

use self::job::{Call, Job};

/// The system that a sink writes to, as the suite sees it. It must start empty, and is of no use afterwards.
#[async_trait(?Send)]
pub trait Store {
    /// The sink of a new process, and a way to append numbers through it.
    async fn connect(&self) -> (Rc<dyn Sink>, Box<dyn Destination<i64>>);

    /// All numbers that a reader sees at one moment, in any order, each as often as it is there.
    async fn read(&self) -> Result<Vec<i64>>;

    /// How many transactions are pre-committed, and neither committed nor aborted.
    async fn pending(&self) -> Result<usize>;

    /// Kills the store, as harshly as its promises allow, and returns when it serves again.
    async fn crash(&self);
}

/// Runs the whole suite, and says how many faults it injected. An error names the fault and the broken promise.
pub async fn check(host: &Host, store: &dyn Store) -> Result<usize> {
    let mut job = Job::new(host, store);
    job.run_undisturbed().await.context("without any fault")?;
    job.miss_epochs().await.context("after epochs that the job completed without the sink")?;
    let mut faults = 0;
    for victim in [Victim::PreCommit, Victim::Commit, Victim::Fence, Victim::Abort] {
        for fault in [Fault::CallerIsKilled, Fault::CallerFreezes, Fault::StoreCrashes] {
            for step in 0.. {
                faults += 1;
                let had_ended = disturb(&mut job, victim, fault, step).await;
                if had_ended.with_context(|| format!("{fault:?} at step {step} of {victim:?}"))? {
                    break;
                }
            }
        }
    }
    job.lose_a_transaction().await.context("with a decided transaction that the store does not have")?;
    Ok(faults)
}

/// Runs `test` with real clocks and sockets, and with tokio at hand.
pub fn on_real_host<T>(test: impl AsyncFnOnce(Host) -> T) -> T {
    weir_runtime::real::run(".".as_ref(), test)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    PreCommit,
    Commit,
    Fence,
    Abort,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    CallerIsKilled,
    CallerFreezes,
    StoreCrashes,
}

/// One fault and the recovery from it. Says whether the call had ended by `step`, so that it has no more steps.
async fn disturb(job: &mut Job<'_>, victim: Victim, fault: Fault, step: usize) -> Result<bool> {
    let mut call = lead_up_to(job, victim).await?;
    let ended = job.in_time(advance(&mut call, step)).await?.transpose().context("it failed before the fault")?;
    let (mut call, mut has_succeeded) = (ended.is_none().then_some(call), ended.is_some());
    job.observe().await?;
    match fault {
        Fault::CallerIsKilled => call = None,
        Fault::CallerFreezes => {}
        Fault::StoreCrashes => {
            job.store.crash().await;
            if let Some(call) = call.take() {
                has_succeeded = job.in_time(call).await?.is_ok();
            }
            job.observe().await?;
        }
    }
    match victim {
        Victim::PreCommit if has_succeeded => job.decide(),
        Victim::Commit if has_succeeded => job.expect_all_visible().await?,
        _ => {}
    }

    job.recover().await?;
    job.pre_commit_all().await?;
    if let Some(zombie) = call {
        // It may succeed or fail, but it must do no harm.
        let _ = job.in_time(zombie).await?;
        job.observe().await?;
    }
    job.decide();
    job.commit().await?;
    let pending = job.store.pending().await?;
    ensure!(pending == 0, "{pending} transactions are left pending that can never be committed");
    Ok(ended.is_some())
}

/// Brings the job to where it makes the call, and gives that call, not yet begun.
async fn lead_up_to(job: &mut Job<'_>, victim: Victim) -> Result<Call> {
    job.pre_commit_all().await?;
    match victim {
        Victim::PreCommit => job.pre_commit_one_more().await,
        Victim::Commit => {
            job.decide();
            Ok(job.commit_call().await)
        }
        Victim::Fence => {
            job.decide();
            Ok(job.fence_call().await)
        }
        Victim::Abort => {
            let fence = job.fence_call().await;
            job.in_time(fence).await??;
            Ok(job.abort_call().await)
        }
    }
}

/// Lets `call` run until it has waited `steps` times, or has ended.
async fn advance(call: &mut Call, mut steps: usize) -> Option<Result<()>> {
    poll_fn(|task| {
        if steps == 0 {
            return Poll::Ready(None);
        }
        steps -= 1;
        match call.as_mut().poll(task) {
            Poll::Pending if steps == 0 => Poll::Ready(None),
            outcome => outcome.map(Some),
        }
    })
    .await
}
