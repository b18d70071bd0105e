# W2: a machine did not return from its turn in a rolling restart (open)

**Found by** `changes_that_are_struck_halfway_are_finished_and_cost_no_bill`, once, on a computer of 32 cores at a load of about 140.

**How it showed.** The machine logged "restarting, as the plan asks", and nothing more. The restart waited for the cluster to be whole until its timeout. No other zone was restarted, and nothing was lost.

**What is known.** It died or hung around its `exec`, whose code is that of 0.3.0. The kernel's log had no crash and no lack of memory. The test passed 22 further runs, some at a load of 120, and so did 1,067 restarts of single machines. Nothing shows that the load was the cause.

## A race in the console's test

`the_page_shows_a_cluster_runs_sql_and_names_the_worker_that_is_slowed` failed in two of four runs at that load. It freezes a worker for most of the time. If the judge of health sets that machine aside before the page has named the worker, the page names the machine instead, which is true too.
No replacement as strict was found, so the test is unchanged. `scripts/run-tests` runs it when nothing else does.
