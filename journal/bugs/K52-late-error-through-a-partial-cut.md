# Through a partial cut, `57P03` comes after up to 30 s (open)

**Found by** the promise check, `lasting --seed 11001`. A new run showed it again: three statements failed after 26, 27 and 30 s, on a node that reached only its own store.

**A failed attempt.** We guessed that slow plans used the time up, and that a few rows then gave 10 s back. So that floor no longer made up for waits without rows,
and each read got only the patience that its statement had left. The scenario passed once, but a trace of the reads showed that this was luck:
all 31 reads that failed had begun with their full 20 s. The change was dropped.

**What the trace showed.** A statement's first read, of 111 bytes, got through after 9 to 18 s in seven cases. The floor of [D24](D24-late-error-for-unreachable-data.md) then gave it 10 s more.
If a later read is out of reach, that adds up to the times that were seen.

**Left to try.** Give no floor for a read that has itself taken over 10 s, nor for the quick ones after it. That must not fail a statement that only waits behind its user's sound reads.
