# Where a topic's rules live

**The problem.** Three ways to a wrong result could only be stopped by the log, and only if it knows what the job copes with: [producers that are not idempotent](bugs/default-producer-counted-twice.md),
[more partitions](bugs/growing-a-topic-reorders.md) and [timestamps from the future](bugs/one-wrong-clock-ends-billing.md). Retention and limits for each topic are to come.

**The design.** `catalog/src/log/rules.rs` keeps a `TopicRules` for each topic by name, inside the layout that every broker has. `Rules::on(topic, hazard)` is the one place that decides.
A coordinator declares its program's topics once, before it creates any, and is fenced by the program's release. New rules are fields of `TopicRules`.

| option | why not |
| --- | --- |
| Kafka topic configs, which the job sets with `CreateTopics` | The topic may exist already, as in every cluster of 0.1.0, and any client of an open cluster could lift them |
| Take the job's hold for "feeds a job" | It says nothing of what the job tolerates, and comes only after the topic |
| A field of `Topic` | The rule must be there before the topic is, or its first records pass unchecked |
| Convert the catalogs of 0.1.0, and make held topics strict | Billing's producers would get final errors until its coordinator had started |

So a cluster that has workers, and whose job has never declared, is *undecided*: all three get a retriable error on every topic. That covers a new cluster and an upgraded one with no conversion.

**Counts.** A broker sends what it has refused to the catalog at most once a second. They are kept for each topic and hazard, so they do not grow with producers. One that fails loses that second's counts.

**How the tests were checked.** They were written with the fixes, so afterwards each fix was switched off by one line: the rules, the check for members, the cap at the append time, the default for idleness, and the dropping of repeats.
Of the 21 tests that were then run, 18 failed. The others are about a stopped group after a failover, the sweep of ids, and a misplaced `dedup_by`, which those lines do not touch.
