# D17: a shorter retention freed nothing of the last 100 minutes while the job was stuck

**How it showed.** With a paused worker and all but one record committed, `weir set retention 2s` deleted nothing.

**Cause.** The log is cut only at marks, which were 1/128 of the former retention apart. Every new mark lay beyond the job's hold.

**Fix.** Two spare marks follow the holds (`catalog/src/log/retention.rs`). Whenever no hold is behind the newest mark, another is set, and the older spare is dropped. So a mark lies within about two commits of the job.

**Test.** `a_shorter_retention_frees_what_a_stuck_job_has_committed` in `catalog/src/log/tests.rs`, seen to fail first. The first reproductions now say that it is gone.

**Cost.** The voters compare the holds with one mark every two seconds while records come. The voter's journal has format 4.

**Left.** Disk comes back by whole extents, so each broker's newest, of up to 256 MiB, stays. While another hold is further behind than the job's, the spares follow that one.

**Attack.** Only read. A spare mark has its own age and passes the same holds, so it frees nothing early.
