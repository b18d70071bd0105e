# Being busy is not being dead

A worker decides on one thread, and cannot interrupt a job's code. Three things took its silence for death: the coordinator
after 2 s, its peers after 4 s, and the voters after 15 s. We had answered by making steps short, one kind at a time: records,
then timers, then snapshots. That cannot cover code that we do not write. One slow record, or an `end_epoch` of a few
seconds, got its worker dropped. The next worker replayed the same input and was dropped too, so the job never committed again.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| longer timeouts | any limit is too short for some operator, and every real failure would cost that long |
| run operators on a thread of their own | state and exchanges would need locks or queues, on the hottest path |
| the machine's supervisor looks at the process | it cannot say which operator runs, and the simulator has no supervisor |
| a second port, which others ask when the first is silent | it costs nothing while all is well, but doubles the workers' ports in every firewall |
| **a watchdog thread that speaks while the main thread does not** | chosen |

The main thread counts its turns, and the watchdog looks four times a second. When the count stands still, it tells the
coordinator and keeps the session. It shares the fate of the process: a kill, a pause or a cut silences both threads, so those are
noticed as soon as before. It sends nothing while the worker comes round.

Peers used to end the generation themselves when one of them was silent. They now report it and go on waiting, and the
coordinator, which alone knows who is busy, decides. So the watchdog need not talk to them.

## An operator that never returns

It is waited for without end, and the status names it. We thought of killing it after ten minutes. But a loop that never ends
comes back with the replay, and an operator that needs eleven minutes would never finish. The price is that a hang which a
restart would have cured now needs somebody to kill the process.

## In the simulator

Computing took no virtual time, which is why no seed had ever found this. `Simulation::keep_busy` now runs the rest of the world from
inside the operator's call, and holds back the other tasks of that one thread. So the operator really is on the stack
while the watchdog names it. Such calls nest, so one that overlaps another may last longer than it asked. The seeds of the whole
system do not draw them.

On real processes, run once, a `map` that slept for 75 s cost no recovery, and the status named it throughout. That worker's watchdog
used 76 ms of CPU in 104 s, for most of which it was speaking.

## A long restore

A planned change waited 30 s for a checkpoint, and then went ahead without one. In a rolling restart each zone's turn begins
while the workers restore after the last. With a restore of over 30 s, every turn threw the last one's work away. The 30 s now
start anew while a worker restores or is busy. They still end after ten minutes, since the change may be the cure.
