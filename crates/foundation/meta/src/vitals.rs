use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use weir_health::Report;
use weir_runtime::{Host, Moment};

/// What a process has waited for and carried. It goes to the judge of health with the session's next beat.
pub struct Vitals {
    host: Host,
    pub(crate) report: RefCell<Report>,
    reported_at: Cell<Moment>,
    /// When each wait for the disk that is under way began, oldest first.
    disk_waits: RefCell<BTreeMap<u64, Moment>>,
    next_wait: Cell<u64>,
}

impl Vitals {
    pub(crate) fn new(host: &Host) -> Vitals {
        let (report, disk_waits, next_wait) = Default::default();
        Vitals { host: host.clone(), report, reported_at: Cell::new(host.now()), disk_waits, next_wait }
    }

    /// Counts bytes that were sent or received. A machine that carries more than the others may be slower to answer.
    pub fn carry(&self, bytes: usize) {
        self.report.borrow_mut().network_bytes += bytes as u64;
    }

    /// Times `work`, in which the disk writes or reads `bytes`.
    pub async fn on_disk<T>(&self, bytes: usize, work: impl Future<Output = T>) -> T {
        let wait = DiskWait(self, self.next_wait.replace(self.next_wait.get() + 1));
        self.disk_waits.borrow_mut().insert(wait.1, self.host.now());
        let outcome = work.await;
        self.report.borrow_mut().disk_bytes += bytes as u64;
        outcome
    }

    /// Notes that a producer is held up or the job falls behind, so that even a short delay may be to blame.
    pub fn note_hurry(&self) {
        self.report.borrow_mut().is_hurried = true;
    }

    /// Notes that the job gets no answer between these two machines, so that they ping each other.
    pub fn doubt(&self, link: [String; 2]) {
        self.report.borrow_mut().doubts.insert(link);
    }

    /// Notes what [`Host::sleep_watchfully`] gave.
    pub fn note_stall(&self, stall: Duration) {
        let longest = &mut self.report.borrow_mut().stall;
        *longest = stall.max(*longest);
    }

    /// When the last report was made, if there is anything for the next.
    pub(crate) fn news_since(&self) -> Option<Moment> {
        let has_news = *self.report.borrow() != Report::default() || !self.disk_waits.borrow().is_empty();
        has_news.then(|| self.reported_at.get())
    }

    pub(crate) fn take(&self) -> Report {
        let (now, report) = (self.host.now(), self.report.take());
        let going_on = self.disk_waits.borrow().values().next().map(|began| now - *began);
        self.reported_at.set(now);
        Report { disk_wait: report.disk_wait.max(going_on), ..report }
    }
}

/// Ends when it is dropped.
struct DiskWait<'a>(&'a Vitals, u64);

impl Drop for DiskWait<'_> {
    fn drop(&mut self) {
        let DiskWait(vitals, number) = self;
        let waited: Option<Duration> = vitals.disk_waits.borrow_mut().remove(number).map(|it| vitals.host.now() - it);
        let longest = &mut vitals.report.borrow_mut().disk_wait;
        *longest = waited.max(*longest);
    }
}
