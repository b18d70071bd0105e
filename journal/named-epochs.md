# Named epochs

**The problem.** A late reading changes its month's bills, and an old epoch could be read for two hours. So a utility could not
close a month. A longer `kept_changes` is no answer: it keeps every epoch in between, and `bills` is rewritten whole in each.

## Options

Only the last was built. The figures for the others are arithmetic.

| | why not |
| --- | --- |
| Copy the tables | `intervals` has 11 billion rows a month, and the command would take hours |
| Copy the lists of files into the name, as a savepoint does | The newest runs are still in their writers' extents, which also hold other epochs: up to 64 MB for each of 120 writers. Their lists are some 200 kB of catalog for each name |
| Never merge across a name | Each name would add a run to every read of a table that is rewritten whole, for ever: 84 after seven years |
| Keep the runs that make up each table as of the epoch | chosen |

Runs nest, so the rule is short. A run serves the epochs from its own last one until that of the run around it. It stays if a kept or a named epoch lies there.
A name is then one entry in a map, and keeping one costs no copying.

## What it took

- **Runs that no merge made.** The catalog notes only the last epoch that uses each writer's extent, and frees an extent when no
  run so old is left. One old unmerged run would therefore have kept everything written since. So the policy merges the unmerged
  runs before a name first, and until then no merge reaches across it. A simulated test holds a name for 400 epochs, and checks that disk use
  stays within what `weir epoch list` says.
- **Append-only tables** need nothing, since their past is a filter on their present.
- **Room** is given as two figures, because names share runs: what the newest epoch does not need, and what no other name needs either.

## Left open

- Only the newest epoch can be named. An older one's unmerged runs may have been merged across already.
- A name does not hold the log's retention back, so `log.readings` loses its records as usual.
