# V151: a transaction was prepared though its early files were lost

**Found by** the first test that loses files which a writer had written before its prepare.

**How it showed.** All stores lost their disks, and a minute later the prepare succeeded. That is more loss than Weir promises to survive. But these rows were not decided yet, and would have become a part of the table that cannot be read.

**Cause.** The catalog takes any span of an extent that lives, even if no copy is left. Other files are written just before their prepare. Early ones may be a whole epoch old.

**Fix.** Before it prepares, the writer reads the last early byte in each extent. If that fails, the transaction is refused like any whose early files are gone.
A refusal by the catalog would have changed an existing command, and the catalog learns of a loss only later.

**Cost.** One small read for each extent with early files. An epoch whose output fits in memory has none. It does not notice a block that is damaged in every copy.

**Test.** `a_transaction_whose_early_files_are_lost_is_refused_and_can_be_replayed`, which failed before the fix.
