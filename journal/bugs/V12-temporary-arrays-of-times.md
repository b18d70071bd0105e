# An array of times stopped matching in a temporary table

**Found by** an independent test of clients and connectors, in a session outside UTC.

**Cause.** A temporary table keeps its rows as the client would get them, so times are in the session's zone. Arrays are compared by the texts of their elements.

**Fix.** Reading such rows back writes those times in UTC.

**Test.** `an_array_of_times_is_the_same_in_a_temporary_table_whatever_the_zone`, against PostgreSQL.
