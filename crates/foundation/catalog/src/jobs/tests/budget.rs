//! What counts against an added job's budget, and when it stops and resumes.

use super::added::{add, join, newest_cluster, reading};
use super::topics::establish;
use super::*;
use crate::extents::{AllocateExtent, ConfirmSpan, ReportRoom, Span};
use crate::log::{CommitOutput, DeclareInputs, Hazard, LogLimits, LogPolicy, Retention};

const MIB: u64 = 1 << 20;
const RETENTION_MS: u64 = 60_000;

/// A cluster whose first job has run and holds nothing.
struct Site {
    fixture: Fixture,
    now_ms: u64,
    epoch: u64,
}

impl Site {
    fn new() -> Site {
        let (mut fixture, _) = newest_cluster();
        establish(&mut fixture, JobId::FIRST, &[]);
        let retention = Retention { age_ms: RETENTION_MS, ..Retention::default() };
        fixture.catalog.log.follow_settings(LogPolicy { retention, ..LogPolicy::default() }, LogLimits::default());
        Site { fixture, now_ms: 0, epoch: 0 }
    }

    /// Adds a job that writes the topic `out`.
    fn add_writer(&mut self) -> (JobId, SessionId) {
        let id = add(&mut self.fixture, "writer", DeclareInputs::default()).unwrap();
        establish(&mut self.fixture, id, &["out"]);
        (id, join(&mut self.fixture, id, "1"))
    }

    /// Adds a job that needs all of that topic, and never reads it.
    fn add_reader(&mut self) -> JobId {
        add(&mut self.fixture, "reader", reading("out", &[Hazard::Repeats])).unwrap()
    }

    fn write_file(&mut self, session: SessionId, mib: u64) -> Span {
        let extent = self.fixture.execute(session, AllocateExtent::default()).unwrap().extent;
        let span = Span { extent, offset: 0, length: mib * MIB };
        self.fixture.execute(session, ConfirmSpan(span)).unwrap();
        span
    }

    /// The writer's session goes on holding the extent, as a worker does.
    fn write_output(&mut self, (id, session): (JobId, SessionId), mib: u64) -> Span {
        self.epoch += 1;
        let (generation, span) = (self.fixture.catalog.jobs[id].job.generation, self.write_file(session, mib));
        let transaction = TransactionId { generation, epoch: Epoch(self.epoch), writer: 0 };
        let piece = StagedPiece { bytes: span.length as u32, note_bytes: 0, records: 1, max_timestamp: 0 };
        let chunks = vec![OutputChunk { span, pieces: vec![(PartitionId(1), piece)] }];
        execute(&mut self.fixture, session, id, PrepareOutput(transaction, chunks)).unwrap();
        execute(&mut self.fixture, session, id, CommitOutput(transaction.epoch, [transaction].into())).unwrap();
        span
    }

    /// The three stores share a host, and each file has three copies.
    fn leave_room(&mut self, mib: u64) {
        for store in self.fixture.stores.clone() {
            self.fixture.execute(store, ReportRoom(3 * mib * MIB));
        }
    }

    fn pass_seconds(&mut self, seconds: u64) {
        for _ in 0..seconds / 2 {
            self.now_ms += 2000;
            self.fixture.catalog.pass_time_to(self.now_ms);
            self.fixture.change(Change::Tick);
        }
    }

    /// Its own, and those that it holds.
    fn mib_of(&self, id: JobId) -> [u64; 2] {
        let JobUsage { own_bytes, held_bytes } = self.fixture.catalog.jobs[id].added.usage;
        [own_bytes / MIB, held_bytes / MIB]
    }

    fn runs(&self, id: JobId) -> bool {
        self.fixture.catalog.plan.jobs[&id].phase == Phase::Running
    }
}

#[test]
fn a_record_counts_once_for_its_writer_until_it_expires_and_then_once_for_the_job_that_holds_it() {
    let mut site = Site::new();
    let (writer, reader) = (site.add_writer(), site.add_reader());
    for _ in 0..4 {
        site.write_output(writer, 10);
        site.pass_seconds(2);
    }
    assert_eq!([site.mib_of(writer.0), site.mib_of(reader)], [[40, 0], [0, 0]]);
    site.pass_seconds(RETENTION_MS / 1000);
    assert_eq!([site.mib_of(writer.0), site.mib_of(reader)], [[0, 0], [0, 40]]);
}

