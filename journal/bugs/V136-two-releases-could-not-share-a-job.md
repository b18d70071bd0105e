# V136: a job in SQL stopped half way through an upgrade of Weir

**Found by** an independent test of the operator's tools. With one machine dead, nothing committed for 90 s. With no fault, the job fell to one or two of five workers.

**Cause.** The fix for [S17](S17-all-was-well-beside-a-failed-view.md) added a field to a message, and raised the tag of the engine's protocol. A comment allowed that, since one program speaks it. But a job in SQL is run by each machine's own `weir`.

**Fix.** The tag and the messages are those of 0.2.0. The stopped views follow as the message's payload, which 0.2.0 ignores.

**Test.** `a_snapshot_is_announced_as_0_2_0_does_it_whatever_views_have_stopped`. No test in the repository runs a real 0.2.0 beside this build.

**The first fix was half of one.** [T17](T17-first-record-is-held-up.md) had added a field to barriers under the raised tag, so the workers still could not talk. The samples of released formats and an independent test both showed that. That field now follows the records, and only if it is set.
