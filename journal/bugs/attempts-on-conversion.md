# Attempts to break the conversion of 0.1.0

Somebody who had not written the conversion made clusters with the binaries of `b3f16ceb`, stopped them, and started them with today's. No record or bill was lost or changed. Two things gave way, and are mended.

Billing had 300 meters and 85,000 records. `weir verify` judged it after more input. "Same" means that every record of the log and every row of four tables also equalled those before the stop.
The other jobs' tables were compared with sums worked out from the 80,000 records sent. All clusters had real copies of their programs.
A star marks those that were run again once the brokers kept the producers' sequence numbers.

| tried | found |
| --- | --- |
| Five zones, two machines added, one of them drained and the other removed, a rescale and a savepoint * | Same. The removed name stays taken. Undoing the drain, adding, restarting and exporting all work |
| One of three machines down for the last 15 s, or also wiped * | Same, and right after another machine is killed |
| One machine given an older copy of its folder, before the conversion or after it | Same |
| All voters given older folders | The cluster stops and says that its metadata has gone backwards, as it should |
| Stopped during a rolling restart *, or a rescale. Killed before a merge of the ledger was installed | Right |
| Killed before the checkpoint at which an upgrade of the job would take over | It is called off, and the bills are right |
| Two of an import's three parts in, and the third killed | Parts of two programs do not join, and the error says to run them again. The bills then equal those of 0.1.0. The manual now says so |
| Expired log and expired changes | Same, with the same oldest offset, and expired changes are still refused. After a resend of the expired records, the bills equal those of 0.1.0 |
| No job, 150 idempotent producers and a group * | The same records, and the group reads only what is new |
| Apache Kafka as the input, with records sent during the stop | Right |
| Three prepared transactions left in PostgreSQL, just before the decision or just after it * | Right, and none is left |
| The tutorial's job and `jobs/stock`, from the source of 0.1.0, rebuilt at their old paths | Right. Before the rebuild `weir up` says what to do, and a producer that is not idempotent gets nothing in |
| The new `weir` put at the old one's path, and `weir restart` in place of a stop | The restart is held up, and the cluster serves on. A stop and a start then convert it |
| One of five machines started with the old `weir`, or only one with the new | The four serve and are right, also once the fifth is converted. The old `weir` refuses a converted folder |
| One of three started with the old `weir` | No quorum, as whenever one of three stays down after a full stop |
| **The new `weir up` while machines still run 0.1.0** | It waited for two minutes, and then said that the voters might be down. **Mended** |
| **A savepoint of an earlier program, with a state that the job has dropped since** | 0.1.0 exported it, and today's build could not. **Mended** |

The two jobs were tried again for 0.2.0, on `aeec7933` and on `ee7d8d05`: the tutorial's with all of its page's edits, and `jobs/stock` as a crate of its own. With their old source and lock files they built without a warning, and their tests passed.
Each had counted 20,000 records under 0.1.0, on three machines. After a plain `weir up` and 20,000 more, all 1,000 keys had the right sum.
No test does this. The stored cluster `postgres` runs today's `jobs/stock`, which has changed, on the old one's data, and the tutorial's test follows today's page.

Not tried: machines on separate computers, a secured cluster beyond the stored one, and a machine that health had left out of the job.

## A savepoint that nothing could export

Only the program that took a savepoint, or the job's present one, may export it. The conversion forgets the first, since it cannot run any more, and the second lacks the dropped state. `--job` with a rebuilt file was refused for its digest.

| option | |
| --- | --- |
| Upgrade the job back to the rebuilt program | It changes the running job in order to read an old savepoint |
| Export only the states that the present program has | Not whole |
| **Accept any file with `--job`, for a savepoint that names no program.** Chosen | The file is checked against the savepoint's types and values, as the present program is |

The stored cluster `upgraded` failed before. Its export now equals that of 0.1.0, byte for byte.

## A forgotten `weir down`

`weir up` starts whatever is down. Beside running machines of 0.1.0, that would convert one folder for good, and the machine could then join nobody.
It now starts nothing while a machine runs on a folder that still has the format of 0.1.0. `weir machine` has no such guard: it cannot tell a mistake from being the first to start.

## The tests that were replaced

| test | verdict |
| --- | --- |
| The hashes of formats, now samples | Stricter. Every type of the old list is there, with values |
| Three messages about another build, the fuzzers' greeting, and a session that may end for its version | As strict. The last is allowed only if the cluster is ahead of the build |
| Time zones, `search_path`, `current_role` and the marks in `traps.sql` | Stricter: a refusal became a comparison with PostgreSQL |
| The catalog's rows | Stricter. No column that is left out existed in 0.1.0 |
| `SET datafusion.…`, once refused | **Weaker**: nothing showed any more that a client cannot set the engine's options. It cannot, and a test says so again |
| The greedy sort, now a percentile | As strict. The sort has a test of its own, with a commit and another client meanwhile |
| The ledger's model, the simulator's slices, and the thresholds in `pair.rs` | As strict. The seeds and sizes are the same, and the tests of `sliced.rs` assert that the new methods ran |
| A write past failing stores | Stricter. Two failed stores are still passed, on seven machines. On six the write must wait, and must end within 20 s once a serving store is mended |
