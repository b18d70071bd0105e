# A worker that could not read its pages was never left out

Seed 568 of `a_thousand_seeds_pass` cut one machine off from the other stores. No epoch committed for a minute.

A restore no longer reads state, so it passed at once, and the worker got stuck later, on its pages. The other workers had records that waited for its barrier, and reported those as waits for storage.
With most machines waiting, the coordinator blames nobody.

A worker whose epoch has been closing for 30 s now makes a small write, as after a slow restore. Until that succeeds it counts as stuck, and from then on its waits for other workers do not count.
The first try had only the write and the waits for room, and the seed still failed. It passes since waits for a barrier are left out too.
After only 10 s, one test of progress failed, probably because the others' writes count as steps. Without any write, six failed.
