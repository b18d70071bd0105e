# A new machine got the ports of a removed one

**Found by** `a_file_that_names_no_present_voter_leads_to_the_cluster_and_a_removed_voter_stays_out`, which had failed once under load, with no message kept. It failed twice in its first 35 repeats.

**How it showed.** `cluster.toml is not a valid description of a cluster: store of "m7" and store of "m2" would both listen on 127.0.0.1:10564`.

**Cause.** On one computer, `weir add` draws ports that no present machine has. But `cluster.toml` still names the removed founders, and its ports hold for any machine that returns under such a name. Load had no part in it.

**Fix.** It also avoids the ports of the file's machines (`equip` in `cluster/local/mod.rs`).

**Test.** `a_new_machine_does_not_get_the_ports_of_a_removed_one_that_the_file_still_names`.

**A wrong guess, mended all the same.** The test copies a paused machine's folder, and `pause` waited only for each process's first thread. It now waits for all, as `back_up` did by itself.
