use std::time::Duration;

use super::*;
use crate::changes::Change;

#[test]
fn a_table_is_declared_once_and_written_only_with_its_own_columns() {
    let mut books = Books::new();
    books.show(1);
    let (version, other) = (books.view().version, TableSchema { deletes: true, ..schema("totals") });
    assert_eq!(books.execute(Declare(schema("totals"))), Ok(()));
    assert_eq!(books.execute(Declare(other.clone())), Err(Refusal::WrongSchema("totals".into())));
    assert_eq!(books.view().version, version);

    let [misfit, unknown] = [other, schema("unknown")].map(|schema| books.stage(id(1, 2, 0), &schema, [0, 0]));
    assert_eq!(books.execute(misfit), Err(Refusal::WrongSchema("totals".into())));
    assert_eq!(books.execute(unknown), Err(Refusal::NoSuchTable("unknown".into())));
}

#[test]
fn every_file_lies_in_what_the_transaction_wrote() {
    let mut books = Books::new();
    let [sound, other] = [(); 2].map(|()| books.stage(id(1, 1, 0), &schema("totals"), [0, 0]));
    let (span, gone) = (sound.written[0], Span { extent: ExtentId(99), ..sound.written[0] });
    for written in [vec![Span { length: 99, ..span }], other.written, vec![span, gone]] {
        assert!(matches!(books.execute(Prepare { written, ..sound.clone() }), Err(Refusal::Files(_))));
    }
    books.execute(sound).unwrap();
    books.fixture.change(Change::End(books.writer));
    assert_eq!(books.fixture.catalog.extents.check(span), Ok(()), "its files outlive its writer");
}

#[test]
fn a_fence_stops_older_generations_and_never_goes_back() {
    let mut books = Books::new();
    let fenced = Err(Refusal::Fenced { generation: Generation(1), fence: Generation(2) });
    let fences = [2, 2, 1].map(|generation| books.execute(Fence(Generation(generation))));
    assert_eq!(fences, [Ok(()), Ok(()), fenced.clone()]);
    assert_eq!([1, 2, 3].map(|generation| books.prepare(id(generation, 1, 0))), [fenced, Ok(()), Ok(())]);
}

#[test]
fn an_id_serves_once() {
    let mut books = Books::new();
    let [visible, prepared, aborted] = [id(1, 1, 7), id(1, 2, 0), id(1, 2, 1)];
    books.show(1);
    books.execute(Fence(Generation(1))).unwrap();
    books.prepare(prepared).unwrap();
    // The abort has overtaken its transaction, and a repeated fence must not wipe out the memory of it.
    books.execute(Abort(vec![aborted])).unwrap();
    books.execute(Fence(Generation(1))).unwrap();
    for id in [visible, prepared, aborted] {
        assert_eq!(books.prepare(id), Err(Refusal::IdUsed(id)));
    }
    assert_eq!(aborted.to_string(), "the transaction of writer 1 for epoch 2 in generation 1");
}

#[test]
fn a_transaction_can_be_aborted_until_its_epoch_begins_to_commit() {
    let mut books = Books::new();
    let ids @ [committed, waiting, unwanted] = [0, 1, 2].map(|writer| id(1, 1, writer));
    ids.into_iter().for_each(|id| books.prepare(id).unwrap());
    books.commit(&describe(1, 0, &[committed, waiting]), &[committed]).unwrap();
    assert_eq!(books.execute(Abort(vec![unwanted, waiting])), Err(Refusal::Decided(waiting)));
    assert_eq!(books.query(ListPrepared), [waiting, unwanted]);
    assert_eq!(books.execute(Abort(vec![unwanted])), Ok(()));
    assert_eq!(books.query(ListPrepared), [waiting]);
    assert_eq!(books.query(SurveyWaiting), Waiting { transactions: 2, longest: Duration::ZERO });
}

#[test]
fn a_table_gains_only_nullable_columns_at_its_end_and_still_takes_rows_without_them() {
    let (mut books, narrow) = (Books::new(), schema("totals"));
    let (wide, version) = (narrow.clone().nullable("note", ColumnType::Text), books.view().version);
    for declared in [&wide, &narrow, &wide] {
        assert_eq!(books.execute(Declare(declared.clone())), Ok(()));
        assert_eq!(
            (&books.fixture.catalog.jobs.first().ledger.tables["totals"].schema, books.view().version.0),
            (&wide, version.0 + 1)
        );
    }
    for other in [narrow.clone().nullable("note", ColumnType::Bytes), wide.clone().column("more", ColumnType::Text)] {
        assert_eq!(books.execute(Declare(other)), Err(Refusal::WrongSchema("totals".into())));
    }
    let undeclared = wide.clone().nullable("more", ColumnType::Text);
    for (writer, (written, fits)) in (0..).zip([(narrow, true), (wide, true), (undeclared, false)]) {
        let prepare = books.stage(id(1, 1, writer), &written, [0, 0]);
        assert_eq!(books.execute(prepare).is_ok(), fits, "{written:?}");
    }
}
