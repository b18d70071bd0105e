//! A record that waits for its state gets through, or stops the job with a message. It never waits for ever in silence.

use std::time::Duration;

use weir::{Current, Interrupt, Operator, OrderedMap, Output, Pipeline, Settings};
use weir_testing::{TestCluster, run_with};

use crate::event_time::write;

const VALUE_BYTES: usize = 200_000;

/// Stores a page under a positive number, and for a negative one gets so many pages.
struct Binder(OrderedMap<String, i64, String>);

impl Operator for Binder {
    type Key = String;
    type Input = i64;
    type Output = String;

    fn process(&mut self, key: Current<String>, &number: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        if number > 0 {
            self.0.insert(key, &number, &"x".repeat(VALUE_BYTES));
        } else {
            let sizes = (1..=-number).map(|page| Ok(self.0.get(key, &page)?.map_or(0, |page| page.len())));
            output.emit(key, sizes.sum::<Result<usize, Interrupt>>()?.to_string());
        }
        Ok(())
    }
}

/// Stores so many pages, and then sends the record that gets them all.
fn with_pages(pages: i64, bug: Option<&'static str>, check: impl AsyncFnOnce(&TestCluster) + 'static) {
    let job = |pipeline: &Pipeline| {
        let numbers =
            weir::log::read(pipeline, "input", |it| str::from_utf8(it.value.unwrap()).unwrap().parse().unwrap());
        let keyed = numbers.key_by(|number| ("atlas".to_owned(), number));
        let lines = keyed.process("binder", |setup| Binder(setup.ordered_map("pages")));
        write(pipeline, [lines.into_stream().map(|(_, line)| line)]);
    };
    run_with(Settings { memory_budget: 1 << 20, workers: 1, ..Settings::default() }, job, async move |cluster| {
        cluster.send_all("input", (1..=pages).map(|page| ("", page.to_string()))).await;
        cluster.commit().await;
        cluster.expect_failures();
        bug.inspect(|bug| cluster.simulation().plant(bug));
        cluster.send("input", "", (-pages).to_string()).await;
        check(cluster).await;
    });
}

async fn assert_stops(cluster: &TestCluster, words: &str) {
    cluster.simulation().sleep(Duration::from_secs(60)).await;
    let problem = cluster.report().await.unwrap().problem.unwrap_or_default();
    assert!([words, "binder", "atlas"].iter().all(|it| problem.contains(it)), "{problem}");
}

#[test]
fn a_record_gets_more_large_values_than_the_cache_holds() {
    with_pages(20, None, async |cluster| assert_eq!(cluster.rows("lines").await, [(20 * VALUE_BYTES).to_string()]));
}

#[test]
fn one_that_gets_more_than_the_budget_stops_the_job() {
    with_pages(100, None, async |cluster| assert_stops(cluster, "than fits in `worker_memory_mib`").await);
}

#[test]
fn so_does_one_whose_fetches_bring_nothing() {
    with_pages(20, Some("map-fetches-nothing"), async |cluster| assert_stops(cluster, "brought nothing").await);
}
