# A leader that nobody could connect to, and a zone's second machine

The [promise check](../../checks/promises/README.md) found two stalls in scenarios that had not run since health was rebuilt. Both were seed 10001 on `aeec7933`, and neither lost anything.

## `no-new-connections`: nothing was committed until the fault ended

m2 took no new connections. A new generation's workers could not connect to its workers, and the coordinator blamed the other end, m1. That only costs a try.
But m1's voter led, and made way. The voters are connected to each other already, so m2's was elected. Most processes had no connection to it, and could make none. It led for the remaining 62 s.

A prober that finds no leader tells the other probers, so that one of them tells the leader. But it opens a new connection for that, and only m2's prober could have passed it on.

A new leader now makes way if, after 10 s, most machines have a process that was up and has not reached it. If those processes are dead, that costs one election: it has marked them down, so its successor awaits none.

| also considered | why not |
| --- | --- |
| Tell the other probers over the connections of their pings | A machine counts as heard if any one of its processes is, and some had an old connection |
| Make way whenever most machines are silent | Each leader begins its sessions' minute anew, so with most machines dead the elections would never end |
| Quarantine the leader's machine | It may be sound, and the others dead |

The simulator could not drop only new connections. Now it can, and `a_new_leader_that_takes_no_new_connections_makes_way` also shows that the story stalls without the rule.

## `zone-stores`: a reading waited for 60.3 s

Both machines of a zone lost the other zones' stores, 6 s apart. The first was left out after 14 s. That doubled the limit to 20 s, and the second was left out 42 s later, so its wait must have begun anew once.
The logs do not say why. Any step of any awaited worker does that, and the computer was overloaded.

The limit is now doubled once less for a machine in the zone of one that was just blamed. That saves 10 s, and halves the time in which a wait can begin anew. It does not rule that out.
Its test demands that neither machine holds the job up for 18 s. A first draft counted from the fault, and failed for the first machine in a seed whose job went on committing for 5.5 s.
