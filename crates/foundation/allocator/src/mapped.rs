use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_void;
use std::ptr::null_mut;

/// Linux aligns a mapping to huge pages if its length is a multiple of this, and then moves them without splitting any.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Gives each block a mapping of its own. It must not be asked for an alignment above that of a page.
pub(crate) struct Mapped;

// SAFETY: each block is a whole private mapping, whose length follows from the block's size alone.
unsafe impl GlobalAlloc for Mapped {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let block = block_or_null(unsafe { libc::mmap(null_mut(), length(layout.size()), access, kind, -1, 0) });
        if !block.is_null() {
            // Only advice, which a kernel without huge pages refuses.
            unsafe { libc::madvise(block.cast(), length(layout.size()), libc::MADV_HUGEPAGE) };
        }
        block
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { libc::munmap(block.cast(), length(layout.size())) };
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let (old, new) = (length(layout.size()), length(new_size));
        block_or_null(unsafe { libc::mremap(block.cast(), old, new, libc::MREMAP_MAYMOVE) })
    }
}

fn length(size: usize) -> usize {
    size.next_multiple_of(HUGE_PAGE_BYTES)
}

fn block_or_null(mapping: *mut c_void) -> *mut u8 {
    if mapping == libc::MAP_FAILED { null_mut() } else { mapping.cast() }
}
