# PostgreSQL 17's `transaction_timeout` blocked a decided epoch

**How it showed.** With a limit of 2 s, an epoch that took 3 s to publish was tried for ever.

**Fix.** The first statement of each connection turns off `transaction_timeout` and `idle_session_timeout`, if `pg_settings` has them. They cannot be options of the login like the others, since a server refuses an option that it does not know.

**Test.** `no_timeout_of_the_server_ends_the_publishing_of_an_epoch` sets every such timeout that the server has. It failed before on PostgreSQL 17 or later, which `WEIR_TEST_PGBIN` chooses. With 15 it checks the other three.
