//! The replicated state machine that says what is committed.
