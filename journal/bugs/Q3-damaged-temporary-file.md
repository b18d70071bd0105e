# A damaged temporary file gave wrong bills

**Found by** an independent test with disk faults, which flipped 20 bits in the files of a large sort.

**Cause.** Queries spilled plain Arrow IPC, with no checksum.

**Fix.** Each batch has a CRC-32C. It stays in memory with the batch's place, so a write that was lost or went astray is noticed too. The query fails, and says to try another node.

**Elsewhere,** by reading: extents, journals, bookmarks, exports, programs and the file of `weir verify` have checksums, and DataFusion's own spilling is off.

**Cost.** One pass over spilled bytes each way, not measured.

**Test.** `a_damaged_temporary_file_fails_the_query`.
