use super::*;
use crate::changes::Change;
use crate::extents::{AllocateExtent, DropHold};
use crate::fixture::Fixture;
use crate::health::{Ailment, Verdict};
use crate::plan::{Duty, PlannedMachine};
use crate::references::Miscounted;
use crate::settings::{self, ChangeSettings, Settings};

const RELEASE: ClaimJob = ClaimJob(ReleaseId(0));

/// A cluster with two coordinators, of which the first has begun generation 2.
fn running() -> (Fixture, [SessionId; 2]) {
    let mut fixture = Fixture::new(3, 3);
    let coordinators = [0, 1].map(|machine| fixture.register(machine, machine, Role::Coordinator, 0));
    assert_eq!(fixture.execute(coordinators[0], RELEASE), Ok(Generation(1)));
    assert_eq!(fixture.execute(coordinators[0], BeginGeneration), Ok((Generation(2), None)));
    (fixture, coordinators)
}

fn decision(generation: u64, epoch: u64, manifest: Span, state: &[Span]) -> CompleteCheckpoint {
    let checkpoint = Checkpoint { epoch: Epoch(epoch), manifest };
    let extents = state.iter().map(|it| it.extent).collect();
    CompleteCheckpoint { extents, ..CompleteCheckpoint::new(Generation(generation), checkpoint) }
}

#[test]
fn one_coordinator_at_a_time_has_the_job_and_each_claim_fences() {
    let (mut fixture, [first, second]) = running();
    let current = |fixture: &Fixture| CurrentCoordinator.answer(&fixture.catalog).map(|session| session.id);
    assert_eq!(fixture.execute(second, RELEASE), Err(Refusal::NotCoordinator));
    assert_eq!(fixture.execute(second, BeginGeneration), Err(Refusal::NotCoordinator));
    assert_eq!(fixture.execute(first, ClaimJob(ReleaseId(1))), Err(Refusal::Superseded));
    assert_eq!(fixture.execute(first, RELEASE), Ok(Generation(3)));
    assert_eq!(current(&fixture), Some(first));

    fixture.change(Change::MarkDown(first));
    assert_eq!(current(&fixture), None);
    assert_eq!(fixture.execute(second, RELEASE), Ok(Generation(4)));
    assert_eq!(fixture.execute(first, BeginGeneration), Err(Refusal::NotCoordinator));
    assert_eq!(JobState.answer(&fixture.catalog).coordinator, Some(second));
}

fn judge(fixture: &mut Fixture, machine: usize, ailment: Ailment) {
    let (waited, usual, harmless) = Default::default();
    fixture.change(Change::Judge(vec![(
        machine.to_string(),
        Some(Verdict { ailment, waited, usual, harmless, worker: None }),
    )]));
}

#[test]
fn a_suspect_coordinates_only_while_no_fit_coordinator_is_up() {
    let (mut fixture, [first, second]) = running();
    let current = |fixture: &Fixture| CurrentCoordinator.answer(&fixture.catalog).map(|session| session.id);
    judge(&mut fixture, 0, Ailment::Disk);
    assert_eq!(current(&fixture), Some(first), "a coordinator has no use for its disk");
    judge(&mut fixture, 0, Ailment::Network);
    assert_eq!(current(&fixture), None);
    assert_eq!(fixture.execute(second, RELEASE), Ok(Generation(3)));
    assert_eq!(fixture.execute(first, BeginGeneration), Err(Refusal::NotCoordinator));

    fixture.change(Change::MarkDown(second));
    assert_eq!(fixture.execute(first, RELEASE), Ok(Generation(4)));
    assert_eq!(current(&fixture), Some(first));
    fixture.change(Change::MarkUp(second));
    assert_eq!(fixture.execute(first, RELEASE), Err(Refusal::NotCoordinator));
}

#[test]
fn a_coordinator_that_is_only_slow_stays_for_as_long_as_its_job_commits() {
    let (mut fixture, [first, second]) = running();
    fixture.catalog.plan.version = ClusterVersion::THIRD;
    fixture.catalog.plan.settings = Some(Settings { interval: Duration::from_secs(1), ..Settings::default() });
    let manifest = fixture.write(first);
    assert_eq!(fixture.execute(first, decision(2, 1, manifest, &[])), Ok(()));
    judge(&mut fixture, 0, Ailment::Network);
    assert_eq!(fixture.execute(second, RELEASE), Err(Refusal::NotCoordinator));
    fixture.catalog.pass_time_to(fixture.catalog.history.running_ms() + 2001);
    assert_eq!(fixture.execute(second, RELEASE), Ok(Generation(3)));
}

