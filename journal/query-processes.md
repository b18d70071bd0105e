# A process for each query

Eight queries of 206 bytes held all of a ledger node's query threads in the parser, long after their clients had left. One
of 125 bytes took memory outside DataFusion's account until the node aborted. We had met both kinds before, and had mended
cases: a limit on depth, a flag inside joins, a list of banned functions ([sql.md](sql.md)). Each new case needed another.

## The options

| | stops planning | counts all memory | why not |
| --- | --- | --- | --- |
| more limits on the text and the plan | the cases we think of | no | that is what had failed |
| an allocator that charges each query | no | yes | it cannot refuse, since Rust aborts when an allocation fails. And the billing job uses the same allocator |
| a process for each query, as PostgreSQL has for each client | yes | yes | chosen |

Only the last was built. The node keeps the connections, the snapshots and the cache. A *backend* gets the text over a
socket, asks the node for plans and files, and sends rows back. It is used again if its query left no task behind.
Cancelling is `SIGKILL`. That removed our memory pool and the flag in joins.

A watchdog reads each busy backend's resident memory and CPU time every 20 ms. When the node is over its 2 GiB, the user
with the most loses its largest query, so nobody fails for having asked last. `RLIMIT_DATA` holds between looks. It cannot
be the only limit: it counts stacks and reserved pages that are never touched, and knows nothing of other queries.

## What it costs

One machine, a lookup that misses the cache, three seconds of pgbench, once each. The computer's load was 49 on 32 cores,
and our own crates were built at `opt-level = 1` for the second column only, so the times are rough and unkind to it.

| | threads | processes |
| --- | --- | --- |
| the first query | 12 ms | 19 ms |
| one client | 1.1 ms | 1.7 ms |
| a hundred clients | 5,400 a second | 2,200 a second |
| memory of its own, when idle afterwards | 5.1 MB | 1.1 + 3.2 MB |
| resident, with the program's pages counted in each process | 69 MB | 21 + 66 MB |

A poll that hits the cache still wakes nothing. Large scans now copy their files and rows through a socket. One run of the
benchmark in [sql.md](sql.md), at a load of 43 and again at `opt-level = 1`, beside the figures there:

| CPU | threads | processes |
| --- | --- | --- |
| poll | 0.38 ms | 0.30 ms |
| one key | 6.0 ms | 6.2 ms |
| eleven subqueries over all tables | 3.4 s | 3.5 s |
| sums by epoch over 21 million changes | 3.0 s | 3.3 s |
| a chunk of 375,000 bills | 1.0 s | 1.1 s |

No backend passed 139 MB in it. The old account left out most of that, so some fifteen such scans at once on one node now
reach a limit that they did not before.

## What else it took

- **The parser counts steps too.** Killing it after 5 s is a bound, but a dear one for 206 bytes, and it would leave a fuzzer
  nothing to check. `sqlparser` asks its dialect something at every turn, so our dialect counts, and unwinds at 100 for each token.
- **Turns.** At first a user could have 40 queries, and a portal kept its place while its client did not read. So fifty open
  cursors, which used to work, failed. Now a query gives way while it waits for its client.
- **Messages** are decoded by our own code. `pgwire` panics on short ones, and turns bytes that are not UTF-8 into U+FFFD,
  so that a query ran with another text than was sent.
- **An hour's hold.** Any message used to renew it. Now only letting go of the epoch does.
- **The console** dropped its client after 15 s, which we took for hanging up. `tokio-postgres` reads on to the last row first,
  so a statement that lifted its own timeout ran for ever.

A user can still keep many cores busy for an hour, at a low priority. And no limit parts the clients of an open cluster, who are all one user.