#[test]
fn records_in_the_bucket_count_for_nobody() {
    let mut site = Site::new();
    let (writer, reader) = (site.add_writer(), site.add_reader());
    let moved = site.write_output(writer, 10).extent;
    site.write_output(writer, 5);
    site.fixture.catalog.extents.pretend_offloaded(moved);
    site.pass_seconds(2);
    assert_eq!(site.mib_of(writer.0), [5, 0]);
    site.pass_seconds(RETENTION_MS / 1000);
    assert_eq!(site.mib_of(reader), [0, 5]);
}

#[test]
fn what_a_hung_job_holds_goes_on_counting_however_long_it_hangs() {
    let mut site = Site::new();
    let (writer, reader) = (site.add_writer(), site.add_reader());
    for _ in 0..1000 {
        site.write_output(writer, 1);
        site.pass_seconds(2);
    }
    assert!(site.mib_of(reader)[1] > 950, "{:?}", site.mib_of(reader));
}

#[test]
fn a_job_stops_for_its_budget_only_if_it_stays_above_that_and_does_not_resume_by_itself() {
    let mut site = Site::new();
    let id = add(&mut site.fixture, "job", DeclareInputs::default()).unwrap();
    site.fixture.catalog.plan.jobs.get_mut(&id).unwrap().settings.disk_bytes = 10 * MIB;
    for (seconds, runs) in [(2, true), (2, true), (6, false)] {
        let session = join(&mut site.fixture, id, "1");
        site.write_file(session, 20);
        site.pass_seconds(seconds);
        site.fixture.change(Change::End(session));
        site.pass_seconds(60);
        assert_eq!(site.runs(id), runs);
    }
}

#[test]
fn for_want_of_room_a_job_stops_only_if_it_grows_and_resumes_once_there_is_room() {
    let mut site = Site::new();
    let id = add(&mut site.fixture, "job", reading("readings", &[Hazard::Repeats])).unwrap();
    let session = join(&mut site.fixture, id, "1");
    site.write_file(session, 100);
    site.leave_room(0);
    site.pass_seconds(600);
    assert!(site.runs(id), "stopping it would make no room");

    site.leave_room(80);
    site.write_file(session, 20);
    site.pass_seconds(600);
    assert!(!site.runs(id) && ListJobs.answer(&site.fixture.catalog)[0].awaits_room);
    site.leave_room(200);
    site.pass_seconds(2);
    assert!(!site.runs(id), "one reading has started it");
    site.pass_seconds(10);
    assert!(site.runs(id) && !ListJobs.answer(&site.fixture.catalog)[0].awaits_room);
}

#[test]
fn a_job_that_holds_input_gives_way_when_room_is_short_and_stays_stopped_once_that_has_expired() {
    let mut site = Site::new();
    let (writer, reader) = (site.add_writer(), site.add_reader());
    site.write_output(writer, 50);
    site.pass_seconds(2 * RETENTION_MS / 1000);
    for (seconds, runs) in [(2, true), (10, false)] {
        site.leave_room(10);
        site.pass_seconds(seconds);
        site.leave_room(1000);
        site.pass_seconds(60);
        assert_eq!([site.runs(reader), site.runs(writer.0)], [runs, true]);
    }
    assert!(!ListJobs.answer(&site.fixture.catalog)[1].awaits_room);
}

#[test]
fn a_job_that_stopped_at_the_third_version_hears_of_what_has_expired_when_it_resumes_at_the_fourth() {
    for has_checkpoint in [false, true] {
        let mut site = Site::new();
        site.fixture.catalog.plan.version = ClusterVersion::THIRD;
        let (writer, reader) = (site.add_writer(), site.add_reader());
        has_checkpoint.then(|| establish(&mut site.fixture, reader, &[]));
        site.fixture.catalog.plan.jobs.get_mut(&reader).unwrap().settings.disk_bytes = 5 * MIB;
        site.write_output(writer, 10);
        site.pass_seconds(2 * RETENTION_MS / 1000);
        assert!(!site.runs(reader));

        site.fixture.catalog.plan.version = ClusterVersion::FOURTH;
        execute(&mut site.fixture, writer.1, reader, ChangeJob(JobSettings::default())).unwrap();
        let held = crate::log::ReadHeldInputs.answer_in(reader, &site.fixture.catalog);
        let start = crate::log::Survey.answer(&site.fixture.catalog).1[1].start;
        assert_eq!((held["out"][0].start, start), (0, 1));
    }
}

