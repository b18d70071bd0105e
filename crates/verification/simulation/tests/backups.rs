//! Backups under faults, and restores from final ones.

use std::rc::Rc;
use std::time::Duration;

use weir_backup::{Backup, Heir, Keep, Place, Restore};
use weir_catalog::incarnations::Succession;
use weir_catalog::settings::Found;
use weir_simulation::{Shape, SimulatedBucket, Trial, copier_of, story_with_backups};
use weir_simulator::{DiskFaults, PlantedBug, Simulation, check_seeds};

#[test]
fn seeds_with_backups_pass() {
    let summary = check_seeds(0..60, story_with_backups);
    for case in [
        "backup-is-checked-in-a-storm",
        "extent-is-spared-for-backup",
        "closed-cluster-holds-command-back",
        "backup-makes-room",
    ] {
        assert!(summary.passed == 1 || summary.reached.contains_key(case), "no seed reached {case}");
    }
}

#[test]
fn bugs_planted_in_backups_are_caught() {
    for (bug, symptom) in [
        ("backup-skips-sync", "the backup cannot be restored"),
        ("backup-deletes-before-its-point", "the backup cannot be restored"),
        ("final-backup-is-claimed-twice", "two clusters go on from one final backup"),
        ("closed-cluster-takes-records", "acknowledged"),
    ] {
        PlantedBug::new(bug, symptom).assert_caught(0..60, story_with_backups);
    }
}

#[test]
fn a_first_backup_goes_on_in_its_folder_after_write_errors_and_a_power_cut() {
    weir_simulator::simulate(45_000_521, story_with_backups);
    let story = async |simulation: Simulation| {
        let trial = Trial::start(&simulation, Shape::usual(2)).await;
        trial.expect_progress().await;
        for number in 0..60 {
            let process = simulation.machine(&format!("vault{number}")).client("backup");
            let copier = || {
                let host = process.host();
                copier_of(&trial.cluster, Place::folder(&host, host.disk(), "the folder".to_owned()))
            };
            process.disk().set_faults(DiskFaults { errors: 0.2, ..DiskFaults::default() });
            for _ in 0..simulation.number(2..=6) {
                _ = copier().once().await;
            }
            process.machine().cut_power();
            process.disk().set_faults(DiskFaults::default());
            process.machine().start();
            copier().once().await.expect("a backup refuses its own folder");
        }
    };
    check_seeds(0..4, story);
    PlantedBug::new("backup-trusts-unsynced-label", "Choose an empty place").assert_caught(0..40, story);
}

#[test]
fn a_place_that_its_moments_have_filled_is_freed_in_each_way_that_gives_them_up() {
    check_seeds(0..3, async |simulation: Simulation| {
        let trial = Trial::start(&simulation, Shape::usual(2)).await;
        trial.expect_progress().await;
        let process = simulation.machine("vault").client("backup");
        let (host, disk) = (process.host(), process.disk());
        let place = Place::folder(&host, host.disk(), "the folder".to_owned());
        let back_up = async |schedule: Option<&str>| {
            let keep = schedule.map(|schedule| Keep { schedule: schedule.parse().unwrap(), deletes: true });
            copier_of(&trial.cluster, place.clone()).keeping(keep).once().await
        };
        for _ in 0..8 {
            simulation.sleep(Duration::from_secs(15)).await;
            back_up(Some("1s:1h")).await.unwrap();
        }
        let capacity = Some(disk.files().iter().map(|(_, bytes)| bytes).sum());
        disk.set_faults(DiskFaults { capacity, ..DiskFaults::default() });
        simulation.sleep(Duration::from_secs(2)).await;
        back_up(None).await.expect_err("the place is full");
        assert_eq!(Backup::check(&place).await.unwrap().moments().len(), 8);

        let schedule = [Some("none"), Some("1s:1s"), None][simulation.seed() as usize];
        let points = Vec::from_iter(disk.files().into_iter().filter(|(name, _)| name.starts_with("point-")));
        points[..7].iter().filter(|_| schedule.is_none()).for_each(|(name, _)| disk.delete(name));
        assert!(back_up(schedule).await.expect("no room was made").moments <= 2);
        Backup::check(&place).await.unwrap();
    });
}

#[test]
fn a_restore_goes_above_an_earlier_one_though_the_place_has_just_gone_away() {
    weir_simulator::simulate(0, async |simulation: Simulation| {
        let trial = Trial::start(&simulation, Shape::usual(2)).await;
        trial.expect_progress().await;
        let bucket = SimulatedBucket::new(&simulation);
        let place = Place::bucket(&simulation.host(), Rc::new(bucket.clone()));
        copier_of(&trial.cluster, place.clone()).once().await.unwrap();
        let reserve = async |is_away| {
            let backup = Backup::open(&place).await.unwrap();
            let plan = &backup.catalog().plan;
            let found = Found { machines: plan.wanted.machines.clone(), settings: plan.settings.clone().unwrap() };
            let restore = Restore::new(&backup, found, &Default::default(), Default::default(), Heir::default());
            bucket.set_away(is_away);
            restore.unwrap().reserve(Succession::AfterLoss, 0).await.number
        };
        let (first, second) = (reserve(false).await, reserve(true).await);
        assert!(second >= first + 1_000_000_000, "{first} is followed by {second}");
    });
}
