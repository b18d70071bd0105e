# A job in SQL lists its rejects again after a job in Rust (open)

**Found by** an independent test of jobs in SQL.

**How it shows.** A job in SQL lists ten rejects, a job in Rust takes over, and the first comes back. `rejects` then has each of them twice. The views are right.

**Cause,** by reading. The [marks](V92-a-returning-source-repeated-its-rejects.md) of what has been listed are a state, which the job in Rust drops. The table keeps its rows.

**Fix.** None was tried, for lack of time. The marks could lie among the checkpoint's notes, which every program hands on.

**Test.** `checks/known/rejects-are-listed-twice-after-a-job-in-rust.py` is expected to fail.
