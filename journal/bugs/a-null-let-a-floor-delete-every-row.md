# One NULL let a floor delete every other row

**Found by** an independent test of the ledger, at `2c403a07`.

**How it showed.** A view had totals by `month`, in numbers like 202701, and one row without a month. `weir table retain --by month` was accepted, and deleted all twelve months for good.

**Cause.** The guard against a column that holds no time demands that some row stays. It counted all rows, and a row with `NULL` always stays. The guard for an empty table had the same mistake.

**Fix.** Both guards count only the rows that have a value in that column. It costs the command one more scan.

**Test.** `a_views_rows_expire_by_any_kind_of_time_and_a_new_view_of_its_name_has_no_floor` has such a view.
