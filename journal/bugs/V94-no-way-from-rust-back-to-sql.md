# There was no way from a job in Rust back to one in SQL

**Found by** reading the code for [V49](V49-a-follower-missed-a-change-of-language.md).

**How it showed.** "A job in Rust has read the topic 'events'. Use a new cluster", though only the job in SQL had read it.

**Cause.** A source reads its topic again if the job's own state says that it has been read. A job in Rust drops that state, and the engine keeps the offsets. The refusal kept views from beginning in the middle.

**Fix.** The engine tells a source whether it is resumed (the note `resumption of TOPIC`). So views get the whole past, whichever job has read it. At cluster version 1 a worker of 0.2.0 would not know that, so the refusal stays, and names `weir raise-version`.

The refusal had hidden two faults, which were seen in the code and closed with it:

- Rounds are counted anew, so an old replay's position could pass for the new one's. A new source now ignores it.
- A sink has forgotten what it wrote, and would delete none of that. After a job in Rust, a topic with records is refused without `--drop 'earlier records of TOPIC'`.

**Tests.** `sqljob/tests/languages.rs`. Both were seen to fail, with the old refusal.
