# One user's look-ups stalled all others

**Found by** an independent test of the ledger, at `2c403a07`.

**How it showed.** One user had 60 connections, each repeating a look-up of 15,000 rows with 600 terms in its `ORDER BY`. Another user waited 32 s for one row, and its logins failed. 3,000 connections with a plain `ORDER BY` did the same.

**Cause.** A look-up filters, sorts and encodes on the node's only thread, and took no turn of its user's share. Each step of another user's statement waited behind all look-ups that were ready. And each term of the order was a sort of its own.

| considered | why not |
| --- | --- |
| Take one of the user's 32 turns for queries | It limits work that waits. A look-up from memory never waits, so it would always find a turn free |
| Hand long look-ups to a backend | Thousands of short ones stall the thread as well |
| Hold one turn for the whole look-up | One that fetches a file would stop all others of its user |
| **Queue each user's steps, and yield after each millisecond of them** | |

**Fix.** `ThreadShare` polls a look-up only under its user's lock, and adds up the time. Once that is a millisecond, the next look-up yields to the sockets and other tasks while it holds the lock. A column is sorted by once, however often it is named.

**Cost.** None that we could measure. `scripts/measure-lookups` ran `bill` with 64 clients and 2,000 meters, three times in turn for 4 s each. The machine was overloaded, and most crates were built at optimisation level 1, so only the ratio means anything.

| look-ups for each CPU-second | Weir | PostgreSQL beside it |
| --- | --- | --- |
| before | 20,455, 27,944 and 27,976 | 48,324, 44,691 and 39,394 |
| after | 26,402, 23,779 and 29,211 | 40,423, 36,584 and 44,194 |

**What is left.** On an open cluster all clients are one user. One look-up is never interrupted, and takes as long as 16,000 rows do.

**Tests.** Those of `sql/src/thread_share.rs`. In one run of each case above, the other user waited at most 0.06 s and 0.19 s.
