//! Values and parameters cross the wire as PostgreSQL's do, byte for byte.

use std::error::Error;
use std::time::Duration;

use bytes::BytesMut;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, NoTls};
use weir_servers::postgres::Server;

use super::fixture::Fixture;

const VALUES: [(&str, &str); 14] = [
    ("bool", "t|f"),
    ("int2", "-32768|7"),
    ("int4", "2147483647"),
    ("int8", "-9223372036854775808"),
    ("numeric", "0|0.000|-0.00001|10000|12345.6780|1e60|-1e-60|99999999999999999999999999.999999999999"),
    ("float4", "0.1|-0|NaN|-Infinity|1e-45"),
    ("float8", "0.1|1e23|Infinity|5e-324"),
    ("text", "|fülle"),
    ("bytea", "\\x|\\x00ff"),
    ("date", "0001-01-01|1999-12-31|9999-12-31"),
    ("time", "00:00|12:30:00.5|24:00"),
    ("timestamp", "0001-01-01|2027-01-05 01:08:00.12"),
    ("timestamptz", "1969-12-31 23:59:59.999999|2027-01-05 01:08+01"),
    ("interval", "0|1 year -2 days 03:04:05.6|-00:00:00.000001|100000 hours"),
];

/// Their parameters get their types from their places.
const OPEN_PARAMETERS: [&str; 7] = [
    "SELECT $1",
    "SELECT 1 = ANY($1::bigint[]), 'a'::text <> ALL($2)",
    "SELECT $1 + 1, 1.5 * $2, $3 || 'x', NOT $4 LIMIT $5 OFFSET $6",
    "SELECT round(1.5, $1), now() > $2, current_date - $3::int, coalesce($4, 1::int8)",
    "SELECT 1::int8 = ANY($1), 'a'::text IN ($2, $3), 1 BETWEEN $4 AND $5",
    "SELECT n FROM (VALUES (1), ($1)) t(n) WHERE n <> $1 UNION SELECT $2",
    "SELECT date_trunc($1, now()), CASE WHEN $2 THEN $3 ELSE 1.5 END",
];

#[test]
fn values_and_parameters_have_the_forms_of_postgresql() {
    let (fixture, server) = (Fixture::start(1, 0, Duration::from_secs(3600)), Server::start("timezone = 'UTC'"));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let ledger = connect(&fixture.address(0)).await;
        let postgres = connect(&format!("127.0.0.1:{}", server.port)).await;
        for (kind, value) in VALUES.iter().flat_map(|(kind, values)| values.split('|').map(move |value| (kind, value)))
        {
            let sql = format!("SELECT '{value}'::{kind}, '{value}'::{kind}::text");
            let expected = row(&postgres, &sql, &[]).await;
            assert_eq!(row(&ledger, &sql, &[]).await, expected, "{sql}");
            let echo = format!("SELECT $1::{kind}, $1::{kind}::text");
            assert_eq!(row(&ledger, &echo, &[&expected[0]]).await, expected, "{value} as a parameter");
        }
        for sql in OPEN_PARAMETERS {
            assert_eq!(description(&ledger, sql).await, description(&postgres, sql).await, "{sql}");
        }
    });
}

#[test]
fn the_clock_stands_still_in_a_transaction() {
    let fixture = Fixture::start(1, 0, Duration::from_secs(3600));
    let mut client = fixture.client();
    let first = client.row("BEGIN; SELECT now()");
    std::thread::sleep(Duration::from_millis(5));
    assert_eq!(client.row("SELECT current_timestamp"), first);
    assert_ne!(client.row("COMMIT; SELECT now()"), first);
}

async fn connect(address: &str) -> Client {
    let (client, connection) =
        tokio_postgres::connect(&format!("postgresql://weir@{address}/weir"), NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

async fn row(client: &Client, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Vec<Binary> {
    let row = client.query_one(sql, parameters).await.expect(sql);
    (0..row.len()).map(|column| row.get(column)).collect()
}

async fn description(client: &Client, sql: &str) -> (Vec<Type>, Vec<(String, Type)>) {
    let statement = client.prepare(sql).await.expect(sql);
    let columns = statement.columns().iter().map(|column| (column.name().into(), column.type_().clone()));
    (statement.params().into(), columns.collect())
}

/// A value of any type, as it was sent.
#[derive(Debug, PartialEq)]
struct Binary(Type, Vec<u8>);

impl FromSql<'_> for Binary {
    fn from_sql(kind: &Type, bytes: &[u8]) -> Result<Self, Box<dyn Error + Sync + Send>> {
        Ok(Self(kind.clone(), bytes.into()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Binary {
    fn to_sql(&self, _: &Type, output: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        output.extend_from_slice(&self.1);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}
