use std::time::Duration;

use super::*;
use crate::jobs::JobId;

#[track_caller]
fn assert_conflict(outcome: Result<Progress, Refusal>, words: &str) {
    assert!(matches!(&outcome, Err(Refusal::Conflict { problem, .. }) if problem.contains(words)), "{outcome:?}");
}

#[test]
fn an_epoch_appears_with_its_last_transaction_and_every_step_can_be_repeated() {
    let mut books = Books::new();
    let ids @ [first, second, third] = [0, 1, 2].map(|writer| id(1, 1, writer));
    ids.into_iter().for_each(|id| books.prepare(id).unwrap());
    let epoch = describe(1, 0, &[third, first, second]);
    let more = |id| CommitMore { epoch: Epoch(1), transactions: vec![id] };
    assert_conflict(books.execute(more(first)), "has not begun");
    for _ in 0..2 {
        assert_eq!(books.commit(&epoch, &[first]), Ok(Progress::Pending));
        assert_eq!(books.execute(more(second)), Ok(Progress::Pending));
    }
    assert_conflict(books.execute(more(id(1, 1, 9))), "not in its description");
    assert_eq!(books.query(Head), Epoch(0));
    for _ in 0..2 {
        assert_eq!(books.execute(more(third)), Ok(Progress::Visible));
        assert_eq!(books.commit(&epoch, &ids), Ok(Progress::Visible));
    }
    assert_conflict(books.execute(CommitMore { epoch: Epoch(2), transactions: Vec::new() }), "has not begun");
    assert_eq!(books.view().new_epochs, [Epoch(1)]);
}

#[test]
fn an_epoch_never_gets_other_contents() {
    let mut books = Books::new();
    let ids @ [chosen, other] = [0, 1].map(|writer| id(1, 2, writer));
    ids.into_iter().for_each(|id| books.prepare(id).unwrap());
    let (epoch, rival) = (describe(2, 0, &[chosen]), describe(2, 0, &[other]));
    assert_conflict(books.commit(&epoch, &[other]), "not in its description");
    books.commit(&epoch, &[]).unwrap();
    assert_conflict(books.commit(&rival, &[other]), "began with other contents");
    books.commit(&epoch, &[chosen]).unwrap();
    assert_conflict(books.commit(&rival, &[other]), "visible with other contents");
    assert_conflict(books.commit(&describe(1, 0, &[]), &[]), "was skipped");
}

#[test]
fn a_commit_begins_only_if_all_of_its_transactions_can_finish() {
    let mut books = Books::new();
    let [own, later, missing] = [id(1, 1, 0), id(1, 2, 0), id(1, 1, 1)];
    [own, later].into_iter().for_each(|id| books.prepare(id).unwrap());
    assert_eq!(books.commit(&describe(1, 0, &[own, missing]), &[own]), Err(Refusal::NotPrepared(missing)));
    assert_conflict(books.commit(&describe(1, 0, &[own, later]), &[own]), "another epoch");
    books.commit(&describe(1, 0, &[own]), &[]).unwrap();
    assert_conflict(books.commit(&describe(2, 1, &[own, later]), &[later]), "another epoch");
}

#[test]
fn epochs_appear_in_one_line_whatever_the_order_of_their_commits() {
    let mut books = Books::new();
    books.show(1);
    for (epoch, previous) in [(2, 0), (2, 2)] {
        assert_conflict(books.commit(&describe(epoch, previous, &[]), &[]), "does not follow");
    }
    assert_eq!(books.commit(&describe(4, 2, &[]), &[]), Ok(Progress::Pending));
    assert_eq!(books.commit(&describe(5, 4, &[]), &[]), Ok(Progress::Pending));
    for (epoch, previous) in [(3, 1), (3, 2), (6, 4)] {
        assert_conflict(books.commit(&describe(epoch, previous, &[]), &[]), "does not follow");
    }
    assert_eq!(books.query(Head), Epoch(1));
    assert_eq!(books.commit(&describe(2, 1, &[]), &[]), Ok(Progress::Visible));
    assert_eq!(books.view().new_epochs, [1, 2, 4, 5].map(Epoch));
}

