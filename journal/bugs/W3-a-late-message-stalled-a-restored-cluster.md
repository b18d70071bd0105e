# W3: one late message of the original kept a restored cluster from starting

**Found by** seed 28 of the story `backups`, once other changes had moved its schedule.

**How it showed.** A final backup was restored onto the original's addresses. All five voters were superseded within 20 ms, and none ever led. Nothing was lost.

**Cause.** The simulator repeats old messages on new connections. One from a voter of the original had a position from before the backup, which is part of the restored history, so it was heard.
By reading, its stamp counted starts that the restored voters knew nothing of, so each took its own disk for an old one and waited for the others. The seed passes once such messages are ignored.

**Fix.** While a catalog is just as the restore wrote it, its voter ignores any other whose position is from an earlier incarnation. To ignore a message is always safe, and no voter of the same restore has such a position.

**Left.** Such a message is heard again once the first leader has begun a timeline, since an old disk may rightly return then. What it does there was not tried.
