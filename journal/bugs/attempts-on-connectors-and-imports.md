# Attempts to break the fixes to connectors and imports

Somebody who had not written them read each fix for other inputs of its kind, and tried the likeliest on real processes. Three gave way. The numbers are the rows of the list of bugs of 0.1.0.

| | tried | found |
| --- | --- | --- |
| 8 | Moving the stock job while it was behind on 3 million records. Moving billing when it had caught up. Two keyed tables and one `restate`, in the simulator | The first is refused with its offsets, and the second needs no option but `--new-input`. **The third was accepted: mended** |
| 9 | Two of three serving stores full, so that one serving and two drained ones had room | Nothing was acknowledged. A second after `weir drain --undo`, all was |
| 10 | Only separators, two headers, a header in UTF-16, 4 KiB of zeros | All refused |
| 11 | Four listings in a row with the status 200: no body, a page of HTML, one cut short, one truncated without a token | Each was tried again, nothing was written, and the status said that the bucket is newer |
| 13 | See below | The limit stays. The read-back costs billing and Nexmark nothing |
| 14 | Eleven credentials files, against Python's `configparser` | **With `#[other]` or `other]` for a heading, or a key twice, Weir signed with the later keys: mended** |
| 18 | In Apache Kafka 4, records of format 2, then gzip in formats 1 and 0, a plain one of format 0, and format 2 again, with two restarts | Held and rejected readings added up to 8, 9 and 10, as sent |
| 19 | `transaction_timeout` and `idle_session_timeout` of 1 s, set on the role, in PostgreSQL 17 | The epoch is published. The test passes with 17 too, but `install-test-tools` installs only the system's PostgreSQL |
| 20 | The prefix `a b+c/100%41#?=(x)*/中` | Used as given |
| 21 | Thirteen files, and the CSV reader by itself | **One misreading and four false causes: mended** |
| 22 | Self-signed with a `subjectAltName`, with only a common name, made as the message says, and with a P-521 key | The first two say what they lack, and the third connects. P-521, which `ring` lacks, gets only `HandshakeFailure` |
| 23 | Six racing requests, and a `zone` that is null, empty, blank or misspelt | All refused. `submit` is the only caller outside tests. A race gains nothing: what passes the check would also have passed had it been first |

## A restatement for another table (8)

Any restating operator upstream counted for a table. So billing's `restate` for `held` would have covered `bills` too. Nothing shows where a restatement's closure emits.

| option | |
| --- | --- |
| Run the restatements during the import, and see which tables get rows | A second pass over all state, and a table that is rightly empty would be refused |
| One call of `restate` for each table | Refuses a stream that a `tee` leads to two tables |
| One call for each of an operator's outputs that such tables rely on. **Chosen** | One closure that emits into two outputs must be split, or needs `--allow-empty-tables` |

`so_is_one_that_restates_for_only_one_of_two_tables` failed before. Left: two calls that both emit into the same output still count for two.

## What leaves no trace in a value's bytes (13)

- **Keeping in memory what would be read back** at each barrier does not close it, since a crash moves the barriers. After each change it does, but encodes the whole value for every record.
- **Refusing `skip`** is impossible, since serde tells no encoder of the field. It would also refuse billing, whose `Periods` skips a hint that no result depends on.
- **Comparing lists in order** would catch a sort, but stop any job whose type saves a hash set as a list. Reading twice does not tell those apart, if the hasher is fixed.
- **A stable rounding** shows only to `==`, which values need not have.

**Cost.** `WEIR_LOG=weir_state::encoding=debug` now shows each type's assurance. None is `Partial` in Nexmark's seven queries. In billing only `Periods` is, which crosses no exchange, and was read back at each save before too. So no instructions were counted.

## Credentials (14)

The library takes the later of two lines with one name, where Python refuses the file. The check for a second `[default]` now finds those too, and the test has the files that were misread.
Other differences pick no other profile: Weir takes an indented heading for a heading, inherits nothing from `[DEFAULT]`, and finds no keys if lines end in a carriage return alone.

## CSV (21)

| file | before | now |
| --- | --- | --- |
| `apple;1,50`, without a header | read as `apple;1` and `50` | refused: it needs a header. Billing's numbers were never misread so |
| Lines that end in `\r\r\n`, as Python's `csv` writes on Windows | "end in a carriage return alone" | read |
| Semicolons, and a quoted name with many commas in the header | "a row has 4 columns, and this has 1" | read |
| UTF-16 without a mark, with `\r\n` | "end in a carriage return alone" | "not UTF-8" |
| 9,000 rows that end in `\r`, and a final `\n` | "too many columns" | "end in a carriage return alone" |

Three tests in `csv.rs` failed before. Files with only carriage returns, or without a final line ending, already got their true cause.

## The tests that the fixes replaced

- The removed tests of tidying types were the only ones of the checksums in the tables of 0.1.0, and their replacement covered only notes. `what_the_first_release_saved_is_read_as_it_was_written_or_as_it_was_read_then_and_in_no_third_way` covers tables.
- `check_is_never_saved` did not show that nothing was committed. Now every row must come from the next program.
- One check is weaker, and stays so. A program that reads a value just as it was written cannot verify its note, so any eight bytes after a value in an archive or an export pass for one. A type that stops reading its last eight bytes is caught only by its shape.
- The replacements for D11, the added consents and the new wording for a short row are as strict as before.
- `a_job_with_a_type_that_would_not_come_back_is_refused` had begun to fail, since a `key_by` that is dropped no longer lays an exchange. It now lays one, and expects the same refusal.
