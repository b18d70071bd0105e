# "Well" needs evidence

The health sentence went through a list of things that can be wrong, and said "All is well" if none applied. Reviews found three
clusters that fell through the list.

- A job wrote NULL to a column that forbids it, when a window closed. That needed its other partitions to be idle for a minute, and
  each recovery started the minute anew. In between it committed empty epochs on time. It never had any output, and 68 of 69
  samples said that all was well. The rule for repeated failures wanted three in one minute.
- Records waited behind an open Kafka transaction, and [lag did not count them](true-leaders.md#its-siblings).
- With one machine cut from two others, the job ran on 8 of its 10 workers.

Three more rules would have closed these three. We turned the last step round instead. The list still finds the likeliest *cause*.
But if it finds none, a short second list must be satisfied: a commit and a lag, all planned workers, an answer from each on its
input, a report from each disk, and a long enough time since the last failure. A figure that is missing now counts against "well".
Before, a job with no known lag was described as "no job runs".

## How long is long enough

A commit after a failure shows nothing, as that job proves. What would show something is that the job got past the place where it
failed, but the engine cannot tell where that is: here it was a timer, and no offset. So time stands in. A failure of the job's own
code keeps the warning for ten minutes, or twice the gap to the one before, so that a job which fails every hour is caught at its
second failure and stays caught. A new release clears it. Machines fail by chance, so they get three incidents.

These numbers are guesses, and were not tuned on anything. The cost is a warning that outlives a cause which went away by itself,
such as an outage of the sink.

## One judgement

`weir status` and the console shared their rules, but only the console asked for the disks. So the command said "the disk is full on
1 of the machines". The status now gathers the disks, and the console takes them from there. Since the command is run now and then,
timings of a disk that are older than a minute are forgotten.

## The test kit

The same job's simulated test waited for an epoch that covered its input, got one, and returned no rows. Reading rows, and the end of
the test, now fail if the job's own code has failed. Seven of our own tests break a job on purpose, and now say so.

## Repeated losses, and slow workers

"All is well" also needs this:

- If it has lost workers or its coordinator three times, each within an hour of the last, it has since run for twice the longer of those gaps.

A worker is called slow when it stands far out from the others: it answers the coordinator's polls late, takes long to save its part
of a checkpoint, or is much busier than its input explains. Full queues and late barriers accuse nobody, since a slow
worker's victims have those too. A hot key is blamed only once output is late. With one worker there is nobody to
compare it with. A worker is named within about ten seconds of slowing down, and cleared as soon after.
