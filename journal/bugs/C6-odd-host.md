# C6: one odd host ended every machine

**How it showed.** After `weir add --host ::1`, or `127.0.0.777`, each scrape of `/metrics` ended the machine that was asked.

**Cause.** Such a host made no URL, which caused a panic. Requests do their work on the supervisor's thread, so any panic there
ended the machine.

**Fix.** A URL that cannot be made is an error, IPv6 addresses get their brackets, and a name that no URL can hold is refused. And
a request's panic now fails that request alone (`console/src/bridge.rs`).

**Test.** `cli/tests/operate/odd_input.rs`: `a_machine_outlives_odd_hosts_and_names`, seen to fail with the old program.
`a_panic_fails_its_request_and_nothing_else` in `bridge.rs` tests the new guard by itself. The first reproduction now finds the
bug gone.

**Cost.** A host that no URL can hold is refused.

**Attack.** Only read. Nothing was found.
