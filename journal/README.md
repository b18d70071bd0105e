# The journal

One file for each design decision: the problem, the options with their numbers, and what we got wrong. Many figures were
taken on a computer that was busy with other work, and say so. [docs/performance.md](../docs/performance.md) has the
ones to quote.

## Start here

These twenty explain the most, in this order:

1. [000-main-job](000-main-job.md): the main job, the target, and the number that matters most.
2. [metadata](metadata.md): one Raft group decides, and its commands apply exactly once.
3. [extents](extents.md): the one way in which bulk data becomes durable.
4. [old-disks](old-disks.md): how a cluster finds out that its disks have gone back in time.
5. [log](log.md): how a record gets its offset, and how the index leaves the catalog.
6. [ledger](ledger.md): why readers see whole epochs.
7. [engine](engine.md): one thread, one graph, and one way to recover.
8. [alignment](alignment.md): why barriers are quick, and why unaligned ones lost.
9. [pages](pages.md): five ways to keep state beyond memory.
10. [a-views-past](a-views-past.md): six failed patches, and the stored fact that ended them.
11. [derive](derive.md): the same lesson for a job's types.
12. [incarnations](incarnations.md): why a restore jumps, and how a copy is told from its original.
13. [health](health.md): one judge of slow machines in place of eleven mechanisms.
14. [counting-cost](counting-cost.md): how the price is measured.
15. [coded-flushes](coded-flushes.md): how a reading came to cross a zone in a few bytes.
16. [ledger-in-a-bucket](ledger-in-a-bucket.md): what belongs in a bucket, and what it costs.
17. [where-the-time-goes](where-the-time-goes.md): each phase of a checkpoint on 50 machines, beside the hardware's limit.
18. [simulator](simulator.md): seeded faults on the real code.
19. [where-features-meet](where-features-meet.md): one story of all that an operator can do.
20. [checks-that-can-fail](checks-that-can-fail.md): how we know that the tests would notice.

## All entries

