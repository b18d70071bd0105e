# After a loss was accepted, the other history's bytes were served

**How it showed.** A tester of the operator's tools followed "Accepting a loss" with two histories, of which one machine had only the one that
was given up. Consumers got that history's records at the kept one's offsets, with sound checksums.

**Cause.** Both histories counted extents and copies on from the same numbers. A block's checksum covers its extent's id, which was the same in both.

**Fix.** With each timeline, the ids of extents skip ahead by a random 32-bit step (`begin_timeline` in `catalog/src/changes.rs`). The other history's copy
then fails every checksum, so it is never served, and is replaced like any damaged one. That needs nothing of the operator. The search for repairs drew a random
id to start from, and now draws a copy.

**Test.** `a_store_that_has_only_the_history_that_was_given_up_serves_none_of_it` in `store/tests/stories/histories.rs` failed without the fix.

**Cost.** The ids of extents and sessions have ten digits or more, and take about three more bytes wherever they are stored or sent.

## The other counters

These were only read, apart from the sessions.

| counter | who remembers it | why it does no harm in another history |
| --- | --- | --- |
| sessions | a writer names the store's, and a coordinator the worker's | they skip ahead too (`two_histories_give_out_different_sessions`) |
| copies | files' names | see above. They must stay dense, since a copy beyond the count shows a loss |
| objects | the bucket | their ids end in random bits |
| generations, epochs, transactions | PostgreSQL | a database that is newer than the cluster is refused |
| generations, releases, revisions | running processes | such a process stops the cluster, or [is turned away](former-founding-halts-the-new.md), at its next request |
| groups' members and generations | consumers | a member's id is random, and a generation counts only with it |
| the log's offsets, the ledger's epochs | outside readers | **They are given out again.** That is the loss itself. So [a reader must be set back](offsets-given-out-again.md) after a restore |

**Attack.** The first case passes on three and on five machines. A worker that was frozen under load and woken in another history spoilt no bill: a new founding turned it away, and a
restored cluster stopped. That it might pass for a peer was only read. It would take the real peer's place, which then never joins, so no checkpoint of that generation could complete.
A consumer that assigns its own partitions skipped 50 of 80 records after a restore, and committed that offset, so restarting it did not help. It must be stopped before the cluster starts.
One that subscribes missed nothing. A reader of `bills_changes` that kept its epoch missed a change, with no error.
