//! The input log, a broker that speaks the Kafka protocol.
