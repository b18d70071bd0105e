//! Which job may write a topic, and whose rules it follows.

use super::added::{add, decide_output, join, newest_cluster, reading, ruling, upgrade};
use super::*;
use crate::job::Refusal::Added;
use crate::job::{CurrentRelease, OpenSinks};
use crate::log::{
    CanOutput, CommitOutput, CreateTopic, DeclareInputs, DeleteTopic, FenceOutput, Hazard, InputRefusal, OUTPUT_SINK,
    OutputRefusal, Ruling, Survey,
};

fn sinks(topics: &[&str]) -> CanOutput {
    CanOutput(topics.iter().map(|&topic| (topic.to_owned(), 1)).collect())
}

/// Begins a generation of a program that writes these `topics`.
fn begin(fixture: &mut Fixture, id: JobId, topics: &[&str]) -> (SessionId, Generation) {
    let former = fixture.catalog.sessions.up_in(id, Role::Coordinator).next().map(|session| session.id);
    let session = former.unwrap_or_else(|| join(fixture, id, "0"));
    let release = CurrentRelease.answer_in(id, &fixture.catalog);
    execute(fixture, session, id, ClaimJob(release)).unwrap();
    let (generation, _) = execute(fixture, session, id, BeginGeneration).unwrap();
    if !topics.is_empty() {
        execute(fixture, session, id, FenceOutput(generation, sinks(topics))).unwrap();
    }
    let open = topics.iter().map(|_| OUTPUT_SINK.to_owned()).collect();
    execute(fixture, session, id, OpenSinks(generation, open)).unwrap();
    (session, generation)
}

/// The same, up to its first checkpoint.
pub(super) fn establish(fixture: &mut Fixture, id: JobId, topics: &[&str]) {
    let (session, generation) = begin(fixture, id, topics);
    let checkpoint = Checkpoint { epoch: fixture.catalog.next_epoch(id), manifest: fixture.write(session) };
    execute(fixture, session, id, CompleteCheckpoint::new(generation, checkpoint)).unwrap();
}

fn outputs(fixture: &Fixture) -> Vec<String> {
    let topics = Survey.answer(&fixture.catalog).0.topics;
    topics.into_iter().filter(|(_, topic)| topic.is_output).map(|(name, _)| name).collect()
}

#[test]
fn a_job_that_has_given_up_its_only_sink_has_no_claim_on_the_next_topic_of_that_name() {
    let (mut fixture, operator) = newest_cluster();
    establish(&mut fixture, JobId::FIRST, &[]);
    let [old, new] = ["old", "new"].map(|name| add(&mut fixture, name, DeclareInputs::default()).unwrap());
    let (session, transaction) = decide_output(&mut fixture, old);
    execute(&mut fixture, session, old, CommitOutput(transaction.epoch, [transaction].into())).unwrap();
    establish(&mut fixture, old, &[]);
    assert_eq!(outputs(&fixture), ["alerts"], "it has a record");
    fixture.execute(operator, DeleteTopic { first: PartitionId(1) }).unwrap();
    establish(&mut fixture, new, &["alerts"]);

    begin(&mut fixture, old, &[]);
    assert_eq!(sinks(&["alerts"]).answer_in(new, &fixture.catalog), Ok(()));
    assert_eq!(sinks(&["alerts"]).answer_in(old, &fixture.catalog), Err(OutputRefusal::Taken("alerts".into())));
}

#[test]
fn a_topic_without_records_goes_back_to_producers_once_its_job_cannot_go_back_to_the_sink() {
    let (mut fixture, operator) = newest_cluster();
    let added = add(&mut fixture, "added", DeclareInputs::default()).unwrap();
    for id in [JobId::FIRST, added] {
        establish(&mut fixture, id, &["a", "b"]);
        begin(&mut fixture, id, &["a"]);
        fixture.catalog.release_unwritten_topics();
        assert_eq!(outputs(&fixture), ["a", "b"]);
        establish(&mut fixture, id, &["a"]);
        assert_eq!(outputs(&fixture), ["a"]);
        establish(&mut fixture, id, &[]);
        assert!(outputs(&fixture).is_empty());
    }

    establish(&mut fixture, added, &["a", "b"]);
    add(&mut fixture, "reader", reading("b", &[])).unwrap();
    execute(&mut fixture, operator, added, RemoveJob { abandons_output: true }).unwrap();
    assert_eq!(outputs(&fixture), ["b"], "another job waits for its next writer");
    assert_eq!(sinks(&["b"]).answer(&fixture.catalog), Ok(()));
}

#[test]
fn no_job_gets_a_sink_to_a_topic_that_another_reads_from_producers() {
    let (mut fixture, operator) = newest_cluster();
    add(&mut fixture, "orders", reading("orders", &[])).unwrap();
    let report = add(&mut fixture, "report", DeclareInputs::default()).unwrap();
    for _ in 0..2 {
        for id in [JobId::FIRST, report] {
            assert_eq!(sinks(&["orders"]).answer_in(id, &fixture.catalog), Err(OutputRefusal::Taken("orders".into())));
        }
        _ = fixture.execute(operator, CreateTopic { name: "orders".into(), partitions: 1, ..Default::default() });
    }
}

