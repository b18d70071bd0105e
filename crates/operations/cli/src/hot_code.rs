//! Puts the code that runs at nearly every wake-up on huge pages.
//!
//! A process that has slept finds none of its pages in the processor's address cache, and in a virtual machine each miss
//! is dear. `hot-code.ld` gathers that code, and `journal/fixed-cost.md` has the measurements.

/// Has Linux keep that part of this program's file in huge pages. All processes that run the file then share them.
#[cfg(gathers_hot_code)]
#[expect(unsafe_code, reason = "there is no safe way to give advice on memory")]
pub fn use_huge_pages() {
    unsafe extern "C" {
        static weir_hot_start: u8;
        static weir_hot_end: u8;
    }
    let (start, end) = (&raw const weir_hot_start, &raw const weir_hot_end);
    for advice in [libc::MADV_HUGEPAGE, libc::MADV_COLLAPSE] {
        // SAFETY: neither changes what the memory holds. A kernel or a file system that cannot do it refuses.
        unsafe { libc::madvise(start.cast_mut().cast(), end.addr() - start.addr(), advice) };
    }
}

#[cfg(not(gathers_hot_code))]
pub fn use_huge_pages() {}