| | |
| --- | --- |
| [000-main-job](000-main-job.md) | the main job, the target, and the number that matters most |
| **Durability** | |
| [processes](processes.md) | processes, folders and ports |
| [metadata](metadata.md) | one Raft group, and commands that apply exactly once |
| [boot-gate](boot-gate.md) | voters that come back with an old or an empty disk |
| [old-disks](old-disks.md) | when most of them do: timelines, and stores that vouch for the catalog |
| [jury](jury.md) | a few witnesses in each zone, and watches that cost the leader little |
| [absent-zones](absent-zones.md) | who gives up on a store, waiting for a zone, and a copy in the writer's zone |
| [careless-operator](careless-operator.md) | an operator's mistakes, made on purpose: wrong files, deleted files, old disks and absurd settings |
| [extents](extents.md) | bulk storage, and what a byte costs |
| [slow-copies](slow-copies.md) | moving away from a slow store, hedging, and repairs that make no queue |
| [balance](balance.md) | moving copies back to an emptied store |
| [epochs-in-a-bucket](epochs-in-a-bucket.md) | one object for a worker's epoch, and the stores when the bucket is slow or away |
| [s3](s3.md) | snapshots in a bucket, and deleting from it with no clock and no fence |
| [incarnations](incarnations.md) | restores, copies and new foundings: how far numbers jump, and how a copy is told |
| [formats](formats.md) | replaying old journals with a frozen catalog, converting by names, and six encodings |
| [cluster-version](cluster-version.md) | one version that is raised by hand, a stand-in for the next release, and stored samples |
| [one-release-back](one-release-back.md) | why nothing of 0.2.0 runs beside this release, and the rolling upgrade from the real 0.3.0 |
| [large-catalog](large-catalog.md) | snapshots in pieces, and scans in batches, for 1.6 million extents |
| [paged-views](paged-views.md) | readers get what changed, in pages, and the leader never walks the ledger's runs |
| [jobs-by-id](jobs-by-id.md) | the catalog keeps each job under an id, in the format of 0.3.0 |
| [several-jobs](several-jobs.md) | added jobs have their own processes, epochs and budgets, and cannot hurt the first |
| [rights-by-name](rights-by-name.md) | rights by topic and table: one check, which also keeps the record |
| [moving-votes](moving-votes.md) | a voter's slot passes to another machine with its journal |
| [adding-columns](adding-columns.md) | files say how many columns they have |
| [nightly-checks](nightly-checks.md) | how `weir verify` carries on, and how billing keeps its terms |
| [backup](backup.md) | a backup is the catalog and its extents; closing a cluster for a move |
| [mistakes](mistakes.md) | a backup keeps many moments; what needs `--delete`; deleted topics wait for a day |
| **The log and the ledger** | |
| [sequences](sequences.md) | sequence numbers leave Raft, and a partition's end is the only fence |
| [topic-rules](topic-rules.md) | where a topic's rules live, and how upgraded clusters get them |
| [log](log.md) | a sequencer in the catalog, and an index that leaves it |
| [group-handover](group-handover.md) | a consumer group's members are stored, so that it survives its coordinator |
| [ledger](ledger.md) | whole epochs, and what a row costs |
| [sql](sql.md) | what was taken from libraries, and what could not be |
| [sql-dialect](sql-dialect.md) | PostgreSQL's answer or an error: a binder of our own, and one table of what is admitted |
| [query-processes](query-processes.md) | a process for each query, since a thread cannot be stopped or charged |
| [expired-changes](expired-changes.md) | a scan of changes fails unless it is proved to need none that expired |
| [sql-times-and-text](sql-times-and-text.md) | zones, locales and regular expressions: where PostgreSQL has no one answer |
| [sql-optimizer](sql-optimizer.md) | the rewrites of DataFusion that change answers, and how drawn queries found them |
| [sql-clients](sql-clients.md) | a true catalog in place of known queries, and what other clients still needed |
| [large-queries](large-queries.md) | slices, buckets and spilling, and why not DataFusion's own |
| [growing-tables](growing-tables.md) | skipping files, and laying tables out so that it works |
| [topics-as-tables](topics-as-tables.md) | the log's records in SQL |
| [named-epochs](named-epochs.md) | how a name keeps an epoch, and what room that takes |
| [columns](columns.md) | why the log stores templates and columns, and what each reader pays |
| [small-requests](small-requests.md) | the roofline of a small request, reading in rounds, and other cores |
| [small-producers](small-producers.md) | two ways in which thousands of producers made a broker flush back to back |
| [flushes](flushes.md) | what a flush costs, and when to make one |
| [recoding](recoding.md) | a dictionary of keys for sealed log, and the codec's rivals |
| [binary-records](binary-records.md) | Avro and Protocol Buffers as columns, with no schema |
| [coded-flushes](coded-flushes.md) | coding with the dictionary before a flush leaves the broker, and when a second pass still pays |
| [recoding-attacked](recoding-attacked.md) | a second reader's finds in recoding and the bucket |
| [log-in-a-bucket](log-in-a-bucket.md) | an extent keeps its id when it moves; six guards |
| [ledger-in-a-bucket](ledger-in-a-bucket.md) | rows and merges in the bucket, a day of grace at a bit an object, and the nodes' caches |
| [patterns](patterns.md) | the broker's profile, and quicker ways to split integers |
| [room-for-input](room-for-input.md) | slowing and refusing producers, and foretelling the time that is left |
| [kafka-tools](kafka-tools.md) | retention for each topic and compaction, on extents that topics share |
| [output-to-topics](output-to-topics.md) | pieces without offsets, in place of transactions |
| [lookups](lookups.md) | a short path in the node, files kept decoded, and one read of the catalog for all who wait |
| [table-floors](table-floors.md) | a floor for each epoch, and merges within windows of time, so that old rows go unread |
| [linked-files](linked-files.md) | the ledger's files as differences from the last epoch's |
| **The engine** | |
| [views](views.md) | the operators and the stored plan of views in SQL; TPC-H |
| [sql-jobs-attacked](sql-jobs-attacked.md) | five faults of jobs in SQL, and what held |
| [sql-at-scale](sql-at-scale.md) | TPC-H at scale factor 1, and a million customers |
| [sql-jobs](sql-jobs.md) | how views were joined to the engine, and what they cost |
| [engine](engine.md) | one thread, one graph, one way back |
| [alignment](alignment.md) | queues bounded in time. Unaligned barriers lost: they are in `9b12f5d` |
| [event-time](event-time.md) | time moves only at barriers, and a storm of timers spreads over epochs |
| [clocks](clocks.md) | event time that never reads the time of day, and what that gives up |
| [hot-state](hot-state.md) | a dense table, and a chain of deltas |
| [cold-state](cold-state.md) | our own LSM tree. SlateDB and fjall lost: they are in `9a3f45f` |
| [state-size](state-size.md) | whether checkpoints and recovery feel the size of the state |
| [import](import.md) | a tool writes the checkpoint of epoch 0, or many each write a part |
| [real-machines](real-machines.md) | the runs on 45 and 125 machines. News of saturation lost: it is in `4744b79` |
| [measuring-slow-machines](measuring-slow-machines.md) | what each slow fault cost before the redesign and after, and what pings show of it |
| [shorter-recovery](shorter-recovery.md) | where a dead machine's seven seconds went: timers, one after another |
| [health](health.md) | one judge in place of eleven mechanisms, and why not finding a slow machine is the hard part |
| [few-peers](few-peers.md) | pinging 17 machines and not all, and a judge whose work grows with the machines |
| [cheaper-verdicts](cheaper-verdicts.md) | shorter timers only where nothing has been late, and leaving a slow machine at a commit |
| [one-quarantine](one-quarantine.md) | health as one mechanism, and why it is only a sixth smaller |
| [scale](scale.md) | what broke between 120 workers and 1,000. A relay for commands lost: it is in `7480400` |
| [new-job](new-job.md) | `weir new`, what its builds cost, and a tutorial that is a test |
| [packed-exchanges](packed-exchanges.md) | one codec of columns for any serde type |
| [second-pass](second-pass.md) | known keys and multiples; why the workers' CPU hardly fell |
| [attack-on-a-readings-path](attack-on-a-readings-path.md) | three faults in the room for input, and what held |
| [four-million-a-second](four-million-a-second.md) | the target on one computer, through faults, and 10,000 producers |
| [many-machines](many-machines.md) | the target with its history, on separate machines |
| [where-the-time-goes](where-the-time-goes.md) | each phase of a checkpoint and of a recovery on 50 machines, beside the limit |
| [shares](shares.md) | which keys move when a worker goes, and what the others keep |
| [first-epochs](first-epochs.md) | the partition that a new generation left unread, and when a move or a return is worth its cost |
| [short-checkpoints](short-checkpoints.md) | what the slowest checkpoints were doing: late flushes, needless moves, splits all at once, and large manifests |
| [recovery-at-full-state](recovery-at-full-state.md) | what the seconds of a recovery consist of |
| [pages](pages.md) | five ways to keep values beyond memory, and the aims that were missed |
| [sorted-files](sorted-files.md) | packed blocks, tiered merges, ordered maps, and expiry |
| [time-in-pages](time-in-pages.md) | windows, timers and expiry on tables that leave memory |
| [order-of-keys](order-of-keys.md) | which of a primary key's records is the later, across partitions and with no clock |
| [short-lag](short-lag.md) | overlapping checkpoints, and the time between barriers |
| [series-of-a-checkpoint](series-of-a-checkpoint.md) | which replies wait for witnesses, fewer hastened barriers, and merges that yield |
| **Is it right?** | |
| [verifier](verifier.md) | a second checker, which shares no code with the job |
| [checks-that-can-fail](checks-that-can-fail.md) | deleted syncs, missing copies, planted bugs and mutants |
| [review-of-changed-tests](review-of-changed-tests.md) | whether tests were loosened, and how many seeds catch each planted bug |
| [simulator](simulator.md) | seeded faults on the real code, and the bugs that they found |
| [where-features-meet](where-features-meet.md) | one story of all that an operator can do, judged by a plain model |
| [fuzzing](fuzzing.md) | targets that are tests, and that count time and memory |
| [real-faults](real-faults.md) | `weir chaos`, and the bugs that it found |
| [limping-faults](limping-faults.md) | narrow links, lost packets, slow disks and a share of the processor, in the simulator |
| [slow-links](slow-links.md) | four ways in which one slightly slow machine set the log's pace |
| [traps](traps.md) | other systems' bugs, as our tests |
| [independent-check](independent-check.md) | the promises, checked on separate machines by somebody else |
| [promises-after-mending](promises-after-mending.md) | the promises checked again from outside, with faults aimed at the newest code |
| [final-check](final-check.md) | the same for the finished system: every promise, at up to the full load, with changes and logins |
| [promises-at-3655775](promises-at-3655775.md) | 88 promises, judged from what clients recorded under real faults |
| [bugs](bugs/README.md) | every bug that independent checks then found, and what became of it |
| [checks-after-0-2-0](checks-after-0-2-0.md) | independent tests of 0.2.0 and of its fixes, and what those cost |
| [a-views-past](a-views-past.md) | a view gets all of its past or is refused: starts in the file, and state that earlier releases left |
| [watermarks-in-sql](watermarks-in-sql.md) | late records, frontiers, freed windows and their past, `now()`, and other engines' spellings |
| [which-records-count-after-an-upgrade](which-records-count-after-an-upgrade.md) | a changed source is refused, or proves by digests that it counts the same records |
| [outdated-plans](outdated-plans.md) | running views keep a plan with a mistake, and how an upgrade's check finds them |
| [expired-rows](expired-rows.md) | following a floor's expired rows up a query's plan, and what a second test found in that |
| [limits-of-the-log-that-stand](limits-of-the-log-that-stand.md) | the log's known limits, looked at again |
| [staged-upgrades](staged-upgrades.md) | old views serve until the new ones are whole, and an upgrade can be cancelled |
| [skipping-lost-records](skipping-lost-records.md) | a job skips lost records by a command, and `log_gaps` lists them |
| [chains-of-upgrades](chains-of-upgrades.md) | random upgrades of jobs in SQL beside PostgreSQL |
| [contradictions-of-0-2-0](contradictions-of-0-2-0.md) | where two pages promised different things |
| [tests-that-were-missing](tests-that-were-missing.md) | gaps in the tests of 0.2.0, and which remain |
| [promises-after-first-fixes](promises-after-first-fixes.md) | the same 88, once most of those bugs were fixed |
| [promises-after-second-fixes](promises-after-second-fixes.md) | once more, now with Apache Kafka, PostgreSQL, S3 and event time |
| [promises-after-third-fixes](promises-after-third-fixes.md) | once more, now with faults that leave a machine or a zone half working |
| [promises-before-last-fixes](promises-before-last-fixes.md) | once more, now with power cuts, overflows, a long call and an idle day, so that none is unchecked |
| [promises-after-last-fixes](promises-after-last-fixes.md) | once more, after those fixes and with a new seed |
| [promises-after-the-rebuilds](promises-after-the-rebuilds.md) | 109 promises, after sequencing, health and restores were rebuilt |
| [known-bugs-run-again](known-bugs-run-again.md) | the first reproductions, `weir chaos` and the promises of time, on the fixed code |
| [reading](reading.md) | the code as a newcomer found it, and how to find unused public items |
| [manual](manual.md) | the shorter manual, and what a newcomer stumbled on in it |
| [attack-on-the-log](attack-on-the-log.md) | columns, segments, compaction, output and rounds, tried by another |
| [attack-on-epochs](attack-on-epochs.md) | the same for linked files, overlapping checkpoints and the large catalog |
| [state-review](state-review.md) | the same for pages and sorted files |
| [promises-after-columns-and-backups](promises-after-columns-and-backups.md) | 59 runs against 135 promises |
| [promises-after-recoding-and-sql](promises-after-recoding-and-sql.md) | the promises of recoding, buckets, room for input, moving votes and SQL |
| [promises-before-0-2-0](promises-before-0-2-0.md) | all 62 scenarios, on the frozen code |
| [promises-before-0-4-0](promises-before-0-4-0.md) | 183 promises, now with several jobs, rights, a slow bucket and short intervals, on an overloaded computer |
| [checks-of-0-2-0](checks-of-0-2-0.md) | 20,400 new seeds, the audits, and a fresh clone |
| **Running it** | |
| [upgrades](upgrades.md) | why state that decodes may still be wrong, and switching programs in one command |
| [check-of-upgrades](check-of-upgrades.md) | a seed that lost three records, a first record that nothing vouches for, and upgrades beside PostgreSQL |
| [check-of-sql](check-of-sql.md) | a real ledger beside PostgreSQL, and backends that each numbered the tables in their own way |
| [check-of-slow-machines](check-of-slow-machines.md) | limping machines under recorded clients, and two mended suspects that shield a third |
| [sources-and-sinks](sources-and-sinks.md) | holds, added and dropped sinks, and hand-made packing across upgrades |
| [settings](settings.md) | one home for all that processes must agree on, and what a file may still say |
| [derive](derive.md) | a derive for a job's types in place of guessing at serde's, and adding a field to state |
| [changing-shape](changing-shape.md) | rescaling, draining and restarting, with no step to resume |
| [monitoring](monitoring.md) | logins at the console, what a scrape costs, and what trying the runbook showed |
| [evidence-of-health](evidence-of-health.md) | why finding nothing wrong was not enough to call a job well |
| [console](console.md) | telling a slow worker from its victims, and lag that includes the log |
| [logins](logins.md) | users in a file, one SCRAM for two ports, and room that a flood cannot take |
| [transport](transport.md) | mutual TLS inside the `Host`, and handshakes that cost ten times our guess |
| [attacks](attacks.md) | what a hostile reader, a stranger and a slip in `cluster.toml` could do |
| [price-of-input](price-of-input.md) | bombs and floods at the Kafka port: throttling, not refusing, and no producer forgotten for room |
| [busy-workers](busy-workers.md) | a second thread that tells a busy worker from a dead one |
| [strangers](strangers.md) | the computer's other users: a handshake for open clusters, and a console that a crowd cannot fill |
| [hostile-user](hostile-user.md) | a second round of attacks: one key's prices in reverse, the job's hold, many short queries, and state that does not fit; and a third: batches that stop other clients, and floods of commits |
| [recompression](recompression.md) | batches that the broker can read and a consumer cannot, and why it compresses them again |
| [expanding-fetches](expanding-fetches.md) | small batches that ran consumers out of memory, and why a fetch is limited by what it expands to |
| **Other systems** | |
| [outside-kafka](outside-kafka.md) | a log that deletes, grows and is replaced under the job |
| [true-leaders](true-leaders.md) | a broker that does not know that it was replaced, and a log that is rewritten under the job |
| [postgres](postgres.md) | whole epochs and a fence on prepared transactions, and the suite for sinks |
| **What does it cost?** | |
| [baseline](baseline.md) | the first version, beside Flink |
| [measuring](measuring.md) | counting lag and CPU on machines that are elsewhere, and that die |
| [cost](cost.md) | the workers' bottlenecks, in turn, and the split of the price with 1 s checkpoints |
| [cost-of-durability](cost-of-durability.md) | those of the log, the stores, the voters and the ledger |
| [backlog](backlog.md) | catching up: finding state, JSON, and fresh pages |
| [build-time](build-time.md) | generic code that was compiled again in each crate, less of DataFusion, and how CI schedules tests |
| [memory](memory.md) | three allocators by size, and what else was resident for nothing |
| [cost-of-mending](cost-of-mending.md) | what closing the known defects cost the standard run, and how often a fix needed fixing |
| [cost-of-output](cost-of-output.md) | the sink, merges and readers, and where the other roles' CPU goes |
| [counting-cost](counting-cost.md) | billed readings, bytes by purpose and zone, and the priced run with its requests |
| [fixed-cost](fixed-cost.md) | wake-ups by role, and one tick |
| [third-pass](third-pass.md) | a tenth off the workers, and why the floor is still far |
| [cost-of-servers](cost-of-servers.md) | the same for brokers, stores and voters |
| [cost-of-coding](cost-of-coding.md) | why relays and coded flushes took half as much CPU again, and what won it back |
| [figures-before-0.1.0](figures-before-0.1.0.md) | earlier builds beside Flink, on 45 machines, and with 1,000 workers |
| [figures-of-earlier-releases](figures-of-earlier-releases.md) | each release beside the one before, from 0.1.0 to shortly before 0.4.0 |
| [small-change](small-change.md) | padding, reading ahead, slower sweeps and the merges' zone; what the dictionaries really cost |
| [fifth-pass](fifth-pass.md) | why workers read from the bucket, and why their free memory is needed |
| [bytes-in-their-zone](bytes-in-their-zone.md) | a broker in the producer's zone that relays columns, and leaders that follow their readers |
| [metrics-of-clients](metrics-of-clients.md) | a page in the supervisor's memory, a process 1 that only stands by, and more names in a certificate |
| [proxy-in-front](proxy-in-front.md) | advertised addresses, and a health check that follows the verdict |
| [zones](zones.md) | what must cross a zone, and what need not |
| [nexmark](nexmark.md) | jobs that are not billing, an oracle in SQL, and a fair Flink |
