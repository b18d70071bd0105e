# A copy of a cluster of 0.1.0 passed for the original

**Found by** an independent test of the operator's tools.

**How it showed.** The upgrade from 0.1.0 was rehearsed on a copy of the folders. The copy served, and swept the original's checkpoint out of the bucket.

**Cause.** A cluster counted as a copy only if other folders were on record, and 0.1.0 recorded none.

**Fix.** A cluster that has run, and has no folder on record, is closed as a copy until `weir reincarnate`. The leader first notes a folder that no voter has (`Catalog::unknown_folders`), and the old rule does the rest.

| option | why not |
| --- | --- |
| Close it in the conversion, or in `note_folders` | A journal that 0.2.0 has begun to convert is replayed, and the commands that it had applied would be held back |
| Serve, but delete nothing | It would still acknowledge records on the original's ports, and take its database |
| Compare files' times of birth and of change | That shows `cp -a`, but no original can be proved so |

**Wrong guess.** "Has run" was first "is founded". But a new cluster is founded while its stores still vouch, before any folder is noted, so every new cluster was closed. It now means a generation, a topic or an object.

Its test once found `weir up` calling the cluster closed just before `--nothing-lost` took effect. That command now looks for two more seconds.

**Cost.** The upgrade from 0.1.0 has one more step. That from 0.2.0 has none.

**Test.** `a_copy_of_a_cluster_of_any_release_is_closed_and_leaves_its_bucket_alone`, in `cli/tests/released.rs`. The stored clusters of 0.1.0 are unpacked copies, so their tests now give the operator's word, as those of 0.2.0 did.
