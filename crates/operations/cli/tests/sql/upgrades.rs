//! Connections that stay open while an upgrade changes the views that they read.

use super::client::Client;
use crate::command::succeed;
use crate::sql_jobs::HELPERS;
use crate::tutorial::shell::Shell;

#[test]
fn what_was_prepared_before_reads_no_column_as_another() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let write_job = |usage: &str, charge: &str| {
        let job = format!(
            "CREATE SOURCE r (wh BIGINT, cents BIGINT) WITH (topic = 'r');
            CREATE MATERIALIZED VIEW usage AS SELECT {usage} FROM r;
            CREATE MATERIALIZED VIEW charges AS SELECT {charge} AS cents FROM r;"
        );
        std::fs::write(dir.path().join("job.sql"), job).unwrap();
    };
    write_job("wh, cents", "cents");
    succeed(&dir, "up --dir data --job job.sql --machines 1 --interval 500ms");
    let setup = format!(r#"{HELPERS}connect; echo '5|{{"wh": 120, "cents": 36}}' | send r; wait_for 1; echo $LEDGER"#);
    let url = shell.run(&format!("{setup}\n"));
    let mut client = Client::connect(url.split(['@', '/']).nth(3).unwrap());
    for (name, sql) in
        [("moved", "SELECT * FROM usage"), ("retyped", "SELECT cents FROM charges"), ("same", "SELECT wh FROM usage")]
    {
        client.send('P', format!("{name}\0{sql}\0\0\0").as_bytes());
    }
    assert_eq!(client.pipeline(&["CREATE TEMP VIEW mine AS SELECT * FROM usage"]).error, None);
    client.rows("CREATE TEMP VIEW halves AS SELECT cents / 2 FROM charges");

    write_job("cents, wh", "cents::float8 / 8");
    succeed(&dir, "upgrade --dir data --job job.sql");
    shell.run(
        "for try in {1..900}; do [[ $(ask 'SELECT * FROM usage, charges') == 36*4.5* ]] && break; sleep 0.2; done\n",
    );
    let mut run = |name: &str| {
        client.send('B', format!("\0{name}\0\0\0\0\0\0\0").as_bytes());
        client.send('E', &[0; 5]);
        client.pipeline(&[])
    };
    assert_eq!([run("moved").state(), run("retyped").state()], ["0A000"; 2]);
    assert_eq!(run("same").rows, ["120"]);
    // A driver sends a format for each column that it was told of.
    for (name, state) in [("moved", "0A000"), ("same", "08P01")] {
        client.send('B', format!("\0{name}\0\0\0\0\0\0\x03\0\x01\0\x01\0\x01").as_bytes());
        assert_eq!(client.pipeline(&[]).state(), state);
    }
    client.fails("SELECT wh FROM mine", "0A000");
    client.fails("TABLE halves", "0A000");
}

#[test]
fn a_temporary_view_does_not_see_columns_that_were_added_later() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let write_job = |columns: &str| {
        let job = format!(
            "CREATE SOURCE r (wh BIGINT, cents BIGINT) WITH (topic = 'r');
            CREATE MATERIALIZED VIEW usage AS SELECT {columns} FROM r;
            CREATE MATERIALIZED VIEW charges AS SELECT cents FROM r;"
        );
        std::fs::write(dir.path().join("job.sql"), job).unwrap();
    };
    write_job("wh");
    succeed(&dir, "up --dir data --job job.sql --machines 1 --interval 500ms");
    let setup = format!(r#"{HELPERS}connect; echo '5|{{"wh": 120, "cents": 36}}' | send r; wait_for 1; echo $LEDGER"#);
    let url = shell.run(&format!("{setup}\n"));
    let mut client = Client::connect(url.split(['@', '/']).nth(3).unwrap());
    client.rows(
        "CREATE TEMP VIEW aliased AS SELECT c FROM (SELECT * FROM usage, charges) q (a, b, c);
        CREATE TEMP VIEW outer_name AS SELECT (SELECT cents FROM usage) FROM charges;
        CREATE TEMP VIEW whole AS SELECT * FROM usage",
    );
    let read = |client: &mut Client| {
        ["TABLE aliased", "TABLE outer_name", "SELECT wh FROM whole"].map(|it| client.query(it).rows.concat())
    };
    assert_eq!(read(&mut client), ["36", "36", "120"]);

    write_job("wh, 7::bigint AS cents");
    succeed(&dir, "upgrade --dir data --job job.sql");
    shell.run("for try in {1..900}; do [[ $(ask 'SELECT cents FROM usage') == 7 ]] && break; sleep 0.2; done\n");
    assert_eq!(client.row("SELECT cents FROM usage"), "7");
    assert_eq!(read(&mut client), ["36", "36", "120"]);
}
