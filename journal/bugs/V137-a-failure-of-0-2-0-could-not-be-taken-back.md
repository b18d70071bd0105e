# V137: a row that had failed a view under 0.2.0 could not be corrected

**Found by** an independent test of upgrades of Weir.

**Cause.** The fix for [Q12](Q12-one-reading-broke-every-explanation.md) let `json ->> text` pass an object with `\u0000` in another key. A view takes a failure back by failing on the row again, which it no longer did.

**Fix.** Views keep the kernel of 0.2.0, which fails as PostgreSQL's does. Only queries of the ledger have the lenient one.

**Test.** `a_key_that_is_no_text_fails_its_object_as_in_postgresql`.
