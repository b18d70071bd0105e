//! Hints for the processor's cache.

/// Asks the processor to bring `value` into its cache, and does not wait for it. It need not exist.
#[inline(always)]
pub fn prefetch<T>(value: *const T) {
    let start = value.cast::<u8>();
    line(start);
    // It may straddle cache lines. Of a large value, only the start is worth the bandwidth.
    if size_of::<T>() > 64 {
        line(start.wrapping_add(64));
    }
    if size_of::<T>() > align_of::<T>() {
        line(start.wrapping_add(size_of::<T>().min(128) - 1));
    }
}

/// Asks for the memory that `buffer` will soon grow into.
///
/// The processor does not see writes coming that take turns among many buffers, and soon stalls behind them.
#[inline(always)]
pub fn prefetch_growth<T>(buffer: &[T], bytes_ahead: usize) {
    line(buffer.as_ptr_range().end.cast::<u8>().wrapping_add(bytes_ahead));
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[expect(unsafe_code, reason = "stable Rust has no safe prefetch")]
fn line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has this instruction, and it is only a hint, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn line(_address: *const u8) {}
