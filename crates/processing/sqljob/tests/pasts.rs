//! An upgrade takes a view's past only if it is told to.

use base64::prelude::{BASE64_STANDARD, Engine};
use weir_simulator::check_seeds;
use weir_sqljob::SqlJob;

use crate::trial::{Trial, plan, settings};
use crate::way_back::expire;

const SOURCE: &str = "CREATE SOURCE s (k INT, n INT) WITH (topic = 'events');";
const DROP: &str = "expired records of events";

fn view(name: &str, value: &str) -> String {
    format!("CREATE MATERIALIZED VIEW {name} AS SELECT k, {value} AS v FROM s GROUP BY k;")
}

#[test]
fn a_drop_that_one_view_needs_takes_the_past_of_another_only_if_that_is_named() {
    let first = SqlJob::plan(&[SOURCE, &view("owed", "sum(n)")].concat(), None, 1).unwrap();
    let refusal = |statements: &[&str], drops: &[&str]| {
        let drops = drops.iter().map(|it| it.to_string()).collect();
        SqlJob::plan_knowing(&statements.concat(), Some(&first), 2, None, &drops, false).err().map(|it| it.to_string())
    };
    let [same, changed, renamed, added] =
        [("owed", "sum(n)"), ("owed", "sum(n + 1)"), ("debts", "sum(n + 1)"), ("most", "max(n)")]
            .map(|(name, value)| view(name, value));
    assert_eq!(refusal(&[SOURCE, &same, &added], &[DROP]), None);
    assert_eq!(refusal(&[SOURCE, &changed], &[DROP]), None);
    assert_eq!(refusal(&[&SOURCE.replace("n INT", "n BIGINT"), &same, &added], &[DROP]), None);
    let advice = refusal(&[SOURCE, &changed, &added], &[DROP]).unwrap();
    assert!(advice.ends_with("add `--drop 'past of owed'`"), "{advice}");
    assert_eq!(refusal(&[SOURCE, &changed, &added], &[DROP, "past of owed"]), None);
    // Either may take the place of the view that goes.
    let advice = refusal(&[SOURCE, &renamed, &added], &[DROP]).unwrap();
    assert!(advice.ends_with("add `--drop 'past of debts' --drop 'past of most'`"), "{advice}");
}

/// As an upgrade of 0.2.0 has stored it, which did not say whether its views lack records.
fn unmarked(statements: &str) -> SqlJob {
    const MARK: &[u8] = br#","is_partial":false"#;
    let stored = SqlJob::plan(statements, None, 2).unwrap().store();
    let (heading, text) = stored.split_once(':').unwrap();
    let mut bytes = zstd::decode_all(&BASE64_STANDARD.decode(text).unwrap()[..]).unwrap();
    while let Some(at) = bytes.windows(MARK.len()).position(|it| it == MARK) {
        bytes[at..][..MARK.len()].fill(b' ');
    }
    SqlJob::load(&format!("{heading}:{}", BASE64_STANDARD.encode(zstd::encode_all(&bytes[..], 0).unwrap()))).unwrap()
}

#[test]
fn a_view_moves_to_groups_of_an_upgrade_of_0_2_0_only_while_no_record_has_expired() {
    for has_expired in [false, true] {
        check_seeds(0..1, async move |simulation| {
            let job = |owed| [SOURCE, &view("owed", owed), &view("most", "max(n)")].concat();
            let (statements, _) = plan(&job("sum(n)"), &[]);
            let trial = Trial::running(&simulation, settings(), statements.clone(), unmarked(&statements), None).await;
            trial.send("events", (0..9000).map(|n| (n.to_string(), Some(format!(r#"{{"k":1,"n":{n}}}"#))))).await;
            if has_expired {
                expire(&trial).await;
                let refusal = trial.upgrade(&job("max(n)")).await.unwrap_err();
                assert!(refusal.contains("the state of another view") && refusal.contains(DROP), "{refusal}");
            } else {
                trial.upgrade(&job("max(n)")).await.unwrap();
                assert_eq!(trial.view("owed").await.unwrap(), ["1|8999"]);
            }
        });
    }
}
