# `weir set s3` accepted a copy with an object that was cut short

**How it showed.** A tester copied a bucket's folder, and left one object with only its first half, as an interrupted copy does. The move was accepted (P87).
The job stopped at the first late reading that needed those bytes. By then the old bucket might have been deleted.

**Cause.** The check read the first byte of each object, since a checkpoint did not say how long they are.

**Fix.** A checkpoint now lists each extent with the end of what it needs there, and every check of objects reads that last byte.

**Test.** `a_copy_of_the_bucket_must_have_its_objects_to_their_ends` in `cli/tests/operate/settings.rs`.

**Cost.** The checkpoint has format 10, and the workers' protocol is `WEN8`. A manifest has a few bytes more for each extent.

**Left.** Damage in the middle of an object is found when it is read, as in any bucket. Wrong bytes are never used.

**Attack.** The test failed on the old program. Under load and kills, a tester cut every object of a copy by one byte, and mended only those that `weir set s3` named. With the old bucket deleted, both savepoints exported, and the tables matched a model.
