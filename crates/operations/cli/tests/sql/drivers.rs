//! psql, psycopg and pgjdbc. `scripts/install-test-tools` installs what they need.

use std::process::Command;

use super::fixture::Fixture;
use crate::jars::run;

#[test]
fn psql_describes_and_reads_the_tables() {
    let fixture = Fixture::small();
    let psql = |command: &str| run(Command::new("psql").args([&url(&fixture), "-XAt", "-c", command]));
    let list =
        |names: &str, kind| String::from_iter(names.split(' ').map(|name| format!("public|{name}|{kind}|weir\n")));
    assert_eq!(psql("\\dt"), list("bills epoch_offsets epochs held intervals kinds log_gaps rejects", "table"));
    assert_eq!(psql("\\dv"), list("bills_changes held_changes intervals_changes kinds_changes", "view"));
    assert_eq!(
        psql("\\d kinds"),
        "name|text||not null|\nwhole|bigint|||\nexact|numeric(38,12)|||\nreal|double precision|||\nflag|boolean|||\n\
         moment|timestamp with time zone|||\nblob|bytea|||\nepoch|bigint||not null|\n"
    );
    assert_eq!(psql("\\d epochs"), "epoch|bigint||not null|\ncommitted_at|timestamp with time zone||not null|\n");
    assert_eq!(
        psql("SELECT * FROM kinds ORDER BY name"),
        "empty|||||||2\nfülle|-9223372036854775808|-99999999999999999999999999.999999999999|0.25|t|\
         2027-01-01 00:00:00.123456+00|\\x00ff|2\n"
    );
}

#[test]
fn psycopg_reads_in_text_and_binary() {
    let fixture = Fixture::small();
    run(Command::new("python3").arg(script("with_psycopg.py")).arg(url(&fixture)));
}

#[test]
fn pgjdbc_reads_in_simple_and_extended_mode() {
    let jar = crate::jars::pgjdbc();
    let fixture = Fixture::small();
    for mode in ["simple", "extended"] {
        let url = format!("jdbc:postgresql://{}/weir?user=weir&preferQueryMode={mode}", fixture.address(0));
        run(Command::new("java").arg("-cp").arg(&jar).arg(script("WithJdbc.java")).arg(url));
    }
}

fn url(fixture: &Fixture) -> String {
    format!("postgresql://weir@{}/weir", fixture.address(0))
}

fn script(name: &str) -> String {
    format!("{}/tests/sql/drivers/{name}", env!("CARGO_MANIFEST_DIR"))
}
