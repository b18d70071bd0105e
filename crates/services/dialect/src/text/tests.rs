//! What a comparison with PostgreSQL cannot show: it tolerates any refusal, and its server has one locale.

use super::like::{like, like_ignoring_case};
use super::regex::Pattern;
use super::strings::{self, Side};
use crate::error::{Result, SqlState};

#[track_caller]
fn assert_fails<T>(outcome: Result<T>, state: SqlState) {
    assert_eq!(outcome.err().map(|error| error.state), Some(state));
}

/// Each of these results would be a terabyte, or gigabytes, if it were made first and measured then.
#[test]
fn a_huge_result_is_refused_before_it_is_made() {
    let long = "x".repeat(1 << 20);
    for outcome in [
        strings::repeat(&long, 1 << 20),
        strings::replace(&long, "x", &long),
        strings::pad("", i32::MAX, "😀", Side::Left),
        strings::format(&"%99999999s".repeat(1000), &[Some(""); 1000]),
        Pattern::new(".*", "").unwrap().replace(&long, &r"\&".repeat(1 << 20), 1),
    ] {
        assert_fails(outcome, SqlState::LIMIT_EXCEEDED);
    }
}

#[test]
fn quadratic_work_is_refused_before_it_is_begun() {
    let long = "x".repeat(1 << 20);
    assert_fails(like(&long, &format!("%{}y", &long[..1 << 19])), SqlState::LIMIT_EXCEEDED);
    assert_fails(strings::trim(&long, &long, Side::Both), SqlState::LIMIT_EXCEEDED);
    assert_fails(strings::translate(&long, &long, ""), SqlState::LIMIT_EXCEEDED);
    assert_fails(Pattern::new("((x{200}){200}){200}", ""), SqlState::LIMIT_EXCEEDED);
    assert_fails(Pattern::new("x.{200}y", "").unwrap().is_found_in(&long), SqlState::LIMIT_EXCEEDED);
    assert_fails(Pattern::new("x", "").unwrap().count(&long), SqlState::LIMIT_EXCEEDED);
}

#[test]
fn patterns_that_make_a_backtracking_matcher_explode_are_answered() {
    let text = "a".repeat(1000);
    assert_eq!(like(&text, &format!("{}b", "%a".repeat(100))), Ok(false));
    assert_eq!(Pattern::new("^(a+)+b", "").unwrap().is_found_in(&text), Ok(false));
}

#[test]
fn only_what_depends_on_a_locale_is_refused() {
    assert_fails(strings::upper("Müller"), SqlState::NOT_SUPPORTED);
    assert_fails(like_ignoring_case("MÜLLER", "müller"), SqlState::NOT_SUPPORTED);
    assert_fails(Pattern::new(r"^\w+$", "").unwrap().is_found_in("Müller"), SqlState::NOT_SUPPORTED);
    assert_eq!(strings::lower("Müller 日本").as_deref(), Ok("müller 日本"));
    assert_eq!(like_ignoring_case("MÜLLER", "m_ller"), Ok(true));
    assert_eq!(Pattern::new("^m.ller", "i").unwrap().is_found_in("MÜLLER"), Ok(true));
}
