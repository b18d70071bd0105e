# Adding a column

**The problem.** Any change of a table's columns was refused. A job had to start a new table, without its history.

**The design.** A file already says how many columns it has, and columns are only added at the end. So the count tells which it lacks, and the reader makes nulls for those. No file is rewritten, and no format changes.
The catalog takes rows without the last nullable columns too, so a transaction of the old program still commits, and a job can go back.

| also considered | why not |
| --- | --- |
| Ids for columns, as in Iceberg | They would allow drops and renames too, but the files of 0.1.0 have none |
| A schema for each epoch | A query of `_changes` spans epochs, and needs one set of columns anyway |

`epoch` is the last column of `SELECT *`, so a driver that has described a statement once would take the new column for it. Such a statement fails, as in PostgreSQL.

**What is left.** Columns cannot be added to tables in PostgreSQL. No test adds one to a table whose files 0.1.0 wrote.
