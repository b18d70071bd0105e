//! What clients see of sessions, watches and failover, one story at a time.

use std::time::Duration;

use weir_catalog::counter::{Count, Increment};
use weir_catalog::jobs::{JobId, NoSuchJob};
use weir_catalog::sessions::{ListSessions, Role, SessionId};
use weir_catalog::settings::Found;
use weir_meta::{Ended, Meta, SimulatedVoters};
use weir_simulator::{Machine, Simulation, check_seeds};

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

async fn start(simulation: &Simulation, count: usize) -> (Vec<Machine>, SimulatedVoters, Meta) {
    let machines: Vec<_> = (0..count).map(|slot| simulation.machine(&format!("m{slot}"))).collect();
    let voters = SimulatedVoters::start(simulation, &machines).await;
    let meta = Meta::join(&simulation.host(), voters.tool()).await;
    (machines, voters, meta)
}

/// Waits until the session is up (`Some(true)`), down, or has ended (`None`).
async fn until_session(meta: &Meta, id: SessionId, wanted: Option<bool>) {
    let mut sessions = meta.query(ListSessions::default()).await;
    while sessions.iter().find(|session| session.id == id).map(|session| session.is_up) != wanted {
        sessions = meta.watch(ListSessions::default(), &sessions).await;
    }
}

#[test]
fn a_silent_session_goes_down_comes_back_and_at_last_ends() {
    check_seeds(0..20, async |simulation| {
        let (_, voters, meta) = start(&simulation, 3).await;
        let machine = simulation.machine("far");
        let process = machine.client("store");
        let store = Meta::join(&process.host(), voters.identity(&machine, Role::Store, 0, None)).await;
        process.pause();
        simulation.within(seconds(2), "going down", until_session(&meta, store.session(), Some(false))).await;
        process.resume();
        simulation.within(seconds(2), "coming up", until_session(&meta, store.session(), Some(true))).await;
        process.pause();
        let paused_at = simulation.elapsed();
        simulation.within(seconds(62), "ending", until_session(&meta, store.session(), None)).await;
        assert!(simulation.elapsed() - paused_at > seconds(59));
        process.resume();
        assert_eq!(
            simulation.within(seconds(2), "hearing of it", store.ended()).await,
            Ended::Expired(store.session())
        );
        assert!(simulation.host().timeout(seconds(5), store.execute(Increment)).await.is_err());
        assert_eq!(meta.query(Count).await, 0);
    });
}

#[test]
fn service_resumes_soon_after_losing_any_voter_and_no_live_session_goes_down() {
    check_seeds(0..200, async |simulation| {
        let (machines, voters, _) = start(&simulation, 5).await;
        let identity = voters.identity(&simulation.machine("story"), Role::Log, 0, None);
        let meta = Meta::join(&simulation.host(), identity).await;
        simulation.sleep(simulation.duration(seconds(1)..seconds(3))).await;
        let logs = ListSessions { role: Some(Role::Log) };
        let before = meta.query(logs.clone()).await;
        let leader = voters.whole().await;
        let victim = if simulation.chance(0.7) { machines[leader].clone() } else { simulation.pick(&machines) };
        simulation.pick(&[Machine::stop as fn(&Machine), Machine::pause, Machine::cut_power, Machine::wipe])(&victim);
        simulation.within(seconds(4), "a command", meta.execute(Increment)).await;
        simulation.sleep(seconds(5)).await;
        assert_eq!(meta.query(logs).await, before);
    });
}

#[test]
fn a_session_lost_with_the_leader_soon_goes_down_and_no_other_ever_does() {
    check_seeds(0..200, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 5).await;
        let leader = voters.whole().await;
        let join = async |machine: &Machine| {
            Meta::join(&machine.client("log").host(), voters.identity(machine, Role::Log, 0, None)).await
        };
        let (lost, live) = (join(&machines[leader]).await, join(&simulation.machine("elsewhere")).await);
        simulation.sleep(simulation.duration(seconds(1)..seconds(3))).await;
        // The voter that clients would try next is silent too.
        machines[(leader + 1) % 5].pause();
        simulation.sleep(seconds(1)).await;
        simulation.pick(&[Machine::pause as fn(&Machine), Machine::cut_power, Machine::wipe])(&machines[leader]);

        let host = simulation.host();
        let (blamed, _) =
            futures::join!(host.timeout(seconds(10), until_session(&live, live.session(), Some(false))), async {
                meta.query(Count).await;
                let going_down = until_session(&meta, lost.session(), Some(false));
                simulation.within(Duration::from_millis(1300), "going down after the election", going_down).await
            });
        assert!(blamed.is_err(), "a live session was marked down");
    });
}

