//! No one clock decides what cannot be taken back.

use std::time::Duration;

use weir::Settings;
use weir_meta::{ClockSetting, Voters};
use weir_simulator::check_seeds;

use super::{key_in, pass};
use crate::rejects::listed;
use crate::trial::{Trial, settings};

const DAY_MS: i64 = 86_400_000;
const LOGINS: &str = "CREATE SOURCE events (t TIMESTAMPTZ) WITH (topic = 'events', timestamps = 'milliseconds');";

fn recent(name: &str, hours: u32) -> String {
    format!(
        "CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM events WHERE t > now() - INTERVAL '{hours} hours';"
    )
}

async fn send(trial: &Trial, ahead_ms: &[i64]) {
    let now_ms = trial.cluster.simulation().host().wall_clock_ms();
    trial.send("events", ahead_ms.iter().map(|it| (key_in(0), Some(format!(r#"{{"t":{}}}"#, now_ms + it))))).await;
}

#[test]
fn no_single_clock_moves_now_and_no_short_jump_of_all() {
    check_seeds(0..2, async |simulation| {
        let trial =
            Trial::start(&simulation, Settings { workers: 1, ..settings() }, &[LOGINS, &recent("v", 1)].concat()).await;
        send(&trial, &[0]).await;
        for machine in trial.cluster.machines() {
            machine.jump_clock(DAY_MS);
            simulation.crash_at("worker-after-snapshot");
            pass(&trial, 90).await;
            machine.jump_clock(-DAY_MS);
        }
        for jump_ms in [DAY_MS, -DAY_MS] {
            trial.cluster.machines().iter().for_each(|machine| machine.jump_clock(jump_ms));
            pass(&trial, 20).await;
        }
        assert_eq!(trial.view("v").await.unwrap(), ["1"]);
    });
}

#[test]
fn a_now_that_is_ahead_is_given_to_no_new_view_and_goes_with_the_last_that_has_it() {
    check_seeds(0..1, async |simulation| {
        let job = [LOGINS, &recent("v", 1)].concat();
        let trial = Trial::start(&simulation, settings(), &job).await;
        send(&trial, &[0]).await;
        for jump_ms in [DAY_MS, -DAY_MS] {
            trial.cluster.machines().iter().for_each(|machine| machine.jump_clock(jump_ms));
            pass(&trial, 90).await;
        }
        assert_eq!(trial.view("v").await.unwrap(), ["0"]);
        let refusal = trial.upgrade(&[job.clone(), recent("w", 2)].concat()).await.unwrap_err();
        assert!(refusal.contains("minutes ahead") && refusal.contains(r#"already: "v""#), "{refusal}");
        for next in [LOGINS, &job] {
            trial.upgrade(next).await.unwrap();
            trial.settle().await;
        }
        assert_eq!(trial.view("v").await.unwrap(), ["1"]);
    });
}

#[test]
fn a_record_that_is_ahead_makes_no_punctual_one_late_even_without_a_delay() {
    check_seeds(0..1, async |simulation| {
        let source = LOGINS.replace("TIMESTAMPTZ", "TIMESTAMPTZ, WATERMARK FOR t AS t");
        let trial = Trial::start(&simulation, settings(), &(source + "CREATE VIEW v AS SELECT 1")).await;
        for ahead_ms in [4000, 30_000, DAY_MS] {
            send(&trial, &[-500, ahead_ms, -500]).await;
            simulation.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(listed(&trial).await, 0);
    });
}

#[test]
fn a_floor_is_counted_from_the_right_time_during_a_short_jump_of_all_clocks_and_just_after_a_long_one() {
    check_seeds(0..2, async |simulation| {
        let trial = Trial::start(&simulation, settings(), LOGINS).await;
        let (host, meta) = (simulation.host(), trial.cluster.tool().meta);
        let jump = |days: i64| trial.cluster.machines().iter().for_each(|machine| machine.jump_clock(days * DAY_MS));
        let error_ms = async || {
            let settled = ClockSetting::settled(&host, &Voters::of(&host, meta.identity())).await.unwrap();
            settled.now_ms(&host).abs_diff(host.wall_clock_ms())
        };
        for days in [30, -30] {
            jump(days);
            pass(&trial, 35).await;
            jump(-days);
            assert!(error_ms().await < 1000, "after a jump of {days} days");
        }
        pass(&trial, 5).await;
        jump(30);
        let set_right = async {
            pass(&trial, 3).await;
            jump(-30);
        };
        assert!(futures::future::join(error_ms(), set_right).await.0 < 1000);
    });
}
