//! Kafka's record batches, and a client that can be simulated.
