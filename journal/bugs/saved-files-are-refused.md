# Files as Windows and spreadsheets save them were refused for a false cause

**How it showed.** A byte-order mark made a meter "not an integer", a password wrong, and a certificate absent. So did a header in capitals or quotes.

**Cause.** Eleven places read text by themselves, and billing split its rows at commas.

**Fix.** `weir_runtime::text` is the one way to read a file that a person may have saved. It is one call of `encoding_rs_io`, which drops a mark and decodes UTF-16. Imports, lists of meters, passwords, certificates, keys, users, S3's credentials and the TOML files use it.
`weir::import::Csv` splits lines with `csv-core`, and finds columns by a header. Billing's history and the list of meters use that.

The `csv` crate would allow fields that span lines. But it cannot say whether the last line was ended, which is the only sign of a file that was cut short, so `read_lines` still finds the lines.

**Tests.** `files_are_imported_as_spreadsheets_and_windows_save_them` and `a_password_and_certificates_may_be_saved_as_windows_saves_them` failed before. `csv.rs` has the cases that are refused.

**Variants.** Of 62 machine-made variants of a history and 43 of lists of meters, 45 gave the same state, and none was misread. One list lost the id that had been blanked on purpose. The others were refused with their line and cause:
fields that are no numbers, titles above the header, and empty files. Three ordinary forms are among those: `1.7E+01`, lines that end in a carriage return alone, and a history whose last line has no ending.

**Cost.** Each thread now splits every row, where it read only the meter of a row that was not its own. That was not measured.

**A trap.** `encoding_rs` after 0.8.35 turns on features of `simdutf8`, which Parquet uses too, so changing its version rebuilds DataFusion.
