//! A target fails for each of the reasons that it should.

use std::hint::black_box;
use std::{panic, thread};

use weir_fuzz::Target;

fn failure(parse: fn(&[u8])) -> Option<String> {
    let outcome = panic::catch_unwind(|| Target::new("none").seeds([b"abc"]).run(parse));
    outcome.err().map(|message| *message.downcast::<String>().unwrap())
}

// One test, since a panic on any thread is charged to the input that is being tried.
#[test]
fn an_input_fails_if_it_panics_or_is_dear() {
    assert_eq!(failure(|input| drop(black_box(input.to_vec()))), None);
    let caught = failure(|_| drop(thread::spawn(|| panic!("on purpose")).join()));
    assert!(caught.unwrap().contains("caused a panic"));
    let untouched = failure(|_| drop(black_box(Vec::<u8>::with_capacity(8 << 20))));
    assert!(untouched.unwrap().contains("too dear"));
    let slow = failure(|_| {
        black_box((0..200_000_000u64).fold(1u64, |sum, step| black_box(sum.wrapping_mul(step | 1))));
    });
    assert!(slow.unwrap().contains("too dear"));
}
