//! Tables that an administrator has changed.

use weir_testing::conformance::sink::on_real_host;

use super::*;

fn prices() -> TableSchema {
    let table = TableSchema::new("prices").key("name", ColumnType::Text).key("since", ColumnType::Timestamp);
    table.column("price", ColumnType::Numeric { scale: 2 }).nullable("share", ColumnType::Double).with_deletes()
}

fn a_price(rows: &mut RowBuffer) {
    rows.upsert().text("tea").timestamp(0).numeric(199).null().finish().unwrap();
}

/// Puts a table of another `kind` in the place of `table`, with the same rows. The views go with the old one.
fn remade(table: &str, kind: &str) -> String {
    format!(
        "CREATE TABLE made (LIKE {table} INCLUDING ALL) {kind}; INSERT INTO made TABLE {table};
         DROP TABLE {table} CASCADE; ALTER TABLE made RENAME TO {table}"
    )
}

const PARTITIONED: &str = "PARTITION BY LIST (epoch); CREATE TABLE part PARTITION OF made DEFAULT";
const SIEVE: &str = "FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()";

async fn after_one_epoch(host: &Host, server: &Server, schema: &str) -> Process {
    let job = Process::new(host, &Postgres { schema: schema.into(), ..connection(server) }, prices());
    job.fence(1).await.unwrap();
    job.write_epoch(1, a_price).await;
    job
}

fn alter(server: &Server, schema: &str, change: &str) {
    let change = change.replace("NO VIEWS", &format!("DROP VIEW {schema}.prices, {schema}.prices_changes CASCADE"));
    server.query(&format!("SET ROLE weir; SET search_path = {schema}_weir; {change}"));
}

#[test]
fn no_epoch_is_prepared_for_a_table_that_could_lose_change_or_refuse_its_rows() {
    let server = Server::start(SETTINGS);
    let harms: &[(&str, &str)] = &[
        (&(remade("prices_changes", PARTITIONED) + "; ALTER TABLE part SET UNLOGGED"), "unlogged"),
        (&remade("epochs", PARTITIONED), "no plain table"),
        ("CREATE TABLE older () INHERITS (prices_changes)", "no plain table"),
        ("CREATE TABLE whole (epoch bigint); ALTER TABLE prices_changes INHERIT whole", "no plain table"),
        ("ALTER TABLE prices_rows SET UNLOGGED", "unlogged"),
        ("ALTER TABLE receipts SET UNLOGGED", "unlogged"),
        ("ALTER TABLE lost_epochs SET UNLOGGED", "unlogged"),
        ("ALTER TABLE prices_rows ALTER share TYPE real", "`share`"),
        ("ALTER TABLE prices_rows ALTER price TYPE numeric(38, 0)", "`price`"),
        ("ALTER TABLE prices_changes ALTER since TYPE timestamptz(0)", "`since`"),
        ("ALTER TABLE job ALTER fence TYPE integer", "`fence`"),
        ("ALTER TABLE prices_rows DROP price, ADD price numeric(38, 2)", "`price`"),
        (
            "CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
             ALTER TABLE prices_changes ALTER name TYPE text COLLATE loose",
            "`name`",
        ),
        ("ALTER TABLE prices_changes ADD note text", "`note` was added"),
        ("UPDATE prices_rows SET share = 0; ALTER TABLE prices_rows ALTER share SET NOT NULL", "NOT NULL"),
        (
            "ALTER TABLE epochs ADD note text NOT NULL DEFAULT ''; ALTER TABLE epochs ALTER note DROP DEFAULT",
            "NOT NULL",
        ),
        (&format!("CREATE TRIGGER sieve BEFORE INSERT ON epochs {SIEVE}"), "could change or drop rows"),
        (&format!("CREATE TRIGGER sieve BEFORE UPDATE ON counts {SIEVE}"), "could change or drop rows"),
        ("CREATE RULE sieve AS ON INSERT TO epoch_offsets DO INSTEAD NOTHING", "could change or drop rows"),
        ("ALTER TABLE epochs ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "could change or drop rows"),
        ("ALTER TABLE epochs ADD CHECK (epoch < 2)", "could refuse rows"),
        ("CREATE UNIQUE INDEX ON epoch_offsets (topic)", "could refuse rows"),
        (
            "CREATE UNIQUE INDEX ON prices_changes (epoch, _order);
             CREATE TABLE notes (a bigint, b bigint, FOREIGN KEY (a, b) REFERENCES prices_changes (epoch, _order))",
            "could refuse rows",
        ),
        (
            "ALTER TABLE prices_rows RENAME TO former; CREATE TABLE prices_rows (LIKE former INCLUDING ALL);
             INSERT INTO prices_rows TABLE former",
            "does not read",
        ),
    ];
    on_real_host(async |host| {
        let mut missed = Vec::new();
        for (number, &(harm, complaint)) in harms.iter().enumerate() {
            let schema = format!("s{number}");
            let job = after_one_epoch(&host, &server, &schema).await;
            if complaint.starts_with('`') {
                alter(&server, &schema, "NO VIEWS");
            }
            alter(&server, &schema, harm);
            for outcome in [job.sink.check().await, job.prepare(2, 0, a_price).await] {
                if !outcome.as_ref().is_err_and(|error| format!("{error:#}").contains(complaint)) {
                    missed.push(format!("{harm}: {outcome:?}"));
                }
            }
        }
        assert!(missed.is_empty(), "{missed:#?}");
    });
}

/// A statement that waits for the prepared transactions gets its lock just then.
#[test]
fn a_decided_epoch_waits_if_its_table_is_changed_just_before_it_is_published() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = after_one_epoch(&host, &server, "public").await;
        job.offer(transaction(2, 0), a_price).await.unwrap();
        server.query(&format!("COMMIT PREPARED '{}'", server.query("SELECT gid FROM pg_prepared_xacts")));
        alter(&server, "public", "ALTER TABLE prices_changes SET UNLOGGED");
        assert_fails(job.commit(2, 1).await, "unlogged");
        assert_eq!(server.query("SELECT epoch FROM prices"), "1");
        alter(&server, "public", "ALTER TABLE prices_changes SET LOGGED");
        job.recover(2, 1, 2).await.unwrap();
        assert_eq!(server.query("SELECT price, epoch FROM prices"), "1.99|2");
    });
}

