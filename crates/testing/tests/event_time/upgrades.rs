//! The watermark belongs to the job, whichever sources come and go.

use std::time::Duration;

use weir::{Current, Interrupt, Operator, Output, Pipeline, Settings, Timed, Timers, Watermarks, Windows};
use weir_testing::{TestCluster, run_with};

use crate::event_time::{Event, SECOND, advance, read, send, settings, write};

const COUNTS: &str = "counts/windows of 1000 ms every 1000 ms";

/// Counts the events of all `topics` by the second.
fn counting(topics: &'static [&str]) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let watermarks = Watermarks::with_lateness(Duration::ZERO).idle_after(Duration::MAX);
        let (events, rejected): (Vec<_>, Vec<_>) = topics.iter().map(|it| read(pipeline, it, watermarks)).unzip();
        let events = events.into_iter().reduce(Timed::merge).unwrap().filter(|event| event.key >= 0);
        let counts = events.window("counts", Windows::tumbling(SECOND), |it| (it.key, 1), |sum, more| *sum += more);
        let counts = counts.into_stream().map(|(_, (_, window, count))| format!("{count} from {}", window.start));
        write(pipeline, rejected.into_iter().chain([counts]));
    }
}

fn without_event_time(pipeline: &Pipeline) {
    write(pipeline, [weir::log::read(pipeline, "plain", |_| String::new())]);
}

async fn send_times(cluster: &TestCluster, topic: &str, times: &[i64]) {
    send(cluster, topic, times.iter().map(|&time| (0, Event { id: time, time, key: 0 }))).await;
}

async fn close_the_first_window(cluster: &TestCluster) {
    send_times(cluster, "old", &[100, 200]).await;
    advance(cluster, "old", 50_000).await;
    assert_eq!(cluster.rows("lines").await, ["2 from 0"]);
}

async fn upgrade(cluster: &TestCluster, program: impl Fn(&Pipeline) + 'static, drops: &[&str]) {
    cluster.upgrade(program, drops).await.unwrap();
    cluster.simulation().sleep(15 * SECOND).await;
}

async fn expect_it_to_stay_closed(cluster: &TestCluster) {
    send_times(cluster, "new", &[300, 50_500]).await;
    advance(cluster, "new", 60_000).await;
    assert_eq!(cluster.rows("lines").await, ["1 from 50000", "2 from 0", "late 300"]);
}

#[test]
fn the_watermark_stays_when_its_only_source_is_replaced() {
    run_with(settings(), counting(&["old"]), async |cluster| {
        close_the_first_window(cluster).await;
        upgrade(cluster, counting(&["new"]), &["old", "old/watermarks", "past of new"]).await;
        expect_it_to_stay_closed(cluster).await;
    });
}

#[test]
fn it_outlasts_a_program_without_event_time() {
    run_with(settings(), counting(&["old"]), async |cluster| {
        close_the_first_window(cluster).await;
        upgrade(cluster, without_event_time, &["old", "old/watermarks", COUNTS]).await;
        refuse(cluster, counting(&["new"]), &["plain"], "new").await;
        upgrade(cluster, counting(&["new"]), &["plain", "past of new"]).await;
        expect_it_to_stay_closed(cluster).await;
    });
}

#[test]
fn a_source_that_is_added_has_its_past_rejected_and_holds_the_watermark_from_then_on() {
    run_with(settings(), counting(&["old"]), async |cluster| {
        close_the_first_window(cluster).await;
        upgrade(cluster, counting(&["old", "new"]), &["past of new"]).await;
        advance(cluster, "old", 60_000).await;
        cluster.commit().await;
        expect_it_to_stay_closed(cluster).await;
    });
}

/// Expects `program` to be refused, because `part` would miss its past.
async fn refuse(cluster: &TestCluster, program: impl Fn(&Pipeline) + 'static, drops: &[&str], part: &str) {
    let refusal = format!("{:#}", cluster.upgrade(program, drops).await.expect_err("the upgrade was accepted"));
    assert!(refusal.contains(&format!("--drop 'past of {part}'")) && refusal.contains("a new cluster"), "{refusal}");
}

