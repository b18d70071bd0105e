# Files were refused for a false cause

**Found by** an independent test of the operator's tools.

**How it showed.** A hosts file with a byte-order mark, and gzip or Parquet in an import, were refused in words that did not name the cause.

**Cause.** The manual pastes the hosts file into `--hosts`, so it never passed the reader of text files. That reader knew no other kinds of file.

**Fix.** `--hosts` drops the mark, white space and blank entries. The one reader of text names gzip, zstd, xz, bzip2, ZIP and Parquet by their first bytes, for every file that a user writes.

**Test.** `hosts_may_come_from_a_file_of_windows_and_a_file_that_is_no_text_is_called_what_it_is`.

**Other spellings** of a hosts file and of a file of connections were tried too, 28 in all. None was misread. A hosts file whose lines end in a carriage return alone is refused as one bad host.