#[test]
fn a_watch_outlives_its_leader() {
    check_seeds(0..50, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 3).await;
        let before = meta.query(Count).await;
        let change = async {
            simulation.sleep(simulation.duration(seconds(0)..seconds(50))).await;
            machines[voters.whole().await].cut_power();
            Meta::join(&simulation.host(), voters.tool()).await.execute(Increment).await;
        };
        let both = futures::future::join(meta.watch(Count, &before), change);
        assert_eq!(simulation.within(seconds(65), "the watch", both).await.0, 1);
    });
}

#[test]
fn a_cluster_whose_disks_all_went_back_stops_for_good_and_says_why() {
    check_seeds(0..20, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 3).await;
        let images: Vec<_> = machines.iter().map(Machine::image).collect();
        for _ in 0..50 {
            meta.execute(Increment).await;
        }
        for (machine, image) in machines.iter().zip(&images) {
            machine.restore(image);
            machine.start();
        }
        assert!(matches!(simulation.within(seconds(20), "noticing", meta.ended()).await, Ended::Rewound(_)));
        let newcomer = Meta::join(&simulation.host(), voters.tool()).await;
        assert!(matches!(newcomer.ended().await, Ended::Rewound(_)));
        assert!(voters.observer().query(Count).await.is_err());
    });
}

/// The other two never stop, but may lack the last command, since a commit waits only for three.
#[test]
fn three_old_disks_give_no_old_answer_and_the_newest_revive_the_cluster() {
    check_seeds(0..60, async |simulation| {
        let (mut machines, voters, meta) = start(&simulation, 5).await;
        let mut victims = vec![machines.remove(voters.whole().await)];
        simulation.shuffle(&mut machines);
        victims.extend(machines.drain(..2));
        let old = Vec::from_iter(victims.iter().map(Machine::image));
        meta.execute(Increment).await;
        simulation.sleep(seconds(1)).await;
        meta.execute(Increment).await;
        drop(meta);
        victims.iter().for_each(Machine::cut_power);
        let newest = Vec::from_iter(victims.iter().map(Machine::image));

        for (images, expected) in [(old, None), (newest, Some(Ok(2)))] {
            victims.iter().zip(&images).for_each(|(machine, image)| machine.restore(image));
            victims.iter().for_each(Machine::start);
            let answer = simulation.host().timeout(seconds(60), voters.observer().query(Count)).await;
            assert_eq!(answer.ok(), expected);
        }
    });
}

#[test]
fn a_lone_voter_leaves_a_damaged_journal_as_it_is_and_gives_no_old_answer() {
    check_seeds(0..200, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 1).await;
        for _ in 0..3 {
            meta.execute(Increment).await;
        }
        drop(meta);
        machines[0].stop();
        let disk = voters.processes()[0].disk();
        let sound = disk.image();
        disk.flip_bit("voter.journal");
        let damaged = disk.contents("voter.journal");
        machines[0].start();
        match simulation.host().timeout(seconds(30), voters.observer().query(Count)).await {
            Ok(count) => return assert_eq!(count, Ok(3)),
            Err(_) => assert!(disk.contents("voter.journal") == damaged, "the journal was overwritten"),
        }
        machines[0].stop();
        disk.restore(&sound);
        machines[0].start();
        assert_eq!(simulation.within(seconds(30), "an answer", voters.observer().query(Count)).await, Ok(3));
    });
}

#[test]
fn a_lone_voter_does_not_take_damage_to_its_last_write_for_a_tear_after_a_power_cut() {
    check_seeds(0..20, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 1).await;
        let disk = voters.processes()[0].disk();
        let place = disk.contents("voter.journal").unwrap().len();
        meta.execute(Increment).await;
        drop(meta);
        machines[0].cut_power();
        disk.damage("voter.journal", |bytes| bytes[place] ^= 1);
        machines[0].start();
        let count = simulation.host().timeout(seconds(30), voters.observer().query(Count)).await;
        assert!(count.is_err(), "it went on, with {count:?}");
    });
}