#[test]
fn the_first_job_is_not_upgraded_to_take_producers_that_an_added_job_would_keep_out() {
    let (mut fixture, _) = newest_cluster();
    let side = add(&mut fixture, "side", reading("events", &[])).unwrap();
    let lenient = reading("events", &[Hazard::Repeats]);
    let refusal =
        Refusal::Input(InputRefusal::Guarded { topic: "events".into(), job: "side".into(), hazard: Hazard::Repeats });
    assert_eq!(CanRead(lenient.clone()).answer(&fixture.catalog), Err(refusal.clone()));
    assert_eq!(upgrade(&mut fixture, JobId::FIRST, lenient.clone()), Err(Added(refusal)));
    upgrade(&mut fixture, JobId::FIRST, reading("events", &[Hazard::Reordering])).unwrap();

    let (release, operator) = (CurrentRelease.answer_in(side, &fixture.catalog), fixture.stores[0]);
    execute(&mut fixture, operator, side, DeclareInputs { release, ..lenient.clone() });
    upgrade(&mut fixture, JobId::FIRST, lenient).unwrap();
    assert_eq!(ruling(&fixture, "events", Hazard::Repeats), Ruling::Allowed);
}

#[test]
fn after_a_restore_no_epoch_of_an_added_job_gains_or_loses_gaps_with_a_topic() {
    let (mut fixture, operator) = newest_cluster();
    establish(&mut fixture, JobId::FIRST, &[]);
    let id = add(&mut fixture, "side", DeclareInputs::default()).unwrap();
    let topic = |name: &str| CreateTopic { name: name.into(), partitions: 1, ..Default::default() };
    ["older", "grown"].into_iter().for_each(|name| fixture.execute(operator, topic(name)).unwrap());
    let (runs, folders) = (VoterRuns(vec![1, 2, 3]), Default::default());
    fixture.change(Change::Reincarnate(Reincarnation { succession: Succession::AfterLoss, runs, folders }));
    let (operator, epoch) = (join(&mut fixture, id, "1"), fixture.catalog.next_epoch(id));
    let description = EpochDescription { epoch, previous: Epoch(0), transactions: vec![], offsets: vec![] };
    execute(&mut fixture, operator, id, Commit { description, transactions: Vec::new() }).unwrap();
    let rows = |fixture: &Fixture, epoch| {
        let rows = crate::incarnations::ListGaps.answer_in(id, &fixture.catalog).as_of(epoch);
        Vec::from_iter(rows.iter().map(|gap| format!("{}/{}", gap.topic, gap.partition))).join(" ")
    };
    assert_eq!(rows(&fixture, epoch), "grown/0 older/0 readings/0");

    fixture.execute(operator, topic("newer")).unwrap();
    let growth = crate::log::AddPartitions { name: "grown".into(), partitions: 2, is_trial: false };
    fixture.execute(operator, growth).unwrap();
    fixture.execute(operator, DeleteTopic { first: PartitionId(1) }).unwrap();
    assert_eq!(rows(&fixture, epoch), "grown/0 older/0 readings/0");
    assert_eq!(rows(&fixture, epoch.next()), "grown/0 grown/1 newer/0 readings/0");
}

#[test]
fn a_job_that_cannot_read_from_a_broker_moves_its_own_topics_from_there_for_a_while() {
    let (mut fixture, operator) = newest_cluster();
    // The fixture's brokers are of the first version.
    fixture.catalog.plan.version = ClusterVersion::FIRST;
    (0..3).for_each(|machine| _ = fixture.register(machine, machine, Role::Log, 0));
    fixture.catalog.plan.version = ClusterVersion::NEWEST;
    for name in ["own", "other"] {
        fixture.execute(operator, CreateTopic { name: name.into(), partitions: 4, ..Default::default() }).unwrap();
    }
    let id = add(&mut fixture, "side", reading("own", &[])).unwrap();
    let leaders = |fixture: &Fixture| {
        let layout = Survey.answer(&fixture.catalog).0;
        let of = |name: &str| layout.topics[name].ids().map(|id| layout.leaders()[id.0 as usize].unwrap().0).collect();
        ["own", "other"].map::<_, BTreeSet<i32>>(of)
    };
    let before = leaders(&fixture);
    assert_eq!(before, [[1, 2].into(), [1, 2].into()]);
    for (machine, left) in [("0", [2, 3]), ("1", [1, 3])] {
        let blame = crate::health::Quarantine { silent_broker: Some(machine.into()), ..Default::default() };
        execute(&mut fixture, operator, id, blame);
        assert_eq!(leaders(&fixture), [left.into(), before[1].clone()]);
    }
    assert!(fixture.catalog.sessions.iter().all(|it| !it.is_suspect));
    fixture.catalog.pass_time_to(600_000);
    fixture.change(Change::Tick);
    assert_eq!(leaders(&fixture), before);
}

#[test]
fn a_topic_that_is_brought_back_is_not_strict_because_its_namesake_was() {
    let (mut fixture, operator) = newest_cluster();
    establish(&mut fixture, JobId::FIRST, &[]);
    fixture.execute(operator, CreateTopic { name: "events".into(), partitions: 1, ..Default::default() }).unwrap();
    fixture.execute(operator, DeleteTopic { first: PartitionId(1) }).unwrap();
    let id = add(&mut fixture, "strict", reading("events", &[])).unwrap();
    execute(&mut fixture, operator, id, RemoveJob { abandons_output: false }).unwrap();
    let is_strict = |fixture: &Fixture| Survey.answer(&fixture.catalog).0.rules.is_still_strict("events");
    assert!(is_strict(&fixture));
    fixture.execute(operator, crate::log::UndeleteTopic(PartitionId(1))).unwrap();
    assert!(!is_strict(&fixture));
}
