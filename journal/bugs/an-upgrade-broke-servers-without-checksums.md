# An upgrade broke servers that take no checksum header

**Found by** an independent test of clients and connectors, at `2c403a07`, with a relay that refuses the header as one provider was reported to. No such server was tried.

**How it showed.** 0.3.0 could back up through the relay, and the next release could write nothing there.

**Cause.** Every upload had gained `x-amz-checksum-sha256`, because a bucket with Object Lock takes none without a checksum.

| considered | why not |
| --- | --- |
| A setting | The upgrade would still break until somebody found it |
| `Content-MD5`, which both kinds take | The library does not send it, and it would hash every byte a second time |
| Go by the error's code | Servers differ in their codes |
| **On the status 400 or 501, try once in the other form, and keep the one that worked** | |

The rule works both ways, so a client that has dropped the header takes it up again if the bucket gets a lock. No protection is lost, since the signature covers the same SHA-256.

**Cost.** With such a server, each process has its first upload refused once. An upload that gets the status 400 for another reason is sent twice.

**Test.** `uploads_go_on_in_the_form_that_the_server_takes` in `weir/src/s3/tests.rs`.
