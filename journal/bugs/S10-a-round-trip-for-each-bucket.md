# After a crash, a job in SQL took a round trip for each bucket of each view

**Who found it.** An independent test of 0.2.0. A quiet job with 128 MiB, and a bucket that answers in 25 ms, committed nothing for over 75 s after its worker was killed.

**Cause.** Each generation looks through a view's 1,024 buckets for changes that were held back. It announced all scans at once, and made them in the order of the buckets' numbers.
But a fetch brings only the first 128 in the order of their tokens, and four fetches are kept. So most scans waited for round trips of their own.
Two more had the same effect. Showing any held changes made it forget the announcements. And a sink that looks for a former view's rows announced nothing.

**Fix.** All three use `Maps::sweep`. It goes in the order of the tokens, and announces each helping of up to 128 keys just before it reads them.

**Also considered.** Noting in the checkpoint that nothing is held back. That needs a new format, and helps neither of the other two.

**Cost.** No format has changed. The first epoch still reads a block for each bucket and run, only many at once.

**Test.** `a_quiet_job_with_distant_stores_commits_soon_after_a_crash` in `crates/processing/sqljob/tests/recovery.rs`, with round trips of 40 ms. These are simulated seconds from the crash to the third commit:

| budget | before | after |
| --- | --- | --- |
| 8 MiB, as in the test | 24.7 | 4.2 |
| 2 MiB | 39.5 | 4.4 |

The other two cases are not timed by any test.
