use super::*;

fn report(index: u64) -> Report {
    Report { term: 1, last: LogId { term: 1, index } }
}

#[test]
fn the_reports_meet_every_majority_that_the_voter_was_in() {
    assert_eq!([1, 3, 5].map(reports_needed), [0, 2, 3]);
}

#[test]
fn each_start_is_newer_than_the_last_whatever_its_nonce() {
    let first = Gate::boot(0, Memory::founding(3), 9, 2);
    let second = Gate::boot(0, first.memory().clone(), 1, 2);
    assert!(second.memory().incarnations[0] > first.memory().incarnations[0]);
}

#[test]
fn a_voter_that_hears_of_a_later_self_goes_back_to_the_gate() {
    let mut gate = Gate::boot(0, Memory::founding(3), 0, 2);
    assert_eq!([1, 2].map(|from| gate.take_report(from, report(5))), [None, Some(1)]);
    let mut stamp = gate.memory().incarnations.clone();
    stamp[0].count += 1;
    assert!(gate.hear(1, &stamp).is_superseded);
    assert!(!gate.is_open());
}

#[test]
fn one_more_report_can_lower_the_floor() {
    let mut gate = Gate::boot(0, Memory::blank(5), 0, 3);
    for (from, index) in [(1, 5), (2, 5), (3, 9)] {
        _ = gate.take_report(from, report(index));
    }
    assert!(!gate.allows(report(5).last));
    assert_eq!(gate.take_report(4, report(5)), None, "the term is taken only once");
    assert!(gate.allows(report(5).last) && !gate.allows(report(4).last));
}
