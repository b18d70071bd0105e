//! Runs a loop with the widest instructions that the processor has.
//!
//! Weir is built for any x86-64 processor, and the oldest cannot compare, multiply or convert several 64-bit integers at
//! once. The same source is compiled twice, so results never depend on the processor.

/// Evaluates `$work`. Only code that is inlined into it gains, so mark what it calls `#[inline(always)]`.
macro_rules! vectorized {
    ($work:expr) => {
        $crate::vectors::dispatch(
            #[inline(always)]
            || $work,
        )
    };
}
pub(crate) use vectorized;

#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[expect(unsafe_code, reason = "stable Rust has no safe way to choose instructions while it runs")]
pub(crate) fn dispatch<T>(work: impl FnOnce() -> T) -> T {
    use std::arch::is_x86_feature_detected;
    use std::sync::LazyLock;

    macro_rules! with_features {
        ($($feature:tt)*) => {
            static HAS_FEATURES: LazyLock<bool> = LazyLock::new(|| $(is_x86_feature_detected!($feature))&&*);

            $(#[target_feature(enable = $feature)])*
            fn widely<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
        };
    }
    // Asking for VBMI2 leaves out the first processors with AVX-512, which lower their clocks for it.
    with_features!("avx512f" "avx512bw" "avx512cd" "avx512dq" "avx512vl" "avx512vbmi2" "bmi1" "bmi2" "lzcnt" "popcnt");
    // SAFETY: the processor has every feature that the function is compiled for.
    if *HAS_FEATURES { unsafe { widely(work) } } else { work() }
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub(crate) fn dispatch<T>(work: impl FnOnce() -> T) -> T {
    work()
}
