# Flink's spellings were only approximated

**Found by** an independent test of jobs in SQL, at `2c403a07`.

**How it showed.** All three gave wrong answers with no error.

- `regexp_extract(url, 'id=(.*?)&', 1)` gave `7&ref=mail` for `7`.
- `convert_tz(t, 'UTC', 'GMT+08:00')` was 16 hours off, and `CET` had no summer time.
- `GROUP BY TUMBLE(t, …)` made a window of the rows without a time.

**Cause.** Each was a rewrite to the nearest thing in PostgreSQL, and was tested against PostgreSQL. The translation of patterns dropped a lazy `?`, since PostgreSQL's functions refuse to extract with one. `timezone()` reads offsets with POSIX's sign. The test of `GROUP BY TUMBLE` expected the `NULL` window, and now expects none, as the manual does.

**Fix.**

- Patterns have a Java syntax beside PostgreSQL's. Going through Java's rules found three more differences: `.` matches no line break, `$` matches before a last one, and `[[:digit:]]` and `&&` mean something else in a class. The last two are refused. An independent test with `java.util.regex` then found two more, which are refused too: Java ends the repeat of a group that can be empty with an empty round, and it has no `\y`, `\m` or `\M`.
- `java_zone` turns Java's id into a name that `timezone()` reads rightly. A constant is turned while planning. Java takes an id that it does not know for UTC, and Weir refuses it.
- The binder notes each `TUMBLE(…)` among a grouping's keys, and leaves out the rows without a time.

| considered | why not |
| --- | --- |
| Correct the kernel `regexp_extract` | A running view would delete another row than it had inserted |
| Refuse lazy repeats, offsets and abbreviations | They are plain use, and Flink's own manual gives `GMT-08:00` and `PST` |
| Give every call the new kernel | Every such view would need cluster version 4 and get a new id |
| **A new kernel only where the two syntaxes translate differently** | |

The `regex` crate has no lookahead, so `$` is its end of any line if the text ends with a line break, and its end of the text otherwise. The first is exact for a text of one line, and other such texts are refused.

**Cost.** Plans with `java_regexp_extract` or `java_zone` have format 3, and need cluster version 4. A job whose `convert_tz` has a constant such as `'+08:00'` must correct that in its next upgrade. Running views keep their plans until their statements change.

**What is left.** The other rewrites were compared with Flink's definitions from memory, and no Flink was run. `regexp` takes PostgreSQL's patterns, as the manual says. `split_index` with an empty separator does not split at spaces, and `unix_timestamp` honours an offset in its text.

**Tests.** `patterns_mean_what_they_do_in_java`, `zones_mean_what_they_do_in_java` and `each_spelling_means_what_postgresql_says` in `views/tests/views/spelling.rs`.
