# Rows of an open window were emitted

**Found by** an independent test of windows in SQL, at `2c403a07`.

**How it showed.** `SELECT * FROM TUMBLE(clicks, t, '1 minute') EMIT ON WINDOW CLOSE` had two of the three clicks of a minute that was still open. The manual says that the clause adds `WHERE window_end <= watermark`.

**Cause.** The gate had a deadline for each column with a frontier, and opens on any of them. The record's own time passes first. Such a row is final, but its window is not.

| considered | why not |
| --- | --- |
| Open when all deadlines have passed | It needs a new operator. A column such as `date_trunc('day', window_start)` would also hold a minute back for a day |
| Go by the names `window_start` and `window_end` alone | An alias would bring the bug back |
| Go by the number of `date_bin`s in a column's frontier alone | `date_bin('1 s', t, …)` has as many as the window, and `date_bin('1 day', window_start, …)` has more |
| **Choose the window by name, or else by depth, and keep the deadlines that are functions of its start** | |

**Fix.** `of_window` in `views/src/planner/gates.rs`. `Frontiers::of` had to change with it. It passed every frontier through a gate, which was true only because the gate opened on any. A reader that groups by `t` would now have freed groups that the gate still held rows for. Only the columns of the gate's own deadlines keep their frontiers, which is all of them for a stored gate.

The gate also stood after the view's last projection, so `6 / sum(n)` failed the whole view while an open window's sum was 0. That was a known issue. The lazy plan now puts the gate before that projection, if the window's columns are plain copies there.

**Cost.** A new reader of such a view frees nothing by the record's own time, only by the window's. A gate before a projection keeps that projection's input for each open row. Running views keep their plans until their statements change.

**What is left.** The first version broke a tie of depths by the columns' order, and an independent test got open windows from `window_start AS period, date_bin('1 minute', t, …)`. The longer bin now wins. So a view that renames its window's columns and also selects a longer or an outer `date_bin` waits for that one. A failure in `HAVING`, in an aggregate's argument or beside `TUMBLE_END(…)` still counts while the window is open.

**Tests.** `no_row_of_an_open_window_is_emitted`, `a_reader_of_closed_windows_frees_no_group_that_an_open_window_may_add_to` and `a_value_that_fails_for_an_open_window_does_not_hide_the_closed_ones` in `views/tests/views/freeing.rs`.
