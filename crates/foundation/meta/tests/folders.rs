//! Voters whose folders can be told from their copies.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use weir_catalog::counter::{Count, Increment};
use weir_catalog::sessions::ClusterId;
use weir_meta::{Identity, Meta, Settings, Voters};
use weir_simulator::{Machine, check_seeds};

#[test]
fn a_new_folder_hides_no_lost_change() {
    check_seeds(0..20, async |simulation| {
        let (host, cluster) = (simulation.host(), ClusterId(1));
        let machines = ["m1", "m2", "m3"].map(|name| simulation.machine(name));
        let addresses = Vec::from_iter(machines.iter().map(|machine| machine.address(7000)));
        let folders = [1, 2, 3].map(|folder| Rc::new(Cell::new(folder)));
        for (slot, (machine, folder)) in machines.iter().zip(folders.clone()).enumerate() {
            let (settings, is_new) = (Settings::new(cluster, addresses.clone(), slot), Cell::new(true));
            machine.run("meta", async move |host| {
                if is_new.take() {
                    weir_meta::format(&host, &settings).await.unwrap();
                }
                weir_meta::serve(&host, Settings { folder: Some(folder.get()), ..settings.clone() }).await
            });
        }
        let meta = Meta::join(&host, Identity::tool(cluster, addresses.clone())).await;
        simulation.sleep(Duration::from_secs(1)).await;
        let images = machines.each_ref().map(Machine::image);
        meta.execute(Increment).await;
        let witness = Voters::new(&host, cluster, &addresses);
        assert_eq!(witness.query(Count).await, Ok(1));
        drop(meta);

        machines.iter().zip(&images).for_each(|(machine, image)| machine.restore(image));
        folders[0].set(4);
        machines.iter().for_each(Machine::start);
        assert_eq!(Voters::new(&host, cluster, &addresses).query(Count).await, Ok(0), "nobody else knows better");
        assert!(witness.query(Count).await.is_err(), "the loss went unnoticed");
    });
}
