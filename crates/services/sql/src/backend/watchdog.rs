//! Decides, from what the queries under way have used, which of them must stop or give way.

use std::cmp::Reverse;
use std::time::Duration;

use crate::Settings;
use crate::error::{SqlError, SqlState};

/// A query that has used this much CPU time is a long one.
const LONG: Duration = Duration::from_secs(1);
/// A backend that stays paused for longer, while its node runs, is given up.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// One query at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Usage<User> {
    pub user: User,
    pub memory_bytes: usize,
    pub cpu_time: Duration,
    pub paused_for: Duration,
    /// It has not yet asked for any data, or said what its columns are.
    pub is_planning: bool,
    pub has_low_priority: bool,
}

pub(super) enum Verdict {
    Continue,
    LowerPriority,
    Stop(SqlError),
}

/// Gives a verdict for each query. They come oldest first.
pub(super) fn judge<User: PartialEq>(queries: &[Usage<User>], limits: &Settings) -> Vec<Verdict> {
    let mut verdicts: Vec<_> = (0..queries.len()).map(|index| judge_one(queries, index, limits)).collect();
    loop {
        let running = || queries.iter().enumerate().filter(|(index, _)| !matches!(verdicts[*index], Verdict::Stop(_)));
        if running().map(|(_, query)| query.memory_bytes).sum::<usize>() <= limits.memory_bytes {
            return verdicts;
        }
        // Whoever has the most pays, and not whoever asked last. So nobody loses a query while within an even share.
        let held_by = |user: &User| -> usize {
            running().filter(|(_, query)| query.user == *user).map(|(_, query)| query.memory_bytes).sum()
        };
        let victim = running().min_by_key(|(_, query)| Reverse((held_by(&query.user), query.memory_bytes)));
        let (victim, _) = victim.expect("some query holds the memory");
        verdicts[victim] = Verdict::Stop(too_much_memory());
    }
}

fn judge_one<User: PartialEq>(queries: &[Usage<User>], index: usize, limits: &Settings) -> Verdict {
    let query = &queries[index];
    let competes = |other: &Usage<User>| other.user == query.user && other.cpu_time > LONG && !other.has_low_priority;
    if query.memory_bytes > limits.memory_bytes_per_query {
        Verdict::Stop(too_much_memory())
    } else if query.paused_for > LONGEST_PAUSE {
        Verdict::Stop(SqlState::UNAVAILABLE.error("something has paused the query's process; try again"))
    } else if query.is_planning && query.cpu_time > limits.planning_limit {
        let message = format!("the statement takes over {:?} to plan; simplify or split it", limits.planning_limit);
        Verdict::Stop(SqlState::TOO_COMPLEX.error(message))
    } else if competes(query) && queries[..index].iter().any(competes) {
        // Each user has one long query that competes on equal terms with the job, and with short queries.
        Verdict::LowerPriority
    } else {
        Verdict::Continue
    }
}

pub(super) fn too_much_memory() -> SqlError {
    SqlState::OUT_OF_MEMORY.error("the query needs more memory than it may have; narrow it with WHERE or LIMIT")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A query is its user, its MiB, and its seconds of CPU. A verdict is `-`, `low`, or an error's state.
    fn check(queries: &[(char, usize, u64)], is_planning: bool, expected: &str) {
        let usage = |&(user, mib, seconds): &(char, usize, u64)| Usage {
            user,
            memory_bytes: mib << 20,
            cpu_time: Duration::from_secs(seconds),
            paused_for: Duration::ZERO,
            is_planning,
            has_low_priority: false,
        };
        let verdicts = judge(&Vec::from_iter(queries.iter().map(usage)), &Settings::new(([127, 0, 0, 1], 0).into()));
        let words = verdicts.iter().map(|verdict| match verdict {
            Verdict::Continue => "-",
            Verdict::LowerPriority => "low",
            Verdict::Stop(error) => error.state.code(),
        });
        assert_eq!(words.collect::<Vec<_>>().join(" "), expected);
    }

    #[test]
    fn the_user_with_the_most_memory_loses_its_largest_queries() {
        check(&[('a', 1024, 0), ('b', 1024, 0)], false, "- -");
        check(&[('a', 1025, 0), ('b', 1024, 0), ('b', 1024, 0)], false, "53200 - -");
        check(&[('a', 500, 0), ('a', 600, 0), ('a', 400, 0), ('b', 900, 0)], false, "- 53200 - -");
        check(&[('a', 900, 0), ('a', 800, 0), ('a', 700, 0), ('b', 600, 0), ('c', 10, 0)], false, "53200 53200 - - -");
    }

    #[test]
    fn only_planning_is_limited_in_time_and_a_users_further_long_queries_give_way() {
        check(&[('a', 1, 60), ('b', 1, 1)], true, "54001 -");
        check(&[('a', 1, 0), ('a', 1, 60), ('b', 1, 60), ('a', 1, 2), ('a', 1, 0)], false, "- - - low -");
    }
}
