//! Translates PostgreSQL's and Java's regular expressions into those of the `regex` crate, where they mean the same.
//!
//! Nothing is passed through: each construct is understood and written anew, or refused.

use std::fmt::Write;

use super::strings::{has_case, refuse_foreign};
use crate::error::{Result, SqlError, SqlState, unsupported};

const MAX_NESTING: usize = 20;
/// PostgreSQL's own limit on the numbers in `{m,n}`.
const MAX_REPEATS: usize = 255;

type Ranges = Vec<(char, char)>;

/// What Java's `.` does not match, and what its `$` may stand before at the end of a text.
pub(super) const LINE_ENDS: [char; 5] = ['\n', '\r', '\u{85}', '\u{2028}', '\u{2029}'];

/// Whose pattern it is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Syntax {
    Postgres,
    Java,
    /// Java's, for a text that ends with a line break.
    JavaOnLine,
}

/// A pattern in the `regex` crate's syntax.
#[derive(Default)]
pub(super) struct Translation {
    pub pattern: String,
    /// Roughly the states of its automaton. A search may visit each of them for each byte.
    pub states: usize,
    /// It has `\w` or the like, whose meaning outside ASCII depends on a locale.
    pub has_locale_classes: bool,
    /// It has `|`, a repeated group or a lazy repeat, so the two engines may prefer different matches.
    ///
    /// PostgreSQL takes the longest match, and the `regex` crate the first that it tries. Without these three a pattern
    /// is a row of repeated single characters. Of any two ways to match it, taking the later end for each repeat is
    /// a third. So one way has all the latest ends, and both engines find that one.
    pub has_choices: bool,
    /// It matches at the end of any line, where the original matches only at that of the last.
    pub has_line_end: bool,
}

struct Translator<'a> {
    rest: &'a str,
    ignore_case: bool,
    syntax: Syntax,
    /// Whether the sequence that has just ended can match the empty text.
    may_be_empty: bool,
    output: Translation,
}

pub(super) fn translate(pattern: &str, ignore_case: bool, syntax: Syntax) -> Result<Translation> {
    let (rest, ignore_case) = pattern.strip_prefix("(?i)").map_or((pattern, ignore_case), |rest| (rest, true));
    if ignore_case {
        refuse_foreign(rest, "ignoring case", has_case)?;
    }
    let mut translator = Translator { rest, ignore_case, syntax, may_be_empty: false, output: Translation::default() };
    translator.output.states = translator.sequence(0)?;
    if translator.rest.is_empty() { Ok(translator.output) } else { Err(invalid("parentheses are not balanced")) }
}

