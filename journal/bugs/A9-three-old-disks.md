# A9: three old disks lost acknowledged records while two machines ran on

**How it showed.** The leader and its two eager followers came back with disks that were 3 s old. The last records were gone, their
offsets were given out again, and the status said "All is well".

**Cause.** The boot gate believed every report. The two other voters had the longest logs, so one was elected, but they lacked the last
commits. Nothing remembered how far the three had got.

**Fix.** `consensus/src/reach.rs`. Each voter tells the others the last entry that it has synced and knows to be committed, and journals keep
that. A voter whose log ends before it has provably gone back, and is treated as an empty disk already was: its report counts only once it has passed
the gate itself. So three old disks wait, and two need all three others. This only takes reports away, or sends a voter back to the gate, so the gate's model still covers it.

We did not take "three logs are below what I know to be committed" as the sign. Two that lag and one old disk look like that, and are within the promises.

**Test.** `three_old_disks_give_no_old_answer_and_the_newest_revive_the_cluster` in `meta/tests/stories.rs` failed without the fix. The first
reproduction now says `gone`.

**Cost.** About 60 bytes in each message between voters, and 20 in each write. The voter's journal has version 4, and the voters' protocol is `WME5`.
Three old disks of five, or two of three, now stop the cluster even if another voter happens to have everything. If the newest disks are
gone, the operator must [accept the loss](../../docs/guarantees.md#accepting-a-loss).

**Attack.** The voters' storm (`meta/tests/seeds.rs`) now also demands that no sound disk is ever taken for an old one. 12,000 seeds of crashes, power
cuts of all and one old, empty or damaged disk found no such verdict.

## The last moment

**How it showed.** Three voters lost only their last half second, or all of them two seconds, in a power cut. The cluster went on without an acknowledged command.

**Cause.** A command was acknowledged once three voters had it. The other voters and the stores heard of it later.

**Fix.** `meta/src/server/witnesses.rs`. The leader holds every reply to a command, a query or a watch until the stores of all zones but one have synced the change in
their bookmarks. The vouching that follows a restart then finds the loss, and stops the cluster. If stores in several zones are away, the wait ends after 0.3 s, and
they are left out until they keep up again. So commits go on wherever they did. Opening, confirming and sealing an extent need no witnesses, since only a later command makes its bytes count.

We did not wait for the other two *voters*. That needs a gate which waits for every report, and does nothing for five voters that go back, or a lone one. The stores cover all of these, and the gate is unchanged.

**Test.** In `store/tests/stories/old_disks.rs`, all seen to fail first: `three_voters_that_lose_only_their_last_moment_give_no_old_answer`, `voters_that_all_lose_only_their_last_moment_give_no_old_answer`,
`stores_in_any_two_zones_remember_the_last_moment_even_if_a_third_was_down` and `what_only_a_reader_was_told_is_remembered_too`. `commands_wait_for_no_single_store_and_for_several_only_once` guards the cost.

**Cost.** A third sync in series for each record: a rename and a sync of the folder on every store, shared by all replies that wait together. The slowest zone is not waited for, but the second slowest is, for up to 0.3 s.
In the simulator that about doubles the time of a command, to 12 ms. The leader exchanges a message with each store in each round, which was not measured on a large cluster. The voters' protocol is `WME6`.

Some tests of time then failed, and each changed the system. With a wait of half a second, a cluster whose round trips all take 300 ms could not keep up, so the wait is shorter, and late stores are spared the rounds. That
left [slow stores](#slow-stores) out. A recovery repeated a finished commit batch by batch, and now stops at the first answer that it is visible
(`a_crowd_restores_at_once_after_the_voters_leader_falls_silent`). And [two races in the stores' client](verdict-before-first-contact.md) showed.

**Left.** Most voters go back, and so does every store that had heard of the change. [No fix is possible](old-disks-windows.md).
`a_last_moment_is_remembered_though_every_zone_that_took_part_in_it_loses_it` is expected to fail.

**Attack.** The first reproductions of A9 to A14 all say `gone` on real processes. The last moment was also remembered just after a silent or dead leader, a store's restart, a failing disk and full disks
(`the_last_moment_is_remembered_just_after_a_fault`). But it was not with [slow stores](#slow-stores).

Two changes of tests came with the fix. `one_slow_clock_does_not_make_a_busy_partition_idle` was wrong to read the report at once, which lags by a poll. It had gained a sleep, and now waits, for no longer, until the report reaches the same
watermark, which it must not pass. And `back_up` copied a paused machine twice if the first copy failed. The race is real: in 5 of 1,500 pauses, a store's other threads still ran when its first had stopped. But a
listing can also miss a renamed file without an error, so it now waits until all threads have stopped. No test forces that. Whatever else lists a running store's folder was read, and copes with files that vanish.

## Slow stores

**How it showed.** With all stores up but slow, a command was acknowledged with no witness. It was lost with the voters' last moment, though no store had lost anything. That broke P48.
So did slow links, stuck disks, and three stores of five that were down.

**Cause.** Every round ended after 0.3 s, whoever had answered. It had to, since all replies waited alike, the status's too.

**Fix.** No time ends a round now (`meta/src/server/witnesses.rs`). It needs the stores of all zones but one. Or it needs as many as a write does, while each of the others is *excused*: it is down, or silent, or far behind those.
A store that is still syncing calls every 0.1 s, and silence is measured against its last round trip, so neither a slow disk nor a slow link passes for it.

Only *promises* wait for that however long it takes: records, offsets, checkpoints, epochs and the operator's changes, and the queries that tell of them (`stakes.rs`). Housekeeping and the status wait 0.3 s at most, and not at all while rounds are slow.

A caller that asked again would need a later round each time. So while rounds are slow, a reply goes to the caller's library at once as `Unwitnessed`, which keeps it back and asks only whether its index is witnessed.
Up to four slow rounds overlap, so that a slow link costs one round trip and not two. A coordinator that the stores keep waiting for seconds blames nobody meanwhile.

**Test.** In `old_disks.rs`. These were expected failures, and seen to fail: `stores_that_are_all_slow_and_lose_nothing_remember_the_last_moment`, `stores_on_slow_links_in_any_two_zones_remember_the_last_moment` and
`stores_that_are_all_stuck_and_lose_nothing_remember_the_last_moment`. The last now lets the command go unanswered. The other tests there of slow stores, and of stores that are mostly away, were run only with the fix.
`while_no_store_can_witness_a_command_no_reader_is_told_of_it_but_the_status_answers` guards the cost.

**Cost.** The second slowest zone's disks and links set the pace of every promise. When a second zone falls silent, promises stop once for 0.6 s, and for 2.5 s if its disk gets stuck and no verdict comes.
While fewer stores work than a write needs, no offset is committed and no change is reported as made. Once one of those waits, or the voters' leader changes, readers get errors too. The voters' protocol is `WME7`.

A record now takes four round trips between machines where they are slow, and took three. With round trips of 0.4 s, a busy producer then waited over 3 s, and resent for ever (`nobody_is_left_out_while_all_links_are_very_slow`).
Weir's own producer now allows a broker more time if its last answer was slow (`kafka/src/producer/lane.rs`). Others should have a longer `request.timeout.ms` on such links, though [the broker now helps them](busy-producer-waits-for-two-flushes.md).

**Tried.** A longer limit for all replies. With 5 s, a job whose disks all take up to 3 s got no further for a minute, since each of its many small commands and queries paid for a round or two.
And suspects were excused at once, which gave up P48 for two disks that take half a second.

**Left.** Stores that were excused, in two zones or more, may be the only ones to keep their disks. [That clashes with the promises of progress](old-disks-windows.md).
`stores_in_two_zones_that_were_both_away_remember_the_last_moment` is expected to fail.

**Attack.** Somebody who had not written the fix found that it could lose the latest checkpoint. A store is told of its duties without waiting for slow witnesses, so it deleted the copies that a new checkpoint replaced.
If the voters then lost that checkpoint, no bookmark showed it, and the cluster went on from one that was gone. A store now first waits for them (`remove_doomed` in `store/src/server/upkeep.rs`).
That costs a request for each round of deletions. At first it waited [a minute at most](#stores-that-are-stuck-for-minutes).

`slow_stores_keep_what_a_checkpoint_replaces_while_the_voters_may_yet_lose_that` shows it: without the fix, all ten seeds find the copies gone. As first written it was wrong, and failed with the fix too:
its own client outlived the voters and knew of the lost change, as could a store whose sync was drawn short. The cluster then rightly stopped. Its writer now dies with the machines, and each bookmark is stuck.

`in_any_shape_a_command_gets_its_reply_once_enough_stores_are_back` found no reply that waits for ever. SQL and the commands keep their limits while the stores are away, but [a broker that started then did not](broker-starts-while-stores-are-away.md).

## Stores that are stuck for minutes

Found by a tester who read the above.

**How it showed.** No bookmark moved for three minutes, and then the voters lost a checkpoint that nobody had witnessed. The cluster went on from the one before it, which the stores had deleted.

**Cause.** A deletion waited for the witnesses for only a minute, in case a full disk needed the room.

**Fix.** It waits without limit, unless the store finds its disk full. It looks once a minute.

**Test.** `stuck_stores_keep_what_a_checkpoint_replaces_for_however_long`, seen to fail first. It shares its story with `slow_stores_keep_what_a_checkpoint_replaces_while_the_voters_may_yet_lose_that`.

**Cost.** While promises wait for the stores, a disk that has room frees none.

A full store still deleted after a minute, [until the next fix](#full-disks-and-merges).

**Attack.** Somebody who had not written the fix blocked the renaming of all bookmarks in a real cluster, shortened `retention`, and after two minutes put back the voters' disks from before that. The old build had deleted 100 acknowledged records, and the new one still had them.
With the voters left alone, it deleted them once the bookmarks moved. With full disks it deleted them after a minute, which could cost the log's records as well as the job's state. A disk counted as full for this while it still had its reserve, and so had room for a bookmark.
Disks that were full to the last byte for 75 s under load only delayed the job, and every bill was right.

## Full disks, and merges

**How it showed.** As above, with full disks. And a developer who read that fix found a second way, on disks with room. No bookmark moved, a merge replaced a ledger's file, and the stores deleted it at once.
The voters then lost the merge, and the cluster went on with a committed epoch whose file was gone.

**Cause.** A full store gave up waiting, for fear that no bookmark could move until something was deleted. And what it waited for was the last *promise*, while housekeeping drops copies too.

**Fix.** Whoever deletes first waits, without limit, until all that it has been told is witnessed (`Meta::witnessed`). That is the stores, and the sweep of a bucket. The exception for full disks is gone.

They do not need it. A bookmark moves by a rename, and a store leaves a tenth of its disk free, or 1 GiB. We also filled file systems to the last block, and renamed a bookmark 200 times beside each of 28 numbers of copies, from 50 to 3,000.
On tmpfs no rename failed. On ext4, up to 6% did in large folders, where the next name then fitted. All did in the one folder whose single block was exactly full, until another file was deleted.

**Test.** `stuck_stores_keep_what_a_checkpoint_replaces_though_their_disks_are_full`, which was an expected failure, and `stuck_stores_keep_what_a_merge_replaces_while_the_voters_may_yet_lose_that` in `deletions.rs`. Both were seen to fail first.
`stores_that_are_full_to_the_last_byte_delete_once_their_bookmarks_move` guards the cost. No test shows the bucket's case.

**Cost.** Each round of deletions may cost a round of bookmarks, in place of a query. Nothing is deleted while fewer stores can move their bookmarks than a write needs. If that is because something else has taken their disks' last block,
a shorter retention frees nothing until [something is deleted, or the disks are grown](../../docs/runbook.md#a-full-disk). A voter on such a disk stops anyway. No format or protocol changed.

**Attack.** Somebody else stuck all bookmarks of a real cluster, once with full disks and a shorter retention, and once during a repair. The old build deleted 7 and 22 files, and the new one none.
With the voters' disks put back after the first, every bill was right. On full tmpfs and ext4 disks each of the runbook's ways out worked, but `weir add` and `weir set` wait while most bookmarks cannot move, as they did before.
