# Leads on the status and on cold starts

An independent test saw each of these once. None was reproduced again, and no fix was tried.

| lead | from reading |
| --- | --- |
| After a job went back to its program of 0.2.0 at cluster version 2, the next cold start took 17 s, not 2 | That program does not speak for `System::Sinks`, so the voters wait their 15 s, and then forget it. The documented way back ends at `weir raise-version` |
| A restart that waits for a full store says only "once the cluster is whole" in `weir plan` | `weir status` names the full disk |
| A first read of a changed view that has `LEFT JOIN epochs USING (epoch) WHERE epoch > 0` gets `72000` | It is the cost of [V142](V142-a-follower-with-a-join-was-not-told.md): what is not understood counts as a bound. An inner join passes |
