//! Matching, extracting and replacing with regular expressions.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use regex::{Captures, Regex, RegexBuilder};

use super::regex_syntax::{LINE_ENDS, Syntax, Translation, translate};
use super::strings::{append, check_steps, refuse_foreign};
use crate::error::{Result, SqlError, SqlState, unsupported};

const MAX_PATTERN_BYTES: usize = 2000;
const MAX_STATES: usize = 2000;
/// The limit on a compiled pattern, and on the states that its searches cache.
const MAX_COMPILED_BYTES: usize = 1 << 20;
const MAX_GROUPS: usize = 20;
/// Each thread keeps the last few patterns, so that a constant one is not compiled for each row.
const KEPT_PATTERNS: usize = 8;
const STEPS_TO_VISIT_A_STATE: usize = 4;

pub(super) struct Pattern {
    source: String,
    ignore_case: bool,
    syntax: Syntax,
    translation: Translation,
    compiled: Regex,
}

impl Pattern {
    /// `flags` may be `i` to ignore case, and `c` not to.
    pub fn new(source: &str, flags: &str) -> Result<Rc<Pattern>> {
        Self::in_syntax(source, flags, Syntax::Postgres)
    }

    fn in_syntax(source: &str, flags: &str, syntax: Syntax) -> Result<Rc<Pattern>> {
        thread_local! {
            static KEPT: RefCell<VecDeque<Rc<Pattern>>> = RefCell::default();
        }
        if let Some(flag) = flags.chars().find(|flag| !matches!(flag, 'i' | 'c')) {
            return Err(unsupported(format_args!("the flag '{flag}' for this regular expression")));
        }
        let ignore_case = flags.ends_with('i');
        KEPT.with_borrow_mut(|kept| {
            if let Some(pattern) =
                kept.iter().find(|kept| (&*kept.source, kept.ignore_case, kept.syntax) == (source, ignore_case, syntax))
            {
                return Ok(pattern.clone());
            }
            let pattern = Rc::new(Pattern::compile(source, ignore_case, syntax)?);
            kept.truncate(KEPT_PATTERNS - 1);
            kept.push_front(pattern.clone());
            Ok(pattern)
        })
    }

    fn compile(source: &str, ignore_case: bool, syntax: Syntax) -> Result<Pattern> {
        if source.len() > MAX_PATTERN_BYTES {
            return Err(too_large());
        }
        let translation = translate(source, ignore_case, syntax)?;
        if translation.states > MAX_STATES {
            return Err(too_large());
        }
        let mut builder = RegexBuilder::new(&translation.pattern);
        let compiled = builder.size_limit(MAX_COMPILED_BYTES).dfa_size_limit(MAX_COMPILED_BYTES).build();
        let compiled =
            compiled.ok().filter(|compiled| compiled.captures_len() <= MAX_GROUPS + 1).ok_or_else(too_large)?;
        Ok(Pattern { source: source.to_owned(), ignore_case, syntax, translation, compiled })
    }

    pub fn is_found_in(&self, text: &str) -> Result<bool> {
        self.check_search(text, text.len())?;
        Ok(self.compiled.is_match(text))
    }

    /// The first match.
    pub fn find(&self, text: &str) -> Result<Option<String>> {
        self.find_group(text, 0)
    }

    /// What the first group matched, or the whole match if there is no group.
    pub fn extract(&self, text: &str) -> Result<Option<String>> {
        self.find_group(text, usize::from(self.compiled.captures_len() > 1))
    }

    fn find_group(&self, text: &str, group: usize) -> Result<Option<String>> {
        Ok(self.matches(text).next().transpose()?.and_then(|found| Some(found.get(group)?.as_str().to_owned())))
    }

    /// What `group` matched in the first way to match that a backtracking search would find.
    fn first_group(&self, text: &str, group: i32) -> Result<Option<String>> {
        self.check_search(text, text.len())?;
        Ok(self.compiled.captures(text).and_then(|found| Some(found.get(group.try_into().ok()?)?.as_str().to_owned())))
    }

    pub fn count(&self, text: &str) -> Result<i32> {
        self.matches(text).try_fold(0, |count, found| found.map(|_| count + 1))
    }

