# Which records count after a source has changed

## The problem

A changed source reads its topic again, and judges each record again. Whether a record was late depends on more than the records: on which partitions were idle or new, on where epochs ended, and on Apache Kafka on when the record was read.
An independent test of windows showed [five upgrades](bugs/an-upgrade-judged-old-records-again.md) that changed totals or closed windows without a word. Each time, the check had compared two files and guessed that the verdicts would repeat.

The [first fix](bugs/three-doubts-about-upgrades.md#a-renamed-source-judged-late-records-again) refused every replacement of a source with a watermark. That made adding a column need a waiver, which teaches operators to give waivers without reading them. It also still guessed: a first watermark, and a source that came back, were not replacements.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Refuse whenever a source reads old records again | Sound, but the commonest change needs a waiver, and the waiver also lets real changes through |
| A mark that says that no record was ever below the watermark | Not enough. A new column can reject the record that made another late. The old source also goes on judging between the check and the switch |
| Hand the old source's late offsets to the new one | They share a state with the repeats of `dedup_by`, and say nothing of what the partitions' times should be |
| Replay the topic in the check | The check has a minute |
| **Run both sources, and compare what they have accepted before the switch** | A staged upgrade runs both anyway, on the same reader |

## How it works

Each source with a watermark keeps a 63-bit digest of the offsets that it has accepted in each partition, as a mark of the checkpoint. The digest becomes "unknown" for good once a record there was below the watermark, and is unknown for a source that began before cluster version 4.

The check lets a replacement through only if it is staged, the rule is the same, and no digest is unknown. That merely predicts. The proof comes at the switch: a worker that has caught up compares the two digests of each of its partitions, and reports a difference as a failure of the staged views. So the old views serve on, and `weir upgrade` names the waiver.

**Wrong guess.** I first wanted a digest of the *late* offsets. A new column that rejects a counted record changes a closed window too, and that digest would not see it.

A source that is gone cannot be compared with. There the harm is that `rejects` lists a record which counts again, so the check reads `rejects` itself, and asks for the waiver if that has a late record among those to be judged. A new mark would have known nothing of what earlier releases had listed.
A row of `rejects` does not name its source. So records that a running source also has count as that source's, which keeps a second source possible.

## The watermark of the new source

Equal records do not give equal watermarks. The old one may have passed a partition while that was idle, or before it was added, and the new source would wait for that partition. Closed windows would vanish at the switch.

| option | verdict |
| --- | --- |
| Hold the switch until the new watermark has caught up | With a longer `idle_after`, or an added partition that stays empty, that is never |
| Always hand the old watermark on | A source without `idle_after` would no longer have the watermark that its records alone give |
| **Hand it on if it is ahead of the old source's slowest partition** | Any watermark is safe, since records below it are rejected. It is capped at the new source's own greatest time |

## Cost

- A multiplication for each accepted record, and one more mark for each partition of a source with a watermark. Neither was timed.
- A source from before version 4 needs the waiver once.
- A source that comes back scans `rejects`, for 20 s at most, if the job has ever had a clock. After that it needs the waiver.
- Rows of `rejects` cannot be deleted. After a waiver, the table may list a record that counts, but never lacks one that does not.
