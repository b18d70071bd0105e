# Expired changes: from "fails if it names one" to "fails unless it rules them out"

A scan of `_changes` failed if the bounds that we could read from its condition named an expired epoch. A condition that
we could not read gave no bounds, and so gave what was kept, in silence. We wrote fifteen ways to ask for "what came after
epoch 1" that should work and five that no scan can judge. With epoch 2 expired, nine of the twenty missed it without an error,
among them `epoch > 1.5` and `epoch - 1 >= 1`.

Teaching the scan more forms would have mended those nine. Instead the default is turned round, and in the ledger, below
SQL: a range with no start begins at 0, which has expired. A form that we do not understand now costs its reader an error.

That leaves the question of how many honest queries fail. Rather than reason about casts and arithmetic, the scan takes
the parts of the condition that mention only `epoch`, and evaluates them on every expired epoch. At 10 s checkpoints a
year has three million. It does so only when plain bounds do not settle it.

The price is that `SELECT * FROM bills_changes` fails on a cluster older than `kept_changes`. We considered letting a query
with no condition on `epoch` through. But the scan cannot tell it from one whose condition is in a join above it, and a sum
over all changes is just as wrong when some are gone. `SET weir.expired_changes = 'skip'` says that the reader knows.

## In PostgreSQL

The sink's views had the same hole with no check at all, and a view cannot see its reader's condition. So each has a
first branch with a row for each expired epoch, in which everything but `epoch` raises the error, and so does a costly
condition of the branch's own. PostgreSQL pushes the reader's condition into the branch, and applies it first because it is
cheaper. If it leaves no row, nothing is raised. Whatever plan the server picks, it can err only towards an error.
