//! Hands a target to libFuzzer, from inside its test.

use std::cell::Cell;
use std::ffi::{CString, c_char, c_int};
use std::path::PathBuf;
use std::{env, fs, process, slice};

// Only its copy of libFuzzer is used. Its macro would need a program for each target.
use libfuzzer_sys as _;

type Check<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), String>;

thread_local! {
    /// Points to a [`Check`], since libFuzzer's callback carries no context.
    static CHECK: Cell<*mut ()> = const { Cell::new(std::ptr::null_mut()) };
}

unsafe extern "C" {
    fn LLVMFuzzerRunDriver(
        count: *mut c_int,
        arguments: *mut *mut *const c_char,
        callback: extern "C" fn(*const u8, usize) -> c_int,
    ) -> c_int;
}

/// What `scripts/fuzz` asks for.
pub(crate) struct Campaign {
    target: String,
    corpus: PathBuf,
    options: String,
}

impl Campaign {
    pub fn from_environment() -> Option<Campaign> {
        Some(Campaign {
            target: env::var("WEIR_FUZZ_TARGET").ok()?,
            corpus: env::var_os("WEIR_FUZZ_CORPUS")?.into(),
            options: env::var("WEIR_FUZZ_OPTIONS").ok()?,
        })
    }

    /// If `target` is the one asked for, libFuzzer takes over, and ends the process when it is done.
    pub fn run(self, target: &str, inputs: &[(String, Vec<u8>)], mut check: Check) {
        if target != self.target {
            return;
        }
        for (name, input) in inputs {
            fs::write(self.corpus.join(name), input).expect("the corpus can be written");
        }
        let corpus = self.corpus.to_string_lossy();
        let words = [target].into_iter().chain(self.options.lines()).chain([&*corpus]);
        let words: Vec<CString> = words.map(|word| CString::new(word).expect("it was in the environment")).collect();
        let mut pointers: Vec<_> = words.iter().map(|word| word.as_ptr()).chain([std::ptr::null()]).collect();
        CHECK.set((&raw mut check).cast());
        // SAFETY: the arguments are as `main` gets them, and they and `check` outlive the call.
        unsafe { LLVMFuzzerRunDriver(&mut (words.len() as c_int), &mut pointers.as_mut_ptr(), try_input) };
    }
}

extern "C" fn try_input(bytes: *const u8, length: usize) -> c_int {
    // SAFETY: libFuzzer calls this on the thread and within the call that set `CHECK`, with `length` bytes that it owns.
    let (check, input) = unsafe { (&mut *CHECK.get().cast::<Check>(), slice::from_raw_parts(bytes, length)) };
    if let Err(failure) = check(input) {
        eprintln!("This input, of {length} bytes, {failure}");
        // libFuzzer catches the signal, and saves the input.
        process::abort();
    }
    0
}
