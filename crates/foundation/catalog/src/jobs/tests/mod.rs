use std::collections::BTreeSet;

use weir_runtime::tagged::{decode, encode};
use weir_runtime::version::ClusterVersion;

use super::*;
use crate::changes::{Change, Outcome, Submission};
use crate::counter::{Count, Increment};
use crate::envelope::ENVELOPE;
use crate::fixture::Fixture;
use crate::incarnations::{Reincarnation, Succession};
use crate::job::{BeginGeneration, Checkpoint, ClaimJob, CompleteCheckpoint, Generation, ReleaseId};
use crate::ledger::{ColumnType, Commit, Declare, EpochDescription, Head, Progress, TableSchema, TransactionId};
use crate::log::{OutputChunk, PartitionId, PrepareOutput, StagedPiece};
use crate::references::Miscounted;
use crate::sessions::{Role, SessionId};
use crate::timelines::VoterRuns;
use crate::{AnyCommand, AnyQuery, Catalog, Command, InJob, Numbered, Query};

/// Sends `command` through the voters' log, as bytes.
fn submit(fixture: &mut Fixture, session: SessionId, job_id: JobId, command: impl Command) -> Outcome {
    let (sequence, command) = (fixture.index, InJob(job_id, command.into()));
    let change = Change::Submit(Submission { session, sequence, settled_below: sequence, command });
    fixture.change(decode(&encode(&change)).unwrap())
}

fn execute<C: Command>(fixture: &mut Fixture, session: SessionId, job_id: JobId, command: C) -> C::Reply {
    let Outcome::Replied(reply) = submit(fixture, session, job_id, command) else { panic!("{job_id} exists") };
    decode(&reply).unwrap()
}

/// Has a new coordinator decide and commit `epochs` epochs, and leave some output prepared.
fn run(fixture: &mut Fixture, job_id: JobId, epochs: u64, key: ColumnType) {
    let session = fixture.register(0, 0, Role::Coordinator, job_id.0 as u32);
    assert_eq!(execute(fixture, session, job_id, ClaimJob(ReleaseId(0))), Ok(Generation(1)));
    let (generation, _) = execute(fixture, session, job_id, BeginGeneration).unwrap();
    execute(fixture, session, job_id, Declare(TableSchema::new("totals").key("key", key))).unwrap();
    for (previous, epoch) in (0..epochs).map(|previous| (Epoch(previous), Epoch(previous + 1))) {
        let checkpoint = Checkpoint { epoch, manifest: fixture.write(session) };
        let decision = CompleteCheckpoint::new(generation, checkpoint);
        execute(fixture, session, job_id, decision).unwrap();
        let description = EpochDescription { epoch, previous, transactions: Vec::new(), offsets: Vec::new() };
        let commit = Commit { description, transactions: Vec::new() };
        assert_eq!(execute(fixture, session, job_id, commit), Ok(Progress::Visible));
    }
    let piece = StagedPiece { bytes: 10, note_bytes: 0, records: 1, max_timestamp: 0 };
    let chunk = OutputChunk { span: fixture.write(session), pieces: vec![(PartitionId(0), piece)] };
    let id = TransactionId { generation, epoch: Epoch(epochs + 1), writer: 0 };
    execute(fixture, session, job_id, PrepareOutput(id, vec![chunk])).unwrap();
}

fn two_jobs() -> (Fixture, JobId) {
    let mut fixture = Fixture::new(3, 3);
    fixture.catalog.plan.version = ClusterVersion::THIRD;
    run(&mut fixture, JobId::FIRST, 2, ColumnType::BigInt);
    let (before, second) = (encode(fixture.catalog.jobs.first()), fixture.catalog.jobs.add(JobSlot::default()));
    run(&mut fixture, second, 5, ColumnType::Text);
    assert_eq!(encode(fixture.catalog.jobs.first()), before, "the second job has changed the first");
    (fixture, second)
}

#[test]
fn each_job_has_its_own_generations_epochs_tables_and_output_also_after_a_snapshot() {
    let (fixture, second) = two_jobs();
    let restored = Catalog::from_pieces(&Vec::from_iter(fixture.catalog.pieces())).unwrap();
    for catalog in [&fixture.catalog, &restored] {
        assert_eq!((Head.answer(catalog), Head.answer_in(second, catalog)), (Epoch(2), Epoch(5)));
        assert!(catalog.jobs.slots().all(|slot| slot.output.references().count() == 1));
        assert_eq!(Miscounted.answer(catalog), BTreeMap::new());
    }
    assert!(restored.pieces().eq(fixture.catalog.pieces()));
}

#[test]
fn whatever_is_sent_to_a_job_that_does_not_exist_is_refused() {
    let (mut fixture, second) = two_jobs();
    let (session, missing) = (fixture.stores[0], JobId(second.0 + 1));
    assert_eq!(submit(&mut fixture, session, missing, BeginGeneration), Outcome::NoSuchJob(NoSuchJob(missing)));
    assert_eq!(submit(&mut fixture, session, missing, Increment), Outcome::NoSuchJob(NoSuchJob(missing)));
    assert_eq!(InJob(missing, AnyQuery::from(Head)).answer(&fixture.catalog), Err(NoSuchJob(missing)));
    assert_eq!(Count.answer(&fixture.catalog), 0);
}

#[test]
fn only_a_later_job_has_an_envelope_and_that_waits_for_the_third_version() {
    let bare = AnyCommand::from(BeginGeneration);
    let [first, later] = [JobId::FIRST, JobId(7)].map(|id| InJob(id, bare.clone()));
    assert_eq!((encode(&first), first.since()), (encode(&bare), ClusterVersion::FIRST));
    assert_eq!(later.since(), ClusterVersion::THIRD);
    assert!(decode::<AnyCommand>(&encode(&later)).is_err(), "it must not pass for a command to the first job");
    assert!(decode::<InJob<AnyCommand>>(&encode(&(ENVELOPE, (JobId::FIRST, &bare)))).is_err());
    assert!(decode::<InJob<AnyCommand>>(&encode(&(ENVELOPE, (JobId(7), &later)))).is_err());
}

#[test]
fn a_restore_fences_every_job_and_gives_out_no_id_of_the_lost_history() {
    let (mut fixture, _) = two_jobs();
    let lost = fixture.catalog.clone().jobs.add(JobSlot::default());
    let (runs, folders) = (VoterRuns(vec![1, 2, 3]), Default::default());
    fixture.change(Change::Reincarnate(Reincarnation { succession: Succession::AfterLoss, runs, folders }));
    let Catalog { jobs, incarnations, .. } = &mut fixture.catalog;
    assert!(jobs.slots().all(|slot| slot.job.generation == incarnations.first_generation()));
    assert!(jobs.add(JobSlot::default()) > lost);
}

mod added;
mod budget;
mod places;
mod topics;
