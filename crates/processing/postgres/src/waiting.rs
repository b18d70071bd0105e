//! What a monitor is told of the job's unfinished transactions.

use std::time::Duration;

use anyhow::Result;
use weir_engine::connections::Postgres;
use weir_runtime::Host;
use weir_runtime::rpc::Realm;

use crate::names::Owner;
use crate::session::{Server, Session};

/// How many transactions of the cluster `realm` are durable and not yet visible, and the age of the oldest.
pub async fn survey_waiting(host: &Host, realm: Realm, connection: &Postgres) -> Result<(usize, Duration)> {
    let owner = Owner::new(realm, &connection.schema);
    // Whoever asks gives up soon, and its sessions must not pile up behind a lock.
    let survey = format!(
        "SET lock_timeout = '500ms';
        SELECT count(*), greatest(extract(epoch FROM clock_timestamp() - min(since)), 0) FROM (
            SELECT DISTINCT ON (name) since FROM (
                SELECT concat_ws(':', '{owner}', generation, epoch, writer), written_at FROM receipts
                UNION ALL SELECT gid, prepared FROM pg_prepared_xacts
                WHERE database = current_database() AND starts_with(gid, '{owner}:')
                    AND has_table_privilege(owner, 'receipts', 'INSERT')
            ) AS found (name, since)
        ) AS waiting"
    );
    let server = Server { host: host.clone(), connection: connection.clone() };
    let row = server.call("weir:survey", async |session: &Session| session.run(&survey).await).await?.remove(0);
    Ok((row[0].parse()?, Duration::try_from_secs_f64(row[1].parse()?)?))
}
