//! No upgrade puts a view or a sink on state that an earlier release may have built from only some records.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_simulator::{Simulation, check_seeds};

use crate::starts::{expire_all, listed_sources};
use crate::trial::{Trial, as_of_0_3_0, plan, settings};
use crate::way_back::expire;

const SALES: &str = "CREATE SOURCE sales (id INT, customer INT, qty INT, cents INT) WITH (topic = 'events');
    CREATE VIEW totals AS SELECT customer, count(*) AS n, sum(qty * cents) AS total FROM sales GROUP BY customer;";
/// It has the very nodes that a reader of these two columns of `totals` has.
const RECENT: &str = "SELECT customer, sum(qty * cents) AS total FROM sales GROUP BY customer";
const BIG: &str = "SELECT id, cents FROM sales WHERE cents > 5";
const UNPROVED: &str = "may lack records of the topic 'events'";

/// Each of `views` is `NAME AS QUERY`.
fn job(views: &[&str]) -> String {
    let views = String::from_iter(views.iter().map(|view| format!("CREATE MATERIALIZED VIEW {view};")));
    format!("{SALES} CREATE MATERIALIZED VIEW board AS SELECT * FROM totals; {views}")
}

fn sink(view: &str) -> String {
    format!("CREATE SINK out FROM {view} WITH (topic = 'out')")
}

