# T8: `weir lookup` denied a key that it had

**Found by** an independent test of state's types.

**How it showed.** A UUID in capitals "has nothing", though its state was 3.

**Cause.** The typed text was parsed only to find the token. It was then compared with each saved key's JSON.

**Fix.** The parsed key, or its first part, is compared with each saved key by `==`. Writing the parsed key as JSON again would mend UUIDs, but not 1.50.

**Cost.** None.

**Test.** `a_put_that_follows_no_read_replaces_another_spellings_value_and_any_spelling_is_looked_up` in `testing/tests/upgrades/everyday.rs`.
