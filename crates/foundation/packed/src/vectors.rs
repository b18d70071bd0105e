//! Runs a loop with the widest instructions that the processor has.
//!
//! Weir is built for any x86-64 processor, and the oldest cannot compare, multiply or convert several 64-bit integers at
//! once. The same source is compiled three times, so results never depend on the processor.

/// Evaluates `$work` with the widest instructions that the processor has.
///
/// Only code that is inlined into it gains, so mark what it calls `#[inline(always)]`.
#[macro_export]
macro_rules! vectorized {
    ($work:expr) => {
        $crate::dispatch(
            #[inline(always)]
            || $work,
        )
    };
}

#[doc(hidden)]
#[cfg(target_arch = "x86_64")]
#[inline(always)]
#[expect(unsafe_code, reason = "stable Rust has no safe way to choose instructions while it runs")]
pub fn dispatch<T>(work: impl FnOnce() -> T) -> T {
    use std::arch::is_x86_feature_detected;
    use std::sync::LazyLock;

    macro_rules! attempt {
        ($name:ident: $($feature:tt)*) => {{
            static HAS_FEATURES: LazyLock<bool> = LazyLock::new(|| $(is_x86_feature_detected!($feature))&&*);

            $(#[target_feature(enable = $feature)])*
            fn $name<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
            if *HAS_FEATURES {
                // SAFETY: the processor has every feature that the function is compiled for.
                return unsafe { $name(work) };
            }
        }};
    }
    // Asking for VBMI2 leaves out the first processors with AVX-512, which lower their clocks for it.
    attempt!(with_avx512: "avx512f" "avx512bw" "avx512cd" "avx512dq" "avx512vl" "avx512vbmi2" "bmi1" "bmi2" "lzcnt" "popcnt");
    attempt!(with_avx2: "avx2" "bmi1" "bmi2" "lzcnt" "popcnt");
    work()
}

#[doc(hidden)]
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub fn dispatch<T>(work: impl FnOnce() -> T) -> T {
    work()
}
