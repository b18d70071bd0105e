//! Two jobs' tables of one name, in one query.

use std::fs;

use super::Secured;
use super::outside_clients::run;
use crate::command::succeed;

#[test]
fn a_column_is_read_from_the_table_of_the_schema_that_it_names() {
    let cluster = Secured::start(1);
    let job = "CREATE SOURCE tips (id int8) WITH (topic = 'tips');
        CREATE MATERIALIZED VIEW bills AS SELECT count(*) + 7 AS account FROM tips;";
    fs::write(cluster.0.dir().join("trial.sql"), job).unwrap();
    succeed(cluster.0.dir(), "job add trial --job trial.sql --dir .");
    cluster.add_user("analyst", "read");
    let ask = |sql: &str| {
        let table = "CREATE TEMPORARY VIEW bills AS SELECT 5 AS account";
        let url = cluster.url("analyst");
        run(&cluster, ["psql", &url, "-XAtq", "-v", "VERBOSITY=verbose", "-c", table, "-c", sql])
    };
    crate::operate::incarnations::until("an epoch", || ask("SELECT 1 FROM trial.epochs LIMIT 1") == Ok("1\n".into()));
    for (sql, answer) in [
        ("SELECT (SELECT trial.bills.account FROM pg_temp.bills) FROM trial.bills", "7"),
        ("SELECT (SELECT pg_temp.bills.account FROM trial.bills) FROM bills", "5"),
        ("SELECT (SELECT trial.bills.account FROM pg_temp.bills AS bills) FROM trial.bills", "7"),
        ("SELECT pg_temp.bills.*, weir.trial.bills.account FROM bills, trial.bills", "5|7"),
        ("SELECT trial.bills.account FROM trial.bills LEFT JOIN public.bills ON false", "7"),
        ("SET search_path = trial; SELECT trial.epochs.epoch > 0 FROM epochs LIMIT 1", "t"),
    ] {
        assert_eq!(ask(sql), Ok(format!("{answer}\n")), "{sql}");
    }
    for (sql, code) in [
        ("SELECT public.bills.account FROM trial.bills", "42P01"),
        ("SELECT public.bills.* FROM trial.bills", "42P01"),
        ("SELECT trial.bills.account FROM trial.bills AS bills", "42P01"),
        ("SELECT bills.account FROM public.bills, trial.bills", "42P09"),
        ("SELECT 1 FROM trial.bills, trial.bills", "42712"),
    ] {
        let outcome = ask(sql);
        assert!(outcome.as_ref().is_err_and(|it| it.contains(code)), "{sql}: {outcome:?}");
    }
}
