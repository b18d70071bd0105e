# U11: after an upgrade from SQL to Rust, the workers panicked at every start

**Found by** an independent test of the operator's tools.

**How it showed.** A job in Rust took over a topic from one in SQL. The upgrade was accepted, and no epoch committed.

**Cause.** A job in SQL keeps its replay's position in front of each fingerprint. Only its own reader knew that.

**Options.** Refusing the upgrade would bar a sound one. Dropping the fingerprints would hide a loss in Apache Kafka.

**Fix.** One type, `Kept`, reads and writes that text for both kinds of job. A batch has three or four numbers, so the two forms cannot be confused. A plain reader takes the proof and ignores the position.

**Cost.** None.

**Test.** `a_job_in_rust_goes_on_where_one_in_sql_has_stopped` in `crates/processing/sqljob/tests/replays.rs`.
