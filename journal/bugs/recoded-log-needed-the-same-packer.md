# Recoded log could be read only by a build that packs columns to the same size

It was found by reading.

**How it would show.** After an update of zstd, or a gain in `weir_packed::pack`, fetches of recoded log would get `KAFKA_STORAGE_ERROR`. No test would have shown it, since the stored sample has blocks, and no whole piece.

**Cause.** Decoding packs each column anew, with the code of the running build. It then demanded the very size that the piece once had.

**Fix.** That size now only limits the outcome, to four times as much. The stores' checksums guard the bytes, and the check before the original goes still compares every byte.

**Test.** `a_later_build_that_packs_columns_otherwise_reads_recoded_records`, in `log/tests/simulated/recoding.rs`, catches the old behaviour as the planted bug `log-demands-same-size`.
