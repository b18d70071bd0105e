# "Accepting a loss" left a job that could not restore

**How it showed.** A tester put last backup's folders on three machines of five, and followed the recipe in docs/guarantees.md. No answer was wrong, but the job never committed again.

**Cause.** The recipe kept the newest catalog. That named files whose three copies had all been on the lost disks.

**Fix.** The recipe now says to keep the older state in that case. The tester ran that on three and on five machines, and `weir verify` passed. No code was changed.
