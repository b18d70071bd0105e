# JDBC could not send a time

**Found by** an independent test of clients, at `2c403a07`.

**How it showed.** Every query that got a `java.sql.Time` as a parameter failed. The driver sends it untyped and with an offset, as in `09:30:00+00`, and PostgreSQL ignores the offset.

**Cause.** `Time::parse` takes no offset.

**Fix.** The binder drops the offset of an untyped constant that becomes a `time`. The obvious place was `Time::parse`, but that is a stored kernel. A view that has counted a failure for such a text would never take it back, and would delete a row that it had not inserted.

**Cost.** A column of text with an offset still cannot be cast to `time`, and says so.

**Test.** `a_constant_time_may_have_an_offset` in `views/tests/views/traps.rs`.
