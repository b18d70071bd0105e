# The bugs of `3655775`

Independent checks reproduced these. Part A is losses and wrong answers, B the ledger's SQL, C security and harmful input, D commits that do not
resume, and E commands and reports that break their word. Each file says how the bug showed, what caused it, how it was fixed, which test shows it, what the fix
cost, and what somebody else did to break it. What is left of those that are not "fixed" is in the [known issues](../../README.md#known-issues) or [the guarantees](../../docs/guarantees.md#what-no-system-can-promise).

| | what happened | state |
| --- | --- | --- |
| [A1](A1-added-partition-expires.md) | records in a new partition expired before the job held it | fixed |
| [A2](A2-large-topic-is-never-read.md) | a topic with tens of thousands of partitions was never read | fixed |
| [A3](A3-only-voter.md) | a cluster that grew had one voter, and was called whole | fixed |
| [A4](A4-two-voters-in-a-zone.md) | with three zones, one zone's old disks lost acknowledged records | fixed |
| [A5](A5-all-copies-in-one-of-two-zones.md) | with two zones, all three copies could lie in one | fixed |
| [A6](A6-refounded-cluster-skips-input.md) | a cluster that was founded again skipped the start of its new log | fixed |
| [A7](A7-verify-compared-no-bill.md) | `weir verify` passed bills that it had never compared | fixed |
| [A8](A8-offset-goes-back.md) | a group's acknowledged offset was overwritten by an older one | fixed in part; no fix is possible for the rest |
| [A9](A9-three-old-disks.md) | three old disks lost acknowledged records while two machines ran on | fixed in part; for the rest no fix is possible |
| [A10](A10-newest-disks-overwritten.md) | putting the newest disks back overwrote them | fixed |
| [A11](A11-damaged-bookmark.md) | one flipped bit in a bookmark halted the cluster for good | fixed |
| [A12](A12-lone-voters-journal.md) | a lone voter took damage for a torn tail | fixed |
| [A13](A13-journals-never-scrubbed.md) | journals were never scrubbed | fixed |
| [A14](A14-lone-voter-file.md) | one file that named a single voter founded a catalog of its own | fixed: `weir format` refuses such a file |
| [A15](A15-swapped-store-folders.md) | stores that were given each other's folders deleted every copy | fixed |
| [A16](A16-acknowledged-on-two.md) | a record was acknowledged on two machines of five | fixed |
| [A17](A17-wrong-clock.md) | two records from a wrong clock made all later records late | fixed in part; no fix is possible for the rest |
| [A18](A18-skipped-variant.md) | a saved variant was read as another | fixed |
| [A19](A19-state-that-cannot-be-restored.md) | state was checkpointed that could never be restored | fixed |
| [A20](A20-records-of-no-bytes.md) | records that encode to no bytes were dropped | fixed |
| [A21](A21-table-too-wide-to-merge.md) | a table with many overlapping writers could not be merged or scanned | fixed |
| [A22](A22-upgrade-during-timers.md) | an upgrade while timers were behind committed short windows | fixed |
| [A23](A23-upgrade-loses-broadcast.md) | an upgrade lost a broadcast table without `--drop` | fixed |
| [A24](A24-batch-hides-records.md) | one odd batch in Apache Kafka hid other producers' records | fixed |
| [A25](A25-old-copy-rolls-back-epoch.md) | an old copy of the cluster rolled back a decided epoch in PostgreSQL | fixed for copies of folders; a limit for images of disks |
| [A26](A26-sweep-with-old-disks.md) | with old disks, the sweep deleted what the right disks need | fixed for copies of folders; a limit for images of disks |
| [A27](A27-worker-on-old-server.md) | checkpoints completed though a worker wrote to the bucket's old server | fixed |
| [A28](A28-impostor-broker.md) | the job believed whoever listened on a broker's port | fixed |
| [A29](A29-import-mixes-exports.md) | an import took a file of another export | fixed |
| [A30](A30-savepoint-outlives-its-program.md) | an upgrade deleted the only program that could export a savepoint | fixed |
| [A31](A31-command-on-a-copy.md) | a command for a copy of a folder changed the original | fixed |
| [A32](A32-stored-retry-is-refused.md) | a stored batch's retry got a final refusal | fixed |
| [A33](A33-clock-jumps-and-stopped-time.md) | jumps of the clock, and stopped time, counted towards expiry | fixed |
| [A34](A34-fetch-gives-old-end.md) | a fetch gave an old end of a partition | fixed |
| [A35](A35-restore-of-kafka.md) | a restore of Apache Kafka that was not noticed skipped records | fixed in part; no fix is possible for the rest |
| [A36](A36-edited-copy.md) | a copy of PostgreSQL with edited values was accepted | fixed |
| [A37](A37-verify-calls-a-right-ledger-wrong.md) | `weir verify` called a right ledger wrong | fixed |
| [A38](A38-damaged-extent-name.md) | an extent's damaged name kept its store from starting | fixed |
| [A38](A38-format-of-a-wiped-voter.md) | formatting voters that had lost their disks lost records | fixed |
| [A38](A38-imported-ledger-lacks-quiet-bills.md) | after a savepoint's import, the ledger lacks the bills that do not change again | fixed |
| [A38](A38-live-groups-offsets-expire.md) | a live group's offsets expired | fixed |
| [A38](A38-new-partition-is-late.md) | a partition that joined had its first records rejected as late, and an added window was short | fixed |
| [A38](A38-postgres-views-and-times.md) | `DELETE` worked through PostgreSQL's views, and distinct times became one key | fixed |
| [A38](A38-tokens-change-unnoticed.md) | an upgrade changed tokens, or the inside of a vouched type, unnoticed | fixed in part; no fix is possible for a change of meaning, or for a type that does not read what it wrote |
| [B1](B1-dropped-group-keys.md) | a key of GROUP BY was dropped after a join | fixed |
| [B2](B2-savepoint-and-epoch.md) | after ROLLBACK TO, a reader read by settings that were undone | fixed |
| [B3](B3-failed-message-keeps-sets.md) | a message that failed kept its SETs | fixed |
| [B4](B4-described-scale.md) | JDBC rounded an amount to an earlier parameter's scale | fixed |
| [B5](B5-rollup-subtotals.md) | subtotals of ROLLUP had wrong values | fixed |
| [B6](B6-parameters-and-frames.md) | types of parameters, DISTINCT ON, RANGE, and two readers of one WITH | fixed |
| [B7](B7-catalog-queries.md) | queries of the catalog gave wrong answers, and `\d` could show another table (A38) | fixed |
| [B8](B8-small-differences.md) | the small differences from PostgreSQL | fixed |
| [C1](C1-strangers-console.md) | commands believed whoever listened on a console's port | fixed |
| [C2](C2-removed-user-kafka.md) | a removed user kept its rights through requests that it had queued | fixed |
| [C2](C2-removed-user-sql.md) | a removed user went on querying the ledger | fixed |
| [C3](C3-root-changes-credentials.md) | a user that root removed could still log in | fixed |
| [C4](C4-made-up-keys.md) | made-up meters or prices stopped billing for good | fixed |
| [C4](C4-restated-records-wait-in-memory.md) | what a job restated after an import waited in memory on its way to another worker | fixed |
| [C4](C4-large-values.md) | large values that had spilled aborted a worker, or brought the job to a crawl | fixed in part |
| [C5](C5-login-flood.md) | a flood of TLS greetings held up the job | fixed |
| [C6](C6-odd-host.md) | one odd host ended every machine | fixed |
| [C7](C7-long-failure-message.md) | one long failure message broke the status and swelled the voters | fixed |
| [C8](C8-long-description.md) | with a description of over 128 KiB, no voter started | fixed |
| [C9](C9-batch-stops-job.md) | one batch that Apache Kafka accepts stopped the job | fixed |
| [C10](C10-output-over-a-limit.md) | output over a message's or a transaction's limit failed at every replay | fixed |
| [C11](C11-long-key.md) | a long key left a decided epoch that PostgreSQL could not publish | fixed |
| [C12](C12-stranger-in-postgres.md) | any login to PostgreSQL stopped the job with one statement | fixed |
| [C13](C13-reader-moves-anothers-group.md) | a reader could move or delete another's group | fixed |
| [C14](C14-all-users-memory.md) | a few users, each within its share, aborted a broker | fixed |
| [C15](C15-nexmark-poison-record.md) | one record stopped an example job for good | fixed |
| [C16](C16-deep-setting-name.md) | a deep setting's name ended supervisors | fixed |
| [C16](C16-long-text-panic.md) | a long text panicked its query's process | fixed |
| [C16](C16-long-topic-names.md) | long names of topics reached the voters, and long keys stalled `FindCoordinator` | fixed |
| [C17](C17-timers-in-one-slot.md) | timers at their key's own time took quadratic time | fixed |
| [C18](C18-suspected-from-reading.md) | handshakes slowed a voter, and users' shares of the catalog added up | fixed |
| [D1](D1-machine-reaches-no-store.md) | one machine that reached no other store stopped all commits | fixed |
| [D2](D2-machine-reaches-no-broker.md) | one machine that could not reach a broker left partitions unbilled | fixed |
| [D3](D3-sound-machines-were-blamed.md) | A firewall or a wrong MTU on one machine got the sound ones convicted | fixed |
| [D4](D4-leader-cut-from-non-voters.md) | A voters' leader that was cut from the machines without voters stopped all commits | fixed |
| [D5](D5-mended-suspects-shield.md) | mended suspects shielded a slow machine or zone | fixed |
| [D6](D6-hung-thread.md) | one stuck disk, or one hung thread, kept a worker busy for ever | fixed |
| [D7](D7-mended-suspect-never-returns.md) | A mended suspect did not return | fixed |
| [D8](D8-all-workers-in-one-zone.md) | nobody took over from the only zone with workers | fixed |
| [D9](D9-lost-program.md) | the job did not start once its program was replaced, damaged or gone | fixed |
| [D10](D10-vacuum-full-deadlock.md) | `VACUUM FULL` and `REINDEX` deadlocked with the job | fixed |
| [D11](D11-compaction-and-new-replica.md) | compaction and a new replica of Apache Kafka stopped the job | fixed, by a command to go on |
| [D12](D12-fixed-time-limits.md) | fixed time limits stopped the job for good | fixed |
| [D13](D13-foreign-kafka.md) | another Kafka at a retired address captured the job | fixed |
| [D14](D14-group-role-and-worker-count.md) | no eviction under a group role, and a stale count of workers | fixed |
| [D15](D15-drained-machine-waited-for.md) | a drained machine that was off kept the cluster from starting | fixed |
| [D16](D16-wrong-certificate.md) | running machines took up a wrong certificate | fixed |
| [D17](D17-shorter-retention-frees-nothing.md) | a shorter retention freed nothing of the last 100 minutes while the job was stuck | fixed |
| [D18](D18-lone-voter-steps-down.md) | a lone voter with a slow disk stepped down at every write | fixed |
| [D18](D18-slow-disk-and-slow-worker.md) | one slow disk of three, or one slow worker process, made output late | fixed |
| [D19](D19-all-slow-alike.md) | machines that were all slow alike were convicted | fixed |
| [D20](D20-two-machines-of-one-name.md) | two machines of one name caused recoveries without end | fixed |
| [D21](D21-postgres-refuses-a-decided-epoch.md) | a trigger or a full disk in PostgreSQL was said to wedge a decided epoch | not a bug; triggers that change rows, or would see undecided ones, are now refused |
| [D21](D21-set-postgres-races-with-an-epoch.md) | `weir set postgres` led the job to a copy that an epoch had just overtaken | fixed |
| [D21](D21-late-deaths-and-long-intervals.md) | after a recovery with a long interval, commits resumed late; a worker that dies late | fixed |
| [D21](D21-restarts-and-supervisors.md) | a rolling restart onto another format stuck, and other halts of commands and supervisors | fixed |
| [D21](D21-paused-backend.md) | a query waited for a paused backend | fixed |
| [D21](D21-no-way-on-after-lost-input.md) | no command lets the job go on after its input is lost | not a bug |
| [D21](D21-set-s3-during-an-import.md) | `weir set s3` was accepted during an import | fixed |
| [D22](D22-failing-disk-during-drains.md) | a broker kept choosing its own failed store while other machines were drained | fixed |
| [D23](D23-one-cut-several-recoveries.md) | machines that lose a zone together may cost a recovery each | fixed |
| [D24](D24-late-error-for-unreachable-data.md) | a statement that could not reach its data failed after 27 s, and not 20 | fixed |
| [D25](D25-late-verdict-on-a-crowded-computer.md) | on a crowded computer, a slow machine was found only after 27 s | fixed |
| [E1](E1-changes-that-never-return.md) | changes waited for machines that were down, and for an import | fixed |
| [E2](E2-a-new-address.md) | the recipe for a new address took the quorum away | fixed |
| [E3](E3-drained-before-it-joined.md) | a machine that was drained before it joined left files short of copies | fixed |
| [E4](E4-moved-folder-and-killed-up.md) | `weir down` stopped nothing in a renamed folder, and a killed `weir up` blocked its folder | fixed |
| [E5](E5-false-causes.md) | the status gave false causes | fixed |
| [E6](E6-dropped-views-and-sweep-period.md) | dropped views went unnoticed, and sweeps kept an old interval | fixed; [a drop is now refused](K27-revoked-grants-come-back.md#closed-by-refusing) |
| [E7](E7-lag-without-a-fault.md) | lag passed two intervals in a new partition, and at the shortest intervals | fixed |
| [E8](E8-order-after-key-by.md) | `key_by` promised an order that only the first exchange keeps | fixed, by refusing a second `key_by` |
| [E9](E9-chaos-without-a-voter.md) | `weir chaos` broke off with more than five machines | fixed |
| [E10](E10-leader-out-of-reach.md) | the status said that nothing could be written, while writes succeeded | fixed |
| [E11](E11-commands-that-broke-their-word.md) | an unfinished import was "Imported", `weir restart` ran the old `weir`, and lesser false reports | fixed |
| [E11](E11-dropped-sink-keeps-transactions.md) | a dropped sink was left with transactions to abort by hand | fixed |
| [E11](E11-precommitted-metric.md) | `weir_precommitted_transactions` was 0 with PostgreSQL | fixed |

## Found since

| what happened | found by | state |
| --- | --- | --- |
| [A stray `END` cut a query short, and two names were wrong](stray-end-and-names.md) | a tester | fixed |
| [An upgrade misread plain, derived types](upgrade-misreads-derived-types.md) | a tester | fixed |
| [A refusal made an idempotent producer store other records twice](new-epoch-doubles-records.md) | a tester | fixed for records with [an id](repeats-need-ids.md) |
| [A producer that outlived a restore had its records acknowledged and dropped](producer-ids-given-out-again.md) | a tester | fixed |
| [After a loss was accepted, the other history's bytes were served](bytes-of-another-history.md) | a tester | fixed |
| [A consumer that outlived a restore skipped records in silence](offsets-given-out-again.md) | a tester | fixed, by [incarnations](../incarnations.md) |
| [One machine of a former founding stopped the new cluster for good](former-founding-halts-the-new.md) | a tester | fixed, by [incarnations](../incarnations.md) |
| [Moving to a new cluster as documented left acknowledged records behind](savepoint-lacks-records.md) | a tester | fixed |
| [A command that hung on a cut-off machine was carried out after later ones](late-command-undoes-a-later-one.md) | a tester | fixed |
| [`weir set s3` accepted a copy with an object that was cut short](copy-with-a-cut-object.md) | a tester | fixed |
| ["Accepting a loss" left a job that could not restore](accepting-a-loss-left-a-dead-job.md) | a tester | fixed |
| [An import with another build of `weir` gave a usage error](import-with-another-weir.md) | a tester | fixed |
| [`weir add` made a second zone that could never be left](second-zone-by-default.md) | a tester | fixed |
| [Refused and repeated batches pushed records out of the log](refused-batches-push-records-out.md) | a tester, by reading | fixed |
| [In PostgreSQL, stopped time counted towards `kept_changes`](postgres-counts-stopped-time.md) | a tester, by reading | fixed |
| [A broker that limped on a sound machine kept its partitions](limping-process-on-a-sound-machine.md) | the check of the promises | fixed |
| [A firewall around one zone's stores stopped commits for over a minute](zone-behind-a-firewall.md) | the check of the promises | fixed |
| [A limping worker on a sound machine was never left out](limping-worker.md) | the check of the promises | fixed |
| [A new coordinator forgot the lag while a broker did not answer](successor-forgets-the-lag.md) | the check of the promises | fixed |
| [The status showed a watermark that a recovery then took back](watermark-in-the-status.md) | the check of the promises | fixed |
| [Voters that were suspects elected nobody beside a far one that was not](reluctant-voters-elect-nobody.md) | the simulator | fixed |
| [Four late or false verdicts, which other seeds showed](late-and-false-verdicts.md) | the simulator | fixed |
| [With all disks very slow, a write could fail for over a minute](write-never-gets-more-time.md) | the simulator | fixed |
| [A leader with very slow links never convicted itself](slow-leader-questions-no-witness.md) | the simulator | fixed |
| [A writer kept a slow store whose verdict came while it was opening its first extent](verdict-before-first-contact.md) | the simulator | fixed |
| [A job whose workers were all on one machine never left it](only-worker-is-never-blamed.md) | the simulator | fixed |
| [Reads waited ever longer for the only store that was no suspect](reads-wait-for-the-only-fit-store.md) | the simulator | fixed |
| [Mended suspects stayed out if the last two sound machines failed each other](no-witness-for-a-trial.md) | the simulator | fixed |
| [On very slow links a busy producer waited for two flushes each time](busy-producer-waits-for-two-flushes.md) | the simulator | fixed |
| [A broker that started while the stores were away answered nobody](broker-starts-while-stores-are-away.md) | a developer | fixed |
| [`weir upgrade` and `weir lookup` blamed the job's program while most stores were away](program-blamed-for-absent-stores.md) | a developer | fixed |
| [Two copies of the job's program were made at once](two-copies-of-a-program-at-once.md) | a test | fixed |
| [A rolling restart cut off the answer to an upgrade](restart-cuts-off-an-upgrade.md) | a test | fixed |
| [After a pause, a broker named no brokers, and librdkafka never connected again](metadata-names-no-broker.md) | a tester | fixed |
| [A `timestamp` constant was taken for the equal `timestamptz`](timestamp-taken-for-timestamptz.md) | a tester | fixed |
| [The simulator demanded two copies of a cluster that had stayed at one machine](two-copies-of-one-machine.md) | the simulator | the check was wrong, and is replaced; a bug beside it is fixed |
| [A test demanded that a job with 4 KiB of memory catch up within a minute](catching-up-with-4-kib.md) | a test | the test was wrong, and is replaced |
| [A test of two PostgreSQL servers failed now and then](two-servers-test-was-flaky.md) | a test | fixed |

Also:

- [Tests that were changed, as checked by somebody else](review-of-changed-tests.md)
- [The windows that old disks leave](old-disks-windows.md)
- [What the fixes cost the standard run](what-the-fixes-cost.md)
- [What testers suspected from reading the code](leads-of-testers.md)

## The bugs of 0.1.0

Each file says what is left, if anything. [Sequences](../sequences.md) and [incarnations](../incarnations.md) have files of their own.

- [Records were acknowledged whose only copies were on drained machines](all-copies-on-drained-machines.md)
- [A producer that was cut off from one broker had its records left out of their windows](cut-makes-records-late.md)
- [librdkafka at its defaults was counted twice](default-producer-counted-twice.md)
- [Adding partitions reordered a key's records](growing-a-topic-reorders.md)
- [An empty file was imported without a word](import-of-an-empty-file.md)
- [Records of formats 0 and 1 in Apache Kafka stopped the job for good](kafka-old-record-formats.md)
- [A stranger could reset and delete a group that had members, and not one that had stopped](live-group-is-reset.md)
- [Moving a job by savepoint left records and rows behind, at default settings](move-leaves-records-and-rows-behind.md)
- [Moves for balance failed requests](moves-for-balance-failed-requests.md)
- [New records were acknowledged as duplicates, and dropped](new-records-called-duplicates.md)
- [One record that was 50 minutes ahead made punctual ones late](one-record-moves-the-watermark.md)
- [One reading from a clock that was a year ahead ended its meter's billing](one-wrong-clock-ends-billing.md)
- [The certificates of PostgreSQL's manual were refused with a name from inside rustls](postgres-certificates-of-the-manual.md)
- [PostgreSQL 17's `transaction_timeout` blocked a decided epoch](postgres-transaction-timeout.md)
- [On very slow links, retries timed out for ever](retries-waited-for-a-flush.md)
- [S3's credentials file was read otherwise than Amazon's tools read it](s3-credentials-file.md)
- [A listing that failed under the status 200 was taken for an empty folder](s3-failed-listing-is-taken-for-empty.md)
- [A prefix with `ä` or `~` was percent-encoded in the bucket](s3-prefix-is-percent-encoded.md)
- [Files as Windows and spreadsheets save them were refused for a false cause](saved-files-are-refused.md)
- [The API added a second zone that `weir add` refused](second-zone-by-the-api.md)
- [A starved worker held the job, a far leader held the log, and far voters elected nobody](starved-worker-and-far-leader.md)
- [A value that did not read back made results depend on recoveries](value-does-not-read-back.md)

Independent attempts to break those fixes:

- [Attempts to break the fixes to connectors and imports](attempts-on-connectors-and-imports.md)
- [Attempts to break the conversion of 0.1.0](attempts-on-conversion.md)
- [Attempts on the one quarantine](attempts-on-health.md)
- [Attempts on the incarnations](attempts-on-incarnations.md)
- [Attempts to break the fixes that made the defaults safe](attempts-on-safe-defaults.md)
- [Attempts to break the sequencing in the brokers](attempts-on-sequences.md)

## Found while making Weir cheaper and larger

- [A job with a tiny budget took a checkpoint for every few rows](a-checkpoint-for-every-few-rows.md)
- [A backup's place that had once been full stayed full, in silence](a-full-place-stayed-full.md)
- [`weir up` did not return for a job that writes no ledger](a-job-without-a-ledger-never-came-up.md)
- [A jump of Apache Kafka's clock made `dedup_by` count a repeat](a-jump-of-kafkas-clock-forgot-ids.md)
- [A jump of the clocks made `dedup_by` count a repeat](a-jump-of-the-clocks-forgot-ids.md)
- [A view that was added later counted another copy of an id](a-later-view-counted-another-copy.md)
- [A leader that nobody could connect to, and a zone's second machine](a-leader-that-nobody-could-connect-to.md)
- [A sink's record over 16 MiB stopped a job in SQL](a-long-record-of-a-sink-stopped-the-job.md)
- [One lost object stopped all recoding and retention](a-lost-object-stopped-all-recoding.md)
- [A lost record stopped all retention, and a long rewrite delayed other topics' pages](a-lost-record-stopped-all-retention.md)
- [A new local cluster could take the ports of one that had been moved](a-moved-cluster-lost-its-ports.md)
- [A new view shut the producers out](a-new-view-shut-the-producers-out.md)
- [A new local cluster found its own port taken](a-probe-kept-a-port-taken.md)
- [A restore from before a vote moved, and successors at new addresses](a-restore-from-before-a-vote-moved.md)
- [An outsider could reset a group whose coordinator had left and come back](a-returning-coordinator-forgot-members.md)
- [A worker that could not read its pages was never left out](a-worker-without-stores-was-not-found.md)
- [A snapshot met a table that a waiting operator had borrowed](borrowed-while-saved.md)
- [A busy key read the same block for each of its records](busy-key-reads-one-block-again.md)
- [A checkpoint could be decided after old disks had lost its pre-commit](decision-outlives-a-lost-pre-commit.md)
- [A broker served a deleted value from memory after its tombstone had gone](deleted-values-were-served-from-memory.md)
- [A checkpoint lost half of a page](half-a-page.md)
- [Half a request held up everybody's flush](half-a-request-held-up-every-flush.md)
- [kafkajs reports success for records that it never sent](kafkajs-skips-a-broker-on-retry.md)
- [With 1,000 producers, writes timed out without any fault](many-producers-timed-out.md)
- [A voter's new folder hid the loss of the last changes](new-folder-hides-a-loss.md)
- [Log that was written during an outage of the bucket could not be read](new-log-needed-the-bucket.md)
- [Restoring one machine stopped a running cluster](one-restored-machine-stopped-the-cluster.md)
- [A better packer would have refused old checkpoints](packed-otherwise.md)
- [A broker crashed on a partition that was newer than its view](partition-newer-than-the-view.md)
- [After a crash, `count(DISTINCT …)` could hang a worker for minutes](pins-of-one-map.md)
- [Recoded log could be read only by a build that packs columns to the same size](recoded-log-needed-the-same-packer.md)
- [Recoding took the room that was set aside for the job](recoding-took-the-jobs-room.md)
- [Records of a topic that is kept for ever came back from a loss, and were freed later](records-that-came-back-were-freed.md)
- [A reincarnated copy deleted the original's objects](reincarnated-copy-swept-the-original.md)
- [A restore gave the backup's last epoch another `committed_at`](restore-changes-committed-at.md)
- [A retry was refused once its records had been copied to a segment](retries-of-copied-records-were-refused.md)
- [Records that fell due while room was short were never recoded](short-room-left-records-unrecoded.md)
- [Slowing made a producer send its records again](slowing-made-a-producer-send-again.md)
- [A snapshot of all disks gives out offsets and epochs again](snapshots-give-out-numbers-again.md)
- [Four faults of sinks and large rows in SQL](sql-sinks-and-large-rows.md)

## The bugs of 0.2.0

L is the log, T state, U upgrades, R copies, Q answers, S stalls, and K what the project had recorded by itself. V, and those without a letter, are [later finds](../checks-after-0-2-0.md). Each file says what is left of its kind.

- [L1: a deletion that had timed out destroyed the topic that was made later](L1-late-deletion.md)
- [L1: After L1's fix, plain requests were refused as late](L1-plain-use-was-taken-for-late.md)
- [L2: a broker that was cut off brought an old retention back](L2-late-command-from-a-broker.md)
- [L3: a late deletion or reset of a group undid a confirmed commit](L3-late-deletion-of-a-group.md)
- [L4: Retention and searches believed a page of the index that had been cut](L4-cut-page-of-the-index.md)
- [L5, the rest: a consumer that outlived its topic committed its old offset into the next](L5-consumer-outlives-its-topic.md)
- [L5: a late commit made a consumer skip the start of a topic that was made again](L5-late-commit-into-a-new-topic.md)
- [L6: a confirmed commit went to the deleted topic](L6-commit-to-a-deleted-topic.md)
- [L7: an idempotent producer dies when one of its topics was made again](L7-producer-outlives-its-topic.md)
- [L8 and K7: librdkafka and Java stored a batch twice in a new epoch](L8-new-epochs.md)
- [A new source started late, a renamed one judged late records again, and a view with a reader got a floor](three-doubts-about-upgrades.md)
- [Two leads on producers: doubles under plain resets, and an offset that nobody had acknowledged](leads-on-producers.md)
- [L9 and K4: kafkajs lost and doubled records when a broker failed](L9-kafkajs-gets-one-leader.md)
- [Sound records got the final error of another batch](sound-records-got-anothers-error.md)
- [L10: A write got two replicas although three stores were up](L10-two-replicas-after-a-power-cut.md)
- [L11: A deleted key came back after a block had been unreadable](L11-a-deleted-key-came-back.md)
- [L12: Nothing looked for damage in the bucket, and a backup mishandled it](L12-nothing-scrubbed-the-bucket.md)
- [L13: a coordinator that came back fenced a group's live static members](L13-coordinator-returns-with-old-members.md)
- [L13: A coordinator that came back took a former member's commit](L13-former-coordinator-takes-a-commit.md)
- [L14: groups of static members skipped a round that they needed](L14-static-members-skip-a-round.md)
- [L15: kafka-go read a compacted topic again and again](L15-kafka-go-rereads.md)
- [L16: a tool cannot reset a group after a consumer that is no member has committed (open)](L16-reset-after-a-lone-consumer.md)
- [T1: checkpoints completed that no program could read](T1-unreadable-checkpoints.md)
- [T2: a value changed at each recovery](T2-values-change.md)
- [T3: payer and payee changed places between workers](T3-fields-change-places.md)
- [T4: a skipped field was lost in a recovery](T4-skipped-fields.md)
- [T5: an upgrade changed every tariff that lay behind a date](T5-hidden-parts.md)
- [T6: an expression tree kept a job from starting](T6-recursive-enum.md)
- [T7: equal keys were two keys in archives, ordered maps and `dedup_by`](T7-equal-keys.md)
- [T8: `weir lookup` denied a key that it had](T8-lookup-denies-a-key.md)
- [T9: Two outputs to one table or topic lost their order](T9-two-outputs-lose-their-order.md)
- [T10: Two streams into one table of PostgreSQL stopped the job](T10-two-streams-into-postgres.md)
- [T11: A range over deleted entries stopped all commits, in silence](T11-range-waits-for-ever.md)
- [T12: A record that got several large values of an ordered map never finished](T12-get-waits-for-ever.md)
- [T13: after a crash, a partition that had had records went idle](T13-crash-makes-a-partition-idle.md)
- [T14: an import forgot that a partition had had records](T14-import-forgets-partitions.md)
- [T15: Repeats counted twice after an import](T15-repeats-after-an-import.md)
- [T16: records did not wake a partition after `weir idle`](T16-idle-partition-is-not-woken.md)
- [T17: a partition whose first record was held up missed its windows](T17-first-record-is-held-up.md)
- [T18: A move by savepoint made a second stage charge twice, or left its table empty](T18-restated-rows-count-twice.md)
- [U1: a source that returned to a new topic of its name skipped records](U1-topic-made-anew.md)
- [U2: a changed view read a compacted topic again, and its totals fell](U2-view-rereads-compacted-topic.md)
- [U3: a returning source skipped what had been compacted](U3-returning-source-skips-compacted.md)
- [U4: an upgrade that never committed lifted a topic's guards](U4-failed-upgrade-lifts-guards.md)
- [U5: Apache Kafka's retention passed a changed view that was catching up](U5-retention-during-a-replay.md)
- [U6: Apache Kafka lost a whole partition, and the job went on](U6-lost-partition.md)
- [U7: Deleted rows stayed, if a primary key lay in two partitions](U7-key-in-two-partitions.md)
- [U8: Old and deleted rows came back, once a topic of Apache Kafka had grown](U8-replay-after-growth.md)
- [U9: a loss in Apache Kafka went unnoticed while a view caught up](U9-loss-during-a-replay.md)
- [U10: after a dropped fingerprint, a crash made a new view count twice](U10-dropped-fingerprint-restarts-replay.md)
- [U11: after an upgrade from SQL to Rust, the workers panicked at every start](U11-from-sql-to-rust.md)
- [U12: A view of a new source appeared from part of its backlog](U12-view-of-a-new-source.md)
- [U13: A reader of `_changes` missed what an upgrade did to the view](U13-follower-of-a-changed-view.md)
- [U14: Open connections misread columns after an upgrade](U14-open-connections-misread-columns.md)
- [U15: An upgrade kept the old query, since two statements printed alike](U15-statements-that-print-alike.md)
- [U16: A dropped view hid a Rust job's table of its name](U16-dropped-view-hides-a-table.md)
- [R1: A restore of a copy's backup took the original's bucket or database](R1-a-copys-backup-took-the-originals-systems.md)
- [R2: A copy of a cluster of 0.1.0 passed for the original](R2-a-copy-of-0-1-0-passed-for-the-original.md)
- [R3: A rehearsal took the ports of a cluster whose folder was renamed](R3-a-rehearsal-took-a-renamed-clusters-ports.md)
- [R4: A rehearsal shared the original's groups in Apache Kafka](R4-a-rehearsal-shared-the-originals-kafka-groups.md)
- [R5: `weir set` accepted another incarnation's bucket or database](R5-set-accepted-another-incarnations-system.md)
- [R6: Copied folders passed for the original](R6-copied-folders-passed-for-the-original.md)
- [R7: Images of whole disks passed for the original](R7-images-of-disks-passed-for-the-original.md)
- [R8: A restore of an older backup went below offsets in use](R8-an-older-backup-went-below-used-offsets.md)
- [R9: A final backup stayed final after its cluster was opened again](R9-a-final-backup-stayed-final.md)
- [R10: After a restore, adding the PostgreSQL sink again doubled its rows](R10-a-sink-from-the-lost-future.md)
- [R11: With Apache Kafka as input, `log_gaps` did not show a restore](R11-no-gap-without-a-topic.md)
- [R12: The status said "whole" beside a machine that it had just found down](R12-whole-too-soon.md)
- [R13: A savepoint lacked acknowledged records, and one more epoch followed it](R13-a-savepoint-lacked-records.md)
- [R14: A restore that was killed used up the final backup](R14-a-killed-restore-used-up-a-final-backup.md)
- [R15: A named epoch gained rows in `log_gaps` after a restore](R15-a-named-epoch-gained-gaps.md)
- [Q1: A cursor went on after a `FETCH` that had timed out](Q1-cursor-skips-rows.md)
- [Q2: A query of a topic ended well without the records that had expired under it](Q2-topic-is-cut-short.md)
- [Q3: A damaged temporary file gave wrong bills](Q3-damaged-temporary-file.md)
- [Q4: One statement saw two ends of a topic](Q4-two-ends-of-a-topic.md)
- [Q5: A `LATERAL` over a topic kept giving its first answer](Q5-stale-subquery.md)
- [Q6: An epoch's offsets were matched to topics by name](Q6-an-epoch-knew-topics-by-name.md)
- [Q7: A partitioned table in PostgreSQL lost most of its rows](Q7-altered-tables-in-postgres.md)
- [Q8: A topic's long name read another topic](Q8-long-topic-names.md)
- [Q9: A view was keyed by an aggregate](Q9-view-keyed-by-an-aggregate.md)
- [Q10: The sizes of tables were `NULL`](Q10-sizes-were-null.md)
- [Q11: One record failed a view that PostgreSQL answers](Q11-one-record-fails-a-view.md)
- [Q12: One reading broke the query that explains a bill](Q12-one-reading-broke-every-explanation.md)
- [Q13: A join on two computed keys failed](Q13-join-on-two-computed-keys.md)
- [Q14: `pg_dump` failed after two hours, and a dump with a `NULL` group did not load](Q14-pg-dump.md)
- [Q15: `count(DISTINCT text)` of many small groups ran out of memory](Q15-distinct-texts-of-many-groups.md)
- [Q16: a long record of Apache Kafka counted only if it was not compressed](Q16-long-record-and-its-codec.md)
- [Q16: Nesting was refused far below its limit](Q16-nesting.md)
- [S1: A removed user's running query went on](S1-a-removed-users-query-went-on.md)
- [S2: any reader could expel another user's consumers](S2-reader-expels-anothers-consumers.md)
- [S3: Results went to another computer's PostgreSQL in clear text, unasked](S3-clear-text-unasked.md)
- [S4: securing a cluster locked its consumers out of their groups](S4-securing-locks-consumers-out.md)
- [S5: The cure for a full disk filled it](S5-shorter-retention-filled-the-disks.md)
- [S6: one batch of valid `JSONB` records aborted a worker at each replay](S6-records-that-grow.md)
- [S7: nine long ids stopped the job](S7-long-ids-in-a-checkpoint.md)
- [S8: A reader's sorts shut out producers](S8-sorts-shut-out-producers.md)
- [S9: A reader's savepoints aborted a ledger node](S9-savepoints-took-a-nodes-memory.md)
- [S10: After a crash, a job in SQL took a round trip for each bucket of each view](S10-a-round-trip-for-each-bucket.md)
- [S11: A job beyond its memory put a minute's work in front of a barrier](S11-a-minute-in-front-of-a-barrier.md)
- [S12: A broker that reached no store led for ever while no job ran](S12-a-broker-without-stores-led-for-ever.md)
- [S13: A worker's wait for storage began anew (K33)](S13-a-wait-for-storage-began-anew.md)
- [S14: Blame followed a blocking key (K37), and a starved worker was found late or never (K36)](S14-blame-followed-a-blocking-key.md)
- [S14: Short waits among prompt ones convicted sound machines (K34)](S14-short-waits-convicted-sound-machines.md)
- [S15: One topic's copy held up all recoding and retention](S15-a-copy-held-up-recoding-and-retention.md)
- [S17: The status said "All is well" beside a view that had failed](S17-all-was-well-beside-a-failed-view.md)
- [S18: The console's links found nothing, and a group's lag was too small](S18-links-that-found-nothing.md)
- [S19: The console showed old figures as current](S19-old-figures-shown-as-current.md)
- [K16: which copies of an id count depends on the order of reading (open)](K16-copies-by-order-of-reading.md)
- [K27: A revoked grant came back with a dropped view](K27-revoked-grants-come-back.md)
- [K39: wide rows take a worker far beyond its memory (open)](K39-wide-rows-in-a-view.md)
- [K41: two values of `get_recent` at once stopped the job](K41-two-recent-values.md)
- [K44: Far voters split their votes, term after term](K44-far-voters-split-their-votes.md)
- [K52: Through a partial cut, `57P03` came after up to 30 s](K52-late-error-through-a-partial-cut.md)
- [K53: A fetch from a silent bucket got no `KAFKA_STORAGE_ERROR`](K53-no-error-from-a-silent-bucket.md)
- [K54: The status said that nothing could be written, when only its own computer lost the leader](K54-outage-of-the-operators-link.md)
- [K58: The status called a small disk full, and did not mention a bucket that waits for `weir take-over`](K58-full-disks-and-a-waiting-bucket.md)
- [K59: Figures and words that misled](K59-figures-and-words-that-misled.md)
- [K61: `EXCEPT ALL` in a view was refused in words about `row_number()`](K61-except-all-was-refused-in-strange-words.md)
- [K73: tests of real processes now and then found a port taken](K73-address-already-in-use.md)
- [K74: `no_user_can_take_all_memory` failed once at a load of 200](K74-the-test-of-memory-under-load.md)
- [K83: a producer whose first batch was overtaken was called unknown](K83-first-batch-is-overtaken.md)
- [K91: a partition that could not be read failed the others of its fetch](K91-one-partition-failed-its-whole-fetch.md)
- [V1: commands reached a rehearsal on a retired host](V1-commands-reached-a-rehearsal.md)
- [V2: a rehearsal on a retired host stopped the original](V2-a-rehearsal-stopped-the-original.md)
- [V3: a machine that was left from a rehearsal halted the moved cluster](V3-a-rehearsals-machine-halted-the-move.md)
- [V4: a following backup lost a cluster whose votes had moved](V4-a-following-backup-lost-the-cluster.md)
- [V5: a restore with the old file waited for a removed voter](V5-a-restore-waited-for-a-removed-voter.md)
- [V6: a final restore ignored `--take-over`](V6-a-final-restore-ignored-take-over.md)
- [V8: a hold lost the records of a partition in which it had no offset](V8-hold-misses-a-partition.md)
- [V8, the rest: a hold held nothing in a topic in which it had never committed](V8-hold-misses-a-topic.md)
- [V9 and K84: one wrong clock decided the log's time](V9-one-wrong-clock-of-two.md)
- [V10: clients that had vanished shut a broker for ever](V10-vanished-clients.md)
- [V11: `set_config` in a `WITH` was dropped](V11-set-config-was-dropped.md)
- [V12: An array of times stopped matching in a temporary table](V12-temporary-arrays-of-times.md)
- [V13: A query of the last hour failed once yesterday's records had expired](V13-a-bounded-query-of-a-topic-failed.md)
- [V14: A broker without the time kept its partitions, and refused all writes](V14-a-broker-without-the-time-kept-leading.md)
- [V15: Copies of a restored folder began the same incarnation](V15-copies-shared-a-reserved-number.md)
- [V16: A restore got new ports because the cluster had once been moved](V16-a-restore-got-new-ports-after-a-move.md)
- [V17: A disk that was lost while a vote moved closed the cluster as a copy](V17-a-moving-vote-made-a-copy.md)
- [V18: After a vote had moved, a restored cluster started no machine from an empty folder](V18-a-restored-cluster-took-no-empty-folder.md)
- [V19: A closed copy sent consumers back](V19-a-closed-copy-sent-consumers-back.md)
- [V30: a stuck former leader never sent producers on](V30-stuck-former-leader.md)
- [V35: types that a crash changed](V35-types-that-still-change.md)
- [V36: a plain decimal was refused](V36-plain-decimal.md)
- [V40: With PostgreSQL, `--drop 'column …'` was offered and then refused](V40-a-column-that-cannot-be-dropped.md)
- [V45: A drop excused records that expired later](V45-a-drop-excused-a-later-expiry.md)
- [V46: Weir's log expired under a view that was catching up](V46-the-log-expired-under-a-replay.md)
- [V47: A sink stayed empty after an upgrade was given up](V47-a-returning-sink-stayed-empty.md)
- [V48: A view and its sink had different pasts](V48-a-view-and-its-sink-had-different-pasts.md)
- [V49: A follower was not told when SQL and Rust changed places](V49-a-follower-missed-a-change-of-language.md)
- [V50: Raising the cluster version under load failed a view](V50-raising-the-version-failed-a-view.md)
- [V51: The way back ended while a changed view failed](V51-the-way-back-ended-while-a-view-failed.md)
- [V60: A call of over three minutes was rolled back](V60-a-long-call-was-rolled-back.md)
- [V80: a member of kafka-go committed its old offset into a topic that was made again](V80-kafka-go-commits-into-a-topic-made-again.md)
- [V81: a consumer that picks its own partitions skipped the start of a topic that was made again](V81-a-position-outlived-its-topic.md)
- [V82: sarama was taken for kafkajs](V82-sarama-was-taken-for-kafkajs.md)
- [V83: a retry with a new timestamp timed out for ever once its record was gone](V83-a-restamped-retry-timed-out.md)
- [V84: a long compaction held up the recoding of other topics](V84-a-compaction-held-up-recoding.md)
- [V90: A drop excused records that were compacted later](V90-a-drop-excused-a-later-compaction.md)
- [V91: Going back without a way back lost rejects](V91-going-back-lost-rejects.md)
- [V92: A source that came back listed its rejects twice](V92-a-returning-source-repeated-its-rejects.md)
- [V93: An advised `--drop` could not be pasted into a shell](V93-advice-that-a-shell-misread.md)
- [V94: There was no way from a job in Rust back to one in SQL](V94-no-way-from-rust-back-to-sql.md)
- [V95: An upgrade just after `weir raise-version` misled followers](V95-an-upgrade-just-after-a-raise-misled-followers.md)
- [V100: A backup waited for a broker to miss an object, and was then restored without it](V100-a-backup-waited-for-a-broker-to-miss-an-object.md)
- [V101: A command missed the reset of its connection](V101-a-command-missed-a-reset.md)
- [V102: `weir verify` waited in vain on a closed cluster](V102-verify-waited-on-a-closed-cluster.md)
- [V103: `weir verify` forgot its run in a power cut](V103-verify-forgot-its-run.md)
- [V104: Files were refused for a false cause](V104-files-refused-for-a-false-cause.md)
- [V110: A sound machine was quarantined for finishing ten checkpoints last](V110-waits-of-different-epochs-added-up.md)
- [V111: A new machine got the ports of a removed one](V111-a-new-machine-got-a-removed-ones-ports.md)
- [V112: A reader that outlived a restore did not count all new records (open)](V112-a-reader-after-a-restore-waited-in-vain.md)
- [V130: a temporary view saw columns that were added later](V130-a-temporary-view-saw-added-columns.md)
- [V131: a second `set_config` was computed in the old time zone](V131-a-second-setting-used-the-old-zone.md)
- [V132: a view could not count a column of JSON](V132-count-of-json-was-refused.md)
- [V133: prepared statements took far more memory than was counted](V133-prepared-lists-were-not-counted.md)
- [V134: going back was refused, and a new reader could not use the job's groups](V134-going-back-planned-a-view-otherwise.md)
- [V135: with Apache Kafka, a row outlived its deletion after a recovery](V135-a-late-answer-let-an-earlier-record-win.md)
- [V136: a job in SQL stopped half way through an upgrade of Weir](V136-two-releases-could-not-share-a-job.md)
- [V137: a row that had failed a view under 0.2.0 could not be corrected](V137-a-failure-of-0-2-0-could-not-be-taken-back.md)
- [V138: a deleted folder was called a full disk](V138-a-deleted-folder-was-called-a-full-disk.md)
- [V140: A dead disk went unreported, and the next lost zone stopped the cluster](V140-a-dead-disk-went-unreported.md)
- [V141: `pg_dump` failed once retention was at work on a topic](V141-pg-dump-failed-under-retention.md)
- [V142: A follower whose bound came from a join was not told that its view had changed](V142-a-follower-with-a-join-was-not-told.md)
- [V150: lag was handed on by one machine's clock](V150-lag-by-a-wrong-clock.md)
- [V151: a transaction was prepared though its early files were lost](V151-lost-early-files-were-prepared.md)
- [V160: Changing a source on Apache Kafka removed records that had counted](V160-a-changed-source-dropped-reused-ids.md)
- [V161: `weir take-over` claimed a folder that it did not get](V161-take-over-claimed-a-folder-that-it-did-not-get.md)
- [V162: A job in SQL listed its rejects again after a job in Rust](V162-rejects-are-listed-twice-after-a-job-in-rust.md)
- [V170: Java's clients stalled after the restore of a topic that was made again](V170-a-restore-took-announced-epochs-back.md)
- [V171: a seek in a topic that was made again passed for a former position](V171-a-seek-passes-for-a-former-position.md)
- [V180: A newer database closed no cluster whose job had the program of 0.2.0](V180-holes-in-closing-a-rolled-back-cluster.md)
- [V181: A drill from the same snapshot closed a sound cluster](V181-a-drill-closed-a-sound-cluster.md)
- [V182: A rollback to before a take-over stayed open](V182-a-take-over-hid-a-rollback.md)
- [V183: `weir lookup` answered before a rolled-back cluster closed](V183-a-lookup-answered-before-the-cluster-closed.md)
- [V184: A named epoch gained gaps when a topic grew](V184-a-named-epoch-gained-gaps-with-partitions.md)
- [V185: the voters' second restart in one outage of the bucket held producers for 17 s](V185-a-second-restart-waited-for-the-bucket.md)
- [V186: Each drill into one prefix took a whole stride](V186-each-drill-took-a-stride.md)
- [V190: A refund of 0.00 stopped a job for good](V190-a-refund-of-zero-stopped-a-job.md)
- [X6: a crash changed what serde cannot show](X6-a-crash-changed-what-serde-cannot-show.md)
- [V191: A wide type kept a job from starting](V191-a-wide-type-kept-a-job-from-starting.md)
- [V192: A node that could not reach its data gave its error after 25 s (open)](V192-an-error-came-after-25-seconds.md)
- [V200: With the program of 0.2.0, a closed cluster answered lookups](V200-a-lookup-with-an-old-program-ignored-the-closure.md)
- [V210: a passing fault made a view share another's groups](V210-a-passing-fault-made-a-view-share.md)
- [V211: a reader with a condition could not use its own groups](V211-a-reader-with-a-condition-lost-its-groups.md)
- [V212: a reader of shared groups failed on a row that it leaves out](V212-a-shared-reader-failed-on-a-row-that-it-leaves-out.md)
- [V213: an unchanged view of 0.2.0 lost its past](V213-an-unchanged-view-of-0-2-0-lost-its-past.md)
- [V214: a view lost a past that the job had](V214-a-view-lost-a-past-that-the-job-had.md)
- [V215: the reserve went after the way back was accepted](V215-the-reserve-went-after-the-way-back-was-accepted.md)
- [V220: a commit of any negative offset was taken for a deletion](V220-a-negative-offset-was-a-deletion.md)
- [V221: a leader went on serving records that kafkajs had deleted](V221-a-leader-served-deleted-records.md)
- [V222: a group was described as empty after its coordinator had failed](V222-a-group-looked-empty-after-its-coordinator-failed.md)
- [V223: a retry of records that have moved waits for the bucket (open)](V223-an-old-retry-needs-the-bucket.md)
- [V224: a consumer that had only resumed from its commit skipped the start of a topic that was made again](V224-a-committed-position-had-no-epoch.md)
- [V225: a delayed deletion lifted a hold that had only a subscription](V225-a-late-deletion-lifted-a-subscription.md)
- [V226: releasing one partition of a hold released the whole topic](V226-releasing-a-partition-released-its-topic.md)
- [V227: an aiokafka member whose session had expired committed its position in a topic that was made again](V227-an-expired-member-commits-its-former-position.md)
- [V230: a stuck worker's trial write counted as progress](V230-a-trial-write-counted-as-progress.md)
- [V231: without a job, the status did not show a bucket's outage](V231-no-job-told-of-the-bucket.md)
- [V232: a type whose checked id never appeared had each value encoded twice](V232-values-were-encoded-twice.md)
- [V233: known issues that had no test (open)](V233-limits-that-had-no-test.md)
- [V240: a store that nobody could reach left the cluster whole](V240-an-unreachable-store-left-the-cluster-whole.md)
- [V241: a cluster was called whole with workers in only one zone](V241-whole-with-the-last-worker.md)
- [V242: an added machine without a store never counted for its roles](V242-an-added-machine-without-a-store-never-counted.md)
- [V243: the final restore of a cluster that had been moved got new ports](V243-final-restore-of-a-moved-cluster-got-new-ports.md)
- [V244: two refusals after an upgrade from 0.2.0 named no way on](V244-two-refusals-after-an-upgrade-named-no-way-on.md)
- [V245: without a job, a bucket that refuses only writes is not shown (open)](V245-refused-writes-to-a-bucket-show-only-in-logs.md)
- [V246: a follower that cast `epoch` in a `WITH` was not told that its view had changed](V246-a-follower-that-cast-epoch-was-not-told.md)
- [V247: a late broker of a rolled-back cluster acknowledged an offset twice](V247-a-late-broker-of-a-rolled-back-cluster-reused-an-offset.md)
- [V250: a view still lost a past that the job had](V250-a-view-still-lost-its-past.md)
- [V251: going back makes a view of the first job doubtful](V251-going-back-makes-a-first-view-doubtful.md)
- [V252: a view cannot leave its failing groups for those that 0.2.0 added](V252-a-view-cannot-leave-its-failing-groups.md)
- [V253: planning takes the square of a plain view's readers](V253-planning-takes-the-square-of-the-readers.md)
- [V254: the advised drop did not give a changed view the groups that lack records](V254-a-drop-did-not-unlock-partial-groups.md)
- [V260: Views and sinks still lose their past in silence, after a `--drop` of expired records](V260-views-still-lose-their-past-after-a-drop.md)
- [V261: A first backup refused its own folder (open)](V261-a-first-backup-refused-its-own-folder.md)
- [A changed source forgot the order that the job had seen](a-changed-source-forgot-the-order.md)
- [A deposed leader passed a given-up move on to a restored cluster](a-deposed-leader-passed-on-a-move.md)
- [A primary key on a distant Apache Kafka made output late](a-distant-kafka-made-output-late.md)
- [Two faults in the check of an upgrade](checks-of-an-upgrade-asked-too-much.md)
- [Leads on answers](leads-on-answers.md)
- [Leads on brokers](leads-on-brokers.md)
- [Leads on copies, and on the operator's tools](leads-on-copies.md)
- [A hold without members held nothing, and a delayed request could lift one](a-hold-without-members-held-nothing.md)
- [Consumers skipped records of a recreated topic, after seven fixes](a-recreated-topic-goes-on-above-its-name.md)
- [Every topic had the id zero, and `log.TOPIC` went by names](every-topic-had-the-id-zero.md)
- [Leads on producers](leads-on-producers.md)
- [Leads on stalls](leads-on-stalls.md)
- [Leads from the independent tests of state](leads-on-state.md)
- [Leads on the status and on cold starts](leads-on-the-status.md)
- [Leads on upgrades](leads-on-upgrades.md)
- [A query of a topic lacked expired records, and gave no error](a-query-of-a-topic-lacked-expired-records.md)
- [A dump ended well with a part of a stream](dumps-took-part-of-a-stream.md)
- [A deletion written as `null` left its row, and an envelope became a row of `NULL`s](null-deletions-and-envelopes.md)
- [State that an import had loaded counted restated records again](loaded-state-counted-restated-records.md)
- [MirrorMaker could change no setting, so a mirror deleted what its source kept](a-mirror-kept-its-old-retention.md)
- [The old `AlterConfigs` dropped the retention that a job had set](old-alter-configs-drops-retention.md)
- [Four stories that fail on some seeds](stories-that-fail-on-other-seeds.md)
- [A short outage of the bucket hid a rollback](W1-a-short-outage-hid-a-rollback.md)
- [A ledger node that started deposed one leader after another](../paged-views.md)
- [A machine did not return from a restart](W2-a-machine-did-not-return-from-a-restart.md)
- [A late message stalled a restored cluster](W3-a-late-message-stalled-a-restored-cluster.md)
- [A restore went below an earlier one](W4-a-restore-went-below-an-earlier-one.md)
- [A late batch came back in a recreated topic](a-late-batch-came-back-in-a-recreated-topic.md)

## The bugs of `2c403a07`

Independent tests found nearly all of these, some in the fixes themselves. What is left of them is in the [known issues](../../docs/known-issues.md).

- [A backup passed its check, and could not be restored](a-backup-passed-its-check-and-could-not-be-restored.md)
- [A broker that only read was never left out](a-broker-that-only-read-was-never-left-out.md)
- [A change of the job's source dropped acknowledged records](a-change-of-source-dropped-acknowledged-records.md)
- [A column of one schema was read from another](a-column-was-read-from-another-schema.md)
- [A copy that had run for a moment halted its original](a-copy-halted-its-original.md)
- [A crash of Apache Kafka was taken for a restore](a-crash-of-kafka-was-taken-for-a-restore.md)
- [A deleted topic that was kept was not treated as a topic](a-deleted-topic-was-not-treated-as-a-topic.md)
- [A drill left a hold in the cluster that it read](a-drill-left-a-hold-behind.md)
- [A restore that committed nothing spoiled the database for the next](a-failed-restore-spoiled-the-database.md)
- [A freed row failed its join for good](a-freed-row-failed-its-join-for-good.md)
- [A backup that its moments had filled stayed full](a-full-backup-stayed-full.md)
- [A group waited for ever for its leader's assignment](a-group-waited-for-ever-for-its-assignment.md)
- [A job within its budget was stopped](a-job-within-its-budget-was-stopped.md)
- [An acknowledged key came back null among binary values](a-key-came-back-null-among-binary-values.md)
- [A machine died of SIGPIPE in its turn of a restart](a-machine-died-of-sigpipe-in-its-restart.md)
- [A mark of `weir idle` paused after a recovery](a-mark-of-idleness-paused-after-a-recovery.md)
- [One NULL let a floor delete every other row](a-null-let-a-floor-delete-every-row.md)
- [A purged topic stayed on the disks, and entered new backups](a-purged-topic-stayed-on-the-disks.md)
- [A redefined column of times or ids passed the trial](a-redefined-column-passed-the-trial.md)
- [A refused change of another user's group was not logged](a-refused-change-of-a-group-was-not-logged.md)
- [A remembered answer left no record of access](a-remembered-answer-left-no-record-of-access.md)
- [A restore misled your own PostgreSQL, in two ways](a-restore-misled-your-own-postgresql.md)
- [A resumed job could not skip its loss](a-resumed-job-could-not-skip-its-loss.md)
- [A returned zone read its copies in tiny pieces](a-returned-zone-read-its-copies-in-tiny-pieces.md)
- [A lost name server stopped all new connections](a-slow-name-server-stopped-all-connections.md)
- [A staged upgrade acted on the world](a-staged-upgrade-acted-on-the-world.md)
- [A start in Kafka began at a transaction](a-start-in-kafka-began-at-a-transaction.md)
- [A trial passed for proof that a topic has no gap](a-trial-passed-for-proof-of-no-gap.md)
- [A view's error showed a row that its reader had no right to](a-views-error-showed-a-forbidden-row.md)
- [A merge that waited kept every job's retired files](a-waiting-merge-kept-every-jobs-files.md)
- [All was well, while trouble went untold](all-was-well-while-trouble-went-untold.md)
- [An added job did not survive its zone](an-added-job-did-not-survive-its-zone.md)
- [An added job never got past a silent broker](an-added-job-never-got-past-a-silent-broker.md)
- [An added job's past went by the first job's](an-added-jobs-past-went-by-the-first-jobs.md)
- [An equality matched NULLs after a NULL-safe join](an-equality-matched-nulls-after-a-null-safe-join.md)
- [An image of the disks swept what its original needed](an-image-swept-what-its-original-needed.md)
- [A machine of 0.3.0 deleted without asking](an-old-machine-deleted-unasked.md)
- [The facts of an older moment were taken for those of its place](an-older-moment-was-taken-for-its-place.md)
- [An export passed for complete, though a source was never read](an-unread-source-passed-for-complete.md)
- [An upgrade broke servers that take no checksum header](an-upgrade-broke-servers-without-checksums.md)
- [An upgrade judged old records again](an-upgrade-judged-old-records-again.md)
- [An upgrade needed a right in Kafka that the manual does not name](an-upgrade-needed-a-right-in-kafka-that-the-manual-does-not-name.md)
- [Commands forgot added jobs](commands-forgot-added-jobs.md)
- [Drivers spelled their statements otherwise](drivers-spelled-statements-otherwise.md)
- [Explain hid that a sink keeps every row](explain-hid-that-a-sink-keeps-every-row.md)
- [Flink's spellings were only approximated](flinks-spellings-were-only-approximated.md)
- [Ids went back, and offsets jumped, when a topic came back](ids-went-back-and-offsets-jumped-with-a-topics-return.md)
- [JDBC could not send a time](jdbc-could-not-send-a-time.md)
- [kafkajs doubled a record without a key](kafkajs-doubled-a-record-without-a-key.md)
- [kafkajs was shown a broker that could not serve it, or one of another zone](kafkajs-was-shown-a-broker-that-could-not-serve-it.md)
- [Listeners disagreed about a host's name](listeners-disagreed-about-a-name.md)
- [New topic ids and lost leader epochs stopped clients that worked with 0.3.0](new-ids-and-lost-epochs-stopped-running-clients.md)
- [now() was refused after a join](now-was-refused-after-a-join.md)
- [Old connections hid machines that could make or take no new ones](old-connections-hid-a-closed-door.md)
- [One clock decided what cannot be taken back](one-clock-decided-what-cannot-be-taken-back.md)
- [One job took another's topic](one-job-took-anothers-topic.md)
- [One refused setting made a mirror delete what its source kept](one-refused-setting-made-a-mirror-delete.md)
- [One user's look-ups stalled all others](one-users-look-ups-stalled-all-others.md)
- [One verdict stood for the whole bucket](one-verdict-stood-for-the-whole-bucket.md)
- [Only the job told the status of the bucket](only-the-job-told-of-the-bucket.md)
- [Two peers were blamed in the place of a machine that had lost their zone](peers-were-blamed-for-a-machine-that-lost-their-zone.md)
- [PostgreSQL did not list skipped records](postgresql-did-not-list-skipped-records.md)
- [Quiet time lived in one source's memory](quiet-time-was-forgotten.md)
- [Relayed batches waited for a beat while their producer could send nothing](relayed-batches-waited-for-a-beat.md)
- [Repairs and merges took the room that commits need](repairs-and-merges-took-the-jobs-room.md)
- [Rows of an open window were emitted](rows-of-an-open-window-were-emitted.md)
- [The console misled in a browser](the-console-misled-in-a-browser.md)
- [The coordinator's decisions ignored who can reach the bucket](the-coordinator-ignored-who-reaches-the-bucket.md)
- [The status's lag grew while the coordinator could not reach one broker](the-lag-grew-while-one-broker-was-out-of-reach.md)
- [Four of the manual's steps failed as written](the-manuals-steps-failed-as-written.md)
- [The page stopped naming a slow worker once its machine was a suspect](the-page-stopped-naming-a-slow-worker.md)
- [Two fixes changed the formats of cluster version 3](two-fixes-changed-a-released-format.md)
- [Two seeds of the story in which features meet](two-seeds-where-features-meet.md)
- [`weir.wait_for` took Kafka's topic for its namesake](wait-for-took-kafkas-topic-for-its-namesake.md)
- [What a restore cannot know, tried again](what-a-restore-cannot-know.md)
