# The certificates of PostgreSQL's manual were refused with a name from inside rustls

**How it showed.** `Other(OtherError(CaUsedAsEndEntity))` for the self-signed one, and `UnsupportedCertVersion` for the one that a root signs. `psql` accepts both.

**Options.** Accepting them means verifying version 1 certificates and common names by hand, since rustls does neither, and a mistake there lets anybody pose as the database. So they are still refused.

**Fix.** `Tls::load`, which serves PostgreSQL, Apache Kafka and the clients, wraps rustls's verifier. It changes no verdict. For an authority's certificate, version 1, or no `subjectAltName`, it says which it is and what to add. `docs/postgres.md` has a command that makes a sound one.

**Test.** `a_certificate_that_only_openssl_accepts_is_refused_with_what_it_lacks` makes all three, and the sound one, for a real server. It failed before.
