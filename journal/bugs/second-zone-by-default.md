# `weir add` made a second zone that could never be left

**How it showed.** A tester added a machine without `--zone` to a cluster of one zone. It got a copy of every file, and `weir drain` refused it from then on. Nothing was lost.

**Cause.** A machine has a zone of its own by default, and no drain may leave fewer zones than a file lies in.

**Fix.** Where all machines share one zone, `weir add` refuses to guess.

**Test.** `a_cluster_of_one_zone_gets_no_second_by_default` in `cli/tests/operate/shapes.rs`.

**Cost.** `--zone` is required there.

**Attack.** With 2, 4 and 5 machines in one zone, the command was refused and changed nothing. With `--zone z1` a machine joined, and could be drained and removed. Other shapes still need no `--zone`.
