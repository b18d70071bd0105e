# C15: one record stopped an example job for good

**How it showed.** A rejected record of 900 kB made a cell of over 4 MiB in every Nexmark job, and two bids overflowed the sum of q4.

**Cause.** The whole debug text of the event was written, and the sum had 64 bits.

**Fix.** The text is cut to 1,000 characters, and the sum has 128 bits.

**Test.** `a_rejected_record_of_any_size_fits_its_row` and `the_highest_prices_have_an_average` in `jobs/nexmark/tests/queries.rs`. Both failed before. Both first reproductions pass.

**Cost.** The state of q4 has another type.

**Attack.** Only read, for other sums and cells that one record could overflow. None was found.
