# The other checks of 0.2.0

The code was frozen at `ee7d8d05`. Two stalls were mended after that: [a busy key's reads](bugs/busy-key-reads-one-block-again.md), and [leaders that kept making way](bugs/leaders-that-made-way-for-ever.md).
[The promise check](promises-before-0-2-0.md) has its own file.

## 20,400 new seeds

Each of the twelve stories ran the seeds 900,000 to 901,699. `plain` and `changes` ran before the second fix, and the others with both. Ten seeds of `changes` failed for want of it, and pass with it.
**Two seeds still fail.** Neither shows a lost record or a wrong answer.

| seed | what happens | why it is not mended |
| --- | --- | --- |
| 900176 of `few-zones` | In three zones, a write gets two replicas though a third store is back. The writer's connection dated from before that store's power cut, 21 s earlier, and was reset on its first use. So the writer avoided the store for a second | The writer should try a new connection first. That changes the path of every write, and the checks could not have been repeated |
| 901448 of `backups` | With a budget of 4 KiB and state in a bucket, no epoch commits for 60 s after the storm. One worker evicts and reads pages 675 times meanwhile | It is the known slowness of a job far beyond its memory. Real budgets begin at 16 MiB |

The planted bugs were hunted only by the ordinary tests, on their usual seeds.

## The outside audit

| command, with both fixes | seed | worst lag, s | |
| --- | --- | --- | --- |
| `scripts/audit kelvane 5 standard` | 9602 | 10.7 | passed |
| `scripts/audit kelvane 120 destroy`, at its 100,000 meters | 9603 | 10.3 | passed |

## A fresh clone

The README's demo passed. `scripts/test` passed 2,008 tests, and failed the two that the second fix then mended. The computer already had the tests' tools.

## Misleading, and not mended

- `weir restore` and `weir backup --final` leave the job's program out of the size that they print.
- `weir up` may print that a machine fell silent just after it has brought that machine back.
