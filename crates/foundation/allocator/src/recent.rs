//! Gives out first the small blocks that a thread has freed last, since those are still in the processor's cache.
//!
//! mimalloc goes through all free blocks of a page before it uses one again. A server that wakes for one message would
//! wait for memory at each allocation. `journal/cost-of-servers.md` has the measurements.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// Sizes are rounded up to a multiple of this, and a block that is kept has at least this alignment.
const STEP: usize = 8;
const LARGEST_KEPT: usize = 1024;
/// So many of each size are kept.
const MOST_KEPT: usize = 7;

/// mimalloc, with a few blocks of each size in front of it.
pub(crate) struct Recent;

/// Free blocks of one size. It is one cache line.
#[repr(align(64))]
struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; MOST_KEPT],
}

struct Stacks([Stack; LARGEST_KEPT / STEP]);

thread_local! {
    static STACKS: Stacks = const {
        Stacks([const { Stack { count: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; MOST_KEPT] } }; _])
    };
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = self.blocks.get(self.count.get().wrapping_sub(1))?.get();
        self.count.update(|count| count - 1);
        Some(block)
    }

    #[inline]
    fn push(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.count.get())?.set(block);
        self.count.update(|count| count + 1);
        Some(())
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: it is free, and mimalloc gave it for this layout.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    }
}

/// The number of the stack for such blocks, if they are kept.
#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    Some(layout.size().wrapping_sub(1) / STEP).filter(|&class| class < LARGEST_KEPT / STEP && layout.align() <= STEP)
}

#[inline]
fn layout_of(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * STEP, STEP).expect("it is small")
}

/// What mimalloc is asked for.
#[inline]
fn rounded(layout: Layout) -> Layout {
    class_of(layout).map_or(layout, layout_of)
}

/// Gives nothing if such blocks are not kept, or the thread is ending.
#[inline]
fn with_stack<T>(layout: Layout, action: impl FnOnce(&Stack) -> Option<T>) -> Option<T> {
    let class = class_of(layout)?;
    STACKS.try_with(|stacks| action(&stacks.0[class])).ok()?
}

// SAFETY: every block comes from mimalloc with its rounded layout, which all blocks of a stack share. A block is in at
// most one stack, and only while it is free. mimalloc takes a block back from any thread.
unsafe impl GlobalAlloc for Recent {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        with_stack(layout, Stack::pop).unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if with_stack(layout, |stack| stack.push(block)).is_none() {
            unsafe { MiMalloc.dealloc(block, rounded(layout)) }
        }
    }
}
