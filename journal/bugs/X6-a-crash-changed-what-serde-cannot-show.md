# X6: a crash changed what serde cannot show

**How it showed.** [T4](T4-skipped-fields.md), [V35](V35-types-that-still-change.md) and [V190](V190-a-refund-of-zero-stopped-a-job.md) left five expected failures: a skipped number in padding, a skipped field of a transparent struct, a date that is rounded in another form, the scope of a bare `SocketAddrV6`, and the sign of a decimal's zero.

**Cause.** Serde shows a format only the calls that a type makes.

**Fix.** [A derive of Weir's own](../derive.md), which has the options and the cost.

| was | is | test |
| --- | --- | --- |
| a skipped field | refused at compile time, until it is saved or declared a cache | `a_field_that_serde_skips_is_refused_wherever_it_lies` in `derive`, and the examples of `Data` that must not compile |
| rounding | not run at all, or each real value is compared with `==` | `so_is_a_date_that_is_kept_in_another_form_and_rounded` in `state/src/data/tests.rs` |
| flow and scope | saved | `a_socket_address_keeps_its_scope_and_its_flow` |
| -0 | read with its sign | `a_decimal_prints_alike_after_a_crash` in `testing` |

Reading chrono's code showed two more of the kind: its text drops the seconds of an offset, and a leap second that is not the last of its minute. Both come back now.

**Left.** A part of a foreign type that both its `==` and its serde code leave out. And a field that the job declares a cache, though a result depends on it.