#[test]
fn epochs_are_skipped_only_by_the_running_generation_and_from_where_the_ledger_stands() {
    let mut books = Books::new();
    books.show(2);
    books.execute(Fence(Generation(2))).unwrap();
    let skip = |books: &mut Books, generation, after, through| {
        books.execute(SkipEpochs { generation: Generation(generation), after: Epoch(after), through: Epoch(through) })
    };
    assert!(matches!(skip(&mut books, 1, 2, 5), Err(Refusal::Fenced { .. })));
    assert!(matches!(skip(&mut books, 2, 3, 5), Err(Refusal::Conflict { .. })));
    assert_eq!([2, 3].map(|generation| skip(&mut books, generation, 2, 5)), [Ok(()), Ok(())]);
    assert_eq!(books.commit(&describe(7, 6, &[]), &[]), Ok(Progress::Pending));
    assert!(matches!(skip(&mut books, 2, 2, 9), Err(Refusal::Conflict { .. })), "an epoch is being committed");
    assert_eq!(books.commit(&describe(6, 5, &[]), &[]), Ok(Progress::Visible));
    assert_eq!(books.view().new_epochs, [2, 6, 7].map(Epoch));
}

#[test]
fn a_run_says_whether_two_writers_may_have_written_one_key() {
    let appended = TableSchema { key_columns: 0, ..schema("appended") };
    for (schema, second, overlapping) in
        [(schema("totals"), [6, 9], false), (schema("totals"), [5, 9], true), (appended, [5, 9], false)]
    {
        let mut books = Books::new();
        books.execute(Declare(schema.clone())).unwrap();
        let ids = [0, 1].map(|writer| id(1, 1, writer));
        for (id, tokens) in ids.into_iter().zip([[0, 5], second]) {
            let prepare = books.stage(id, &schema, tokens);
            books.execute(prepare).unwrap();
        }
        books.commit(&describe(1, 0, &ids), &ids).unwrap();
        let run = &books.view().tables.into_iter().find(|table| table.schema == schema).unwrap().changed[0];
        assert_eq!((run.rows, run.overlapping), (20, overlapping));
        assert!(run.files.iter().all(|file| file.epochs == Bounds::only(Epoch(1))));
    }
}

#[test]
fn changes_are_kept_for_their_whole_time_or_number() {
    let mut books = Books::new();
    books.fixture.catalog.jobs[JobId::FIRST].ledger.retention =
        Retention { duration: Duration::from_millis(1000), epochs: Some(4) };
    for (epoch, at_ms, expired) in [(1, 5000, 0), (2, 6000, 0), (3, 6001, 1), (4, 6001, 1), (5, 6001, 1), (6, 6001, 2)]
    {
        books.fixture.running_ms = at_ms;
        books.show(epoch);
        assert_eq!(books.view().expired, Epoch(expired), "after epoch {epoch}");
    }
}

#[test]
fn a_copy_from_between_a_decision_and_its_commit_gives_the_epoch_the_same_time() {
    use crate::job::{Checkpoint, CompleteCheckpoint};
    let (mut books, ids) = (Books::new(), [id(0, 1, 0)]);
    books.prepare(ids[0]).unwrap();
    let checkpoint = Checkpoint { epoch: Epoch(1), manifest: books.fixture.write(books.writer) };
    let at = |now_ms| crate::Context { session: books.writer, index: 100, now_ms, running_ms: 0 };
    let decision = CompleteCheckpoint::new(Default::default(), checkpoint);
    decision.apply(&mut books.fixture.catalog, &at(1000)).unwrap();

    let times = [1041, 17_000].map(|now_ms| {
        let mut copy = books.fixture.catalog.clone();
        Commit { description: describe(1, 0, &ids), transactions: ids.into() }.apply(&mut copy, &at(now_ms)).unwrap();
        copy.jobs.first().ledger.unarchived[0].committed_at_ms
    });
    assert_eq!(times, [1000, 1000]);
}
