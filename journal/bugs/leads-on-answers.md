# Leads on answers

Independent tests of SQL had no time for these. Each was tried on real processes beside PostgreSQL 15, unless it says otherwise.

| lead | what was found | outcome |
| --- | --- | --- |
| A `jsonb` of 201 levels is stored and cannot be read | A source rejects one. But `\|\|` wraps an object of 200 levels in an array, and reading the view cast its text again | Fixed: what Weir wrote is not checked again. Test: `a_dump_of_views_with_a_null_group_and_deep_json_loads_into_postgresql` |
| A binary `FETCH` of `regclass` fails | A cursor holds its rows as text, which has the name, and the binary form is the number. Its relatives, their arrays and `int2vector` are written in the same way | Fixed: such a cursor notes the names' numbers when it is declared, since `search_path` may change later. That costs it one more query for each such type. Test: `a_cursor_gives_the_catalogs_types_in_binary` |
| Times in `America/Havana` differ | Of two times a day from 1970 to 2052, only those from November 2026 to March 2027 differ. Weir has the IANA rules 2026f, and that PostgreSQL had 2025b. Python reads the same difference from the two files. Sixteen expressions agree at each half hour of 2020 | No bug |
| One nested `LATERAL` on tiny tables took 41 s | The query was not kept. Three levels over tables of 10 rows took 0.6 s, and were right. Each distinct outer row is planned anew, at about 0.5 ms, and levels multiply | Not reproduced. The manual says that it is slow |
| K24 | Only read. Three accepted forms and the descriptions of some types differ, but no value does. [A38](A38-postgres-views-and-times.md) shows why `-infinity` stays | Stays, as documented |
| K42 | The text was only read: since [S6](S6-records-that-grow.md), a batch is computed in pieces of 8 MiB, so its text cannot reach 2 GiB there. Over 2^63 copies of a row still overflow a join's weight, which stops the job | The copies are open, and no fix was tried: weights are 64 bits in every operator's stored state. `checks/known/too-many-copies-of-a-row-stop-a-job.py` shows it |
