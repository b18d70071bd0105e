# An empty file was imported without a word

**How it showed.** A failed export left `history-2.csv` with no bytes. The import succeeded, the job could never import again, and it billed that file's readings again when they were resent.

**Cause.** A file that is cut within a line has no final line ending, and was refused. One that is cut before its first line has no line to be wrong.

**Fix.** `require_rows` refuses a file without rows: no bytes, only a byte-order mark, only blank lines, or only a header. `read_lines`, `read_rows` and the list of meters call it. The command also refuses a file of no bytes before it founds a cluster,
which covers a job that reads its files by itself.

**Test.** `a_file_without_rows_is_refused_alone_or_beside_others` failed before.

**Left.** A file that is cut just after a line ending. Nothing in CSV shows that.
