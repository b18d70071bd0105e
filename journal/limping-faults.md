# Slow faults in the simulator and in `weir chaos`

The simulator could delay a link or a sync by a fixed time. Nothing in it was ever *full*, so a slow machine never built up a queue. That is why
it had not shown that a link of 30 Mbit/s costs more than a dead machine.

| fault | in the simulator (`crates/simulator/src/limp`) | why |
| --- | --- | --- |
| bandwidth | Each connection sends in flights, which share a queue of 100 ms at each capped link. | With one queue for all that sockets hold, a ping would wait behind megabytes, and a slow machine would be too easy to find. |
| loss | A lost packet costs a round trip, or a timeout of 200 ms that doubles. The window is the one at which TCP settles. | Loss does its harm by timeouts, which leave most pings untouched. |
| disk | One queue, limited in bytes and in operations. A sync is two more operations. | The voters' syncs must wait behind the store's writes. |
| processor | Each turn of a task counts as 50 µs. A machine is stopped and continued in turn, or has a quota for each 100 ms. | The first is what signals do, and the second what a container's limit does. |

Caps are multiples of what the machine used while it was well, since a simulated cluster carries a few hundredths of a real one's bytes. With no limp set, none of this takes time or draws a number.

`weir-simulation sweep` holds one fault for two minutes, and tabulates lag and recoveries. The storm draws the kind, the severity, the length and whether it flaps.
`weir chaos` imposes the same kinds on real processes.

## Where it misled us

- A piece of trial traffic is as large as in a real cluster, while the load is not. So sound machines have more to spare here than in life.
- The sweep first counted only records that were sent after the fault began. Those just before it wait longest, by up to an interval.
- Machines that are all stopped in turn stop at the same instants, so a timer can fall into step with them and never be late.
