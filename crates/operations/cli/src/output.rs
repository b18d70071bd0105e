//! Printing for a reader that may leave early, as `head` does.
//!
//! SIGPIPE stays ignored: the same program runs the servers, and a command may have work left after it prints.

use std::io::{ErrorKind, Result};

/// As `println!`, but it returns its error, and a reader that has left is not one.
macro_rules! say {
    ($($arguments:tt)*) => {{
        use std::io::Write;
        $crate::output::unless_reader_left(writeln!(std::io::stdout(), $($arguments)*))
    }};
}
pub(crate) use say;

/// The outcome of a write to the standard output, in which a broken pipe counts as success.
pub fn unless_reader_left(outcome: Result<()>) -> Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}
