//! The memory allocator of Weir's processes: three existing ones, each for the sizes at which it wastes least.
//!
//! `journal/memory.md` has the measurements.

#![expect(unsafe_code, reason = "an allocator deals in raw memory")]

#[cfg(target_os = "linux")]
mod mapped;

use std::alloc::{GlobalAlloc, Layout, System};

use mimalloc::MiMalloc;

#[cfg(target_os = "linux")]
use self::mapped::Mapped;
#[cfg(not(target_os = "linux"))]
use std::alloc::System as Mapped;

/// Keeps a process's resident memory close to what it uses.
///
/// A job's program may make it its `#[global_allocator]`, as `weir` itself does.
pub struct Allocator;

/// The setting, as an environment variable, under which the C library's heap suits [`Allocator`].
///
/// The heap gets huge pages, and keeps what one checkpoint frees for the next, which saves zeroing it again. All threads
/// share it, or each would keep its own spare. The library reads this only when a process starts.
pub const HEAP_TUNING: (&str, &str) = (
    "GLIBC_TUNABLES",
    "glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1:glibc.malloc.mmap_threshold=16777216:\
     glibc.malloc.trim_threshold=67108864",
);

/// Makes the C library's heap keep all that is freed.
///
/// At a recovery a worker frees all of its state, and at once needs as much again. Getting that back from the kernel
/// takes about as long as unpacking the state does.
pub fn keep_freed_memory() {
    // SAFETY: it only sets a number, under the library's own lock.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, -1);
    }
}

const LEAST_MEDIUM_BYTES: usize = 8 << 10;
/// A mapping is zeroed afresh each time, and wastes part of its last huge page. Below this the heap is cheaper.
const LEAST_LARGE_BYTES: usize = 8 << 20;
/// All that the address of a mapping is sure to be a multiple of.
const PAGE_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// Records and messages, which are many. mimalloc is the quickest.
    Small,
    /// Buffers, of ever different sizes. mimalloc would set megabytes aside for each size; the C library joins free
    /// neighbours, and so uses the same memory for all.
    Medium,
    /// Tables, which grow by doubling. The kernel moves a mapping without copying it or leaving the old one behind.
    Large,
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Class {
        match layout.size() {
            ..LEAST_MEDIUM_BYTES => Class::Small,
            LEAST_LARGE_BYTES.. if layout.align() <= PAGE_BYTES => Class::Large,
            _ => Class::Medium,
        }
    }
}

/// Calls a method of the allocator that blocks of `$layout` belong to.
macro_rules! delegate {
    ($layout:expr, $method:ident($($argument:expr),*)) => {
        match Class::of($layout) {
            Class::Small => MiMalloc.$method($($argument),*),
            Class::Medium => System.$method($($argument),*),
            Class::Large => Mapped.$method($($argument),*),
        }
    };
}

// SAFETY: a caller always gives a block's own layout, and the class depends on nothing else. So a block goes back to the
// allocator that it came from, with the caller's promises.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { delegate!(layout, alloc(layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { delegate!(layout, alloc_zeroed(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { delegate!(layout, dealloc(block, layout)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new size makes a valid layout.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        if Class::of(new_layout) == Class::of(layout) {
            return unsafe { delegate!(layout, realloc(block, layout, new_size)) };
        }
        // SAFETY: the two blocks are distinct, and each has at least the smaller size.
        unsafe {
            let moved = self.alloc(new_layout);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}
