# A prefix with `ä` or `~` was percent-encoded in the bucket

**How it showed.** With `prefix = "zähler/~billing"`, objects lay under `z%C3%A4hler/%7Ebilling`. A backup or a policy that went by the prefix found nothing.

**Cause.** `object_store` encodes text that it turns into a path with `From`, and takes it as it is with `parse`.

**Options** for what 0.1.0 has stored.

| | |
| --- | --- |
| Write to the new name, and read, list and delete under both | Doubles the listings for good. And a policy that allows only one of the names would refuse the other, which must not be taken for an empty folder |
| Look once which name has the cluster's folder | The same refusal, and a copy under the other name would change the answer |
| The conversion of the old catalog rewrites the setting to the name that the bucket has. **Chosen** | No code for it in the client, and `weir set` shows where the objects are |

To get the plain name, move the folder as to any other prefix. An old `cluster.toml` differs from the cluster's setting until it is edited, and changes nothing.
A new prefix with a control character, or with a part that is empty, `.` or `..`, is refused.

**Tests.** `a_prefix_is_used_as_it_is_given` failed before. The stored cluster `bucket` of 0.1.0 has the prefix `zähler`.
