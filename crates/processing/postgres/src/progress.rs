//! How far a database has got, which shows whether a cluster is behind it.

use anyhow::Result;
use weir_engine::connections::Postgres;
use weir_ledger::Epoch;
use weir_runtime::Host;
use weir_runtime::rpc::Realm;

use crate::names::Owner;
use crate::session::{Server, Session};
use crate::setup;

/// The last epoch that was decided, given the row of `job`. Its head also moves when epochs are skipped.
pub(crate) const LAST_EPOCH: &str =
    "CASE WHEN is_decided THEN head + 1 ELSE (SELECT coalesce(max(epoch), 0) FROM epochs) END";

/// The last epoch that the cluster `realm` is known there to have decided, if it has ever written there.
pub async fn last_epoch(host: &Host, realm: Realm, connection: &Postgres) -> Result<Option<Epoch>> {
    let server = Server { host: host.clone(), connection: connection.clone() };
    last_epoch_at(&server, &Owner::new(realm, &connection.schema)).await
}

pub(crate) async fn last_epoch_at(server: &Server, owner: &Owner) -> Result<Option<Epoch>> {
    Ok(ask_number(server, &format!("SELECT {LAST_EPOCH} FROM job WHERE owner = '{owner}'")).await?.map(Epoch))
}

/// What a `query` of the sink's own tables gives, if those exist and it gives a row.
pub(crate) async fn ask_number(server: &Server, query: &str) -> Result<Option<u64>> {
    let ask = async |session: &Session| {
        if !setup::is_claimed(session, &server.connection.schema).await? {
            return Ok(None);
        }
        Ok(session.run(query).await?.pop().map(|row| row[0].parse()).transpose()?)
    };
    server.call("weir:check", ask).await
}
