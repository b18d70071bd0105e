//! What one slow machine costs the voters must not grow with the number of workers.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::health::ListSuspects;
use weir_catalog::sessions::Role;
use weir_meta::{Meta, SimulatedVoters};
use weir_simulator::simulate;

const FIRST_PORT: u16 = 7200;

#[test]
fn being_a_suspect_costs_the_same_among_any_number_of_workers() {
    let [few, many] = [100, 400].map(bytes_while_suspect);
    println!("ten seconds as a suspect cost {few} and {many} bytes");
    assert!(many < few * 5 / 4);
}

fn bytes_while_suspect(workers: u16) -> u64 {
    simulate(0, async move |simulation| {
        let machines = ["m1", "m2", "m3"].map(|name| simulation.machine(name));
        let voters = SimulatedVoters::start(&simulation, &machines).await;
        let (far, mut others) = (simulation.machine("far"), Vec::new());
        let host = machines[0].client("workers").host();
        for index in 1..workers {
            let identity = voters.identity(&machines[0], Role::Worker, index.into(), Some(FIRST_PORT + index));
            others.push(Meta::join(&host, identity).await);
        }
        let identity = voters.identity(&far, Role::Worker, 0, Some(FIRST_PORT));
        machines.iter().chain([&far]).for_each(|machine| _ = voters.run_prober(machine));
        let meta = Meta::join(&far.client("worker").host(), identity).await;
        let began = simulation.host().now();
        far.set_link_delay(Duration::from_millis(300));
        let is_suspect = async || voters.observer().query(ListSuspects).await.unwrap().contains_key("far");
        let nobody = BTreeMap::new();
        let verdict = voters.observer().watch(ListSuspects, &nobody).await;
        assert!(verdict.unwrap().contains_key("far") && simulation.host().now() - began < Duration::from_secs(30));

        let before = far.traffic();
        simulation.sleep(Duration::from_secs(10)).await;
        assert!(is_suspect().await);
        drop(meta);
        (far.traffic() - before).bytes
    })
    .value
}
