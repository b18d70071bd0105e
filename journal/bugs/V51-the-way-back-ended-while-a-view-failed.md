# The way back ended while a changed view failed

**Found by** an independent test of the fixes to upgrades in SQL.

**How it showed.** One upgrade changed two views, and one of them failed on a row. Once records had expired, the old file was refused.

**Cause.** The reserve waited only for the successors of the views that it held. The failing view's old form needed no reserve.

**Options.** Storing the names of all changed views would be exact, but needs a new format.

**Fix.** The reserve also waits for every part that the latest upgrade has added (`CatchUp::end_epoch`).

**Cost.** A view that is only added, and fails, keeps the reserve too. If a further upgrade adds parts and leaves the failing view as it is, the reserve no longer waits for that view.

**Test.** `the_way_back_stays_open_while_a_changed_view_fails_whose_old_form_needs_no_record` in `sqljob/tests/way_back.rs`.
