# Four stories that fail on some seeds

The first two had each failed once, when schedules moved. So they were run on more seeds.

## `the_second_machine_of_a_zone_is_found_as_soon_as_the_first`: the story was wrong

It failed on 24 of the seeds 100 to 219, always because the machine was not found in 60 s, and never because the job was held up. In the three logs that we read, epochs went on committing every second.
The drawn workload may have a single meter. A worker without keys writes nothing, so a firewall in front of the stores does it no harm, and it is right that nobody is blamed.
The story now adds the producer that gives every worker work. Its limits and seeds are unchanged.

## `a_job_recovers_and_sweeps_beside_listings_that_take_minutes`: the story was wrong

Of seeds 0 to 11, seed 1 fails. The job recovers after 284 s, but none of the objects from before the restart is gone by second 1,500.
Our guess was that there were none. But in a later build there were six, and it still failed.
The catalog says that all of them (seven by now) are still needed at second 1,500: the input had stopped, so nothing replaced them. The story demanded a deletion that would have been a loss.
It now asks the catalog what is dead after the first new checkpoint, and demands that all of that goes, where one object was enough. Its seed and its limit are unchanged.

With listings of 200 s, sweeps free less than this job writes: the bucket had 22,336 objects by then. That costs room until the bucket is mended, and stops nothing.

## Seen on the way

- `a_limping_leader_of_the_voters_is_replaced`, seed 3. The first stop of 700 ms deposes the leader by an election. As a follower it holds nobody up and gets no verdict, which the story demands.
- `a_leader_is_elected_though_a_round_trip_takes_a_second`, seed 8 at `20af3649`. Four restarted voters with round trips of 1.2 s elect nobody in 40 s. A later schedule hides it, but [split votes](K44-far-voters-split-their-votes.md) explain such times.