#[test]
fn a_source_whose_past_would_be_late_is_not_added_unasked() {
    run_with(settings(), counting(&["old"]), async |cluster| {
        // The watermark has not moved, but it may with the checkpoint that the upgrade takes.
        cluster.commit().await;
        refuse(cluster, counting(&["old", "new"]), &[], "new").await;
        close_the_first_window(cluster).await;
        send_times(cluster, "new", &[1300]).await;
        refuse(cluster, counting(&["old", "new"]), &[], "new").await;
        refuse(cluster, counting(&["old", "new"]), &["past of old", "past of counts"], "new").await;
    });
}

#[test]
fn a_jobs_first_timed_source_is_added_with_all_of_its_past() {
    run_with(settings(), without_event_time, async |cluster| {
        cluster.commit().await;
        send_times(cluster, "new", &[100, 200]).await;
        upgrade(cluster, counting(&["new"]), &["plain"]).await;
        advance(cluster, "new", 50_000).await;
        assert_eq!(cluster.rows("lines").await, ["2 from 0"]);
    });
}

/// Reads both topics, and gives their events to `work`.
fn reading_both(work: fn(Timed<Event>, Timed<Event>)) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let watermarks = Watermarks::with_lateness(Duration::ZERO).idle_after(Duration::MAX);
        let [(old, old_rejects), (new, new_rejects)] = ["old", "new"].map(|topic| read(pipeline, topic, watermarks));
        work(old, new);
        write(pipeline, [old_rejects, new_rejects]);
    }
}

fn count(events: Timed<Event>, windows: Windows) {
    drop(events.window("counts", windows, |it| (it.key, 1), |sum, more| *sum += more));
}

#[test]
fn a_window_or_a_join_that_would_give_short_results_is_not_added_unasked() {
    run_with(settings(), reading_both(|_, _| ()), async |cluster| {
        send_times(cluster, "old", &[100]).await;
        cluster.commit().await;
        refuse(cluster, reading_both(|old, _| count(old, Windows::tumbling(SECOND))), &[], "counts").await;
        refuse(cluster, reading_both(|old, _| count(old, Windows::sessions(SECOND))), &[], "counts").await;
        let join = |old: Timed<Event>, new| {
            drop(old.interval_join("pairs", new, 0..=1000, |it| (it.key, ()), |it: Event| (it.key, ()), |(), ()| ()));
        };
        refuse(cluster, reading_both(join), &[], "pairs").await;
        upgrade(cluster, reading_both(join), &["past of pairs"]).await;
        cluster.commit().await;
    });
}

#[test]
fn nor_is_a_window_given_another_size_or_an_input_that_it_has_missed() {
    run_with(settings(), reading_both(|old, _| count(old, Windows::tumbling(SECOND))), async |cluster| {
        cluster.commit().await;
        refuse(cluster, reading_both(|old, _| count(old, Windows::tumbling(2 * SECOND))), &[COUNTS], "counts").await;
        refuse(cluster, reading_both(|old, new| count(old.merge(new), Windows::tumbling(SECOND))), &[], "counts").await;
    });
}

/// Counts the events by the second, and by the minute. If `is_chained`, it adds up the seconds' counts for that.
fn seconds_and_minutes(is_chained: bool) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let (events, rejected) = read(pipeline, "old", Watermarks::with_lateness(Duration::ZERO));
        let (ones, copies) = events.filter(|event| event.key >= 0).map(|_| 1).tee();
        let seconds = ones.window("seconds", Windows::tumbling(SECOND), |one| (0, one), |sum, more| *sum += more);
        let counts = if is_chained { seconds.map(|(_, _, count)| count) } else { copies };
        let minutes = counts.window("minutes", Windows::tumbling(60 * SECOND), |it| (0, it), |sum, more| *sum += more);
        write(pipeline, [rejected, minutes.into_stream().map(|(_, (_, _, count))| format!("{count} in a minute"))]);
    }
}

#[test]
fn nor_is_an_input_led_past_an_operator_that_still_holds_some_of_it() {
    run_with(settings(), seconds_and_minutes(true), async |cluster| {
        send_times(cluster, "old", &[100, 200]).await;
        cluster.commit().await;
        refuse(cluster, seconds_and_minutes(false), &[], "minutes").await;
        advance(cluster, "old", 60_000).await;
        assert_eq!(cluster.rows("lines").await, ["2 in a minute"]);
    });
}

