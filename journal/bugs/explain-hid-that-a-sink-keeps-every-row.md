# Explain hid that a sink keeps every row

**Found by** an independent test of windows in SQL, at `2c403a07`.

**How it showed.** The state of the manual's example grew with every closed window once it had a sink, while `weir explain` said "No state grows without bound".

**Cause.** A sink keeps the key and the value of each record that it has written, so that an upgrade can send only the difference. That state is no node of the plan, and `explain` described only nodes and tables.

**Fix.** `explain` lists a sink whose view's rows grow, and the manual says why. **The state still grows.** Freeing it by the view's deadline is simple, but an upgrade that changes a closed window would then neither correct nor delete its record. It would have to be refused, or to compare with the view's table in the ledger. Neither was built.

**Test.** `explain_says_that_a_sink_keeps_closed_windows` in `views/tests/views/freeing.rs`.
