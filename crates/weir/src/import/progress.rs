use std::io::IsTerminal;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use weir_runtime::Host;

const MILLION: f64 = 1e6;

/// How far each share has got, in millionths.
pub struct Progress(Arc<[AtomicU32]>);

impl Progress {
    pub fn new(shares: usize) -> Progress {
        Progress((0..shares).map(|_| AtomicU32::new(0)).collect())
    }

    /// Takes the fraction of `share` that is done.
    pub fn reporter(&self, share: usize) -> impl Fn(f64) + 'static {
        let shares = self.0.clone();
        move |fraction| shares[share].store((fraction.clamp(0.0, 1.0) * MILLION) as u32, Ordering::Relaxed)
    }

    /// Shows progress on standard error until `work` ends: in place on a terminal, and otherwise now and then.
    pub async fn show_during<T>(&self, host: &Host, work: impl Future<Output = T>) -> T {
        let (began, is_terminal) = (host.now(), std::io::stderr().is_terminal());
        let (period, clear, end) = if is_terminal { (1, "\r\x1b[K", "") } else { (10, "", "\n") };
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(outcome) = host.timeout(Duration::from_secs(period), &mut work).await {
                eprint!("{clear}");
                return outcome;
            }
            eprint!("{clear}{}{end}", self.describe(host.now() - began));
        }
    }

    fn describe(&self, elapsed: Duration) -> String {
        let sum: f64 = self.0.iter().map(|share| f64::from(share.load(Ordering::Relaxed))).sum();
        let (done, seconds) = (sum / MILLION / self.0.len() as f64, elapsed.as_secs_f64());
        let left = if done > 0.0 { format!(", about {:.0} s left", seconds / done - seconds) } else { String::new() };
        format!("Importing: {:.0}% after {seconds:.0} s{left}", done * 100.0)
    }
}