    /// Replaces the first `limit` matches. In `replacement`, `\1` to `\9` are the groups and `\&` is the match.
    pub fn replace(&self, text: &str, replacement: &str, limit: usize) -> Result<String> {
        check_steps((text.len() + 1).min(limit) * replacement.len())?;
        let (mut output, mut copied) = (String::new(), 0);
        for found in self.matches(text).take(limit) {
            let found = found?;
            append(&mut output, &text[copied..found.get_match().start()])?;
            expand(replacement, &found, &mut output)?;
            copied = found.get_match().end();
        }
        append(&mut output, &text[copied..]).map(|()| output)
    }

    /// Unlike the `regex` crate, PostgreSQL also finds an empty match where another has just ended.
    fn matches<'a>(&self, text: &'a str) -> impl Iterator<Item = Result<Captures<'a>>> {
        // Each search may read all the rest of the text before it settles for a short match.
        let (mut next, mut searched) = (Some(0), 0);
        std::iter::from_fn(move || {
            let start = next.take()?;
            if self.translation.has_choices {
                return Some(Err(unsupported("extracting or replacing with |, a repeated group or a lazy repeat")));
            }
            searched += text.len() - start;
            if let Err(error) = self.check_search(&text[start..], searched) {
                return Some(Err(error));
            }
            let found = self.compiled.captures_at(text, start)?;
            let end = found.get_match().end();
            next = match found.get_match().is_empty() {
                true => text[end..].chars().next().map(|skipped| end + skipped.len_utf8()),
                false => Some(end),
            };
            Some(Ok(found))
        })
    }

    fn check_search(&self, text: &str, searched_bytes: usize) -> Result<()> {
        check_steps(searched_bytes * self.translation.states * STEPS_TO_VISIT_A_STATE)?;
        match self.translation.has_locale_classes {
            true => refuse_foreign(text, r"a class such as \w or \s", |_| true),
            false => Ok(()),
        }
    }
}

/// Flink's `regexp_extract`. Of several ways to match it takes the first, as Java does.
pub(crate) fn extract_group_as_java(text: &str, pattern: &str, group: i32) -> Result<Option<String>> {
    let Some(line) = text.strip_suffix("\r\n").or_else(|| text.strip_suffix(LINE_ENDS)) else {
        return Pattern::in_syntax(pattern, "", Syntax::Java)?.first_group(text, group);
    };
    let pattern = Pattern::in_syntax(pattern, "", Syntax::JavaOnLine)?;
    let is_one_line = !line.contains(['\n', '\r']) && text.ends_with(['\n', '\r']);
    if pattern.translation.has_line_end && !is_one_line {
        return Err(unsupported("$ in regexp_extract() of several lines that end with a line break (trim it first)"));
    }
    pattern.first_group(text, group)
}

/// The same, but only for a pattern that [`means_the_same_in_java`]. Stored views of cluster version 3 give it others too.
pub(crate) fn extract_group(text: &str, pattern: &str, group: i32) -> Result<Option<String>> {
    Pattern::new(pattern, "")?.first_group(text, group)
}

pub(crate) fn means_the_same_in_java(pattern: &str) -> bool {
    let translated = |syntax| translate(pattern, false, syntax).ok().map(|it| it.pattern);
    pattern.len() <= MAX_PATTERN_BYTES && translated(Syntax::Postgres) == translated(Syntax::JavaOnLine)
}

fn expand(mut replacement: &str, found: &Captures, output: &mut String) -> Result<()> {
    let group = |index: u8| found.get(index.into()).map_or("", |group| group.as_str());
    while let Some((literal, rest)) = replacement.split_once('\\') {
        let (inserted, used) = match rest.bytes().next() {
            Some(digit @ b'1'..=b'9') => (group(digit - b'0'), 1),
            Some(b'&') => (group(0), 1),
            next => ("\\", usize::from(next == Some(b'\\'))),
        };
        append(output, literal)?;
        append(output, inserted)?;
        replacement = &rest[used..];
    }
    append(output, replacement)
}

fn too_large() -> SqlError {
    SqlState::LIMIT_EXCEEDED.error("the regular expression is too large; split it up, or lower its counts")
}
