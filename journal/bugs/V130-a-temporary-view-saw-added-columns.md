# V130: a temporary view saw columns that were added later

**Found by** an independent test of the fix for [U14](U14-open-connections-misread-columns.md), as a lead.

**How it showed.** After an upgrade had added a column, a view with a list of aliases gave an epoch's number for 36 cents. Writing the test showed a second way: a subquery's name that had meant the outer table's column now meant the new one. And a plain `SELECT *` was refused.

**Cause.** A temporary view is a text that is bound at each use. U14's check let added columns pass, trusting that the width of the result would change.

**Fix.** Within a view, the binder shows only the columns that each table had when the view was made, as PostgreSQL does. Refusing any view of a table that has grown would have been shorter, but PostgreSQL answers there.

**Test.** `a_temporary_view_does_not_see_columns_that_were_added_later`. It failed in all three ways before.

An independent test of the fix saw a view follow a column's new type, so that `a / 2` went from 2 to 2.5. Such a view must now be made again.
