# A new view shut the producers out

**How it showed.** A job in SQL had read all of its input, and the disk was 47% full. An upgrade added a view. At once all brokers refused all producers, and they still did when the trial ended, 25 s later.
Nobody had been slowed or warned. Java's client gives a record up after two minutes of that.

**Cause.** Input leaves the job as much room as its backlog takes, and the backlog was all that lay behind the job's hold on the log. A new view or source sets that hold to the topic's beginning.
History in a bucket counted too, however much larger than the disks it was.

**Fix.** What is set aside grows only by what producers add, and is never more than the backlog. A mark of the furthest offset that the job has committed would not have covered a new source.
So a replay's output has only the tenth of each disk set aside. If it takes more, the room falls gradually, and producers are slowed first.

**Test.** `producers_go_on_while_the_job_reads_a_history_that_is_larger_than_the_room`, which has the old rule as a planted bug.