#[test]
fn nor_does_a_window_get_a_new_source_whose_times_are_given_later() {
    let program = |pipeline: &Pipeline| {
        let (old, rejected) = read(pipeline, "old", Watermarks::with_lateness(Duration::ZERO));
        let (new, late) = weir::log::read(pipeline, "new", |_| Event { id: 0, time: 0, key: 0 }).timed(|it| it.time);
        count(old.merge(new), Windows::tumbling(SECOND));
        write(pipeline, [rejected, late.map(|_| "late".into())]);
    };
    run_with(settings(), counting(&["old"]), async move |cluster| {
        close_the_first_window(cluster).await;
        refuse(cluster, program, &[], "new").await;
        upgrade(cluster, program, &["past of new"]).await;
    });
}

#[test]
fn nor_does_a_window_get_a_source_that_was_read_before_it_was_dropped() {
    let untimed = |pipeline: &Pipeline| write(pipeline, [weir::log::read(pipeline, "old", |_| String::new())]);
    run_with(settings(), untimed, async |cluster| {
        send_times(cluster, "old", &[100]).await;
        cluster.commit().await;
        upgrade(cluster, without_event_time, &["old"]).await;
        refuse(cluster, counting(&["old"]), &["plain"], "counts").await;
    });
}

const REMINDERS: i64 = 100_000;

/// Emits its time a second after each record.
struct Remind(Timers<i64>);

impl Operator for Remind {
    type Key = i64;
    type Input = (i64, ());
    type Output = i64;

    fn process(&mut self, key: Current<i64>, (time, ()): &(i64, ()), _: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.set(key, time + 1000);
        Ok(())
    }

    fn on_timer(&mut self, key: Current<i64>, time: i64, output: &mut Output<Self>) -> weir::Result<()> {
        output.emit(key, time);
        Ok(())
    }
}

/// Counts the reminders in one branch, and the events in another, which begins with so many `exchanges`.
fn reminding(exchanges: usize) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
        let (events, mut copies) = events.filter(|event| event.key >= 0).tee();
        let reminders = events.key_by(|event| (event.key, ())).process("remind", |setup| Remind(setup.timers()));
        let (reminders, listed) = reminders.into_stream().tee();
        let (reminders, late) = reminders.timed(|(_, time)| *time);
        let mut lines = vec![rejected, listed.map(|_| "a reminder".into()), late.map(|_| "late".into())];
        for _ in 0..exchanges {
            let moved = copies.key_by_unordered(|event| (event.key, event.id)).into_stream();
            let (moved, late) = moved.map(|(key, (time, id))| Event { id, time, key }).timed(|event| event.time);
            lines.push(late.map(|_| "late".into()));
            copies = moved;
        }
        for (name, records) in [("reminders", reminders.map(drop)), ("events seen", copies.map(drop))] {
            let totals = records.window(name, Windows::tumbling(10 * SECOND), |()| (0, 1), |sum, more| *sum += more);
            lines.push(totals.into_stream().map(move |(_, (_, _, total))| format!("{total} {name}")));
        }
        write(pipeline, lines);
    }
}

#[test]
fn what_timers_emit_is_not_late_though_an_upgrade_moves_another_branch_while_they_fire() {
    run_with(Settings { workers: 2, memory_budget: 4 << 10, ..settings() }, reminding(0), async |cluster| {
        let simulation = cluster.simulation();
        let times_left = || simulation.times_reached("timers-wait-for-the-next-epoch");
        send(cluster, "events", (0..REMINDERS).map(|key| (0, Event { id: key, time: 0, key }))).await;
        advance(cluster, "events", 60_000).await;
        simulation.until(60 * SECOND, "timers are left behind", || times_left() > 0).await;
        cluster.upgrade(reminding(2), &[]).await.unwrap();
        while cluster.report().await.is_none_or(|report| !report.recoveries.iter().any(|it| it.is_planned)) {
            simulation.sleep(SECOND / 100).await;
        }
        // The new program must also find in its own checkpoints which operators have fired.
        let before = times_left();
        simulation.until(60 * SECOND, "timers are left behind again", || times_left() > before + 4).await;
        cluster.crash_a_machine();
        simulation.sleep(60 * SECOND).await;

        let mut lines = cluster.rows("lines").await;
        lines.retain(|line| line != "a reminder");
        lines.dedup();
        assert_eq!(lines, ["events seen", "reminders"].map(|name| format!("{REMINDERS} {name}")));
    });
}

