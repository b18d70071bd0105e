# C16: a deep setting's name ended supervisors

**How it showed.** `weir set s3.a.a.a… 1` overflowed a supervisor's stack, and the command went on to the next machine.

**Cause.** Each part of a name is a level of recursion, and so is each part of a key in a value.

**Fix.** A name of more than eight parts is no setting. A value with more than eight braces is not read as a table.

**Test.** `cli/tests/operate/odd_input.rs`: `a_machine_outlives_a_deep_setting`, seen to fail with the old program. The first
reproduction now finds the bug gone.

**Cost.** None.

**Attack.** Lists 30,000 deep, a key of 9,000 parts in a value, and the deepest mix that is let through were refused, and the machine lived.
