# E4: `weir down` stopped nothing in a renamed folder, and a killed `weir up` blocked its folder

**How it showed.** After `mv`, `weir down` reported success while every machine ran on. It also missed added machines once the
voters' folders were gone. A first `weir up` that was killed early left a folder that every later one refused.

**Cause.** Machines were found by the path on their command lines. And nothing told half-made folders from those of a cluster that
had lost its `cluster.toml`.

**Fix.** A local machine's working folder is its cluster's, and follows a renaming. So it is found by that, with its name from its
environment, and `weir down` needs no list. `weir up` first writes `cluster.toml.unfinished`, and renames it last. The next one
deletes the folders that such a draft names, unless one of them has run.

**Test.** `cli/tests/operate/folders.rs`: `a_cluster_is_found_in_its_folder_when_that_has_been_renamed` and
`a_first_up_that_was_killed_does_not_block_its_folder`. Both were seen to fail with the old program. All three first reproductions
now find the bug gone.

**Cost.** None.

**Then.** A machine whose folder was renamed still looked for its credentials, its `cluster.toml` and its programs under the old path. They now follow the folder, also through a rolling restart.
`a_renamed_cluster_keeps_its_credentials_and_its_program_through_a_restart` was seen to fail with the old program. A machine that was
started by hand is not stopped after a renaming, and `weir down` truly says that the cluster still runs.

**Attack.** After a renaming, a store that was restarted took an empty folder at the old path, and the cluster there acknowledged a record that the renamed folder lacked. A store
that ran on tried to write in the folder of a new cluster that had been made at the old path. Processes now follow their folder, and a machine starts them where its lock is.
`what_is_acknowledged_after_a_renaming_is_kept_in_the_renamed_folder` in `cli/tests/operate/folders.rs` was seen to fail first.
