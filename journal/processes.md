# Processes, folders and ports

## The problem

Every role is its own process, with real sockets and its own folder, and a local cluster must be the same code as one on
real machines. Fault tests then kill, pause and wipe these processes from outside, several clusters at a time. So the
questions were: who starts them, how are they found, and what stops two of them from sharing a folder or a port?

Most of these choices were made by reasoning about those tests, not by measuring. Where an option was only thought
through, it says so.

## Choices

**One supervisor a machine.** `weir machine` starts a child for each role and restarts it: at once the first time, then
after 0.1 s, doubling up to 5 s, until a child lives for 10 s. `weir up` only writes a `cluster.toml` and runs that same
command for each simulated machine. The supervisor has no session and sends no heartbeat, so nothing depends on it but
restarts.

**Children die by `PR_SET_PDEATHSIG`.** The alternative, each child watching a pipe, needs no `unsafe`, but fails for a
child that is paused or stuck, and a job's program would have to cooperate. The cost is one `unsafe` block, and Linux.
A test or a demo does use a pipe, for its machines: the signal follows the parent *thread*, and tests start machines
from threads that end.

**The folder's lock is every child's standard input.** A killed machine's children die a moment after it, and one may
still be in a write. Since they all share the open file that holds the lock, the folder stays locked until the last is
gone. A file `owner` also names the cluster and the machine, which catches a mistyped `--dir`.

**Processes are found in `/proc`, not in a file of ids.** Such a file is gone when a test deletes the folder of a running
machine, and wrong when it restores an old copy. Asking the supervisor fails when it is paused. So a local cluster looks
for `weir machine … --dir D` and its children, and tells reused ids apart by their start times. Real machines serve the
same scan on their console port.

**Founding is a step of its own.** A voter with an empty folder cannot tell a new cluster from a lost disk, and guessing
"new" could elect a leader that lacks committed changes. So only `weir format` founds, and `weir machine` never does.
`weir up` formats every folder *before* it writes `cluster.toml`: once that file exists, a missing folder is a wiped one.

**Ports are claimed, not just probed.** A port that is free now may belong to a cluster that a test has just killed, and
a port in the ephemeral range may be taken by any outgoing connection during a restart. Local clusters take blocks of 64
ports from 10,240 up, outside that range, and claim each with a symbolic link to their folder under `/tmp/weir-ports-UID`.
Deleting the folder ends the claim. The first version wrongly took the range to start at 32,768 everywhere; now it is read
from the kernel. The limits: claims do not bind other users or other programs, and they may not survive a reboot.

**There is no graceful stop.** `weir down` sends `SIGKILL`. Everything must survive that anyway, and a second, gentler
path would be the one that everyday use tests.

**The CPU of a dead process still counts.** `UsageMeter` keeps the last sample of each process. What a child used after
that shows in its parent's `cutime`, and is counted for the role `machine`. Only a machine that is killed unannounced
loses anything, and at most the time since the last sample.

## Measured

Five machines without a job (25 processes), on a 32-core virtual machine whose load average was 30 to 60. One run each.

| what | figure |
| --- | --- |
| `weir up --workers 0` on a new folder, and again after `down` | 0.50 s, 0.58 s |
| from `SIGKILL` of a broker until its port takes connections again | 16 ms |
| `weir status --json` | 59 ms |
| idle CPU over 40 s, of one core: 5 voters, 5 brokers, 5 stores | 2.1%, 0.4%, 0.2% |
| the same, of 5 supervisors | under one clock tick |

## The allocator kept its defaults

It has since been replaced: see [memory.md](memory.md).

A profile of the ledger's own benchmark showed a quarter of its CPU in zeroing huge pages, which suggested that machines
should start their children with mimalloc's huge pages off. On the whole job it did not pay. The three settings ran side
by side, twice, as `weir bench --meters 1500000 --seconds 40 --warmup 10`, at a load average of 110 to 150:

| environment | cores in all | of those, workers | memory, MiB |
| --- | --- | --- | --- |
| none | 0.556, 0.566 | 0.244, 0.248 | 2,342, 2,313 |
| `MIMALLOC_ALLOW_THP=0` | 0.627, 0.568 | 0.282, 0.260 | 1,879, 1,859 |
| that and `MIMALLOC_PURGE_DELAY=30000` | 0.607, 0.570 | 0.287, 0.258 | 2,031, 2,093 |

Huge pages cost a fifth of the memory, and workers were cheaper with them both times. The differences in CPU are near the
noise of so busy a machine. Children inherit their machine's environment, so whoever is short of memory can set it.
