//! Who gets in at the PostgreSQL port.

use std::time::Duration;

use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::tls::{MakeTlsConnect, TlsConnect};
use tokio_postgres::{Client, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;
use weir_clients::{Access, block_on};
use weir_runtime::Tls;

use super::{PATIENCE, Secured};
use crate::command::succeed;

const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
const CANCEL_REQUEST: [u8; 16] = [0, 0, 0, 16, 4, 210, 22, 46, 0, 0, 0, 0, 0, 0, 0, 0];

#[test]
fn the_ledgers_port_lets_in_only_readers_and_the_clusters_own_certificates() {
    let cluster = Secured::start(0);
    block_on(async |_| {
        let (node, right) = (&cluster.0.ledger()[0], cluster.password("reader"));
        let state = async |settings: String| connect(&cluster, &settings).await.err().unwrap().code().cloned();
        for user in ["reader", "weir"] {
            let plain = state(format!("user={user} password={right} sslmode=disable")).await;
            assert_eq!(plain, Some(SqlState::INVALID_AUTHORIZATION_SPECIFICATION));
        }
        for user in ["admin", "nobody", "weir"] {
            assert_eq!(state(format!("user={user} password={right}")).await, Some(SqlState::INVALID_PASSWORD));
        }
        assert!(connect(&cluster, "user=reader").await.is_err());
        let producer = format!("user=producer password={}", cluster.password("producer"));
        assert_eq!(state(producer).await, Some(SqlState::INSUFFICIENT_PRIVILEGE));
        let foreigner = Access::Certificate(cluster.foreign_folder()).connect_to_ledger(node).await;
        assert!(format!("{:#}", foreigner.err().unwrap()).contains("alert"));

        let mut spliced = TcpStream::connect(node.to_string()).await.unwrap();
        spliced.write_all(&[TLS_REQUEST, TLS_REQUEST].concat()).await.unwrap();
        assert_eq!(spliced.read_u8().await.unwrap(), b'E', "plain text must not pass for encrypted");

        cluster.as_operator().connect_to_ledger(node).await.unwrap().simple_query("SELECT 1").await.unwrap();
        let reader = cluster.as_user("reader").connect_to_ledger(node).await.unwrap();
        let large =
            reader.query_one("SELECT string_agg('xxx', '') FROM generate_series(1, 1000000)", &[]).await.unwrap();
        assert_eq!(large.get::<_, &str>(0).len(), 3_000_000);
        reads_no_files(&cluster, &reader).await;
        cancels(&cluster, &reader).await;
        assert!(reader.simple_query(&format!("SELECT 1{}", " ".repeat(1 << 20))).await.is_err());
    });
}

async fn reads_no_files(cluster: &Secured, reader: &Client) {
    let file = cluster.0.dir().join("credentials/users.toml");
    for sql in [
        "SELECT * FROM 'FILE'",
        "SELECT * FROM \"file://FILE\"",
        "SELECT * FROM read_csv('FILE')",
        "SELECT pg_read_file('FILE')",
        "CREATE EXTERNAL TABLE secrets STORED AS CSV LOCATION 'FILE'",
        "EXPLAIN ANALYZE COPY (SELECT 1) TO 'FILE' STORED AS CSV",
    ] {
        let error = reader.simple_query(&sql.replace("FILE", file.to_str().unwrap())).await.expect_err(sql);
        assert!(!error.is_closed() && !format!("{error:?}").contains("SCRAM"), "{sql}");
    }
}

async fn cancels(cluster: &Secured, reader: &Client) {
    let token = reader.cancel_token();
    let cancelling = async {
        loop {
            sleep(Duration::from_millis(100)).await;
            // The client was handed its socket, so its token knows no host.
            let node = &cluster.0.ledger()[0];
            let socket = TcpStream::connect((&*node.host, node.port)).await.unwrap();
            let tls = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut tls(cluster), &node.host).unwrap();
            token.cancel_query_raw(socket, tls).await.unwrap();
        }
    };
    let endless = reader.simple_query("SELECT max(value) FROM generate_series(1, 1000000000000) value");
    let outcome =
        tokio::select! { outcome = timeout(PATIENCE, endless) => outcome.unwrap(), () = cancelling => unreachable!() };
    assert_eq!(outcome.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));

    // libpq waits for the end of the connection, and says that the request failed if TLS is just cut off.
    let mut socket = TcpStream::connect(cluster.0.ledger()[0].to_string()).await.unwrap();
    socket.write_all(&TLS_REQUEST).await.unwrap();
    assert_eq!(socket.read_u8().await.unwrap(), b'S');
    let connector = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut tls(cluster), "127.0.0.1").unwrap();
    let mut socket = connector.connect(socket).await.unwrap();
    socket.write_all(&CANCEL_REQUEST).await.unwrap();
    socket.flush().await.unwrap();
    socket.read_to_end(&mut Vec::new()).await.unwrap();
}

#[test]
fn a_removed_user_runs_no_statement_that_it_had_queued() {
    let cluster = Secured::start(0);
    block_on(async |_| {
        let reader = format!("user=reader password={}", cluster.password("reader"));
        let client = connect(&cluster, &reader).await.unwrap();
        // The node cannot get past the first statement while its rows, more than any socket holds, go unread.
        let sql = "SELECT repeat('x', 100000) FROM generate_series(1, 1000); SELECT 'too late'";
        let mut answers = std::pin::pin!(client.simple_query_raw(sql).await.unwrap());
        answers.next().await.unwrap().unwrap();
        succeed(cluster.0.dir(), "user remove reader");
        while connect(&cluster, &reader).await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
        while let Some(Ok(answer)) = answers.next().await {
            assert!(!matches!(answer, SimpleQueryMessage::Row(row) if row.get(0) == Some("too late")));
        }
        assert!(client.simple_query("SELECT 1").await.is_err());
    });
}

