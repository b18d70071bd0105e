# Changing a cluster's shape

**The problem.** The shape was in `cluster.toml`, read at boot. Changing it meant editing every copy and restarting, and each
restart was a crash to the job. A store could be filled, but not emptied. And a change of several steps can die after any of them.

## One plan, and no steps

Three ways were weighed. Only the last was built, so there are no numbers for the others.

- *A command that drives the steps:* start workers, ask for a checkpoint, stop workers. If it dies, somebody must work out where.
- *Rewriting `cluster.toml` everywhere.* A machine that is down misses it, and an old disk undoes it.
- *A plan in the catalog.* A change is one command that edits what is **wanted**. The coordinator says when that is **in force**.
  A machine runs the workers of both. Nobody remembers a step, so there is none to resume.

Exactly-once needed nothing new. A change is a new generation, like a recovery, and only its moment is chosen: right after a
commit that was hurried for it. Moving keys between running workers would avoid the restore, but it is a second way to move
state, with fences of its own. The price of not doing so is that every worker restores, even for a change of one.

A machine must boot with no quorum, since it may be part of one. So it starts from the last plan that it saw. That may be old,
which is harmless: the coordinator picks workers by the catalog, and the catalog sets the number of copies.

## Draining is repair, not balancing

[Balancing](balance.md) was meant to take draining as a small addition. It did not fit. It fetches 10 MiB/s, from one giver for
one taker, only while no store is away, and never an extent that lacks a copy. A drain must be fast, and must work on a dead machine.
So a leaving store's copies just stop counting as *enough*. Its extents join the repair queue, behind all that really lack a copy,
and the old rule drops a copy once three others are synced. All other stores fetch at once, at the repair's 100 MiB/s each.

Everything that leaves is still a last resort: a draining store takes a copy rather than leave a write with two, and a draining
broker, coordinator or worker serves if no other is up. Otherwise a drain plus one failure could stop what the failure alone would not.

## A rolling restart is in the plan too

If the command kept the turns, killing it would leave a zone out of the job for good. So the catalog keeps them. It cannot see
whether a voter has caught up, so each supervisor checks that the cluster is whole before it restarts, and again before it passes the turn.

## The voters stay fixed

The [boot gate](boot-gate.md) counts a majority of the *other* voters. A voter with an old disk would count them by an old list, and
the gate's model has no such case. So there is no change of membership, and a voter is replaced under its own name and address.
That costs: in a cluster of five, no founding machine can be removed.

## What was measured

One run of `SEED=1 scripts/audit kelvane 8 changes`: 100,000 meters, 10 s intervals, and the auditor's default limits, on a
computer that was busy with other work. It passed at the first try. The worst lag was 10.3 s, against a promise of 20.

| change | until the job had committed again |
| --- | --- |
| 8 to 20 workers, and 20 to 5 | under 1 s each |
| draining the coordinator's machine, with 31 copies and 23 MiB | about 1 s |
| restarting five zones | about 10 s |

That state is small. A change with Kelvane's full history, and the speed of a large drain, have not been measured.

`weir-simulation run --changes --seeds 3000` passed. In 1,533 seeds the job switched after a commit, in 1,130 a coordinator handed
over, and in 1,133 a machine restarted in its turn. The supervisors there are stand-ins, and no machine is added. The real ones
are tested only by `cli/tests/operate/changes.rs`.

## What a review found

All five came from reading, and each has a test that failed first. The 3,000 seeds had missed them: there, no machine is added,
and every machine comes back.

- *A job knew only the brokers of its start.* A supervisor hands each process the list that it had when it first ran it. After
  those brokers had been replaced, a restarted worker found no log, for good. A fresh list at each start would not help a standby
  coordinator, which never asks. Watching the catalog would cost a watch for each worker. So a client asks the catalog only once
  every broker that it knows has failed.
- *The only worker could be moved to a dead machine.* After 8 s the old one was stopped, and nothing committed. Machines that are up now come first.
- *`weir remove` took away the last broker or coordinator that was up,* if its successor had been added and was not running.
- *A store that never came counted.* So it could stand in for a drained one, and a small cluster could never drain it again.
- *A port of 65535 under a name that was taken* panicked in the supervisor that was asked.

Left as it is: the 30 s that a change waits for its checkpoint include a restore that is under way. If restoring took longer than
that, a rolling restart would commit nothing until its end.

## What it cost elsewhere

Each supervisor and the coordinator hold one more watch, which is renewed every 20 s. A machine of `weir up` now claims 64 ports, so that
its workers can grow. The supervisor's watch has no heartbeat: if the voters' leader falls silent without closing its connections, a
machine heard of a change some 40 s late. We thought that the job would go on meanwhile, on the workers that it had. See below.

## A stall that 3,000 seeds missed

The first long campaign with changes stopped committing for good in about one seed of 3,500. Each time, the coordinator's machine was
draining or resting, and the voters took that coordinator for dead for a moment. It stopped leading. Then its session came back, so the catalog
named it again, and the others waited. Its own claim was refused, because it should hand over, and nothing made it resign, because it no longer
led. Now the refusal also frees the job. No bill was wrong. Two readers had missed it, and so had the author's 3,000 seeds.

## Two more, from 240,000 seeds

- **Machines heard of a plan a minute late** (three seeds). A supervisor watches the plan without a session, so no heartbeat told it that its
  voter had fallen silent. It had not started the workers that the plan wanted, and when the only running one died, nothing committed. We knew
  of the delay, and had taken it for harmless. Such a watch now asks a plain question after 10 s of quiet, which finds the leader.
- **A drain never ended** (one seed). While a store was away, an idle writer had opened an extent on the draining one. Being empty, it was never
  queued for repair. Now it is, and whoever claims it just seals it.

The test on real processes then failed once: `weir restart` had asked a machine that was just taking its turn, and gave up when
told to ask another. Changes do no harm if they arrive twice, so the commands now try up to five machines. The test is unchanged.

## What a change waits for

The job changes workers between two epochs. The coordinator waits up to 8 s for the new ones, takes a checkpoint at once,
and starts from it as soon as it is committed. Only then are the old ones stopped. The pause is the time to restore the
state. If the job is failing, or no checkpoint completes within 30 s, the change is made without one, like any recovery.
Those 30 s begin when no worker is restoring or busy in one long step, but a change waits no more than ten minutes in all.

Before a machine restarts, or stops because it was removed, it answers the changes that it was asked for. It waits up to two minutes for a moment without any.
Then it refuses new ones, and gives the rest two more minutes.
