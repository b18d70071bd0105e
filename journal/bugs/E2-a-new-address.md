# E2: the recipe for a new address took the quorum away

**How it showed.** Of three voters one moved, and the others were restarted "one at a time, each once the epoch has grown again". It never grew.
After any move, the other machines' consoles said that the machine was down.

**Cause.** A machine read addresses only when it started, and one of three voters needs both others to start.

**Fix.** No machine restarts. Each reads `cluster.toml` once a second, and takes up another machine's new address once that machine has proved itself there, and does not answer at the
old one (`cluster/src/machine/moves.rs`). So a wrong or an old file changes nothing. Every process has the voters' addresses from its start. The machine therefore keeps a list of
moved voters, and each new connection of its processes looks there (`runtime/src/real/redirections.rs`), as it would ask DNS.

**Test.** `a_voter_of_three_moves_to_a_new_address_and_no_other_machine_restarts` in `cli/tests/operate/restarts.rs`, seen to fail with the old program. The first reproduction now finds the bug gone.

**Cost.** A small file in memory is read for each new connection. A voter that takes an address which another voter has just left is followed only at a restart.

**Attack.** When two voters swapped addresses, the others followed both, and so sent everything for either to one of them, without a word. They now follow neither, and say in their logs that they need a restart
(`voters_that_swap_addresses_are_followed_only_at_a_restart`, seen to fail first). Only read: a stranger cannot lead a machine anywhere, since it takes both an edit of the file and the cluster's secret. A running copy
of the cluster that the file names is followed while the real machine is down, as it would be at a restart.
