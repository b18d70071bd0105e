# A22: an upgrade while timers were behind committed short windows

**How it showed.** An upgrade added an exchange to another branch while timers were left for later epochs. Nearly all that those timers emitted was late.

**Cause.** One stage said which operators may have fired. In the new program no stage need part those from the rest.

**Fix.** When the stages change, the clock keeps the names of the operators that may have fired, until all have. `Stream::timed` judges by the watermark's
target only if one of those lies downstream of it. No upgrade has to wait or is refused.

**Test.** `what_timers_emit_is_not_late_though_an_upgrade_moves_another_branch_while_they_fire` in `testing/tests/event_time/upgrades.rs`. It failed before. The first
reproduction passes. The clock's unit test of restaging asks the same by name, and also through a second upgrade.

**Cost.** The checkpoint has format 7.

**Left.** Nothing, unasked. An upgrade that leads an operator into a window which has not had its results so far is [refused](A38-new-partition-is-late.md). With
`--drop 'past of NAME'`, timers that fire after that window has are late, as they must be. Both tests below check the refusal first.

**Attack.** That holds for an operator's timers (`a_window_that_has_fired_does_not_again_though_an_upgrade_leads_timers_into_it_while_they_fire`). But a window's results
cannot be late. Led into a window that had fired, they opened it again, and it committed several results. Now the job fails before that, and says to go back to the
old program until the timers have fired. `nor_does_it_though_an_upgrade_leads_another_window_into_it` saw the several results before.

The refusal was [attacked](A38-new-partition-is-late.md#a-source-a-window-or-a-join-that-an-upgrade-adds) too. Both tests still demand all that they did before it.
