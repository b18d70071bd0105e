# A backup's place that had once been full stayed full, in silence

**Found by** the promise check's `places`, seed 8001. A burst of 120 MiB did not fit into a place with 60 MiB of room. The burst expired, and `weir backup --follow` still finished no pass in 120 s. It printed nothing all that time. The last point stayed whole.

**Causes.** A pass deleted only after its own point was durable, so the pieces of failed passes stayed, and left no room for the next point. And the reason for falling behind was a warning, which commands do not show.

**Fix.** The first pass of a session deletes the pieces whose extents are gone, and which the newest point does not need. The danger is a backup that was taken for dead, and then writes a newer point that needs them.
So a pass now announces its point to the catalog, which refuses if another backup has run since. Room is made only if the place has the last point that was announced.

**What is left.** No room is made if the write that failed was the point itself, or if a later backup went to another place. A place still needs room for two moments.
