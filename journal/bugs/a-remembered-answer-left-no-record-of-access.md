# A remembered answer left no record of access

**Found by** a reading of the manual, which admitted it.

**How it showed.** The record of access has a line for each table that a connection reads. A user who repeated a query on a new connection, perhaps from another address, got the answer without a line.

**Cause.** Rights are checked, and noted, when a backend asks for a table's rows. An answer from the node's cache needs no backend. It was safe, since the user and its rights are part of the cache's key, but it was silent.

| considered | why not |
| --- | --- |
| Give each connection its own cache | Pollers that connect anew each time are the ones that it serves |
| **Keep with each answer the tables that were read for it** | |

**Fix.** A view notes the names that it has admitted a backend to, also in added jobs. A hit admits the new connection to the same names, through the same call.

**Cost.** A hit checks one right for each table. We have not measured that.

**Test.** `an_analyst_reads_only_its_own_tables_by_any_way` in `cli/tests/operate/doors/rights.rs` now counts the lines of two connections.
