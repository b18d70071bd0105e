# K73: tests of real processes now and then found a port taken

**Found by** the test suite, rarely. Two earlier fixes had no test. These causes are from reading, and the failure itself was not reproduced.

| cause | fix | test |
| --- | --- | --- |
| A claim lapses while its folder is moved, and `weir up` [claims again](a-moved-cluster-lost-its-ports.md) only what nobody has taken meanwhile | A new cluster takes the ports that were claimed longest ago, or never | `the_ports_of_a_cluster_that_has_just_moved_are_the_last_to_be_given_away` |
| The tests' PostgreSQL, S3 and Kafka had ports that the kernel was free to give away, until they listened and whenever they were down | The test keeps a socket bound there | `a_reserved_port_is_given_to_nobody_else_while_its_server_is_down` |

[V111](V111-a-new-machine-got-a-removed-ones-ports.md) was a third clash of ports, with another message.