#[test]
fn a_fit_coordinator_whose_machine_is_leaving_does_not_make_way_for_a_suspect() {
    let (mut fixture, [first, second]) = running();
    let leaving = PlannedMachine { name: "0".to_owned(), duty: Duty::Removed, ..PlannedMachine::default() };
    fixture.catalog.plan.wanted.machines.push(leaving);
    assert_eq!(fixture.execute(first, RELEASE), Err(Refusal::NotCoordinator));
    judge(&mut fixture, 1, Ailment::Processor);
    assert_eq!(fixture.execute(second, RELEASE), Err(Refusal::NotCoordinator));
    assert_eq!(fixture.execute(first, RELEASE), Ok(Generation(3)));
}

#[test]
fn only_the_running_generation_completes_a_checkpoint_and_only_the_next() {
    let (mut fixture, [coordinator, _]) = running();
    let manifest = fixture.write(coordinator);
    let mut decide = |generation, epoch| {
        let outcome = fixture.execute(coordinator, decision(generation, epoch, manifest, &[]));
        outcome.map_err(|refusal| refusal.to_string())
    };
    assert_eq!(decide(1, 1), Err("generation 1 is over".into()));
    assert_eq!(decide(2, 2), Err("epoch 2 does not follow the latest checkpoint".into()));
    assert_eq!([decide(2, 1), decide(2, 2)], [Ok(()), Ok(())]);
    assert!(decide(2, 2).is_err());
    assert!(fixture.catalog.jobs.first().job.is_established());

    let latest = Checkpoint { epoch: Epoch(2), manifest };
    assert_eq!(fixture.execute(coordinator, BeginGeneration), Ok((Generation(3), Some(latest))));
    assert_eq!(LatestCheckpoint.answer(&fixture.catalog), Some((latest, Generation(2))));
    assert!(!fixture.catalog.jobs.first().job.is_established());
}

#[test]
fn a_checkpoint_keeps_its_bytes_alive_until_the_next_does_without_them() {
    let (mut fixture, [coordinator, _]) = running();
    let [manifest, kept, replaced] = [(); 3].map(|()| fixture.write(coordinator));
    fixture.execute(coordinator, decision(2, 1, manifest, &[kept, replaced])).unwrap();
    fixture.execute(coordinator, DropHold(vec![manifest.extent, kept.extent, replaced.extent]));
    assert!(Miscounted.answer(&fixture.catalog).is_empty());

    fixture.execute(coordinator, decision(2, 2, manifest, &[kept])).unwrap();
    let gone = Err(extents::Refusal::Gone(replaced.extent).into());
    assert_eq!(fixture.execute(coordinator, decision(2, 3, manifest, &[kept, replaced])), gone);
    let unconfirmed = Span { length: manifest.length + 1, ..manifest };
    let refusal = Err(extents::Refusal::Unconfirmed(unconfirmed).into());
    assert_eq!(fixture.execute(coordinator, decision(2, 3, unconfirmed, &[kept])), refusal);
}

#[test]
fn the_job_goes_on_waiting_until_the_session_of_every_import_has_ended() {
    let mut fixture = Fixture::new(3, 3);
    let [operator, first, second] = [0, 1, 2].map(|machine| fixture.register(machine, machine, Role::Tool, 0));
    let waiting = Settings { awaits_import: true, ..Settings::default() };
    fixture.catalog.plan.settings = Some(waiting.clone());
    let stop_waiting = ChangeSettings {
        from: waiting,
        to: Settings::default(),
        fits: None,
        copied: None,
        copied_object: None,
        leaves_log: false,
    };
    assert_eq!([first, second].map(|importer| fixture.execute(importer, BeginImport(None))), [Ok(()), Ok(())]);
    for importer in [second, first] {
        fixture.change(Change::MarkDown(importer));
        assert_eq!(fixture.execute(operator, stop_waiting.clone()), Err(settings::Refusal::Importing));
        fixture.change(Change::End(importer));
    }
    assert_eq!(fixture.execute(operator, stop_waiting), Ok(()));
}

