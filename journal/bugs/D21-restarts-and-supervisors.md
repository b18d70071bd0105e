# D21: a rolling restart onto another format stuck, and other halts of commands and supervisors

**How it showed.** These were suspected from reading. Each test below was seen to fail without its fix.

**A rolling restart onto a `weir` that cannot start** ended the first machine, and then waited for it for ever. The machine had checked only that `cluster.toml` parsed. It now has the new
`weir` check the folder, the file and the credentials, and ask the voters a question (`weir check-machine`). If that fails it runs on, and `weir status`, `weir plan` and `weir restart` say why.
Test: `a_rolling_restart_follows_a_link_and_leaves_the_machines_up_if_that_weir_would_not_start` in `cli/tests/operate/restarts.rs`.

**An upgrade beside a `weir set`** could fail with "cannot run the job's program", since the new release made the machine tidy the candidate's copy away. An upgrade now holds its copy.
Test: `a_change_of_settings_leaves_the_copy_that_an_upgrade_is_checking` in `cli/tests/operate/lost_programs.rs`.

**A wiped machine with a wrong list of voters** wrote a wrong slot into its new journal, and then refused the right one. A journal whose voter has never heard from the others holds no
promise, so it now counts as empty under any slot of its cluster. Test: `only_a_voter_that_has_never_heard_from_the_others_may_take_another_slot` in `consensus/src/journal.rs`.

**A clock past the certificates' end** stops new connections, and that is no bug. To a machine it is the same as a certificate that has really expired, which it must refuse.
The status warns a month ahead.

**Cost.** A rolling restart cannot go back to a `weir` that lacks `check-machine`.

**Attack.** Only read. A blank journal is written again under its new slot at the start, before the voter says anything.
