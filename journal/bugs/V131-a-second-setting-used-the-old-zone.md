# V131: a second `set_config` was computed in the old time zone

**Found by** an independent test of the fix for [V11](V11-set-config-was-dropped.md).

**How it showed.** `SELECT set_config('TimeZone', 'Asia/Tokyo', true), set_config('my.day', …::date::text, true)` stored 15 January where PostgreSQL stores the 16th.

**Cause.** A statement that gives nothing but calls of `set_config` was exempt from V11's refusal, as if all its arguments came before all its calls.

**Fix.** The exemption ends if anything is computed after a call that could change the zone or the epoch. A user's own settings, such as `my.day`, cannot.

**Test.** `a_second_setting_is_not_computed_in_the_zone_that_the_first_has_replaced`, which failed before.

An independent test of the fix got past it with a column's cast to text, and with a call in `WITH`. Both are refused now.
