//! What things are called on the server, and how values are written in SQL.

use std::fmt;

use ring::digest::{SHA256, digest};
use weir_engine::Transaction;
use weir_ledger::{Epoch, Generation};
use weir_runtime::rpc::Realm;

/// Marks the transactions and sessions of one cluster in one schema. It gives away nothing of the cluster's id.
#[derive(Clone)]
pub(crate) struct Owner(String);

impl Owner {
    pub fn new(realm: Realm, schema: &str) -> Owner {
        let hash = digest(&SHA256, format!("{}:{schema}", realm.mark()).as_bytes());
        Owner(hash.as_ref()[..8].iter().fold("weir:".to_owned(), |name, byte| format!("{name}{byte:02x}")))
    }

    pub fn transaction(&self, Transaction { generation, epoch, writer }: Transaction) -> String {
        format!("{self}:{}:{}:{writer}", generation.0, epoch.0)
    }

    /// The transaction that has this `name`, if it is one of this owner's.
    pub fn transaction_called(&self, name: &str) -> Option<Transaction> {
        let mut numbers = name.strip_prefix(&format!("{self}:"))?.split(':');
        let (generation, epoch) = (Generation(numbers.next()?.parse().ok()?), Epoch(numbers.next()?.parse().ok()?));
        Some(Transaction { generation, epoch, writer: numbers.next()?.parse().ok()? })
    }

    /// The `application_name` of a worker's session.
    pub fn writer(&self, generation: Generation) -> String {
        format!("{self}:{}:worker", generation.0)
    }

    pub fn coordinator(&self) -> String {
        format!("{self}:coordinator")
    }

    /// A condition: `column` names one of this owner's writers from before `generation`.
    pub fn older_than(&self, column: &str, generation: Generation) -> String {
        format!("substring({column} FROM '^{self}:([0-9]+):')::numeric < {}", generation.0)
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.0)
    }
}

/// The schema that holds the tables behind the views in `schema`.
pub(crate) fn private_schema(schema: &str) -> String {
    format!("{schema}_weir")
}

/// A string literal that means the same under any setting of the server.
pub(crate) fn quote(text: &str) -> String {
    format!("E'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

pub(crate) fn array(kind: &str, items: impl Iterator<Item = impl fmt::Display>) -> String {
    format!("ARRAY[{}]::{kind}[]", list(items))
}

pub(crate) fn list(items: impl Iterator<Item = impl fmt::Display>) -> String {
    items.map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
