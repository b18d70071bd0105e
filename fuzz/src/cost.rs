//! What a piece of work costs the process.

use std::alloc::{GlobalAlloc, Layout, System};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The first run may pay for tables that are built once, or be charged for an interrupt. A dear input is dear each time.
const ATTEMPTS: usize = 3;

static BYTES_IN_USE: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);
static PANICS: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Cost {
    pub memory_bytes: usize,
    pub cpu: Duration,
}

/// Measures the memory of the whole process, for a test that is no fuzz target. Only one may be in use at a time.
pub struct MemoryMeter {
    bytes_at_start: usize,
}

impl MemoryMeter {
    /// Counts from what is in use now.
    pub fn start() -> MemoryMeter {
        let bytes_at_start = BYTES_IN_USE.load(Relaxed);
        PEAK_BYTES.store(bytes_at_start, Relaxed);
        MemoryMeter { bytes_at_start }
    }

    /// The most that has been in use beyond that.
    pub fn peak_bytes(&self) -> usize {
        PEAK_BYTES.load(Relaxed).saturating_sub(self.bytes_at_start)
    }

    /// How much less is in use now.
    pub fn freed_bytes(&self) -> usize {
        self.bytes_at_start.saturating_sub(BYTES_IN_USE.load(Relaxed))
    }
}

/// Does `work`, and says what is wrong if it panics or costs more than `allowed`.
pub(crate) fn check(allowed: Cost, mut work: impl FnMut()) -> Result<(), String> {
    let mut attempts = 0;
    loop {
        let cost = measure(&mut work).ok_or("caused a panic")?;
        attempts += 1;
        if cost.memory_bytes <= allowed.memory_bytes && cost.cpu <= allowed.cpu {
            return Ok(());
        } else if attempts == ATTEMPTS {
            return Err(format!("is too dear: it had {cost:?}, and may have {allowed:?}"));
        }
    }
}

/// Gives nothing if any thread panicked.
fn measure(work: impl FnOnce()) -> Option<Cost> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICS.fetch_add(1, Relaxed);
            report(panic);
        }));
    });
    let (panics, memory, cpu) = (PANICS.load(Relaxed), MemoryMeter::start(), cpu_time());
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    let cost = Cost { memory_bytes: memory.peak_bytes(), cpu: cpu_time() - cpu };
    (outcome.is_ok() && PANICS.load(Relaxed) == panics).then_some(cost)
}

fn cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live `timespec`.
    assert_eq!(unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Counts what is asked for, touched or not: a length that is believed shows before it hurts.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(freed: usize, taken: usize) {
    let change = taken.wrapping_sub(freed);
    PEAK_BYTES.fetch_max(BYTES_IN_USE.fetch_add(change, Relaxed).wrapping_add(change), Relaxed);
}

// SAFETY: each call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(0, layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(0, layout.size());
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(layout.size(), 0);
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(layout.size(), new_size);
        unsafe { System.realloc(block, layout, new_size) }
    }
}
