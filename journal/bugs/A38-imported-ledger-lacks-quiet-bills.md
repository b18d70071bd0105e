# A38: after a savepoint's import, the ledger lacks the bills that do not change again

**How it showed.** Of two accounts in a savepoint, only the one that got another reading had a bill in the new cluster's ledger.

**Cause.** An export holds the job's state and not its output, and a job writes a row only when it changes.

**Not yet tried.** The first epoch after an import could treat every entry of a table as changed. That would bring back `bills`; `held` needs the job's help.

**Test.** `bugs/shape/imported-ledger-lacks-quiet-bills.sh`, expected to fail.