/// Counts the events by the window. If `is_merged`, that same window also counts a reminder for each.
fn rewired(is_merged: bool) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
        let (events, copies) = events.filter(|event| event.key >= 0).tee();
        let moved =
            events.key_by(|event| (event.key + 1, ())).into_stream().key_by_unordered(|(key, time)| (key - 1, time));
        let (reminders, listed) = moved.process("remind", |setup| Remind(setup.timers())).into_stream().tee();
        let mut lines = vec![rejected, listed.map(|_| "a reminder".into())];
        let mut counted = copies.map(drop);
        if is_merged {
            let (reminders, late) = reminders.timed(|(_, time)| *time);
            lines.push(late.map(|_| "late".into()));
            counted = counted.merge(reminders.map(drop));
        }
        let totals = counted.window("all", Windows::tumbling(10 * SECOND), |()| (0, 1), |sum, more| *sum += more);
        lines.push(totals.into_stream().map(|(_, (_, _, total))| format!("{total} in all")));
        write(pipeline, lines);
    }
}

#[test]
fn a_window_that_has_fired_does_not_again_though_an_upgrade_leads_timers_into_it_while_they_fire() {
    run_with(Settings { workers: 2, memory_budget: 4 << 10, ..settings() }, rewired(false), async |cluster| {
        let simulation = cluster.simulation();
        let times_left = || simulation.times_reached("timers-wait-for-the-next-epoch");
        send(cluster, "events", (0..REMINDERS).map(|key| (0, Event { id: key, time: 0, key }))).await;
        advance(cluster, "events", 60_000).await;
        simulation.until(60 * SECOND, "timers are left behind", || times_left() > 0).await;
        refuse(cluster, rewired(true), &[], "all").await;
        cluster.upgrade(rewired(true), &["past of all"]).await.unwrap();
        simulation.sleep(60 * SECOND).await;

        let mut lines = cluster.rows("lines").await;
        lines.dedup_by(|line, before| line == before && !line.ends_with("in all"));
        assert_eq!(lines, [format!("{REMINDERS} in all"), "a reminder".into(), "late".into()]);
    });
}

/// Like [`rewired`], with a window for each key in place of its reminder. Nothing parts what is late between two windows.
fn rewired_windows(is_merged: bool) -> impl Fn(&Pipeline) {
    move |pipeline| {
        let (events, rejected) = read(pipeline, "events", Watermarks::with_lateness(Duration::ZERO));
        let (events, copies) = events.filter(|event| event.key >= 0).tee();
        let (moved, late) = events.key_by(|event| (event.key + 1, ())).into_stream().timed(|(_, (time, ()))| *time);
        let (each, listed) = moved.window("each", Windows::tumbling(SECOND), |(key, _)| (key, ()), |_, ()| ()).tee();
        let counted = if is_merged { copies.map(drop).merge(each.map(drop)) } else { copies.map(drop) };
        let totals = counted.window("all", Windows::tumbling(10 * SECOND), |()| (0, 1), |sum, more| *sum += more);
        let totals = totals.into_stream().map(|(_, (_, _, total))| format!("{total} in all"));
        write(pipeline, [rejected, late.map(|_| "late".into()), listed.into_stream().map(|_| "one".into()), totals]);
    }
}

#[test]
fn nor_does_it_though_an_upgrade_leads_another_window_into_it() {
    run_with(Settings { workers: 2, memory_budget: 4 << 10, ..settings() }, rewired_windows(false), async |cluster| {
        let simulation = cluster.simulation();
        let times_left = || simulation.times_reached("timers-wait-for-the-next-epoch");
        send(cluster, "events", (0..REMINDERS).map(|key| (0, Event { id: key, time: 0, key }))).await;
        advance(cluster, "events", 60_000).await;
        simulation.until(60 * SECOND, "timers are left behind", || times_left() > 0).await;
        refuse(cluster, rewired_windows(true), &[], "all").await;
        cluster.expect_failures();
        upgrade(cluster, rewired_windows(true), &["past of all"]).await;
        let problem = cluster.report().await.unwrap().problem.unwrap_or_default();
        upgrade(cluster, rewired_windows(false), &[]).await;
        simulation.sleep(60 * SECOND).await;
        upgrade(cluster, rewired_windows(true), &["past of all"]).await;

        let mut totals = cluster.rows("lines").await;
        totals.retain(|line| line.ends_with("in all"));
        assert_eq!(totals, [format!("{REMINDERS} in all")]);
        assert!(problem.contains("into `all`, which has already fired"), "{problem}");
    });
}