impl Translator<'_> {
    /// Translates up to a closing parenthesis or the end, and gives the number of states.
    fn sequence(&mut self, depth: usize) -> Result<usize> {
        const ANCHORS: [(&str, &str); 7] = [
            ("^", r"\A"),
            ("$", r"\z"),
            (r"\A", r"\A"),
            (r"\Z", r"\z"),
            (r"\y", r"(?-u:\b)"),
            (r"\m", r"(?-u:\b{start})"),
            (r"\M", r"(?-u:\b{end})"),
        ];
        // Whether an earlier alternative, and the current one so far, can match the empty text.
        let (mut states, mut had_empty, mut is_empty) = (1_usize, false, true);
        while !self.rest.is_empty() && !self.rest.starts_with(')') {
            let more = if self.take("|") {
                self.output.has_choices = true;
                self.output.pattern.push('|');
                (had_empty, is_empty) = (had_empty || is_empty, true);
                1
            } else if self.syntax == Syntax::JavaOnLine && (self.take("$") || self.take(r"\Z")) {
                self.output.has_line_end = true;
                self.output.pattern.push_str("(?mR:$)");
                1
            } else if let Some((_, anchor)) = ANCHORS.iter().find(|(written, _)| self.take(written)) {
                if self.syntax != Syntax::Postgres && anchor.contains("-u") {
                    return Err(refused(r"\y, \m or \M, which Java lacks,"));
                }
                self.output.has_locale_classes |= anchor.contains("-u");
                self.output.pattern.push_str(anchor);
                1
            } else if self.take("(") {
                let states = self.group(depth + 1)?;
                // Java ends such a repeat with an empty round, and the `regex` crate does not.
                if self.syntax != Syntax::Postgres && self.may_be_empty && self.rest.starts_with(['*', '+', '{']) {
                    return Err(refused("a repeated group that can match the empty text"));
                }
                is_empty &= self.may_be_empty || self.is_optional();
                states.saturating_mul(self.repeats(true)?)
            } else {
                self.character()?;
                is_empty &= self.is_optional();
                self.repeats(false)?
            };
            states = states.saturating_add(more);
        }
        self.may_be_empty = had_empty || is_empty;
        Ok(states)
    }

    /// Whether a quantifier follows that allows no copy of its operand.
    fn is_optional(&self) -> bool {
        let count = self.rest.strip_prefix('{').map(|rest| rest.trim_start_matches('0'));
        self.rest.starts_with(['*', '?']) || count.is_some_and(|rest| rest.starts_with([',', '}']))
    }

    fn group(&mut self, depth: usize) -> Result<usize> {
        let opening = if self.take("?:") { "(?:" } else { "(" };
        if self.rest.starts_with('?') || depth > MAX_NESTING {
            return Err(refused("a lookahead, a lookbehind, an embedded option or very deep nesting"));
        }
        self.output.pattern.push_str(opening);
        let states = self.sequence(depth)?;
        self.output.pattern.push(')');
        if self.take(")") { Ok(states) } else { Err(invalid("parentheses are not balanced")) }
    }

    /// Translates the quantifier, if there is one, and gives how many copies of its operand the automaton needs.
    fn repeats(&mut self, of_group: bool) -> Result<usize> {
        let (bounds, copies) = if let Some(symbol) = ["*", "+", "?"].into_iter().find(|symbol| self.take(symbol)) {
            (symbol.to_owned(), 2)
        } else if self.take("{") {
            self.bounds().ok_or_else(|| refused("a { that does not begin a count of up to 255"))?
        } else {
            return Ok(1);
        };
        let is_lazy = self.take("?");
        self.output.has_choices |= is_lazy || of_group;
        self.output.pattern.push_str(&bounds);
        // With PostgreSQL's syntax it only matters whether there is a match, but for a stored kernel that must not change.
        self.output.pattern.extend((is_lazy && self.syntax != Syntax::Postgres).then_some('?'));
        Ok(copies)
    }

    fn bounds(&mut self) -> Option<(String, usize)> {
        let bounds;
        (bounds, self.rest) = self.rest.split_once('}')?;
        let count = |digits: &str| {
            digits.parse::<usize>().ok().filter(|count| !digits.starts_with('+') && *count <= MAX_REPEATS)
        };
        let (fewest, most) = bounds.split_once(',').unwrap_or((bounds, bounds));
        let copies = count(if most.is_empty() { fewest } else { most })?;
        (count(fewest)? <= copies).then(|| (format!("{{{bounds}}}"), copies + 1))
    }

    /// Translates something that matches one character.
    fn character(&mut self) -> Result<()> {
        let (negated, mut ranges) = match self.next()? {
            '.' if self.syntax != Syntax::Postgres => (true, LINE_ENDS.map(|it| (it, it)).into()),
            '.' => (false, vec![('\0', char::MAX)]),
            '[' => (self.take("^"), self.bracket()?),
            '\\' => (self.rest.starts_with(['D', 'S', 'W']), self.escape()?),
            '*' | '+' | '?' => return Err(invalid("a quantifier has nothing to repeat")),
            '{' => return Err(refused("a { that follows nothing to repeat")),
            literal => (false, vec![(literal, literal)]),
        };
        if self.ignore_case {
            let is_member = |letter: &char| ranges.iter().any(|(low, high)| (low..=high).contains(&letter));
            let letters: Vec<char> = ('A'..='Z').chain('a'..='z').filter(is_member).collect();
            let both = letters.iter().flat_map(|letter| [letter.to_ascii_lowercase(), letter.to_ascii_uppercase()]);
            ranges.extend(both.map(|letter| (letter, letter)));
        }
        self.output.pattern.push_str(if negated { "[^" } else { "[" });
        for (low, high) in ranges {
            let _ = write!(self.output.pattern, r"\x{{{:x}}}-\x{{{:x}}}", u32::from(low), u32::from(high));
        }
        self.output.pattern.push(']');
        Ok(())
    }

    /// The characters that an escape stands for, or that it excludes if it is in upper case.
    fn escape(&mut self) -> Result<Ranges> {
        let literal = match self.next()? {
            'd' | 'D' => return self.class("digit"),
            's' | 'S' => return self.class("space"),
            'w' | 'W' => return self.class("word"),
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            symbol if symbol.is_ascii() && !symbol.is_ascii_alphanumeric() => symbol,
            other => return Err(refused(&format!("\\{other}"))),
        };
        Ok(vec![(literal, literal)])
    }

    fn bracket(&mut self) -> Result<Ranges> {
        let unclear = || refused("a class whose ranges or brackets are unclear");
        let mut ranges = Ranges::new();
        while ranges.is_empty() || !self.take("]") {
            // Java has no named classes of this form, and intersects classes with `&&`.
            if self.syntax != Syntax::Postgres && ["[:", "&&"].iter().any(|it| self.rest.starts_with(it)) {
                return Err(unclear());
            } else if self.take("[:") {
                let name;
                (name, self.rest) = self.rest.split_once(":]").ok_or_else(unclear)?;
                ranges.extend(self.class(name)?);
                continue;
            }
            match self.next()? {
                '\\' if !self.rest.starts_with(['D', 'S', 'W']) => ranges.extend(self.escape()?),
                '\\' | '[' => return Err(unclear()),
                '-' if !ranges.is_empty() && !self.rest.starts_with(']') => return Err(unclear()),
                low if !self.rest.starts_with("-]") && self.take("-") => match self.next()? {
                    high if high < low || "\\[-".contains(high) || low == '-' => return Err(unclear()),
                    high if self.ignore_case && !high.is_ascii() => return Err(unclear()),
                    high => ranges.push((low, high)),
                },
                member => ranges.push((member, member)),
            }
        }
        Ok(ranges)
    }

    fn class(&mut self, name: &str) -> Result<Ranges> {
        let (digits, upper, lower) = (('0', '9'), ('A', 'Z'), ('a', 'z'));
        self.output.has_locale_classes |= !name.ends_with("digit");
        Ok(match name {
            "digit" => vec![digits],
            "xdigit" => vec![digits, ('A', 'F'), ('a', 'f')],
            "upper" => vec![upper],
            "lower" => vec![lower],
            "alpha" => vec![upper, lower],
            "alnum" => vec![digits, upper, lower],
            "word" => vec![digits, upper, lower, ('_', '_')],
            "space" => vec![('\t', '\r'), (' ', ' ')],
            "punct" => vec![('!', '/'), (':', '@'), ('[', '`'), ('{', '~')],
            _ => return Err(refused(&format!("[:{name}:]"))),
        })
    }

    fn take(&mut self, start: &str) -> bool {
        self.rest.strip_prefix(start).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Result<char> {
        let character = self.rest.chars().next().ok_or_else(|| invalid("it ends inside brackets or an escape"))?;
        self.rest = &self.rest[character.len_utf8()..];
        Ok(character)
    }
}

fn invalid(reason: &str) -> SqlError {
    SqlState::INVALID_REGEX.error(format!("invalid regular expression: {reason}"))
}

fn refused(what: &str) -> SqlError {
    unsupported(format_args!("in a regular expression, {what}"))
}
