//! Output that waits in a cluster's stores on its way to PostgreSQL, since its epoch has more than fits in memory.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use weir::connections::Postgres;
use weir::{Commit, Epoch, Generation, Offsets, Settings, Sink, Transaction};
use weir_cluster::{LocalCluster, Role};
use weir_ledger::{ColumnType, RowBuffer, Store, TableSchema};
use weir_meta::{Identity, Meta};
use weir_postgres::PostgresSink;
use weir_servers::postgres::Server;

use crate::command::WEIR;
use crate::operate::http::one_machine;

#[test]
fn parked_rows_reach_postgres_once_and_in_order_with_or_without_room_to_prepare() {
    let (server, cluster) =
        (Server::start("max_prepared_transactions = 2"), LocalCluster::temporary(WEIR, &one_machine(false)).unwrap());
    let (host, database, schema, user) = ("127.0.0.1".into(), "weir".into(), "public".into(), "weir".into());
    let connection =
        Postgres { host, port: server.port, database, schema, user, password_file: None, tls: None, clear_text: false };
    let tables = [
        TableSchema::new("latest").key("number", ColumnType::BigInt).column("part", ColumnType::BigInt),
        TableSchema::new("every").column("number", ColumnType::BigInt).column("part", ColumnType::BigInt),
    ];
    weir_runtime::real::run(cluster.dir(), async |host| {
        let config = cluster.config();
        let meta = Meta::join(&host, Identity::tool(config.id, config.addresses(Role::Meta))).await;
        let (store, buffers) = (Store::new(host.clone(), meta.clone()), tables.map(RowBuffer::new));
        let (buffers, settings) =
            (Rc::new(RefCell::new(buffers.into())), Settings { workers: 1, ..Settings::default() });
        let sink = PostgresSink::new(&host, meta.realm(), &connection, &settings, Rc::clone(&buffers), || {
            Box::pin(async { Duration::ZERO })
        })
        .parking_in(&store);
        sink.fence(Generation(1)).await.unwrap();
        for epoch in [1, 2] {
            for part in 0..4 {
                sink.make_room().unwrap().await;
                assert_eq!(sink.buffered_bytes(), 0);
                for rows in buffers.borrow_mut().iter_mut() {
                    (part..5).for_each(|it| rows.upsert().integer(it).integer(10 * epoch + part).finish().unwrap());
                }
            }
            // Without room, the rows are read from the stores and copied twice.
            for stranger in (0..2).filter(|_| epoch == 2) {
                server.query(&format!("BEGIN; PREPARE TRANSACTION '{stranger}'"));
            }
            let (generation, offsets) = (Generation(1), &Offsets::new());
            let own = Transaction { generation, epoch: Epoch(epoch as u64), writer: 0 };
            sink.pre_commit(own).await.unwrap();
            sink.check_prepared(&[own]).await.unwrap();
            sink.commit(Commit { epoch: own.epoch, transactions: &[own], offsets }).await.unwrap();
            let latest = server.query("SELECT string_agg(part::text, ' ' ORDER BY number) FROM latest");
            assert_eq!(latest, format!("{epoch}0 {epoch}1 {epoch}2 {epoch}3 {epoch}3"));
            let every = format!("SELECT count(*), count(DISTINCT (number, part)) FROM every WHERE epoch = {epoch}");
            assert_eq!(server.query(&every), "14|14");
        }
    });
    server.query("UPDATE public_weir.counts SET place = NULL; SELECT public_weir.admit_copy()");
}
