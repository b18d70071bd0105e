use super::*;
use crate::backups::{Refusal, SpareExtents};
use crate::references::Miscounted;

#[test]
fn a_backup_keeps_only_what_it_has_yet_to_copy_and_only_while_its_session_lasts() {
    let mut fixture = Fixture::new(3, 3);
    let [writer, backup] = [Role::Worker, Role::Tool].map(|role| fixture.register(0, 0, role, 0));
    let copied = fixture.write(writer).extent;
    fixture.execute(backup, SpareExtents::All).unwrap();
    let uncopied = Vec::from_iter((0..1500).map(|_| fixture.write(writer).extent));
    fixture.execute(backup, SpareExtents::From(ExtentId(0))).unwrap();
    let later = fixture.write(writer).extent;
    fixture.change(Change::End(writer));
    assert_eq!([copied, uncopied[0], later].map(|it| fixture.catalog.extents.contains(it)), [true, true, false]);

    fixture.execute(backup, SpareExtents::From(uncopied[0])).unwrap();
    assert_eq!(Vec::from_iter(fixture.catalog.contents().map(|span| span.extent)), uncopied);
    fixture.change(Change::End(backup));
    assert!(Miscounted.answer(&fixture.catalog).is_empty() && fixture.catalog.contents().count() > 0);
    (0..3).for_each(|_| _ = fixture.change(Change::Tick));
    assert_eq!(fixture.catalog.contents().count(), 0);
}

#[test]
fn a_second_backup_is_refused_until_the_first_has_fallen_silent() {
    let mut fixture = Fixture::new(1, 1);
    let [first, second] = [0, 1].map(|index| fixture.register(0, 0, Role::Tool, index));
    fixture.execute(first, SpareExtents::All).unwrap();
    assert_eq!(fixture.execute(second, SpareExtents::All), Err(Refusal::Busy));
    fixture.change(Change::MarkDown(first));
    fixture.execute(second, SpareExtents::All).unwrap();
    fixture.change(Change::MarkUp(first));
    assert_eq!(fixture.execute(first, SpareExtents::Nothing), Err(Refusal::Busy));
}
