# Retention and searches believed a page of the index that had been cut

**Found by** an independent test of the log. With no fault, `retention.bytes` of 20 MiB deleted 6 of 18 MB. It also read in the code that a search by time could find nothing.

**Cause.** A recoding or a copy to segments ends in the middle of a page, and the catalog, which cannot read pages, keeps an entry for the rest. Two of its fields are then not facts.

| field of the rest | was | who believed it |
| --- | --- | --- |
| `bytes` | guessed from the number of records | `retention.bytes`, which counted large records twice |
| `max_timestamp` | that of the whole page | a search, which went into the page, found nothing, and answered "none". That takes the earlier part to be gone, by retention or `DeleteRecords` |

Its level, span and offsets are exact. Room for input, compaction's ratio and the size of a fetch also use the guess, but delete and answer nothing by it.

**Options for the size,** weighed by reasoning.

| option | why not |
| --- | --- |
| the broker says how many bytes it took out | wrong if retention had already moved into the page |
| the broker reads the rest, and says its size | a flush can fold that entry into a higher page before the command arrives. Guesses that 0.2.0 stored would stay |
| never cut: always go on to the end of a page | the same race |
| **a page that may be cut counts for nothing** | chosen. The promise is "at least this much" |

**Fix.** The catalog notes where steps ended, and `start_for_keeping` leaves pages at those offsets out of its sum. A search that finds nothing in a page goes on after it. A batch that a search cannot read is now an error, and is no longer passed over.

**Cost.** A partition may keep one page more than its limit, until the next recoding. The rule changes what a tick does, so it begins with cluster version 2.

**Tests.** `cut_pages::` in the log compares both with a plain list of records. The first draft of the search's test passed without the fix: while the earlier part is still there, the search ends in that.
