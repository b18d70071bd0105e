//! What the log refuses for a job's sake, through upgrades that may yet be undone.

use std::time::Duration;

use weir::ledger::Ledger;
use weir::{Hazard, Pipeline};
use weir_catalog::log::{Ruling, Survey};
use weir_simulator::Process;

use crate::sources::decode;

const SETTLING: Duration = Duration::from_secs(30);
const HAZARDS: [Hazard; 2] = [Hazard::Repeats, Hazard::Reordering];

fn reading(topic: &'static str, tolerated: &'static [Hazard]) -> impl Fn(&Pipeline) + Clone {
    move |pipeline| {
        drop(weir::log::read(pipeline, topic, decode));
        tolerated.iter().for_each(|&hazard| pipeline.tolerate(topic, hazard));
        Ledger::new(pipeline);
    }
}

#[test]
fn a_topic_stays_guarded_until_the_program_that_drops_it_or_tolerates_more_has_a_checkpoint() {
    for next in [reading("orders", &[]), reading("payments", &HAZARDS)] {
        weir_testing::run(reading("payments", &[]), async move |cluster| {
            let rulings = async || {
                let rules = cluster.tool().meta.query(Survey).await.0.rules;
                HAZARDS.map(|hazard| rules.on("payments", hazard))
            };
            cluster.commit().await;
            let processes = cluster.machines().iter().flat_map(|machine| machine.processes());
            let workers = Vec::from_iter(processes.filter(|process| process.name().starts_with("worker")));
            workers.iter().for_each(Process::stop);
            // The second takes over from a program that has no need of the guards itself.
            for _ in 0..2 {
                cluster.upgrade(next.clone(), &["payments"]).await.unwrap();
                cluster.simulation().sleep(SETTLING).await;
                assert_eq!(rulings().await, [Ruling::Refused; 2]);
                assert!(cluster.log().grow_topic("payments", 8).await.is_err());
            }

            workers.iter().for_each(Process::start);
            cluster.simulation().sleep(SETTLING).await;
            assert_eq!(rulings().await, [Ruling::Allowed; 2]);
        });
    }
}
