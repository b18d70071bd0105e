# C11: a long key left a decided epoch that PostgreSQL could not publish

**How it showed.** A key of a million NULs ran the server out of memory at every try.

**Cause.** The SP-GiST index on a text key takes memory by the square of its length.

**Fix.** Keys of up to 2,000 bytes have a B-tree, and longer ones a hash index. The view joins the two parts, so that a lookup uses both. A hash index alone would be slow for a first column with few values.

**Test.** `crates/testing/tests/sinks/postgres/views.rs`, `the_longest_key_is_published_in_little_memory_and_found_by_an_index`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** For a table whose key begins with text, a query that is no lookup may scan the table twice.

**Attack.** A key of 3,000 bytes is in the test under [A36](A36-edited-copy.md). The rest was only read. Nothing was found.