#[test]
fn a_job_stops_at_once_if_a_topic_that_it_keeps_from_compaction_is_over_its_budget() {
    let mut site = Site::new();
    let config = crate::log::TopicConfig([("cleanup.policy".into(), "compact".into())].into());
    let topic = crate::log::CreateTopic { name: "out".into(), partitions: 1, config, is_trial: false };
    site.fixture.execute(site.fixture.stores[0], topic).unwrap();
    let (writer, reader) = (site.add_writer(), site.add_reader());
    site.write_output(writer, 10);
    site.pass_seconds(600);
    assert_eq!([site.mib_of(writer.0), site.mib_of(reader)], [[0, 0], [0, 10]], "it would have been compacted");

    site.fixture.catalog.plan.jobs.get_mut(&reader).unwrap().settings.disk_bytes = 5 * MIB;
    site.pass_seconds(2);
    assert!(!site.runs(reader));
}

impl Site {
    /// Has the job complete a checkpoint, and its hold say that it has read `out` up to `offset`.
    fn hold_at(&mut self, id: JobId, offset: i64) {
        establish(&mut self.fixture, id, &[]);
        let origin = crate::log::Origin { is_administrator: true, is_certified: true, ..Default::default() };
        let offsets = vec![(PartitionId(1), crate::log::Committed { offset, note: String::new() })];
        let (session, generation) = (self.fixture.stores[0], self.fixture.catalog.jobs[id].job.generation);
        self.fixture.execute(session, crate::log::CommitOffsets { origin, group: id.hold(), offsets }).unwrap();
        execute(&mut self.fixture, session, id, crate::log::NarrowJobHold { generation, kept: ["out".into()].into() });
    }

    fn stop_by_growing(&mut self, id: JobId) {
        let session = join(&mut self.fixture, id, "2");
        self.leave_room(0);
        for _ in 0..2 {
            self.write_file(session, 5);
            self.pass_seconds(2);
        }
        self.fixture.change(Change::End(session));
        assert!(!self.runs(id));
    }
}

#[test]
fn a_job_resumes_by_itself_if_it_had_committed_the_records_that_expire_though_its_hold_had_yet_to_say_so() {
    let mut site = Site::new();
    let (writer, reader) = (site.add_writer(), site.add_reader());
    site.write_output(writer, 1);
    site.hold_at(reader, 0);
    let offsets = vec![crate::ledger::Offset { topic: "out".into(), partition: 0, next_offset: 1 }];
    let description = EpochDescription { epoch: Epoch(1), previous: Epoch(0), transactions: vec![], offsets };
    execute(&mut site.fixture, writer.1, reader, Commit { description, transactions: Vec::new() }).unwrap();
    site.stop_by_growing(reader);
    site.pass_seconds(2 * RETENTION_MS / 1000);
    site.leave_room(1000);
    site.pass_seconds(20);
    assert!(site.runs(reader));
}

#[test]
fn a_resumed_job_neither_holds_nor_pays_for_the_records_that_it_had_read() {
    let mut site = Site::new();
    let (writer, reader) = (site.add_writer(), site.add_reader());
    let slow = add(&mut site.fixture, "slow", reading("out", &[Hazard::Repeats])).unwrap();
    site.write_output(writer, 50);
    site.hold_at(reader, 1);
    site.stop_by_growing(reader);
    site.leave_room(1000);
    site.pass_seconds(2 * RETENTION_MS / 1000);
    assert!(site.runs(reader));
    assert_eq!([site.mib_of(reader)[1], site.mib_of(slow)[1]], [0, 50]);

    execute(&mut site.fixture, writer.1, slow, RemoveJob { abandons_output: true }).unwrap();
    site.write_output(writer, 10);
    site.pass_seconds(2 * RETENTION_MS / 1000);
    assert_eq!((crate::log::Survey.answer(&site.fixture.catalog).1[1].start, site.mib_of(reader)[1]), (1, 10));
}
