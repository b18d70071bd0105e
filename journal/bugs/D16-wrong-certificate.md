# D16: running machines took up a wrong certificate

**How it showed.** Certificates for another host were copied over the machines'. They took them up, and lost the quorum.

**Cause.** Only a start checked the host. A renewal was checked only against the authority in its own folder.

**Fix.** A renewal must be for the host that was checked at the start, and from the authority that was trusted until then. Workers
and coordinators now check their host too.

**Test.** `security/src/authority/tests.rs`: `a_running_process_takes_up_no_certificate_for_another_host_or_cluster`, seen to fail
without the fix. The first reproduction now finds the bug gone.

**Cost.** None. A new authority or host needed a restart before, too.

**Then.** A process that has to start again with the wrong files does not start, and only the logs told of them beforehand. Now the status does, and a rolling
restart waits. `the_status_warns_of_credentials_that_no_process_could_start_with` in `cli/tests/operate/restarts.rs` was seen to fail with the old program.

**Attack.** Only read. Nothing was found.
