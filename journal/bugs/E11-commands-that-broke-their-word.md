# E11: commands and reports that broke their word

**How it showed.** These were suspected from reading. Each test below reproduced its case with the old program, and is in `cli/tests/operate/`.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| An importer that ended halfway with 0 was "Imported". Nothing was lost, since the job went on waiting | the exit code was believed | the command asks the catalog | `an_importer_that_ends_early_with_success_has_imported_nothing` |
| `weir up` did not check the build of an existing cluster's job | only the catalog knows that program | it asks a machine's copy as soon as the catalog answers. It fails, and leaves the cluster up for `weir upgrade` | `up_says_that_the_job_of_an_existing_cluster_is_of_another_build` |
| `weir restart` ran the old `weir` behind a link | a machine knew only the file that the link had led to | it keeps the path that it was started by | `a_rolling_restart_follows_a_link_and_…` |
| `weir_precommitted_transactions` was 0 with PostgreSQL | it counts those of the built-in ledger | it is absent | `the_transactions_that_wait_in_postgres_are_not_said_to_be_none` |
| libpq said that a cancel over TLS had failed | the connection ended without `close_notify` | it is sent | `the_ledgers_port_lets_in_only_readers_and_…` |

`docs/changing.md` no longer says that `max_prepared_transactions` goes unchecked.

**Cost.** None.

**Tried.** An upgrade that drops a sink which has never had an epoch waits only 15 s for it. If the sink is down for longer, it keeps what was pre-committed there, against promise 9.
We took the limit out. Simulator seeds 264 and 483 then never committed again: an added sink had stopped working for good, and could not be dropped. A sink that is down for a while and one
that is gone look the same, and only the old program can reach either. So the limit stays.

**Left.** That. The log names the sink, and the transactions are never shown. `going_back_clears_such_a_sink_though_it_is_down_for_a_while` in `testing/tests/upgrades/sinks.rs` is expected to fail.
