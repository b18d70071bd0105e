# An independent check, on five separate machines

By somebody who wrote none of Weir. I listed what the brief, [billing.md](../docs/billing.md), the design and `docs/`
promise, recorded what clients sent and got while machines failed under load, and checked the record against the list.

**Within the faults that Weir claims to ride out, no run lost an acknowledged record, got a bill wrong, or showed a
partial, old or rolled-back epoch.** I found [four bugs](#the-bugs): two stalls, one in the handling of clocks, and one
beyond those faults.

## The set-up

Five virtual machines of 2 cores, set up with `weir configure`, `format` and `machine`, which worked as documented, and
a sixth for the clients. 10 workers, 16 partitions, checkpoints every 2 s. The load was `kelvane` with 200,000 meters:
20,000 readings a second, **a twentieth of the full load, with no imported history**. Each schedule ran once.

The record has two parts. [The auditor](../checks/audit/README.md) ran in full, with `--max-gap 60 --max-lag 90` and
`request.timeout.ms=3000`. The time for which the schedule leaves too little alive was added to both limits beforehand.
Beside it ran clients of my own, which speak the two protocols directly, each pinned to one machine. They poll the
newest epoch, hold transactions open for 45 s, read as of old epochs, send each numbered batch to several brokers at
once, resend old batches, and poll partitions' ends and the status page. A plain Java producer timed acknowledgements.

## The runs

| run | commit | records | limits, gap / lag | longest gap / lag | the auditor's 21 checks |
| --- | --- | --- | --- | --- | --- |
| partitions | b3b13e0 | 9,298,882 | 95 / 125 s | 22.7 / 22.8 s | pass, but see bug 1 |
| disks | b3b13e0 | 5,490,431 | 124 / 154 s | 16.9 / 17.3 s | pass, but see bug 3 |
| clocks | b3b13e0 | 3,085,271 | 60 / 90 s | under 4 s / unknown | **no verdict**, and bug 2 |
| power | b3b13e0 | 2,884,820 | 75 / 105 s | 8.8 / 11.0 s | pass |
| power, no direct writes | b3b13e0, altered | 2,884,820 | 75 / 105 s | 8.7 / 11.0 s | pass |
| power, no direct writes, no syncs | b3b13e0, altered | 1,211,849 acknowledged | 75 / 105 s | endless | **6 fail**, as they should |
| power, no direct writes, only voters sync | b3b13e0, altered | 2,884,820 | 75 / 105 s | endless | **cannot finish**: the ledger's files are lost |
| mixed, after fixes | 549af89 | 3,285,692 | 65 / 95 s | 12.6 / 8.4 s | pass |
| silent leader, after fixes | 549af89 | 979,914 | 60 / 90 s | 5.0 / 5.3 s | pass |

- **Partitions,** 450 s. Each machine in turn cut from the other four, for 15 to 70 s. Three one-way cuts: from one
  machine, to one machine, and on one link. m1 cut from m2 and m3 only. Two against three. A three-way split. One
  machine cut from the clients too. Unless said, clients reached every machine, and so could be given old answers.
- **Disks,** 260 s. Three machines commit while the other two are cut off. One of the three then returns from an older
  backup, on the side of the two, which plain Raft would take for a majority. Later the same with an empty disk. In
  between, three stores and then a fourth are paused. Last, the machine that leads the voters and the job is destroyed,
  and an empty one takes its name 114 s later.
- **Clocks,** 140 s. Each machine in turn jumps an hour ahead, an hour behind, and back. Then all jump ten days ahead
  for 20 s, ten days behind for 20 s, and back.
- **Power,** 130 s. The power fails on m1, on m2, and three times on all at once, for 5 s each. The last time, one machine
  stays off for 25 s.
- **Mixed,** 150 s. The same clock jumps, and during them: m1 silent to everybody for 20 s, then m2 for 16 s, then m1 cut
  from m2 and m3 for 70 s. Then the power fails on all. My own clients saw no gap over 6.6 s. I did not find out why
  the auditor saw 12.6 s.
- **Silent leader,** 35 s, which is shorter than a full audit. Every broker leads partitions, and the machine that leads
  the voters is silent to everybody for 20 s.

### What the power test shows

These machines' power loss drops what is unsynced in the page cache. It keeps `O_DIRECT` writes, keeps all new names
once anything is synced, and never tears a block. Weir writes its large appends with `O_DIRECT`. So the normal build's
pass shows that it recovers from a sudden stop, and syncs the voters' journal and its small appends. It **cannot** show
that direct writes or folders are synced, or that a torn block is survived. Only the simulator tests those.

So I built Weir with `O_DIRECT` off, which leaves the same calls to sync as the only protection, and ran one binary three
ways. With its syncs it passes. With `store-skips-sync`, `store-skips-name-sync` and `meta-skips-sync` planted, the first
power cut on all machines loses every acknowledged record and all 27 epochs that readers had seen. With only the
stores' syncs gone, the job stops for good and says why, and reads of the lost data are errors, not wrong answers.

## The promises

| promise | from | verdict |
| --- | --- | --- |
| An acknowledged record stays at its offset, through a destroyed machine and a power cut on all | billing | held |
| Retries add nothing and reorder nothing | billing, log | held, also when sent to several brokers at once |
| Every record affects the output exactly once, and the sums balance in every epoch | brief, billing | held |
| A statement sees whole epochs, and a transaction one epoch | brief, billing | held, also across cuts |
| No statement sees an older epoch than an earlier one saw, and a node in doubt gives an error | billing | held: cut-off nodes answered `57P03` |
| An epoch is never rolled back, never changes, and is alike on all nodes | brief, billing | held |
| An epoch can be read again, and its changes are kept, for two hours | ledger | **bug 2** |
| A partition's end is never out of date, on any broker | log | held |
| Commits resume within 60 s when enough is alive | brief | **bug 1**. Otherwise at most 9.3 s with one machine lost |
| Writes resume within 10 s of losing a machine | the plan for the log | **bug 3**. Otherwise at most 5.2 s |
| Two copies only while no third is to be had, reported, and never one | billing | held. With two stores, writes went on and the status showed missing copies. With one, nothing was acknowledged |
| A wiped or rolled-back machine catches up before it votes or answers | design | held. While its side had three of five, no node answered a read or a write, and the status said "3 answer and 2 may vote" |
| Missing copies are made again | design | held: 17 s after the destruction, before the replacement came |
| Epochs commit while the input is quiet | billing | held, before and after the load |
| Safety never depends on a clock | design | held for bills |
| Beyond its faults it stops, and never carries on with a wrong answer | design, guarantees | **bug 4** |
| Without failures, lag is at most two intervals at full load | brief | not checked |
| Hundreds of pre-committed transactions are finished; none is left over, nor any file | brief, guarantees | not checked: clients cannot see it |
| Full, slow and corrupt disks; zones of several machines; import; consumer groups; retention; refusals of bad input | `docs/` | not checked |

## The bugs

1. **A half-connected machine stopped all commits.** With m1 cut from m2 and m3 only, and both leaders on m4, no epoch
   committed for the whole 20 s, though writes and reads went on. The auditor passed only because the cut was short.
   `weir chaos` had found the same minutes before, and 3031193 fixes it.
   In the mixed run the same cut lasted 70 s, and no gap in it passed 4 s. The leaders were then on m3.
2. **One jump of the leader's clock did lasting harm.** Ten days ahead expired at once every epoch that could be read
   again (`72000`), though none was three minutes old. And the catalog's time could not fall, so after the clock was put
   right every later epoch had the same `committed_at`, ten days ahead. An hour's jump froze it likewise. By the code,
   nothing would have expired until real time caught up. `weir chaos` jumps by an hour at most, which is less than
   changes are kept. ce8e8ad fixes it.
   In the mixed run nothing expired, and `committed_at` followed the clock there and back.
3. **Writes stopped for 13.9 s** on the partitions of the destroyed machine, which also led the voters, with the producer
   settings that our documents ask for. A silent machine that led nothing cost 3.2 s. My guess, not
   tested: the voters had not yet replaced the broker when the producer's 3 s ran out, so it connected to it again and
   sat out Java's 10 s `socket.connection.setup.timeout.ms`. f3ba198 made that takeover quicker, and in the run with a
   silent leader the wait was 3.2 s. That is one trial, and a slower takeover might bring the 10 s back.
4. **A cluster that knows it has gone back still answers.** In the run without syncs all voters returned with old disks.
   All five stores noticed, said so and stopped. The ledger nodes went on showing an empty ledger, 33,751 times after
   epoch 29 had been seen, and the status said no copies were missing. This is beyond the promised faults, but
   guarantees.md said that the cluster then stops for good, and only the stores did. c900be0 is meant to fix it.
   I have not run that.

## My own mistakes

- My check of the log first demanded a fetch from every broker, and failed on the proper answer "not the leader". It now
  demands that some broker serves each partition, and that whichever does has every batch once, in order.
- In the run with clocks, the auditor was still trying to copy the ledger after 108 s, presumably because of bug 2,
  when my schedule replaced the cluster under it. Its verdict is void. My own clients saw nothing else amiss until then.

## Tests that were changed after they failed

| test | finding |
| --- | --- |
| The store's `store-deletes-live-file` | ac161e1 moved the planted bug to a new story, and 1035438 put it back in the old one too. Stricter than at first. But the store's `assert_caught` takes any failure as a catch, whatever its symptom |
| The signature on appends, 1035438 and bc11fdf | No test changed. The signature covers all that the removed checksum did. The fuzzer does not sign what it mangles, so odd values in an append's head no longer get past that check to be tested |
| `a_commit_that_times_out_is_a_retriable_error` | Unchanged since it was written, seeds included. The broker was fixed, in d9d88c0 |
| The simulator's check of `committed_at`, db804be | **Weaker.** It could never fall, and now may by the sum of all clock jumps so far, which after a large jump checks nothing. No document promises that it rises, so the old check was wrong for the fix of bug 2. Comparing it with the leader's clock would be as strict |
| `ledger-shows-epochs-out-of-order`, 869b207 | As strict: it must show the same symptom, and the random story still runs. But that story is no longer shown to catch this bug |
| Three in `crates/cli/tests/sql` | The originals were never committed, so I have only their author's account. The greedy queries must now fail with `53200` while commits go on, which is right. psycopg's two steps are both still there, reordered; I did not try the old order on PostgreSQL. **The long expression is weaker**: 990 terms had to work, and now must be refused while 90 work. That is a new, documented limit, and not a fault test |

## The check repeated, on 73f9841

By a second person who wrote none of Weir, with the same set-up, load, clients and rule for the limits, and new seeds.
One run is on 1441d34, which followed with a one-line fix for a stall that `weir chaos` had found. Each schedule ran once.

**Within the promised faults, no run lost an acknowledged record, got a bill wrong, or showed a partial, old or
rolled-back epoch.** Bugs 1 to 3 did not recur, and bug 4 is fixed as far as guarantees.md claims. I found
[a fifth](#what-was-found), which keeps a machine from starting.

| run | commit | records | limits, gap / lag | longest gap / lag | longest wait of the Java producer | the auditor's 21 checks |
| --- | --- | --- | --- | --- | --- | --- |
| mixed | 73f9841 | 3,285,590 | 65 / 95 s | 14.8 / 15.1 s | 6.3 s, with all off for 5 s | pass |
| destroyed: the voters' leader | 73f9841 | 1,882,771 | 60 / 90 s | 5.3 / 4.9 s | under 2 s | pass |
| destroyed: a leading broker and the voters' leader | 73f9841 | 1,682,721 | 60 / 90 s | 3.7 / 5.3 s | 3.2 s | pass |
| silent: each leading broker | 73f9841 | 2,283,356 | 60 / 90 s | 6.4 / 6.6 s | 3.2 s and 4.0 s | pass |
| one machine at a time | 73f9841 | 3,686,483 | 60 / 90 s | 5.1 / 5.3 s | 2.1 s | pass |
| half-connected leader | **1441d34** | 2,584,096 | 65 / 95 s | 16.0 / 16.2 s | 6.3 s, with all off for 5 s | pass |
| power, no direct writes | 73f9841, altered | 2,884,765 | 75 / 105 s | 8.6 / 9.6 s | 7.1 s, with all off for 5 s | pass |
| power, no direct writes, no syncs | 73f9841, altered | not counted | 75 / 105 s | endless | endless | no verdict. **My clients' record fails**, as it should |

- **Mixed** and **power** are as above. In the mixed run the longest gap was at the start of the 70 s cut of m1 from m2 and
  m3. All 111 epochs had different times, which followed the leader's clock there and back, and no read of an old epoch
  was refused as expired.
- **Destroyed.** One machine vanishes for good, disk and all. I meant the first run to hit a leading broker, but which two
  lead depends on the order in which they join, and it missed. For the second I restarted voters, before the load, until
  one machine led both. Missing copies were made again within 18 s.
- **Silent.** The machine with one leading broker and the voters' leader is silent to everybody for 20 s. Then so is the
  machine with the other leading broker and the coordinator.
- **One machine at a time.** The voters' leader is silent for 16 s. The power fails for 5 s on the machine with a leading
  broker and the coordinator. Then for 20 s that machine hears the others, but they do not hear it.
- **Half-connected leader.** For 70 s the voters' leader is cut from two machines, with the coordinator on a fourth, which
  is the stall that 1441d34 fixes. Then the power fails on all. The two gave errors and never an old epoch.

The Java producer had `request.timeout.ms=3000` and the default connection timeout, and its limit was 10 s.

My own clients' six checks passed in all of the first seven runs, with one exception. In both runs with a destroyed
machine, the check of the log printed a failure, because it demands a last answer from every broker and the destroyed one
timed out. Those timeouts were its only complaints: the living brokers served every batch once, in order. The check is
wrong there. I neither changed it nor ran it again.

Not repeated: the schedules *partitions* and *disks*, so no machine came back wiped or rolled back. What the first check
left unchecked is still unchecked, and the load was again a twentieth of the full one.

### What was found

5. **A power cut soon after a folder's first use can keep its machine from starting.** `weir machine` marks its folder with
   a file, `owner`, and does not sync it (`check_owner` in `cluster/src/machine/folder.rs`). After a cut about a minute
   after the founding, one machine's file held 31 zero bytes, and every start said that the folder belonged to somebody
   else. This was in the run without syncs, but no planted bug touches that line. No data is lost, and by the code,
   deleting the file mends it. It could strike several machines at once, and then commits would not resume unaided.
   It is in both 73f9841 and 1441d34.

**Bug 4.** Without syncs, the first power cut on all machines again lost all 29 epochs. Nothing answered until the voters
had a leader, 72 s later, after two more cuts. Then two polls, in the same tenth of a second, were shown an empty ledger,
where the first check had 33,751. Every later request failed, for the 48 s that I watched, and the ledger nodes and stores
stopped with "the cluster's metadata has gone backwards". guarantees.md allows for that moment. But `weir status` does not
give the reason. It points to the logs, and says "There is no quorum … 4 answer and 4 may vote", which misleads.

### Tests that were changed

I read these changes, and did not run them.

| test | finding |
| --- | --- |
| The simulator's check of `committed_at`, 1e81f75 | **Stricter than db804be, and as strict as the first check where no clock jumps.** There it still may never fall, and now may not lie in the future either. After jumps, each must be a reading that some clock could have given, in order. It accepts any machine's clock and not only the leader's, and an offset from before the time that a clock had it. Like the first, it would pass a time that froze. It runs at the end of a story and in `check_seen`, the same two places as before |
| The leaders in `cli/tests/commands.rs`, 1e81f75 | Stricter. It was one leader of any role, and is now exactly one voter, two brokers and nothing else |
| The import's crash points, a3eeca3 | Stricter. Other points run as before. The import's two skip only the wait for an epoch before the crash, since an import comes before any. They must still be reached, and then pass the whole verdict |
| `Trial::expect_to_catch_up`, 3031193 | New, and replaces nothing. It demands every record sent so far within the same 60 s, where `expect_progress` demands one. But `half_connected.rs` first calls it 10 s after the fault, and so allows a stall of 70 s. The test added in 1441d34 calls it at once. The five older ones still have that slack |
| `await_commits` in `weir chaos`, 97e7758 | Stricter. Within the same 75 s it now also waits for every record that had been sent to meet its fate, so a stalled log no longer passes. The judge still applies the 60 s |
| The catalog's layout test, c010761 | As strict. It applies `SpreadLeaders` first, and no assertion changed. A new test covers two leading brokers, though not that the former leader's append is refused in that state |
| New draws in the log's chaos story and `simulation/src/shape.rs`, c010761 | As strict in kind. No check or count of seeds was cut, and the log's story must reach one more rare state. Half of the seeds spread the leaders at any load, which is nearest to the old behaviour, and the others add the new. But a new draw changes what every seed does, so a seed's number from before c010761 no longer names the same story |
| `the_last_of_64_senders…`, 3dd6ccc | It has one committed version, so I cannot compare it with an earlier one. It is sound: all 1,000 records must come in order, with no early alignment, and fewer than 200 from each other sender may queue. Its clock stands still, so it shows that bound only for windows that have not grown |

## Afterwards, by the authors

Bug 5 is fixed: the mark is synced, and one of zeros counts as none. The test is
`a_machine_starts_though_a_power_cut_left_zeros_in_place_of_its_mark`. That change, to how a machine starts, is the only
one to the product since 1441d34, and **the check has not been repeated on it**. The five older tests in
`half_connected.rs` now also demand commits from the moment of the fault. The misleading words of `weir status`, in a
cluster that has stopped because its voters went back, are still there.
