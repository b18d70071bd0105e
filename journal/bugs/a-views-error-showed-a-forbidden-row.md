# A view's error showed a row that its reader had no right to

**Found by** an independent test of the ledger, at `2c403a07`.

**How it showed.** A user with only `read:headcount` queried that view while a view before it divided by zero. The error quoted the whole failing record, with a name and an account number.

**Cause.** A failure's text is handed on to every view downstream. The ledger asked only whether the user may read the view that was queried, and not where the row came from.

| considered | why not |
| --- | --- |
| Cut the text off at "for the row" | The message before it quotes values too, as in `invalid input syntax for type bigint: "…"` |
| Store which relations the failing step reads, and show the row to whoever may read all of them | A step is shared by several views, and may lie between two of them. It needs a new format, to help a reader who cannot mend the job anyway |
| **Show the text only to readers without a limit** | |

**Fix.** `Contents::resolve` is the one place where a statement gets a view. It gives a limited reader the error's code with a fixed text. The reason "still catching up" quotes nothing, and stays.

We looked for other texts that could quote a value. The status, the metrics, `weir lookup` and all of the console but its SQL box already need `read` without a limit. The table that stores these texts is hidden from queries. The errors of a query's own expressions quote only rows that it was allowed to scan.

**Cost.** A limited reader must ask somebody else which row is at fault.

**Test.** `a_failing_view_shows_a_limited_reader_no_value` in `cli/tests/operate/doors/rights.rs`.