#[test]
fn the_job_is_not_led_to_another_bucket_while_an_import_writes_or_has_staged_a_part() {
    let mut fixture = Fixture::new(3, 3);
    let [operator, importer] = [0, 1].map(|machine| fixture.register(machine, machine, Role::Tool, 0));
    let waiting = Settings { awaits_import: true, ..Settings::default() };
    fixture.catalog.plan.settings = Some(waiting.clone());
    let to = Settings { job: "another bucket".into(), ..waiting.clone() };
    let (change, plan) = (
        ChangeSettings {
            from: waiting,
            to,
            fits: None,
            copied: Some(Epoch(0)),
            copied_object: None,
            leaves_log: false,
        },
        ImportPlan { parts: 2, input: 0 },
    );
    fixture.execute(importer, BeginImport(Some(plan))).unwrap();
    assert_eq!(fixture.execute(operator, change.clone()), Err(settings::Refusal::Importing));

    let (part, manifest) = (ImportPart { index: 0, plan }, fixture.write(importer));
    fixture.execute(importer, StagePart { part, manifest, extents: BTreeSet::new() }).unwrap();
    fixture.change(Change::End(importer));
    assert_eq!(fixture.execute(operator, change.clone()), Err(settings::Refusal::Importing));
    fixture.execute(operator, DiscardParts).unwrap();
    assert_eq!(fixture.execute(operator, change), Ok(()));
}

#[test]
fn the_first_program_is_the_one_that_most_machines_have_and_stays_so() {
    let mut fixture = Fixture::new(3, 3);
    let planned = |name: &str| crate::plan::PlannedMachine { name: name.into(), workers: 1, ..Default::default() };
    let machines = ["m1", "m2", "m3"].map(planned).into();
    fixture.execute(fixture.stores[0], settings::Found { machines, settings: Settings::default() });
    let mut offer = |machine: &str, digest: &str| {
        let program = Program { path: "/job".into(), digest: digest.into(), drops: BTreeSet::new(), plan: None };
        fixture.execute(fixture.stores[0], OfferFirstProgram { machine: machine.into(), program });
        JobRelease.answer(&fixture.catalog).program.map(|program| program.digest)
    };
    assert_eq!([offer("m1", "stale"), offer("m1", "stale"), offer("m2", "right")], [None, None, None]);
    for (machine, digest) in [("m3", "right"), ("m2", "stale"), ("m3", "stale")] {
        assert_eq!(offer(machine, digest).as_deref(), Some("right"));
    }
}

#[test]
fn offers_are_counted_again_when_the_job_gets_fewer_machines() {
    let mut fixture = Fixture::new(3, 3);
    let planned = |name: &str| crate::plan::PlannedMachine { name: name.into(), workers: 1, ..Default::default() };
    let machines = ["m1", "m2"].map(planned).into();
    fixture.execute(fixture.stores[0], settings::Found { machines, settings: Settings::default() });
    let program = Program { path: "/job".into(), digest: "right".into(), drops: BTreeSet::new(), plan: None };
    fixture.execute(fixture.stores[0], OfferFirstProgram { machine: "m1".into(), program: program.clone() });
    assert_eq!(JobRelease.answer(&fixture.catalog).program, None);
    fixture.catalog.plan.wanted.machines[1].workers = 0;
    fixture.catalog.revise_plan();
    assert_eq!(JobRelease.answer(&fixture.catalog).program, Some(program));
}

#[test]
fn a_decision_confirms_its_staged_manifest_unless_the_extent_was_sealed() {
    let (mut fixture, [first, _]) = running();
    let extent = fixture.execute(first, AllocateExtent::default()).unwrap().extent;
    let [early, late] = [0, 5000].map(|offset| Span { extent, offset, length: 100 });
    let staged = |epoch, manifest| CompleteCheckpoint { is_staged: true, ..decision(2, epoch, manifest, &[]) };
    assert_eq!(fixture.execute(first, staged(1, early)), Ok(()));
    fixture.change(Change::End(fixture.stores[0]));
    assert_eq!(fixture.execute(first, staged(2, late)), Err(extents::Refusal::Unconfirmed(late).into()));
    assert_eq!(
        (fixture.catalog.extents.check(early), fixture.catalog.jobs.first().job.latest.unwrap().epoch),
        (Ok(()), Epoch(1))
    );
}
