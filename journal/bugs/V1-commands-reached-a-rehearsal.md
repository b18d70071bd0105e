# V1: commands reached a rehearsal on a retired host

**Found by** an independent test of the operator's tools.

**How it showed.** A voter was replaced, and its host then served a restore drill. The original's `cluster.toml` still listed it, as the manual allows.
`weir backup --final` with that file closed and copied the drill. The cluster that was moved by it had 100 of 200 acknowledged records.

**Cause.** A restored cluster keeps the id, since that places keys and names stored data. The id was all that any port checked, so a command took whichever cluster answered first.

**Options.**

| option | why not |
| --- | --- |
| Skip machines that the plan calls removed | A command has no plan until some machine has answered |
| Compare incarnations | A command knows none. And after a real restore the higher is right, beside a drill the lower |
| Ask all of the file's machines, and go by the majority | Wrong as soon as the original is down, or most of its hosts are retired |
| A new id | It keys the job's hashes, and names objects and PostgreSQL's owner |
| A field in the voters' protocol | Leaves out stores, probers, consoles and brokers |

**Fix.** What the operator names is the file, so the file has to differ. `weir configure --from`, and a restore on one computer, write a `deployment`: a hash of the backup's position and the new addresses.
It is part of the mark of every request to a voter, store or prober, and a header of every request to a console. A file without one is the first deployment, whose marks are unchanged.
So restarts, upgrades and a restore with the old file need no step, and it works at cluster version 1.

Reading showed the same mistake in the job, which keeps the brokers that it was started with and checked only the log's id. It could have read the drill's log.
Checkpoints hold that id, so it stays, and Weir's client asks for the deployment in a tagged field of `Metadata`.

**Cost.** No more messages. The old file no longer leads to a cluster that was described anew, and 0.2.0 cannot read the new file.
A backup may hold a job's program of 0.2.0, which cannot name a deployment. So voters and stores still hear any process of 0.2.0, and an original is guarded only as far as it runs this release.

**Tests.** `operate::deployments::no_command_or_folder_of_the_original_…` and `the_originals_job_does_not_read_…`.
