//! SQL over the ledger, through the PostgreSQL protocol.
