# Scale: from 120 workers to 1,000

## How we looked

`weir up --machines 25 --workers 1000 --partitions 128` worked the first time, on one 32-core computer. It was up in 3.7 s,
with 76,000 TCP sockets. Barriers alone took 0.3 to 1.4 s, and 2 to 3 s under a million meters, while others compiled. But
loopback hides what a message costs, so the simulator now charges for it (`Machine::set_message_cost`).

In `crates/testing/tests/scale`, a packet takes 0.3 ms at each end, one after another. The voters and the coordinator have
one core each. Eight workers and a store share a machine of four. The job has billing's shape, and reads a clock rather
than the log. Work takes no time, and bandwidth is free. **All figures below are single simulated runs, unless marked.**

    WEIR_WORKERS=1000 WEIR_RATE=0 cargo test --release -p weir-testing --test scale survey -- --nocapture

We expected the exchange's barriers to break first. They grow as they should: with no load a worker sends and receives
145, 175, 207 and 271 messages an epoch at 120, 250, 500 and 1,000 workers, and makes 22 to 65 connections.

## The workers trampled the voters' leader

All workers end an epoch together, and each sends the leader a command, or three under load. The last waited over 400 ms,
and so searched for another leader, asked again, and probed all five voters over new connections. That made the wait
longer. The leader lost its office, the coordinator lost its session, and the next generation did the same.

The model is harsher than the first real machines were. There, 1,000 workers on 45 machines took 0.4 s for a barrier alone,
and the leader used 0.02 to 0.1 cores. But the computer above showed the start of it: processes stood aside nine times.

What changed, all only in large clusters:

- A worker's patience with the voters grows with the crowd, up to eightfold (`meta/src/crowd.rs`). Workers spread their
  registrations, and so their beats, over 3 ms each.
- The coordinator's heartbeats fell on one moment. They now go 32 at a time, and so do a new coordinator's first calls.
- Each new extent woke three stores, and each asked the leader twice. Among many, a store rests after each piece of news.
- Listeners had room for 128 waiting connections, and now have 4,096. We found that by reading. Its test, on real sockets, is
  `thousands_of_callers_can_wait_for_a_busy_listener` in `crates/runtime/tests/sockets.rs`.

The test of the trampling is `a_crowd_of_workers_costs_the_leader_no_election_and_the_job_no_generation`, in the model.

Barrier to visible epoch, in the second and third epochs. "None" means no first commit in 90 s, or in 60 s after the change.

| workers | idle, before | after | loaded, before | after |
| --- | --- | --- | --- | --- |
| 120 | 0.4 s | | 0.7 s | |
| 250 | 1.3 to 1.4 s | | none | commits, with no election |
| 500 | 3.8 to 6.6 s, with elections | | none | 2.2 s |
| 1,000 | none | 2.5 s | none | **none** |

The load was 100 records a second for each worker before, and 2 after. Both make every worker write in every epoch.

## A lost zone cost two generations

