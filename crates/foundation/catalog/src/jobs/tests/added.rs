//! An added job's life, and each way in which it could get in the first job's way.

use super::*;
use crate::health::Quarantine;
use crate::job::Refusal::Added;
use crate::job::{CloseSinks, OpenSinks, Program, SinksToClose, Upgrade};
use crate::ledger::KeepEpoch;
use crate::log::{
    CanOutput, CommitOutput, CreateTopic, DeclareInputs, DeleteTopic, FenceOutput, Hazard, InputRefusal, OUTPUT_SINK,
    OutputRefusal, Ruling, Survey, TopicRefusal,
};
use crate::plan::{ChangePlan, PlannedMachine};
use crate::sessions::ListSessions;
use crate::settings::Found;

/// Three machines, whose first job reads `readings` and tolerates repeats there.
pub(super) fn cluster() -> (Fixture, SessionId) {
    let mut fixture = Fixture::new(3, 3);
    let machine = |number: usize| PlannedMachine {
        name: number.to_string(),
        zone: number.to_string(),
        roles: [Role::Store, Role::Coordinator].into(),
        is_voter: true,
        workers: 1,
        most_workers: 6,
        ..PlannedMachine::default()
    };
    let operator = fixture.stores[0];
    fixture.execute(operator, Found { machines: (0..3).map(machine).collect(), settings: Default::default() });
    fixture.catalog.plan.version = ClusterVersion::THIRD;
    fixture.execute(operator, reading("readings", &[Hazard::Repeats, Hazard::Reordering]));
    fixture.execute(operator, CreateTopic { name: "readings".into(), partitions: 1, ..Default::default() }).unwrap();
    (fixture, operator)
}

/// The same at the newest version.
pub(super) fn newest_cluster() -> (Fixture, SessionId) {
    let (mut fixture, operator) = cluster();
    fixture.catalog.plan.version = ClusterVersion::NEWEST;
    (fixture, operator)
}

pub(super) fn reading(topic: &str, tolerated: &[Hazard]) -> DeclareInputs {
    DeclareInputs { topics: [(topic.into(), tolerated.iter().copied().collect())].into(), ..Default::default() }
}

pub(super) fn add(fixture: &mut Fixture, name: &str, inputs: DeclareInputs) -> Result<JobId, crate::job::Refusal> {
    let operator = fixture.stores[0];
    let id =
        fixture.execute(operator, DraftJob { name: name.into(), settings: JobSettings::default() }).map_err(Added)?;
    upgrade(fixture, id, inputs).map(|()| id)
}

pub(super) fn upgrade(fixture: &mut Fixture, id: JobId, inputs: DeclareInputs) -> Result<(), crate::job::Refusal> {
    let program = Program { path: "/job".into(), digest: "0".into(), drops: [].into(), plan: None };
    let fits = crate::job::LatestCheckpoint.answer_in(id, &fixture.catalog).map(|(_, generation)| generation);
    let (added_topics, inputs) = (inputs.topics.keys().cloned().collect(), Some(inputs));
    let upgrade = Upgrade { program, fits, sinks: [].into(), added_topics, checked: None, course: None, inputs };
    execute(fixture, fixture.stores[0], id, upgrade).map(drop)
}

pub(super) fn join(fixture: &mut Fixture, job: JobId, machine: &str) -> SessionId {
    let node = crate::sessions::NodeId { machine: machine.into(), role: Role::Coordinator, index: 0, job };
    let registration = crate::changes::Registration {
        node,
        zone: machine.into(),
        address: None,
        nonce: fixture.index,
        replaces: None,
        build: weir_runtime::version::Versions::own(),
    };
    let Outcome::Registered(session) = fixture.change(Change::Register(registration)) else { panic!("{job} exists") };
    session
}

/// Has the job decide an epoch with records for a topic, and leaves those uncommitted.
pub(super) fn decide_output(fixture: &mut Fixture, id: JobId) -> (SessionId, TransactionId) {
    let session = join(fixture, id, "0");
    execute(fixture, session, id, ClaimJob(ReleaseId(1))).unwrap();
    let (generation, _) = execute(fixture, session, id, BeginGeneration).unwrap();
    execute(fixture, session, id, FenceOutput(generation, CanOutput([("alerts".into(), 1)].into()))).unwrap();
    execute(fixture, session, id, OpenSinks(generation, [OUTPUT_SINK.into()].into())).unwrap();
    let transaction = TransactionId { generation, epoch: fixture.catalog.next_epoch(id), writer: 0 };
    let piece = StagedPiece { bytes: 10, note_bytes: 0, records: 1, max_timestamp: 0 };
    let chunk = OutputChunk { span: fixture.write(session), pieces: vec![(PartitionId(1), piece)] };
    execute(fixture, session, id, PrepareOutput(transaction, vec![chunk])).unwrap();
    let checkpoint = Checkpoint { epoch: transaction.epoch, manifest: fixture.write(session) };
    let decision = CompleteCheckpoint { is_committed_here: true, ..CompleteCheckpoint::new(generation, checkpoint) };
    execute(fixture, session, id, decision).unwrap();
    (session, transaction)
}

