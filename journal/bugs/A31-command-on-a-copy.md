# A31: a command for a copy of a folder changed the original

**How it showed.** `weir set retention 1s --dir COPY` deleted the log of the original, just after `weir down --dir COPY` had said
that the cluster was down.

**Cause.** `--dir` only said where `cluster.toml` was, and a copy has the same id and ports.

**Fix.** A folder's cluster is the machines that run in that folder. `LocalCluster::open`, which every command with `--dir` that
reaches the cluster goes through, refuses a folder in which nothing runs while one of its machines answers from elsewhere
(`cluster/src/local/copies.rs`). A command for the console is never sent for a folder in which nothing runs. `weir down` says
where the cluster still runs.

**Test.** `cli/tests/operate/folders.rs`: `a_command_for_a_copy_of_a_folder_leaves_the_original_alone`, seen to fail with the old
program. The first reproduction now finds the bug gone.

**Cost.** Whoever runs all machines by hand from other folders, or in another container, must use `--config`, with a file that has no such folders beside it.

**Then.** `--config COPY/cluster.toml` still changed the original, `weir status --dir COPY` showed it, and an original that was paused went unnoticed.
Every command that reaches a cluster now reads `--config` through `Config::load_for_command`. A file that lies among machines' folders stands for those, and is refused
if none runs there while one of them answers from elsewhere. A file by itself is how an operator names a cluster, and still does. A port on this computer that is taken and silent
counts as an answer. The same test has these cases, and was seen to fail with the old program.

**Attack.** `set`, `savepoint`, `verify` and `drain` were refused for a copy, and a link to the real folder worked. `a_change_whose_answer_is_lost_is_not_said_to_have_failed` now names its stand-in with `--config`, and checks the same messages.

A machine that was started by hand with `--dir=m1`, or whose folder was a link to another disk, was not found, so every command with the `cluster.toml` beside it was refused. The folder's lock now tells too
(`a_file_beside_the_folder_of_a_machine_that_was_started_by_hand_is_no_copy`, seen to fail first).
