# A4: with three zones, one zone's old disks lost acknowledged records

**How it showed.** Five machines in three zones had five voters. One zone came back with old disks, and offsets were given out again.

**Cause.** Voters were counted by machines. The boot gate makes up for one old voter, and that zone had two.

**Fix.** Two to four zones get three voters. A file with two voters in a zone is refused (`Flaw::VotersShareZone`), but for the one
zone that cannot help it when there are fewer than three.

**Test.** `cluster/src/config/tests.rs`: `no_zone_gets_a_second_voter_that_could_do_without`, and `cli/tests/operate/shapes.rs`:
`a_shape_that_breaks_its_promise_is_not_founded`. The second was seen to fail with the fix taken out, as was
`a_shape_is_judged_by_its_voters_and_their_zones` in the catalog. The first was not run without it.
`simulation/tests/seeds.rs`: `seeds_with_few_zones_pass` now storms machines that share one to four zones.

**Cost.** With three or four zones, a voter that restarts while a zone is away waits for that zone. It did so before for some zones.

**Left.** Of two zones, one has most of the voters, and no protocol that goes on without the other can survive its loss.
Such a cluster says that it survives the loss of a machine.

**Attack.** Only read, apart from taking the fix out. Two zones cannot do better, and the documents say so.
