# The way back ended while a changed view failed

**Found by** an independent test of the fixes to upgrades in SQL.

**How it showed.** One upgrade changed two views, and one of them failed on a row. Once records had expired, the old file was refused.

**Cause.** The reserve waited only for the successors of the views that it held. The failing view's old form needed no reserve.

**First fix.** The reserve also waited for every part that the latest upgrade had added. That avoided a new format, but a further upgrade that left the failing view as it was ended the wait.

**Fix.** Each job in reserve notes the last release that changed it. The reserve waits for every view and sink whose table is younger than the oldest of those (`is_on_trial` in `sqljob/src/catch_up/mod.rs`).

**Cost.** One more number in the stored job of cluster version 2. A view that is only added, and fails, keeps the reserve too.

**Tests.** The two that begin with `the_way_back_stays_open` in `sqljob/tests/way_back.rs`. The second was seen to fail with the first fix.
