# D18: a lone voter with a slow disk stepped down at every write

**How it showed.** With 3.5 s for each write, a single machine could be neither read nor written.

**Cause.** A leader whose write takes over 3 s made way for another, though there was none. Behind that lay a second limit: clients gave a command 3 s, so they never heard its reply.

**Fix.** A lone voter does not step down, and its clients' patience grows to 20 s.

**Test.** `a_lone_voter_whose_disk_is_slow_goes_on_leading` in `meta/tests/stories.rs` failed without the fix, and with only its first half (then with a disk that was twice as slow). The first reproduction now says `gone`.

**Cost.** After a long cut, a client of a lone voter may take 20 s to try a new connection.

**Attack.** Only read.
