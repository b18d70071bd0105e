# E11: `weir_precommitted_transactions` was 0 with PostgreSQL

**How it showed.** With a decided epoch that PostgreSQL refused to publish, it and `weir_precommitted_age_seconds` stayed 0, so the alert for a stuck commit never fired.

**Cause.** Both came from the built-in ledger.

**Fix.** The machine asks PostgreSQL for the job's prepared transactions and receipts (`postgres/src/waiting.rs`). That needs no coordinator. If the server does not answer, both are absent.

**Test.** `crates/cli/tests/operate/http/monitoring.rs`, `metrics_tell_of_a_stuck_commit_in_postgres`. Seen to fail first.

**Cost.** One login to PostgreSQL for each scrape of a machine with a voter, at most once a second.

**Attack.** Only read. Nothing was found.
