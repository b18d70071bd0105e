//! One machine's broker answers greetings and pings, but none of its records get through to other machines.

use std::time::Duration;

use weir::ledger::Ledger;
use weir_log::SimulatedBrokers;
use weir_simulator::check_seeds;
use weir_testing::TestCluster;

use crate::number::Number;

#[test]
fn partitions_whose_leader_greets_but_hangs_are_read_in_the_end() {
    check_seeds(0..5, async |simulation| {
        let cluster = TestCluster::on(simulation.clone(), |pipeline| {
            weir::log::read(pipeline, "numbers", |_| Number(1)).write_to(Ledger::new(pipeline).table());
        })
        .await;
        // They must not compress to a small packet.
        let noise = Vec::from_iter((0..2000).map(|_| simulation.number(0..=255) as u8));
        let records = || (0..30).map(|key| (key.to_string(), noise.clone()));
        simulation.sleep(Duration::from_secs(5)).await;
        cluster.send_all("numbers", records()).await;
        cluster.commit().await;

        let victim = &cluster.machines()[simulation.seed() as usize];
        let others = cluster.machines().iter().filter(|other| other.name() != victim.name());
        others.for_each(|other| simulation.lose_large_packets_at(victim, other, SimulatedBrokers::PORT));
        cluster.send_all("numbers", records()).await;
        assert_eq!(cluster.rows("numbers").await.len(), 60);
    });
}
