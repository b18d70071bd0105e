# S3's credentials file was read otherwise than Amazon's tools read it

**How it showed.** With a byte-order mark before `[other]`, that heading was not seen, and Weir signed with the other profile's keys. A comment after `[default]` hid the profile, and a key nested under `s3 =` won over the real one.

**Options.**

| | |
| --- | --- |
| `aws-config`, or its parser in `aws-runtime` | Amazon's own, but every job's program would build the SDK's runtime and signer to read three lines. The parser's crate says that it is not for direct use |
| `rust-ini` | Its dialect has quotes and escapes, and no continuation lines by default |
| `configparser`. **Chosen** | It follows Python's module of that name, with which Amazon's command line reads the file, and has no dependencies |

**Fix.** Headings are case-sensitive and names are not, indented lines continue a value, and only whole lines are comments. What would make Amazon's tools sign as somebody else, or is ambiguous, is refused: a `role_arn`, or keys both under `[default]` and under no heading.
`AWS_PROFILE` is not followed, since an operator's shell and the machines would then sign differently.

Compared with `botocore`'s parser on eleven files, the library differed where it matters in one way: it joins a second `[default]`, or a `[ default ]`, to the first. That is now refused too.

**Undone.** For one commit, a cluster with neither a file nor keys was refused, where it had asked for the machine's role. The guide promises that role, so it is back. No test takes that path.

**Test.** `a_credentials_file_gives_the_keys_of_its_default_profile_and_no_others` failed before.
