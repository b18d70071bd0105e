//! One of only three stores is slow.

use super::*;

#[test]
fn one_slow_disk_of_three_holds_up_no_epochs() {
    check_seeds(0..6, async |simulation| {
        let trial = start(&simulation, 3, 3, SECOND).await;
        let cluster = &trial.cluster;
        let victim = &cluster.machines[simulation.seed() as usize % 3];
        let set_delay = |delay| {
            let processes = victim.processes();
            processes.iter().for_each(|it| it.disk().set_faults(DiskFaults { delay, ..DiskFaults::default() }));
        };
        set_delay(SECOND);
        until_suspects(&simulation, cluster, 20, |suspects| suspects == [victim.name()]).await;
        simulation.sleep(SECOND * 10).await;
        let epoch = async || cluster.query(LatestCheckpoint).await.unwrap().0.epoch.0;
        let before = epoch().await;
        simulation.sleep(SECOND * 70).await;
        let epochs = epoch().await - before;
        assert!(epochs >= 60, "only {epochs} epochs were committed");
        set_delay(Duration::ZERO);
        trial.finish().await;
    });
}

#[test]
fn what_is_written_without_a_slow_third_store_is_reported_and_survives_the_loss_of_either_other() {
    check_seeds(0..6, async |simulation| {
        let trial = start(&simulation, 3, 3, SECOND).await;
        let cluster = &trial.cluster;
        let (slow, lost) = (&cluster.machines[2], &cluster.machines[simulation.seed() as usize % 2]);
        slow.process("store").disk().set_faults(DiskFaults { delay: SECOND, ..DiskFaults::default() });
        until_suspects(&simulation, cluster, 20, |suspects| suspects == [slow.name()]).await;
        simulation.sleep(simulation.duration(SECOND * 5..SECOND * 25)).await;
        assert!(simulation.times_reached("suspect-store-is-given-up") > 0);
        assert!(cluster.query(Census).await.missing_copies > 0, "the missing copies are not reported");
        lost.wipe();
        trial.expect_progress().await;
        slow.process("store").disk().set_faults(DiskFaults::default());
        lost.start();
        trial.finish().await;
    });
}

/// A machine may stay a suspect for minutes after its store has been mended.
#[test]
fn a_suspects_store_that_is_prompt_again_soon_takes_the_third_copy() {
    check_seeds(0..2, async |simulation| {
        let trial = start(&simulation, 3, 3, SECOND).await;
        let victim = &trial.cluster.machines[2];
        let tool = weir_meta::Meta::join(&simulation.host(), trial.cluster.tool()).await;
        let keep_out = async |seconds: u32| {
            for _ in 0..seconds {
                tool.execute(Quarantine { machines: [victim.name().to_owned()].into(), ..Quarantine::default() }).await;
                simulation.sleep(SECOND).await;
            }
        };
        let disk = victim.process("store").disk();
        keep_out(3).await;
        // It lags, or does not answer at all.
        let delay = SECOND * [1, 5][simulation.seed() as usize % 2];
        disk.set_faults(DiskFaults { delay, ..DiskFaults::default() });
        keep_out(8).await;
        disk.set_faults(DiskFaults::default());
        keep_out(20).await;
        simulation.on_fact(|Confirmed { span, copies }| assert_eq!(copies.len(), 3, "{span} have too few copies"));
        keep_out(10).await;
    });
}
