# An attack on linked files, packed exchanges, overlapping checkpoints and the tick

Somebody who wrote none of these read them for ways to lose, double or stall an epoch. What follows was read and not run, unless it says otherwise.

**Found and mended:** [a decision that outlives a lost pre-commit](bugs/decision-outlives-a-lost-pre-commit.md), with two causes.

**Run:** `weir chaos --seed 7 --faults 10 --interval 100ms --meters 5000`, with kills, pauses, crash points, a zombie and an emptied disk, before that fix. All 247 epochs were right.

| what held | why |
| --- | --- |
| A link to an aborted, expired or merged epoch | `Prepare` checks and retains every extent of the chain. A refusal drops the chains |
| A chain that forks, or two epochs in flight | A writer takes its chains out to use them, and puts new ones back only after `Prepare` |
| Nulls, -0.0, NaN, numerics that widen and narrow | A null is 0 for both writer and reader. Floats are compared as bits. Keys can be neither |
| Lookups and slices within a chain | A window keeps all new rows between the pairs on either side |
| Over 255 columns, empty strings and unit values in an exchange | Packer and unpacker overflow alike, and the flat path falls back |
| Two durable steps at once | Each restart waits for the commit under way, or is that step's own outcome |
| A snapshot of mixed pieces | A download is tied to one sender, its run, and one entry |
| A cluster called whole during a pass | Damage is counted at once, and an absent store's copies count until the pass ends |
| Quick ticks that age things early | Expiry goes by the running time, not by a count of ticks |
| A worker's loop that nothing wakes | Each reason to wait has a waker: peers, page reads, fetches, evictions and the barrier |

**The two changed tests.** The late decision's test keeps every assertion, and freezes three coordinators under the same oracle. It still demands a refused decision in each seed,
though no longer from the first freeze. The test of 100,000 extents keeps its assertions. The time during a pass, which it now skips, is covered in `extents/tests/large.rs`.

**The promise of lag** had gained the condition "on machines that take a checkpoint within one interval". That would excuse any slow checkpoint, and the page
that it pointed to names no such machines. It is now stated as a limit of short intervals.

**Not mended.** Fetches gather for up to a second, so a savepoint that is taken just after the producers stop may lack their last records. `--complete` refuses it, and the manual now says to wait.
