# V253: planning takes the square of a plain view's readers

**Found by** an independent test of upgrades in SQL.

**How it showed.** A plain view with 200 readers of different columns got a `WHERE`, with nothing expired. `weir upgrade --check` took 40 to 50 s, and 0.5 s in 0.2.0.

**Cause.** In `planner/sharing.rs`, each reader tries the columns of every old reader, and what it finds is not kept for the next. The upgrade always waits for the plan that spares the log, though it may not need it.

**Not fixed.** It was found just before the release, and no fix was built. It costs only time, before anything changes.

**Test.** `checks/known/planning-takes-the-square-of-a-plain-views-readers.py` was an expected failure in 0.3.0.

**In 0.4.0** the search is [deleted](../a-views-past.md). The script then took 1.0 s for the change, and 0.8 s for the same file, and was deleted too.
