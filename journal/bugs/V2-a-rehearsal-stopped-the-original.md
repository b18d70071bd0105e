# V2: a rehearsal on a retired host stopped the original

**Found by** an independent test of the operator's tools.

**How it showed.** A drill ran on a removed voter's host. A machine of the original then lost its disk. The two sound voters refused their own journals, and stayed down after the drill had gone and all were restarted.

**Cause.** The empty machine asked the voters of its `cluster.toml`, one of which was now the drill's. A restore gives the membership a higher version, and every process believes and passes on the highest.
So the drill's empty membership undid the vote's move in every machine's plan.

**Options.** Believing a higher incarnation only from one's own catalog would not do: an empty machine has none, and after a real loss the successors must hear that their moves were given up. [V1](V1-commands-reached-a-rehearsal.md) has the others.

**Fix.** That of V1: the drill is another deployment, and its voters do not answer. A machine's folder also notes its deployment, and is refused under another while it holds data.
Otherwise a drill's folder that was started with the original's file would pass for proof of a loss.

**Cost.** As in V1, and one more note in a restored machine's folder.

**Test.** `operate::deployments::a_rehearsal_on_a_retired_host_misleads_no_machine_of_the_original`.