#[test]
fn a_former_tables_name_is_free_and_the_server_may_quote_all_names() {
    let server = Server::start(&format!("{SETTINGS}\nquote_all_identifiers = on"));
    on_real_host(async |host| {
        let job = after_one_epoch(&host, &server, "public").await;
        server.query("DROP VIEW public.prices CASCADE; CREATE VIEW public.prices AS SELECT 1 AS own");
        job.sink.check().await.unwrap();
        assert_fails(job.prepare(2, 0, a_price).await, "does not read");
    });
}

#[test]
fn harmless_changes_stop_nothing() {
    let server = Server::start(SETTINGS);
    let changes: &[&str] = &[
        &remade("prices_changes", ""),
        "CREATE INDEX ON prices_rows (price); ALTER TABLE prices_rows SET (fillfactor = 50)",
        "ALTER TABLE prices_rows ALTER share SET DEFAULT 7, ALTER price DROP NOT NULL, ADD note text",
        "ALTER TABLE prices_rows DROP note, ADD seen boolean NOT NULL DEFAULT false",
        "ALTER TABLE prices_rows ENABLE ROW LEVEL SECURITY",
        "NO VIEWS; ALTER TABLE prices_changes ALTER name TYPE text COLLATE \"C\"",
        "CREATE TABLE exported (epoch bigint REFERENCES epochs)",
        "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY news; RETURN NULL; END';
         CREATE TRIGGER tell AFTER INSERT ON epochs FOR EACH ROW EXECUTE FUNCTION tell()",
        "ALTER VIEW public.prices RENAME TO inner_prices; CREATE VIEW public.prices AS TABLE public.inner_prices",
    ];
    on_real_host(async |host| {
        let job = after_one_epoch(&host, &server, "public").await;
        for (epoch, change) in (2..).zip(changes) {
            alter(&server, "public", change);
            job.offer(transaction(epoch, 0), a_price).await.expect(change);
            job.commit(epoch, 1).await.expect(change);
            assert_eq!(server.query("SELECT price, share, epoch FROM prices"), format!("1.99||{epoch}"));
        }
    });
}

#[test]
fn partitioned_changes_lose_no_row_and_get_a_merge_that_tells_partitions_apart() {
    let server = Server::start(SETTINGS);
    on_real_host(async |host| {
        let job = after_one_epoch(&host, &server, "public").await;
        let parts = "PARTITION BY LIST (name); CREATE TABLE teas PARTITION OF made FOR VALUES IN ('tea');
            CREATE TABLE others PARTITION OF made DEFAULT";
        alter(&server, "public", &remade("prices_changes", parts));
        let old_merge =
            "replace(pg_get_functiondef('prices_merge'::regproc), '_row.tableoid = _ranked.tableoid', 'true')";
        alter(&server, "public", &format!("DO $$ BEGIN EXECUTE {old_merge}; END $$"));
        assert_fails(job.prepare(2, 0, a_price).await, "no plain table");
        job.fence(1).await.unwrap();
        job.write_epoch(2, |rows| {
            for (cents, name) in (1..).zip(["tea", "tea", "tea", "jam", "milk", "rice"]) {
                rows.upsert().text(name).timestamp(0).numeric(cents).null().finish().unwrap();
            }
        })
        .await;
    });
    assert_eq!(server.query("SELECT name, price FROM prices ORDER BY 2"), "tea|0.03\njam|0.04\nmilk|0.05\nrice|0.06");
}
