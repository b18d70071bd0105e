use super::*;

/// Gives the CPU seconds and the memory that count, after a machine's answer of its life, uptime and CPU seconds.
fn update(account: &mut Account, watched: u64, answer: Option<(u64, u64, f64)>) -> (f64, u64) {
    let reading = answer.map(|(life, uptime, cpu_seconds)| Reading {
        life,
        uptime: Duration::from_secs(uptime),
        roles: [(Role::Worker, Usage { cpu_seconds, memory_bytes: 7, ..Usage::default() })].into(),
        sockets: BTreeMap::new(),
        disk_bytes: 0,
    });
    let usage: Usage = account.update(reading, Duration::from_secs(watched)).roles.into_values().sum();
    (usage.cpu_seconds, usage.memory_bytes)
}

#[test]
fn a_machine_that_restarts_keeps_what_it_used_before() {
    let account = &mut Account::default();
    assert_eq!(update(account, 0, Some((1, 100, 50.0))), (0.0, 7));
    assert_eq!(update(account, 5, Some((1, 105, 53.0))), (3.0, 7));
    assert_eq!(update(account, 10, None), (3.0, 0));
    assert_eq!(update(account, 15, Some((2, 3, 2.0))), (5.0, 7));
    assert_eq!(update(account, 20, Some((2, 8, 6.0))), (9.0, 7));
}

#[test]
fn a_machine_that_was_out_of_reach_is_counted_once_and_without_its_past() {
    let account = &mut Account::default();
    assert_eq!(update(account, 0, None), (0.0, 0));
    assert_eq!(update(account, 5, Some((1, 105, 53.0))), (0.0, 7));
    assert_eq!(update(account, 10, None), (0.0, 0));
    assert_eq!(update(account, 15, Some((1, 115, 60.0))), (7.0, 7));
}
