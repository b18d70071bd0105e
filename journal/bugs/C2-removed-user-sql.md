# C2: a removed user went on querying the ledger

**How it showed.** A reader sent many statements in one message and put them off by not reading. Long after its removal, they read new epochs.

**Cause.** Rights were checked once for a message.

**Fix.** They are also checked as each statement starts, in `Connection::open`.

**Test.** `a_removed_user_runs_no_statement_that_it_had_queued` in `crates/cli/tests/operate/doors/postgres.rs`, which was seen to fail.
The first reproduction now ends its connection.

**Cost.** None.

**Attack.** Only read. Every statement that gives rows starts in `Connection::open`, and each Execute is a message of its own, so both are checked.