#[test]
fn a_lone_voter_goes_on_from_what_comes_before_the_damage_once_the_loss_is_accepted() {
    check_seeds(0..5, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 1).await;
        meta.execute(Increment).await;
        let disk = voters.processes()[0].disk();
        let place = disk.contents("voter.journal").unwrap().len();
        meta.execute(Increment).await;
        drop(meta);
        machines[0].stop();
        disk.damage("voter.journal", |bytes| bytes[place] ^= 1);
        let damaged = disk.contents("voter.journal");
        disk.plant("accept-loss");
        machines[0].start();
        assert_eq!(simulation.within(seconds(30), "an answer", voters.observer().query(Count)).await, Ok(1));
        assert!(disk.contents("voter.journal.damaged") == damaged, "the journal was not kept");
    });
}

#[test]
fn a_voter_that_has_others_to_catch_up_from_keeps_its_damaged_journal_aside() {
    check_seeds(0..5, async |simulation| {
        let (machines, voters, _meta) = start(&simulation, 3).await;
        machines[0].stop();
        let disk = voters.processes()[0].disk();
        disk.damage("voter.journal", |bytes| bytes[20] ^= 1);
        let damaged = disk.contents("voter.journal");
        machines[0].start();
        simulation.within(seconds(30), "catching up", voters.whole()).await;
        assert!(disk.contents("voter.journal.damaged") == damaged, "the journal was not kept");
    });
}

#[test]
fn journals_that_rot_under_running_voters_are_written_again() {
    check_seeds(0..20, async |simulation| {
        let (machines, voters, meta) = start(&simulation, simulation.pick(&[1, 3])).await;
        meta.execute(Increment).await;
        for process in voters.processes() {
            process.disk().flip_bit("voter.journal");
            simulation.sleep(seconds(25)).await;
        }
        machines.iter().for_each(Machine::cut_power);
        machines.iter().for_each(Machine::start);
        assert_eq!(simulation.within(seconds(30), "an answer", meta.query(Count)).await, 1);
    });
}

#[test]
fn a_journal_that_rots_beneath_the_page_cache_is_written_again() {
    check_seeds(0..5, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 1).await;
        meta.execute(Increment).await;
        voters.processes()[0].disk().flip_bit_beneath_cache("voter.journal", 20);
        simulation.sleep(seconds(25)).await;
        machines[0].cut_power();
        machines[0].start();
        assert_eq!(simulation.within(seconds(30), "an answer", meta.query(Count)).await, 1);
    });
}

#[test]
fn a_lone_voter_whose_disk_is_slow_goes_on_leading() {
    check_seeds(0..5, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 1).await;
        let term = async || voters.observer().status(seconds(1)).await[0].map(|status| status.term);
        let before = term().await;
        machines[0].set_disk_faults(weir_simulator::DiskFaults { delay: seconds(4), ..Default::default() });
        for _ in 0..3 {
            simulation.within(seconds(120), "a command", meta.execute(Increment)).await;
        }
        assert_eq!(term().await, before);
    });
}

#[test]
fn a_wiped_majority_forms_no_cluster() {
    check_seeds(0..30, async |simulation| {
        let count = simulation.pick(&[1, 3, 5]);
        let (mut machines, voters, meta) = start(&simulation, count).await;
        meta.execute(Increment).await;
        simulation.shuffle(&mut machines);
        let wiped = &machines[..simulation.number(count as u64 / 2 + 1..=count as u64) as usize];
        wiped.iter().for_each(Machine::wipe);
        wiped.iter().for_each(Machine::start);
        assert!(simulation.host().timeout(seconds(60), meta.query(Count)).await.is_err());
        let statuses = voters.observer().status(seconds(1)).await;
        assert_eq!(statuses.iter().flatten().filter(|status| status.is_gated).count(), wiped.len());
    });
}

#[test]
fn a_leader_whose_disk_stalls_makes_way() {
    check_seeds(0..20, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 5).await;
        let stalled = weir_simulator::DiskFaults { delay: seconds(100_000), ..Default::default() };
        machines[voters.whole().await].set_disk_faults(stalled);
        simulation.within(seconds(8), "a command", meta.execute(Increment)).await;
    });
}

#[test]
fn journals_that_are_deleted_under_running_voters_are_written_again() {
    check_seeds(0..10, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 3).await;
        meta.execute(Increment).await;
        for process in voters.processes() {
            process.host().disk().remove("voter.journal").await.unwrap();
        }
        simulation.sleep(seconds(10)).await;
        meta.execute(Increment).await;
        machines.iter().for_each(Machine::cut_power);
        machines.iter().for_each(Machine::start);
        assert_eq!(simulation.within(seconds(30), "an answer", meta.query(Count)).await, 2);
    });
}