The roll call below is gone: the coordinator now [follows one judge's verdicts](shorter-recovery.md), and the test is
`a_lost_zone_costs_one_generation_though_workers_beat_rarely`.

On real machines, cutting off a zone of a 1,000-worker cluster took 23 s. Peers notice silence in 4 s, but at that size
the coordinator's heartbeats take 8 s. So the next generation was deployed onto the dead zone, and failed too.

Quicker heartbeats would cost messages all the time. Instead a worker now answers the order to stop, and only those who
answer within 1.6 s are deployed. One that was merely slow is taken in after the next commit. The test is
`a_lost_zone_costs_one_generation_though_heartbeats_are_slow`, in the model. Without the roll call it sees a generation more.

## Stores were blamed for the crowd

On real machines, 22 or more workers wrote to one store at the barrier, some heard nothing for 1 s, and wrote everything again
elsewhere: uploads took 2 to 4 s. A ping waits behind the bytes. Workers now allow 2 s above 64 workers, and 4 s above 192.
The cost: a store that really dies delays one checkpoint by that much.

All workers also restore broadcast state from one copy, the first. A crowd now spreads over the three. What time that
saves is unmeasured.

The tests are in `crates/store/tests/stories/basics.rs`, and each fails without its change:
`a_crowd_does_not_leave_a_store_that_is_busy_for_two_seconds` and `a_crowd_that_wants_the_same_bytes_reads_from_all_three_copies`.

## A few machines lost one zone

The survey below is gone too. The [probers' pings](../docs/slow-machines.md) find such cuts, and the judge chooses whom to leave out.

On 125 real machines, after a zone's partition had healed, three machines stayed cut off from most of that zone. They reached
everybody else. Generation after generation failed, each on another pair, and nothing was committed for 76 s (a kill of all
processes fell in the middle). A failed generation named one broken link of dozens. From the third failure on, both its ends were
left out, and 40 s later they came back into another failure.

Now, if both ends of a lost link answer the roll call, the coordinator orders a survey (`coordinator/cuts.rs`). One worker on each
machine calls one on every other, with 2 s to answer. The machine with the most broken links is left out, and so on until none
remains. Only the broken links are tried again, every 10 s, while the job runs. A machine returns once they work.

The test is `crates/simulation/tests/lost_zone.rs`: 30 machines in five zones, a checkpoint a second, and 150 s of the cut. Each cell
has two seeds.

| machines cut from a zone | new generations, before | after | longest gap between commits, before | after |
| --- | --- | --- | --- | --- |
| 1 | 8, 8 | 1, 1 | 14.0, 15.3 s | 7.9, 8.7 s |
| 2 | 11, 1 | 1, 1 | 23.4, 2.3 s | 7.6, 2.3 s |
| 3 | 14, 15 | 1, 1 | 37.2, 35.4 s | 8.9, 9.7 s |

Exactly the machines that were cut are left out. Other seeds cost more than one generation, until [that was mended](bugs/D23-one-cut-several-recoveries.md). In the model at 1,000 idle workers, three such machines also cost one generation.
The next commit came 20 s after the last, where 10 s is usual. A lost zone took 13.4 and 13.5 s at 976 and 1,000 workers.

We did not build the alternative, which was to gather all accusations during the roll call. A worker reports only its first, and
stopping the generation silences the rest. Workers also talk only along the grid, and a new generation has another grid, so links
that it would need were never tried.

The costs: a survey makes machines squared connections, 15,500 at 125, and adds 2 s to a recovery from a partial cut. A crash or a lost
zone starts none, since the accused does not answer. A new coordinator knows no links, and pays one failed generation to learn them. A
link that comes and goes can cost a generation every 10 s or so. One that passes a probe but not the job's traffic still meets the old
rule.

We then ran the same load and faults again on 122 real machines, with three machines cut on purpose and for longer. The first run had
lost 11 generations to the cut. This one lost two, one for each coordinator, and the longest gap was 39 s. That is still far over the
model's 20 s: the generation after the survey took over 25 s to commit, and we did not find out why. It also left out about eleven
machines at first, where four were cut, and took over a minute to come down to four.

**The stores.** A worker on such a machine tried six of that zone's stores in a row, 3 s each, and its checkpoint took 20 s. Now, while
a store has failed a writer and looks well to the catalog, that writer's extents avoid its whole zone, if three other zones have
room. Readers try that zone's copies last. Over 40 extents a writer waited for 9 stores and a reader for 3, and now each waits for one
(`crates/store/tests/stories/zones.rs`, seed 0).

## A relay for commands, built and taken out

One worker in each row of the grid can bundle its row's requests to the voters. In the model an epoch then takes 0.55 s at 500
loaded workers, and 0.95 s at 1,000, where without it none commits. But real machines did not need it: without it, 1,000 workers at
4 million readings a second took 1.1 to 1.9 s for a checkpoint. So it is in `7480400`, and `184526c` takes it out.

It shifted the simulator's random draws, and two fault tests then failed. Neither cause lay in the relay, and both pass in `7480400`.

- `half_connected`, slow links, seed 64: a real weakness, mended in `2ed2d4a`. We had blamed a slow broker, but it was the voters'
  leader ([slow-links](slow-links.md)). The test is unchanged.
- `crash_points`, seed 7: its 243 records never closed an interval, so `archive-before-write` was never reached. The test was wrong,
  and failed so in 4 of 400 seeds for that point. Since `82b8562` a sure workload joins the drawn one after 60 s, and all 400 pass.

The model's figures above were taken with queues bounded at 400 ms. It now gets [the longer bound](real-machines.md), as a real
cluster of its size does.

## Still open

- The leader still gets messages from every worker in every epoch, and in the model 1,000 loaded workers are too many.
  With 1,000 idle ones, losing the leader took 40 s, the coordinator 7 s, a zone 14 s, and every process 20 s.
- Mended: a broker asked the leader for every partition's bounds at each metadata request, so a start cost workers times
  partitions. It now asks only about the partitions that a request names, and for all only once when the layout has changed.
  One consumer's start cost the voters 2.7, 5.0 and 14.2 kB at 128, 512 and 2,048 partitions, and now costs 1.8 kB at each
  (`a_consumer_of_one_partition_costs_the_voters_the_same_however_many_there_are`). Still open: Kafka's metadata reply
  names every partition of a topic, so the brokers send each worker that list whenever it looks for its leaders.
- Mended: each commit of 128 transactions described the whole epoch. Now only the first does. At 264 workers the voters got
  15 copies of the description, and now get 5, one each
  (`an_epoch_is_described_once_and_costs_voters_and_coordinator_the_same_for_each_worker`). At 1,000 idle workers an epoch
  moved 2.2 MB at the voters, and now 1.4 MB. We first tried one command for all. Ten tests of the commit gap then
  found no half-committed epoch, so the batches stay.
- Mended: no process closed a connection to a store. One that is unused for 30 to 60 s is now closed. A writer that had had
  60 extents kept 10, 20 and 40 connections among as many stores, and now keeps 3
  (`a_writer_stays_connected_only_to_the_stores_that_it_still_uses`).
- Mended: a worker that stood aside fetched every worker's session again and again, as might a whole zone. It now asks for
  a yes or a no. Ten seconds of that cost 12 and 44 kB among 100 and 400 workers, and now 2.4 and 2.5 kB
  (`standing_aside_costs_the_same_among_any_number_of_workers`).
- Mended: the coordinator searched the whole manifest once for each worker that it deployed, and now deals it out in one
  pass. That sends the same bytes, so no test counts it. A worker gets only its own state, offsets and peers' addresses.
- The coordinator fetches all workers' sessions when one changes, up to ten times a second. A larger crowd takes longer to
  join, so a start moves 0.4, 1.1 and 2.6 MB at the coordinator, all told, at 250, 500 and 1,000 workers. In memory, the
  voters scan all sessions at a registration and for a stand-in, and all stores for a new extent.
- Near 1,000 idle workers, single runs of a lost zone vary widely. At five sizes from 976 to 1,008 it took 14 to 35 s before
  these mends, and 12 to 27 s after. Five runs each do not show a gain.
- Every ledger node fetches every epoch's list of files.
- The log avoids a machine with slightly slow links only when it holds up a producer of small batches. Otherwise the grey zone of
  [real-faults](real-faults.md) remains: see [slow-links](slow-links.md).
