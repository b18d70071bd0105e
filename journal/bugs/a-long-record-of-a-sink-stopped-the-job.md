# A sink's record over 16 MiB stopped a job in SQL

**How it showed.** A row of 1.5 million control characters is within a view's 4 MiB. As JSON, in both key and value, it has 18 MB. The sink could not pre-commit it, so no view got another epoch.

**Cause.** Rows were measured as the ledger stores them. Their records were made after the barrier, when it is too late to fail a row.

**Fix.** A sink measures each change before it is netted, and counts one that is too long as a failing row. Nobody can ask a sink for an error, so its view shows that, and the view's other sinks wait too.
The count belongs to the sink, so removing the sink also ends it. Views built on that view go on, since they have the row. Only a row of over 1.3 MB of text is made into JSON twice.

Dropping just that record was the rival. The topic would have been wrong, with nothing to say so.

**Test.** `a_row_that_is_too_long_for_its_sink_fails_its_view_until_it_is_corrected_or_the_sink_is_removed` failed before the fix.