#[test]
fn a_client_that_lists_the_voters_in_another_order_finds_the_leader() {
    check_seeds(0..10, async |simulation| {
        let (machines, voters, _) = start(&simulation, 5).await;
        voters.processes()[0].stop();
        voters.observer().query(Count).await.unwrap();
        voters.processes()[0].start();
        let (leader, mut identity) = (voters.whole().await, voters.tool());
        identity.voters.swap(0, leader);
        let client = weir_meta::Voters::new(&simulation.host(), identity.cluster, &identity.voters);

        // It misses the leader at its first try, and all others then send it to the wrong place.
        simulation.cut_one_way(&simulation.current_process().machine(), &machines[leader]);
        let heal = async {
            simulation.sleep(seconds(5)).await;
            simulation.heal();
        };
        let (answer, ()) = futures::join!(simulation.within(seconds(15), "an answer", client.query(Count)), heal);
        answer.unwrap();
    });
}

#[test]
fn a_voter_that_takes_itself_for_the_only_one_is_not_followed() {
    check_seeds(0..10, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 5).await;
        meta.execute(Increment).await;
        voters.processes()[0].stop();
        machines[1..].iter().for_each(|other| simulation.cut_one_way(other, &machines[0]));
        let identity = voters.tool();
        let settings = weir_meta::Settings::new(identity.cluster, identity.voters[..1].into(), 0);
        machines[0].run("loner", async move |host| {
            weir_meta::format(&host, &settings).await.unwrap();
            weir_meta::serve(&host, settings.clone()).await
        });
        let of_loner = weir_meta::Voters::new(&simulation.host(), identity.cluster, &identity.voters[..1]);
        assert_eq!(of_loner.query(Count).await, Ok(0));

        let newcomer = simulation.within(seconds(30), "a session", Meta::join(&simulation.host(), identity)).await;
        assert_eq!(newcomer.query(Count).await, 1);
        assert_eq!(voters.observer().status(seconds(1)).await[0], None);

        // Once it has heard of the others, not even its own machine's processes get an answer.
        simulation.heal();
        simulation.sleep(seconds(20)).await;
        assert!(simulation.host().timeout(seconds(30), of_loner.query(Count)).await.is_err());
    });
}

#[test]
fn a_second_machine_of_the_same_name_waits_until_the_first_is_gone() {
    check_seeds(0..10, async |simulation| {
        let (_, voters, meta) = start(&simulation, 3).await;
        let (first, twin) = (simulation.machine("first"), simulation.machine("twin"));
        let identity = voters.identity(&first, Role::Log, 0, Some(9092));
        let of_twin = weir_meta::Identity { address: Some(twin.address(9092)), ..identity.clone() };
        let holder =
            async || meta.query(ListSessions::default()).await.into_iter().find(|it| it.node.role == Role::Log);
        let join = |machine: &Machine, identity: weir_meta::Identity| {
            machine.run("log", async move |host| Meta::join(&host, identity.clone()).await.ended().await)
        };
        join(&first, identity);
        simulation.sleep(seconds(5)).await;
        let session = holder().await.unwrap();
        join(&twin, of_twin.clone());
        simulation.sleep(seconds(30)).await;
        assert_eq!(holder().await.unwrap(), session);

        first.cut_power();
        simulation.sleep(seconds(10)).await;
        assert_eq!(holder().await.unwrap().address, of_twin.address);
    });
}

#[test]
fn a_second_machine_of_the_same_name_does_not_take_the_place_of_a_process_that_restarts() {
    check_seeds(0..5, async |simulation| {
        let (_, voters, meta) = start(&simulation, 3).await;
        let (first, twin) = (simulation.machine("first"), simulation.machine("twin"));
        for machine in [&first, &twin] {
            for (name, role, port) in [("log", Role::Log, 9092), ("ledger", Role::Ledger, 5432)] {
                let address = Some(machine.address(port));
                let identity = weir_meta::Identity { address, ..voters.identity(&first, role, 0, None) };
                machine.run(name, async move |host| Meta::join(&host, identity.clone()).await.ended().await);
            }
            simulation.sleep(seconds(5)).await;
        }
        first.process("log").stop();
        simulation.sleep(seconds(10)).await;
        first.process("log").start();
        simulation.sleep(seconds(10)).await;
        let session = meta.query(ListSessions::default()).await.into_iter().find(|it| it.node.role == Role::Log);
        assert_eq!(session.map(|it| (it.is_up, it.address)), Some((true, Some(first.address(9092)))));
    });
}