/// Does what the coordinator of a job that is winding down does.
pub(super) fn finish(fixture: &mut Fixture, id: JobId, (session, transaction): (SessionId, TransactionId)) {
    let release = crate::job::CurrentRelease.answer_in(id, &fixture.catalog);
    execute(fixture, session, id, ClaimJob(release)).unwrap();
    let (generation, _) = execute(fixture, session, id, BeginGeneration).unwrap();
    assert_eq!(SinksToClose.answer_in(id, &fixture.catalog), [OUTPUT_SINK.to_owned()].into());
    execute(fixture, session, id, CommitOutput(transaction.epoch, [transaction].into())).unwrap();
    submit(fixture, session, id, CloseSinks(generation));
}

pub(super) fn ruling(fixture: &Fixture, topic: &str, hazard: Hazard) -> Ruling {
    Survey.answer(&fixture.catalog).0.rules.on(topic, hazard)
}

#[test]
fn a_job_that_cannot_bear_a_topics_repeats_is_refused_and_no_producer_is() {
    let (mut fixture, operator) = cluster();
    let refusal = Refusal::Input(InputRefusal::Repeats("readings".into()));
    assert_eq!(add(&mut fixture, "theft", reading("readings", &[])), Err(Added(refusal)));
    assert!(ListJobs.answer(&fixture.catalog).is_empty());

    let id = add(&mut fixture, "theft", reading("readings", &[Hazard::Repeats])).unwrap();
    assert_eq!(ruling(&fixture, "readings", Hazard::Repeats), Ruling::Allowed);
    assert_eq!(ruling(&fixture, "readings", Hazard::Reordering), Ruling::Refused);
    assert_eq!(ruling(&fixture, "other", Hazard::Repeats), Ruling::Allowed);

    execute(&mut fixture, operator, id, RemoveJob { abandons_output: false }).unwrap();
    assert_eq!(ruling(&fixture, "readings", Hazard::Reordering), Ruling::Allowed);
}

#[test]
fn a_job_guards_its_own_topics_and_takes_none_of_anothers() {
    let (mut fixture, operator) = cluster();
    let id = add(&mut fixture, "theft", reading("own", &[])).unwrap();
    fixture.execute(operator, CreateTopic { name: "own".into(), partitions: 1, ..Default::default() }).unwrap();
    assert_eq!(ruling(&fixture, "own", Hazard::Repeats), Ruling::Refused);
    assert_eq!(fixture.execute(operator, DeleteTopic { first: PartitionId(1) }), Err(TopicRefusal::JobNeedsIt));

    decide_output(&mut fixture, id);
    for (job, topic) in [(id, "readings"), (JobId::FIRST, "alerts")] {
        let answer = CanOutput([(topic.into(), 1)].into()).answer_in(job, &fixture.catalog);
        assert_eq!(answer, Err(OutputRefusal::Taken(topic.into())));
    }
}

#[test]
fn a_removed_job_first_commits_what_it_has_decided_and_its_namesake_inherits_nothing() {
    let (mut fixture, operator) = cluster();
    let id = add(&mut fixture, "theft", DeclareInputs::default()).unwrap();
    let decided = decide_output(&mut fixture, id);
    execute(&mut fixture, operator, id, RemoveJob { abandons_output: false }).unwrap();
    fixture.change(Change::Tick);
    assert_eq!(fixture.catalog.plan.jobs[&id].phase, Phase::Removing);

    finish(&mut fixture, id, decided);
    assert!(fixture.catalog.jobs.check(id).is_err() && fixture.catalog.sessions.has_ended(decided.0));
    assert_eq!(Survey.answer(&fixture.catalog).1[1].end, 1);
    assert_eq!(Miscounted.answer(&fixture.catalog), BTreeMap::new());

    let namesake = add(&mut fixture, "theft", DeclareInputs::default()).unwrap();
    assert!(namesake > id && fixture.catalog.jobs[namesake].job.latest.is_none());
    let gaps = crate::incarnations::ListGaps.answer_in(namesake, &fixture.catalog).epochs;
    assert!(gaps[0].has_misled(decided.1.epoch.next()), "a follower of the former job would not be told");
    for job in [namesake, JobId::FIRST] {
        let answer = CanOutput([("alerts".into(), 1)].into()).answer_in(job, &fixture.catalog);
        assert_eq!(answer, Err(OutputRefusal::Inherited("alerts".into())));
    }
}

