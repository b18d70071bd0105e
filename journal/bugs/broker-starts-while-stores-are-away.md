# A broker that started while the stores were away answered nobody

**How it showed.** A developer who looked for waits without a limit, after [A9](A9-three-old-disks.md#slow-stores) had made the voters' answers wait for the stores' bookmarks.
On real processes all five stores were paused, and in another run four were kept down. Brokers that were then restarted took connections, and answered no request in 40 s.
[log.md](../../docs/log.md#bad-input) promises `NOT_ENOUGH_REPLICAS`. Nothing was lost, and all went on once the stores were back.

**Cause.** A broker opened its port, and then waited for its first layout before it accepted anybody. The layout may tell of a promise, so the voters held it back.

**Fix.** It waits for that only as long as for any call to the catalog, 8 s, and then serves (`log/src/lib.rs`). An empty view is one that lags, and whatever relies on a view refreshes it first.
A write whose broker cannot learn the layout because of the stores gets `NOT_ENOUGH_REPLICAS`, with the advice to see `weir status`. It was told that the broker does not lead.

**Test.** `brokers_that_start_while_the_stores_are_away_refuse_writes_and_keep_no_client_waiting` in `log/tests/simulated/failover.rs` was seen to fail without the first change.
On real processes, with all stores paused, the restarted brokers now answer or hang up after 8 s.

**Cost.** None. Such a refusal takes 8 s, so a client with a shorter timeout gives up first, and tries again.

## What held

In the same two runs, at once, after 12 s, and after the ledger nodes had been restarted:

| request | outcome |
| --- | --- |
| a SQL connection | made at once |
| a statement, even `SELECT 1` | `57P03` after 2 s |
| one in a transaction that had its epoch | `57P03` after 20 s with the stores paused, so P20 holds. With one store left it was answered |
| a write to the leader | `REQUEST_TIMED_OUT` at its own timeout, and later `NOT_ENOUGH_REPLICAS` at once |
| offsets, a new producer, a new topic, and `Metadata` once the layout had changed | a retriable error or a closed connection, after 8 s |
| `weir status`, `plan` and `settings` | answered within 3 s |
| `weir rescale`, `savepoint list`, `savepoint take`, `savepoint delete` and `set` | an error that says what is known, after 10, 18, 63, 78 and 78 s. No document gives these a limit |

In a later run, `weir lookup` and `weir upgrade` gave up after 63 and 78 s, though they blamed the job's program and not the stores. `weir import` and `savepoint export` were not tried.

**Attack.** Twice, all five stores were paused for 51 s under load, and all brokers were killed meanwhile. A new client's connection was closed after 8 s, and it was told of no empty layout.
The check of the promises found nothing broken. By reading, each kind of request either refreshes an empty view first or gets an error that clients retry. The code `NOT_ENOUGH_REPLICAS` was not checked.
