# Through a partial cut, `57P03` came after up to 30 s

**Found by** the promise check, `lasting --seed 11001`. A new run showed it again: three statements failed after 26, 27 and 30 s, on a node that reached only its own store.

**A failed attempt.** We guessed that slow plans used the time up, and that a few rows then gave 10 s back. So that floor no longer made up for waits without rows,
and each read got only the patience that its statement had left. The scenario passed once, but a trace of the reads showed that this was luck:
all 31 reads that failed had begun with their full 20 s. The change was dropped.

**What the trace showed.** A statement's first read, of 111 bytes, got through after 9 to 18 s in seven cases. The floor of [D24](D24-late-error-for-unreachable-data.md) then gave it 10 s more.
If a later read is out of reach, that adds up to the times that were seen.

**Fix.** A read that has itself taken over 10 s earns no floor, and lowers the floor to what is left. Quick reads after it cost nothing, but only their bytes raise the floor again (`sql/source/patience.rs`).
The wait for a turn is not part of the read, so a statement behind its user's sound reads fares as before.

**Tests.** `a_few_bytes_that_get_through_very_late_do_not_put_off_the_error` has the traced case, in which 10 s were left and now 2 are. The two after it show what must still go on. The scenario was not run again.

**Cost.** After a read of 10 to 20 s, a statement has only the rest of its 20 s for another hiccup, until it has got about a megabyte.

**As designed.** A statement whose reads each arrive within 10 s is reaching its data, and goes on. If one then does not, the error comes 10 s after its last rows, however old the statement is.
