# An advised `--drop` could not be pasted into a shell

**Found by** a test of upgrades from SQL to Rust.

**How it showed.** `--drop 'the job's parts'` gave "unexpected argument". Any state, source or sink may have an apostrophe, and a view's name was not quoted at all.

**Options.** `'\''` is right for a shell, but breaks the scripts that take what lies between the quotes. Renaming the two states would change a released format, and mend only those.

**Fix.** One function, `drop_option`, words the option, with `’` for an apostrophe. `weir upgrade` takes either. The advice that does not use it names only topics, which have no such characters.

**Test.** `a_reader_of_changes_is_told_when_a_view_and_a_table_change_places` in `cli/tests/sql_jobs.rs` now gives the advice to `eval`. It was seen to fail.