async fn sell(trial: &Trial, ids: std::ops::Range<u64>) {
    let sale = |id| format!(r#"{{"id":{id},"customer":1,"qty":1,"cents":10}}"#);
    trial.send("events", ids.map(|id| (id.to_string(), Some(sale(id))))).await;
    trial.settle().await;
}

async fn start(simulation: &Simulation, statements: &str) -> Trial {
    let (statements, job) = plan(statements, &[]);
    let trial = Trial::running(simulation, settings(), statements, as_of_0_3_0(&job, &[]), None).await;
    sell(&trial, 0..1000).await;
    trial
}

/// 0.3.0 has run the `first` job on 1,010 sales, and has added the rest of the `second` when 1,000 had expired.
async fn after_a_drop(simulation: &Simulation, first: &str, second: &str) -> Trial {
    let trial = start(simulation, first).await;
    expire_all(&trial).await;
    sell(&trial, 1000..1010).await;
    trial.upgrade_as_0_3_0(second, "events").await.unwrap();
    trial.settle().await;
    trial
}

async fn refuse(trial: &Trial, statements: &str, words: &str) {
    let refusal = trial.upgrade(statements).await.expect_err(statements);
    assert!(refusal.contains(words) && refusal.contains("CHANGELOG.md"), "{refusal}");
}

async fn rows_in_sink(trial: &Trial) -> usize {
    trial.settle().await;
    trial.cluster.simulation().sleep(Duration::from_secs(2)).await;
    BTreeMap::from_iter(trial.records("out").await).into_values().flatten().count()
}

#[test]
fn no_new_or_changed_view_gets_groups_that_lack_records_however_many_upgrades_come_between() {
    check_seeds(0..1, async |simulation| {
        let joined = |name: &str, more: &str| {
            format!("{name} AS SELECT t.total, {more} r.total AS lately FROM totals t JOIN recent r USING (customer)")
        };
        let (recent, report) = (format!("recent AS {RECENT}"), joined("report", "t.n,"));
        let whole = "owed AS SELECT customer, total FROM board";
        let trial = after_a_drop(&simulation, &job(&[]), &job(&[&recent])).await;
        for _ in 0..2 {
            assert_eq!(trial.view("recent").await.unwrap(), ["1|100"]);
            // A new view reads both kinds of groups, one takes the partial view's name, and one is planned as that is.
            refuse(&trial, &job(&[&recent, &joined("both", "")]), UNPROVED).await;
            refuse(&trial, &job(&[&recent, &report]), UNPROVED).await;
            refuse(&trial, &job(&["recent AS SELECT customer, total FROM totals"]), UNPROVED).await;
            refuse(&trial, &job(&[&recent, "owed AS SELECT customer, total FROM totals"]), UNPROVED).await;
            refuse(&trial, &job(&[&format!("renamed AS {RECENT}")]), UNPROVED).await;
            trial.upgrade(&job(&[&recent, whole])).await.unwrap();
            assert_eq!(trial.view("owed").await.unwrap(), ["1|10100"]);
        }
        trial
            .upgrade(&(job(&["recent AS SELECT customer, total FROM totals"]) + "CREATE INDEX ON totals"))
            .await
            .unwrap();
        assert_eq!(trial.view("recent").await.unwrap(), ["1|10100"]);
    });
}

#[test]
fn a_view_of_whole_and_partial_groups_runs_on_but_cannot_be_changed() {
    check_seeds(0..1, async |simulation| {
        let owed = |more: &str| {
            format!("{}CREATE VIEW owed AS SELECT customer, sum(cents) AS total{more} FROM sales GROUP BY 1;", job(&[]))
        };
        let recent = "CREATE MATERIALIZED VIEW recent AS SELECT customer, sum(cents) AS total, count(*) AS n FROM sales GROUP BY 1;
            CREATE MATERIALIZED VIEW report AS SELECT o.total, r.total AS lately FROM owed o JOIN recent r USING (customer)";
        let alone = "CREATE MATERIALIZED VIEW report AS SELECT * FROM owed";
        let trial = after_a_drop(&simulation, &(owed("") + alone), &(owed("") + recent)).await;
        refuse(&trial, &(owed(", count(*) AS n") + recent), UNPROVED).await;
        refuse(&trial, &(owed("") + &recent.replace("o.total, r", "o.total, o.customer, r")), UNPROVED).await;
        trial.upgrade(&(owed("") + recent)).await.unwrap();
        assert_eq!(trial.view("report").await.unwrap(), ["10100|100"]);
    });
}

#[test]
fn a_view_that_is_renamed_and_changed_is_refused_whoever_takes_its_name() {
    check_seeds(0..1, async |simulation| {
        let first = job(&["owed AS SELECT customer, sum(cents) AS total FROM sales GROUP BY 1"]);
        let trial = after_a_drop(&simulation, &first, &first).await;
        let next =
            job(&["debts AS SELECT customer, sum(cents) AS total, max(id) FROM sales GROUP BY 1", "owed AS SELECT 1"]);
        refuse(&trial, &next, "the view debts needs all records").await;
        trial.upgrade_dropping(&next, "expired records of events").await.unwrap_err();
        assert_eq!(trial.view("owed").await.unwrap(), ["1|10100"]);
    });
}

#[test]
fn a_sink_that_lacks_rows_does_not_move_to_a_whole_view_of_the_same_query() {
    check_seeds(0..1, async |simulation| {
        let (big, twin) = (format!("big AS {BIG}"), format!("twin AS {BIG}"));
        let trial = after_a_drop(&simulation, &job(&[&big]), &(job(&[&big, &twin]) + &sink("twin"))).await;
        refuse(&trial, &(job(&[&big]) + &sink("big")), UNPROVED).await;
        assert_eq!([trial.view("twin").await.unwrap().len(), rows_in_sink(&trial).await], [10; 2]);
    });
}

#[test]
fn a_sink_does_not_move_to_a_view_that_lacks_rows_though_a_column_of_that_was_renamed() {
    check_seeds(0..1, async |simulation| {
        let big = format!("big AS {BIG}");
        let with = |column: &str, sunk: &str| {
            job(&[&big, &format!("small AS SELECT id, cents AS {column} FROM sales WHERE cents > 1")]) + &sink(sunk)
        };
        let trial = after_a_drop(&simulation, &job(&[&big]), &with("c", "big")).await;
        trial.upgrade_as_0_3_0(&with("cents", "big"), "nothing").await.unwrap();
        trial.settle().await;
        refuse(&trial, &with("cents", "small"), UNPROVED).await;
        assert_eq!(rows_in_sink(&trial).await, 1010);
    });
}

#[test]
fn groups_of_an_earlier_upgrade_that_were_proved_while_the_log_had_all_records_stay_so() {
    for is_proved_in_time in [false, true] {
        check_seeds(0..1, async move |simulation| {
            let (trial, recent) = (start(&simulation, &job(&[])).await, format!("recent AS {RECENT}"));
            let reader = |value: &str| job(&[&recent, &format!("owed AS SELECT total + {value} FROM recent")]);
            trial.upgrade_as_0_3_0(&job(&[&recent]), "nothing").await.unwrap();
            trial.settle().await;
            if is_proved_in_time {
                trial.upgrade(&reader("0")).await.unwrap();
            }
            expire(&trial).await;
            if is_proved_in_time {
                trial.upgrade(&reader("1")).await.unwrap();
                assert_eq!(trial.view("owed").await.unwrap(), ["10001"]);
            } else {
                refuse(&trial, &reader("1"), UNPROVED).await;
            }
        });
    }
}

#[test]
fn a_view_that_is_marked_as_inherited_gives_its_own_rows_to_those_who_name_it_and_to_no_others() {
    check_seeds(0..1, async |simulation| {
        let (recent, big, twin) = (format!("recent AS {RECENT}"), format!("big AS {BIG}"), format!("twin AS {BIG}"));
        let trial = after_a_drop(&simulation, &job(&[&big]), &job(&[&big, &recent, &twin])).await;
        let unknown = async || {
            let listed = listed_sources(&trial).await;
            Vec::from_iter(listed.iter().filter_map(|it| it.strip_suffix("|sales|events|0|NULL")).map(String::from))
        };
        assert_eq!(unknown().await, ["recent", "twin"]);
        let with = |more: &[&str]| job(&[&[&*big, &recent, &twin], more].concat());
        let mark = |view: &str| format!("ALTER MATERIALIZED VIEW {view} SET (inherited = 'allow');");
        let lately = "lately AS SELECT sum(total) FROM recent";
        refuse(&trial, &with(&[lately]), &mark("recent")).await;
        refuse(&trial, &(with(&[]) + &sink("twin")), &mark("twin")).await;

        let marks = mark("recent") + &mark("twin");
        let both = "both AS SELECT t.total, r.total AS lately FROM totals t JOIN recent r USING (customer)";
        refuse(&trial, &(with(&[both]) + &marks), UNPROVED).await;
        let readers = with(&[lately, both, "few AS SELECT count(*) FROM twin", "many AS SELECT count(*) FROM big"]);
        trial.upgrade(&[&readers, &marks, "CREATE INDEX ON totals;", &sink("twin")].concat()).await.unwrap();
        sell(&trial, 1010..1020).await;
        for (view, row) in [("lately", "200"), ("both", "10200|200"), ("few", "20"), ("many", "1020")] {
            assert_eq!(trial.view(view).await.unwrap(), [row], "{view}");
        }
        assert_eq!(rows_in_sink(&trial).await, 20);

        assert_eq!(unknown().await, ["recent", "twin", "lately", "both", "few"]);
        assert!(listed_sources(&trial).await.contains(&"many|sales|events|0|0".to_owned()));
    });
}
