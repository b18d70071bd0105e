# A10: putting the newest disks back overwrote them

**How it showed.** Four machines got old disks, and the cluster stopped. With their newest disks back it stayed stopped, and those had been overwritten.

**Cause.** The old voters' leader overwrote the fifth voter's log, in a later term. That log then won against the newest disks. Keeping the halt out of the
log would not have helped, since a leader's first entry does the same.

**Fix.** A voter takes nothing from another history.

- Its journal says how much of its log is committed, and Raft never overwrites that. It follows no leader whose log is shorter.
- While the old voters' history is the shorter, the kept voter's [reaches](A9-three-old-disks.md) send them back to the gate.
- Once it is the longer, the position that now goes with each message between voters shows the fork. Such a message is dropped, and the leader halts.
- A refusal no longer moves a store's bookmark into the history that has halted.

**Test.** `putting_the_newest_disks_back_revives_a_cluster_in_which_one_machine_had_kept_its_own` in `store/tests/stories/old_disks.rs`. It failed without
the fix, at its first seed because the cluster went on. The first reproduction now says `gone`.

**Cost.** As for A9.

**Attack.** Only read, but for the seeds of [A9](A9-three-old-disks.md), in which a fork seen by mistake would have halted the cluster.

On real processes, the first reproduction still says `gone` now that replies wait for bookmarks.