#[test]
fn a_topic_that_a_job_keeps_from_compaction_counts_against_it_and_is_freed_when_it_stops() {
    let (mut fixture, operator) = cluster();
    let config = crate::log::TopicConfig([("cleanup.policy".into(), "compact".into())].into());
    fixture.execute(operator, CreateTopic { name: "alerts".into(), partitions: 1, config, is_trial: false }).unwrap();
    let writer = add(&mut fixture, "writer", DeclareInputs::default()).unwrap();
    let (session, transaction) = decide_output(&mut fixture, writer);
    execute(&mut fixture, session, writer, CommitOutput(transaction.epoch, [transaction].into())).unwrap();

    let id = add(&mut fixture, "theft", reading("alerts", &[])).unwrap();
    fixture.change(Change::Tick);
    assert_eq!(fixture.catalog.jobs[id].added.usage.held_bytes, 10);
    let deletion = crate::log::DeleteRecords { partition: PartitionId(1), before: 1 };
    assert_eq!(fixture.execute(operator, deletion), Err(TopicRefusal::JobNeedsIt));
    assert!(!fixture.catalog.log.may_compact("alerts"));

    fixture.catalog.plan.jobs.get_mut(&id).unwrap().settings.disk_bytes = 9;
    fixture.change(Change::Tick);
    assert!(!fixture.catalog.is_active(id) && fixture.catalog.log.may_compact("alerts"));
    assert_ne!(fixture.execute(operator, deletion), Err(TopicRefusal::JobNeedsIt));

    execute(&mut fixture, operator, id, ChangeJob(JobSettings::default())).unwrap();
    assert!(!fixture.catalog.log.may_compact("alerts"));
}

#[test]
fn neither_the_first_job_nor_one_with_a_named_epoch_is_removed() {
    let (mut fixture, operator) = cluster();
    let removal = RemoveJob { abandons_output: true };
    assert_eq!(fixture.execute(operator, removal.clone()), Err(Refusal::FirstJob));
    let id = add(&mut fixture, "theft", DeclareInputs::default()).unwrap();
    let description = EpochDescription { epoch: Epoch(1), previous: Epoch(0), transactions: vec![], offsets: vec![] };
    execute(&mut fixture, operator, id, Commit { description, transactions: Vec::new() }).unwrap();
    execute(&mut fixture, operator, id, KeepEpoch("january".into())).unwrap();
    assert_eq!(execute(&mut fixture, operator, id, removal), Err(Refusal::NamedEpoch("january".into())));
}

#[test]
fn a_job_beyond_its_budget_stops_once_it_has_committed_what_it_has_decided() {
    let (mut fixture, operator) = cluster();
    let id = add(&mut fixture, "theft", DeclareInputs::default()).unwrap();
    let decided = decide_output(&mut fixture, id);
    execute(&mut fixture, operator, id, ChangeJob(JobSettings { disk_bytes: 1500, ..Default::default() })).unwrap();
    for _ in 0..2 {
        fixture.change(Change::Tick);
        assert!(matches!(fixture.catalog.plan.jobs[&id].phase, Phase::Stopping { .. }));
    }
    finish(&mut fixture, id, decided);
    assert!(fixture.catalog.plan.jobs[&id].processes().is_empty() && !fixture.catalog.is_active(id));

    execute(&mut fixture, operator, id, ChangeJob(JobSettings::default())).unwrap();
    assert!(fixture.catalog.is_active(id) && SinksToClose.answer_in(id, &fixture.catalog).is_empty());
}

#[test]
fn a_job_quarantines_a_machine_only_for_itself_and_for_a_while() {
    let (mut fixture, _) = cluster();
    let id = add(&mut fixture, "theft", DeclareInputs::default()).unwrap();
    let (first, own) = (join(&mut fixture, JobId::FIRST, "1"), join(&mut fixture, id, "1"));
    execute(&mut fixture, own, id, Quarantine { machines: ["1".into()].into(), ..Default::default() });
    let suspects =
        |catalog: &Catalog| Vec::from_iter(catalog.sessions.iter().filter(|it| it.is_suspect).map(|it| it.id));
    assert_eq!((suspects(&fixture.catalog), fixture.catalog.health.suspect("1")), (vec![own], None));
    let coordinators = ListSessions { role: Some(Role::Coordinator) }.answer(&fixture.catalog);
    assert_eq!(Vec::from_iter(coordinators.iter().map(|it| it.id)), [first]);

    fixture.catalog.pass_time_to(600_000);
    fixture.change(Change::Tick);
    assert_eq!(suspects(&fixture.catalog), []);
}

#[test]
fn processes_are_spread_over_zones_and_give_way_to_the_first_jobs_workers() {
    let (mut fixture, operator) = cluster();
    let ports = |catalog: &Catalog| {
        let all = Vec::from_iter(catalog.plan.jobs.values().flat_map(PlannedJob::processes));
        let distinct = BTreeSet::from_iter(all.iter().map(|it| (it.machine.to_owned(), it.port)));
        assert_eq!(all.len(), distinct.len(), "two processes have one port");
        distinct
    };
    for name in ["a", "b", "c"] {
        let id = add(&mut fixture, name, DeclareInputs::default()).unwrap();
        let processes = fixture.catalog.plan.jobs[&id].processes();
        assert_eq!(BTreeSet::from_iter(processes.iter().map(|it| (it.role, it.machine))).len(), 4);
    }
    assert_eq!(ports(&fixture.catalog).len(), 12);
    fixture.execute(operator, ChangePlan(crate::plan::Change::Rescale(12))).unwrap();
    assert!(ports(&fixture.catalog).iter().all(|(_, port)| *port >= 4));
    assert_eq!(add(&mut fixture, "d", DeclareInputs::default()), Err(Added(Refusal::NoRoom)));
}