#[test]
fn a_lookup_needs_the_right_to_its_table_and_a_removed_user_loses_it_and_its_wait() {
    let cluster = Secured::start(1);
    block_on(async |_| {
        let reader = format!("user=reader password={}", cluster.password("reader"));
        let (client, waiter) = (connect(&cluster, &reader).await.unwrap(), connect(&cluster, &reader).await.unwrap());
        let bill = loop {
            match client.prepare("SELECT month FROM bills WHERE account = $1").await {
                Ok(bill) => break bill,
                Err(error) => assert_eq!(error.code(), Some(&SqlState::UNDEFINED_TABLE)),
            }
            sleep(Duration::from_millis(100)).await;
        };
        client.query(&bill, &[&5i64]).await.unwrap();
        assert_eq!(client.query_one("SHOW weir.lookups", &[]).await.unwrap().get::<_, &str>(0), "1");
        let password = succeed(cluster.0.dir(), "user add analyst --rights read:intervals");
        let analyst = format!("user=analyst password={}", password.trim());
        let analyst = connect(&cluster, &analyst).await.unwrap();
        for _ in 0..2 {
            analyst.query("SELECT start FROM intervals WHERE meter = $1", &[&5i64]).await.unwrap();
            let refusal = analyst.query("SELECT month FROM bills WHERE account = $1", &[&5i64]).await.unwrap_err();
            assert_eq!(refusal.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));
        }
        assert_eq!(analyst.query_one("SHOW weir.lookups", &[]).await.unwrap().get::<_, &str>(0), "2");
        let waiting = waiter.query("SELECT weir.wait_for($1, $2, $3)", &[&"readings", &0i32, &7i64]);
        let removal = async {
            sleep(Duration::from_millis(300)).await;
            succeed(cluster.0.dir(), "user remove reader");
            while connect(&cluster, &reader).await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let (waited, ()) = timeout(PATIENCE, futures::future::join(waiting, removal)).await.unwrap();
        assert_eq!(waited.unwrap_err().code(), Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION));
        assert!(client.query(&bill, &[&5i64]).await.is_err());
    });
}

#[test]
fn a_removed_user_loses_the_statement_that_it_is_running() {
    let cluster = Secured::start(0);
    block_on(async |_| {
        let reader = format!("user=reader password={}", cluster.password("reader"));
        let (busy, idle) = (connect(&cluster, &reader).await.unwrap(), connect(&cluster, &reader).await.unwrap());
        let sql = "SELECT repeat('x', 100000) FROM generate_series(1, 1000)";
        let (mut answers, mut rows) = (std::pin::pin!(busy.simple_query_raw(sql).await.unwrap()), 0);
        answers.next().await.unwrap().unwrap();
        succeed(cluster.0.dir(), "user remove reader");
        while connect(&cluster, &reader).await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
        let closing = async {
            while !idle.is_closed() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(PATIENCE, closing).await.expect("its idle connection stays open");
        while let Some(Ok(_)) = answers.next().await {
            rows += 1;
        }
        assert!(rows < 500, "it got {rows} rows, more than any socket holds");
    });
}

#[test]
fn no_crowd_shuts_the_ledgers_port_to_the_cluster() {
    let cluster = Secured::start(0);
    crate::command::leave_files_for_200_clients(cluster.0.process("m1", weir_cluster::Role::Ledger).unwrap().pid);
    block_on(async |_| {
        let (node, reader) = (&cluster.0.ledger()[0], format!("user=reader password={}", cluster.password("reader")));
        let (mut readers, mut silent) = (Vec::new(), Vec::new());
        for _ in 0..200 {
            readers.push(connect(&cluster, &reader).await.unwrap());
        }
        assert_eq!(connect(&cluster, &reader).await.err().unwrap().code(), Some(&SqlState::TOO_MANY_CONNECTIONS));
        let other = format!("user=admin password={}", cluster.password("admin"));
        connect(&cluster, &other).await.expect("one user cannot take every place");
        for _ in 0..1030 {
            silent.push(TcpStream::connect(node.to_string()).await.unwrap());
        }
        cluster.as_operator().connect_to_ledger(node).await.unwrap().simple_query("SELECT 1").await.unwrap();
        let _ = silent[0].write_all(&TLS_REQUEST).await;
        assert!(silent[0].read_u8().await.is_err(), "the oldest made room");
        assert!(timeout(PATIENCE, silent[1029].read_u8()).await.unwrap().is_err(), "a silent caller is sent away");
        readers[0].simple_query("SELECT 1").await.unwrap();
    });
}

pub async fn connect(cluster: &Secured, settings: &str) -> Result<Client, tokio_postgres::Error> {
    let node = &cluster.0.ledger()[0];
    let settings = format!("host={} port={} dbname=weir {settings}", node.host, node.port);
    let (client, connection) = tokio_postgres::connect(&settings, tls(cluster)).await?;
    tokio::spawn(connection);
    Ok(client)
}

fn tls(cluster: &Secured) -> MakeRustlsConnect {
    MakeRustlsConnect::new(Tls::load(&cluster.trust()).unwrap().config())
}

#[test]
fn the_current_user_is_the_one_who_has_logged_in() {
    let cluster = Secured::start(0);
    block_on(async |_| {
        // The second must not get the first one's answer from the cache.
        for user in ["reader", "admin"] {
            let client = connect(&cluster, &format!("user={user} password={}", cluster.password(user))).await.unwrap();
            let sql = "SELECT current_user, session_user WHERE has_schema_privilege(current_user, 'public', 'usage')";
            let row = client.query_one(sql, &[]).await.unwrap();
            assert_eq!((row.get(0), row.get(1)), (user, user));
        }
    });
}
