# A worker that could not read its pages was never left out

Seed 568 of `a_thousand_seeds_pass` cut one machine off from the other stores. No epoch committed for a minute.

A restore no longer reads state, so it passed at once, and the worker got stuck later, on its pages. The other workers had records that waited for its barrier, and reported those as waits for storage.
With most machines waiting, the coordinator blames nobody.

## Guessing from the exchange, which failed

The first fix worked out from barriers and credit whether a worker's records could go on, and made a small trial write, both once an epoch had been closing for 30 s.
With only the write and the waits for room the seed still failed. Without any write, six tests of progress failed. After only 10 s one failed, probably because every worker then wrote, and those writes count as steps.

The 30 s were chosen to get past that test, and broke another: `a_firewall_around_the_stores_of_one_zone_and_then_another…`, seed 3. The first machine of a zone took 15 s to find.
The second then took those 30 s and a doubled limit of 20 s, so nothing committed for over a minute.

## Asking the store's client

The client now counts the reads and writes that are under way. Records wait for storage only if there is one. That is true from the first moment, so it needs no threshold.
Only a worker that really waits makes the trial write, after the same 4 s as in a restore. All 47 tests of progress pass, unchanged.
