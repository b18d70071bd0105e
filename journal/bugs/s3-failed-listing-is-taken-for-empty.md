# A listing that failed under the status 200 was taken for an empty folder

**How it showed.** A cluster from a backup got `200` and `<Error>` for its listing, saw no newer objects, and committed.

**Cause.** `object_store` reads any XML as a listing whose fields all have defaults. It also ignores `IsTruncated`, so a page without a continuation token ends the listing, and it does not look at the body of an upload's answer.

**Options.** Listing a known object as a canary would need one to exist, and would miss a page that is cut short. A client of our own for listings would repeat the signing. So the library gets an HTTP client that looks at each answer first (`weir/src/s3/answers.rs`).

**Fix.** Under a status of success, a body whose root is `Error` becomes a failure with its code, for listings, uploads and deletions. A listing must be one well-formed `ListBucketResult` without an `Error`, and if it is truncated it must say where to go on.
`IsTruncated` may be absent, and `KeyCount` is not compared: requiring them would refuse servers that work.

**Tests.** `only_a_whole_listing_is_a_listing` and `an_upload_or_a_deletion_that_fails_under_the_status_200_has_failed` failed before.