async fn format_again(voters: &SimulatedVoters, slots: std::ops::Range<usize>) {
    for slot in slots {
        let (voter, identity) = (&voters.processes()[slot], voters.tool());
        let settings = weir_meta::Settings::new(identity.cluster, identity.voters, slot);
        voter.stop();
        let formatter = voter.machine().client("formatter");
        weir_meta::format(&formatter.host(), &settings).await.unwrap();
        voter.disk().restore(&formatter.disk().image());
        voter.start();
    }
}

#[test]
fn four_voters_that_are_formatted_again_wait_for_the_fifth() {
    check_seeds(0..10, async |simulation| {
        let (_, voters, meta) = start(&simulation, 5).await;
        meta.execute(Increment).await;
        meta.leave().await;
        voters.processes().iter().for_each(|voter| voter.stop());
        format_again(&voters, 0..4).await;
        let identity = voters.tool();
        let newcomer = weir_meta::Voters::new(&simulation.host(), identity.cluster, &identity.voters);
        let count = simulation.host().timeout(seconds(30), newcomer.query(Count)).await;
        assert!(!matches!(count, Ok(Ok(0))), "an acknowledged command is gone");

        voters.processes()[4].start();
        let count = simulation.host().timeout(seconds(30), newcomer.query(Count)).await;
        assert!(!matches!(count, Ok(Ok(0))), "an acknowledged command is gone");
    });
}

#[test]
fn a_founding_ends_well_whenever_its_voters_crash() {
    check_seeds(0..200, async |simulation| {
        let size = simulation.pick(&[3, 5]);
        let machines = Vec::from_iter((1..=size).map(|number| simulation.machine(&format!("m{number}"))));
        let voters = SimulatedVoters::start(&simulation, &machines).await;
        voters.processes().iter().for_each(|voter| voter.stop());
        format_again(&voters, 0..size).await;
        for _ in 0..simulation.pick(&[1, 2, 10]) {
            let (machine, most) = (simulation.pick(&machines), seconds(1) / simulation.pick(&[1, 10, 100]));
            simulation.sleep(simulation.duration(Duration::ZERO..most)).await;
            machine.cut_power();
            simulation.sleep(simulation.duration(Duration::ZERO..3 * most)).await;
            machine.start();
        }
        simulation.within(seconds(30), "a whole cluster", voters.whole()).await;
    });
}

#[test]
fn voters_that_are_formatted_after_losing_their_disks_outvote_nobody() {
    check_seeds(0..10, async |simulation| {
        let (machines, voters, meta) = start(&simulation, 5).await;
        machines[3..].iter().for_each(Machine::cut_power);
        meta.execute(Increment).await;
        meta.leave().await;
        machines[2].cut_power();
        let identity = voters.tool();
        format_again(&voters, 0..2).await;
        simulation.sleep(simulation.duration(Duration::ZERO..seconds(3))).await;
        machines[3..].iter().for_each(Machine::start);

        let newcomer = weir_meta::Voters::new(&simulation.host(), identity.cluster, &identity.voters);
        assert!(simulation.host().timeout(seconds(30), newcomer.query(Count)).await.is_err());
        machines[2].start();
        assert_eq!(simulation.within(seconds(30), "an answer", newcomer.query(Count)).await, Ok(1));
    });
}

#[test]
fn work_in_a_job_that_the_cluster_lacks_ends_at_its_first_call_and_changes_nothing() {
    check_seeds(0..5, async |simulation| {
        let ((_, _voters, meta), missing) = (start(&simulation, 3).await, JobId(1));
        meta.execute(Found { machines: Vec::new(), settings: Default::default() }).await;
        assert_eq!(meta.in_job(JobId::FIRST, async |meta| meta.execute(Increment).await).await, Ok(1));
        assert_eq!(meta.in_job(missing, async |meta| meta.execute(Increment).await).await, Err(NoSuchJob(missing)));
        assert_eq!(meta.in_job(missing, async |meta| meta.query(Count).await).await, Err(NoSuchJob(missing)));
        assert_eq!(meta.in_job(missing, async |meta| meta.watch(Count, &1).await).await, Err(NoSuchJob(missing)));
        assert_eq!(meta.query(Count).await, 1);
    });
}
