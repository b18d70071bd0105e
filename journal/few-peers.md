# A machine pings a few peers

## The problem

Every machine pinged every other. With 400 machines as processes that made 159,700 connections and 70 to 75 MB/s, and took 2.4 cores in the supervisors. Nearly every ping had 1,600 bytes each way,
since a ping was large if the last to that peer was 4 s ago, and a cycle took 8 s. Each verdict made every prober fetch the whole list of probers, and a prober that missed the leader called all others.

Parts of the judge grew with the square too. It kept the latest wait of every pair, worked out every account again for each culprit, took a census for each suspect, counted its witnesses at each report, and walked all sessions for each closed connection.

## What we chose

| question | choice | why not the other way |
| --- | --- | --- |
| Who chooses the peers? | The judge. A report has a digest of the prober's list, and the answer has the list only if that differs. | A query for each prober would walk all sessions, at each verdict. |
| Which peers? | The neighbours on eight rings, each in the order of a hash of the names, and then at least two in each large zone. | With rings alone, one machine in 35 has no peer in a given zone of five. With a ring for each zone, a tiny zone's machines would be everybody's peers. |
| From what size? | Over 64 machines. | Among 50, three machines that lose a zone have about three links into it each, and a machine of that zone may have as many to them. |
| What of the links that carry traffic? | The coordinator names each link on which the job gets no answer. It is then pinged for a minute, and for as long as either end is a suspect. | Stores talk to everybody, and their clients need no verdict to avoid one. The workers' grid alone has twice the square root of their number for each. |
| Only late pings in a report? | No. A calm report now has one ping, where it had 13 among 400 machines. | The judge compares how *often* waits are late, and tells a cut from loss by the prompt ones. |
| A thread for the judge? | No. Its own functions were about 2% of the leader's profile with 400 machines. | It would need a copy of the sessions, and its silence would no longer be the leader's. |

## What it gained

400 machines and 40 workers, as processes, at a load average of about 90. One run each, ten minutes apart.

| | before | after |
| --- | --- | --- |
| probers' connections | 159,700 | 6,930 |
| their MB/s: idle; under load | 69.9; 75.4 | 2.0; 1.2 |
| the voters' MB/s: idle; under load | 2.0; 4.1 | 1.7; 3.4 |
| supervisors' cores, idle; their MiB | 2.35; 5,560 | 0.76; 2,660 |
| the leader's cores: idle; under load | 0.23; 0.43 | 0.18; 0.40 |

The leader's zone of 80 machines then stopped. That cost one generation, and no other machine had a verdict.

## What is left

- **The leader's time goes to requests,** about ten a second from each idle machine, and not to the judge. It has not been measured with 1,000 machines.
- **A cut between two machines that are not peers** is found only once it has stopped the job, which can cost one more recovery. A new leader forgets which links were in doubt.
- **A link that loses only full packets** gets one every 16 s among 16 machines or more, where it got one every 4 to 8 s.
- **Suspects carry trial traffic without a common limit.** While those 80 machines returned, the probers carried 2.6 GB.

## Where it meets other features

Nothing here is stored. Backups, restores, expiry, buckets and rights do not touch it, and a machine whose name is used again gets the same place on the rings.
In a rolling upgrade, a new prober whose leader gives it no peers asks for all probers, and an old prober does so under any leader. No test runs a real 0.3.0 leader against a new prober for this alone.
