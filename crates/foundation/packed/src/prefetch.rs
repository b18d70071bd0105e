//! Hints for the processor's cache.

/// Asks the processor to bring `value` into its cache, and does not wait for it. It need not exist.
#[inline(always)]
pub fn prefetch<T>(value: *const T) {
    // It may straddle cache lines. Of a large value, only the start is worth the bandwidth.
    let (start, last) = (value.cast::<u8>(), size_of::<T>().min(128).saturating_sub(align_of::<T>().min(64)));
    line(start);
    if last > 64 {
        line(start.wrapping_add(64));
    }
    if last > 0 {
        line(start.wrapping_add(last));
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
