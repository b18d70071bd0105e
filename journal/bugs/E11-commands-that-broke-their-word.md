# E11: commands and reports that broke their word

**How it showed.** These were suspected from reading. Each test below reproduced its case with the old program, and is in `cli/tests/operate/`.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| An importer that ended halfway with 0 was "Imported". Nothing was lost, since the job went on waiting | the exit code was believed | the command asks the catalog | `an_importer_that_ends_early_with_success_has_imported_nothing` |
| `weir up` did not check the build of an existing cluster's job | only the catalog knows that program | it asks a machine's copy as soon as the catalog answers. It fails, and leaves the cluster up for `weir upgrade` | `up_says_that_the_job_of_an_existing_cluster_is_of_another_build` |
| `weir restart` ran the old `weir` behind a link | a machine knew only the file that the link had led to | it keeps the path that it was started by | `a_rolling_restart_follows_a_link_and_…` |
| libpq said that a cancel over TLS had failed | the connection ended without `close_notify` | it is sent | `the_ledgers_port_lets_in_only_readers_and_…` |

`docs/changing.md` no longer says that `max_prepared_transactions` goes unchecked.

**Cost.** None.

The transactions of a dropped sink have [a file of their own](E11-dropped-sink-keeps-transactions.md), and so has [the metric](E11-precommitted-metric.md).
