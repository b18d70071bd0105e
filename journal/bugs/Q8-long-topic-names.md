# A topic's long name read another topic

**Found by** an independent test of SQL clients, with a name that Kafka Streams makes. `pg_dump` failed, and a query gave the records of the topic with the first 63 characters as its name.

**Cause.** The binder cut every name as PostgreSQL does, while the catalog listed whole ones.

**Fix.** The binder hands a relation's name on whole. The catalog lists a long one as 46 characters, a tilde and a hash, and maps a whole name to that before it looks. No topic has a tilde, so the two kinds cannot meet.
Listing whole names was rejected: a dump of two such topics would not load into PostgreSQL.

**Left.** A cast of the whole name to `regclass` still cuts it. That gives no records, and all topics have the same columns.

**Test.** `topics_whose_names_begin_with_the_same_63_characters_are_told_apart`.
