# C3: a user that root removed could still log in

**How it showed.** `sudo weir user remove` left the machines' copies of `users.toml` to root alone. The cluster's account could
not read them, kept the old users, and after a restart had none. `credentials renew` did the same to the keys.

**Cause.** `write_secret` replaced a file with one of the caller's own.

**Fix.** A replacement gets the owner and group of the old file, and the group's rights. A new file or holder's folder goes to the
owner of the folder above. If the owner cannot be kept, the command fails. Since root now hands copies to another account, it
refuses to copy a private file that is not that account's, such as the target of a link.

**Test.** `security/src/authority/tests.rs`:
`whoever_could_read_a_machines_files_still_can_after_another_account_has_changed_them`, seen to fail without the fix. Without root
it tests only the modes. The first reproduction now finds the bug gone.

**Cost.** None.

**Left.** Files that an older version gave to root need one `chown -R`.

**Attack.** Only read. Nothing new was found.
