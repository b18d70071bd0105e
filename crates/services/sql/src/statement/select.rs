//! Recognises the queries that the node can answer by itself: look-ups, and `weir.wait_for`.
//!
//! This only finds their parts. Whether a look-up is valid, and what its names and types are, a backend says.

use sqlparser::tokenizer::Token;

use super::words::Words;
use crate::error::{Result, SqlState};
use crate::values::Class;

/// A longer query is no look-up.
const MOST_TOKENS: usize = 2500;

/// Without quotes these mean something else, whatever columns a table has. So does each word that begins with `current_`.
const NOT_COLUMNS: [&str; 9] =
    ["all", "distinct", "false", "localtime", "localtimestamp", "null", "session_user", "true", "user"];

/// `SELECT` columns `FROM` a table `WHERE` columns are compared with values, perhaps with `ORDER BY` and `LIMIT`.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Select {
    /// Its text, without the values of its constants. Queries with the same template differ only in those.
    pub template: String,
    /// `None` stands for `*`.
    pub outputs: Vec<Option<Name>>,
    pub conditions: Vec<(Name, Comparison)>,
    /// Each column comes with whether it is `DESC`.
    pub order: Vec<(Name, bool)>,
    pub limit: Option<Operand>,
    /// The numbers of the parameters that it uses.
    pub parameters: Vec<usize>,
}

/// A column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Name {
    pub column: String,
    pub is_qualified: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    OneOf(Vec<Operand>),
    /// `= ANY` of an array.
    Among(Operand),
    /// At least the operand and the number together.
    From(Operand, i64),
    /// At most those.
    Through(Operand, i64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Operand {
    pub source: Source,
    /// With whether it is to an array.
    pub cast: Option<(Class, bool)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// They count from 0.
    Parameter(usize),
    Number(String),
    Text(String),
}

/// `SELECT weir.wait_for(topic, partition, offset)`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Wait {
    pub arguments: [Operand; 3],
    /// The name of its result.
    pub column: String,
}

impl Select {
    /// How many names and operands it has.
    pub fn parts(&self) -> usize {
        let operands = |(_, it): &(Name, Comparison)| if let Comparison::OneOf(list) = it { list.len() } else { 1 };
        self.outputs.len() + self.order.len() + self.conditions.iter().map(|it| 1 + operands(it)).sum::<usize>()
    }

    /// `words` follow `SELECT`.
    pub(super) fn read(mut words: Words) -> Option<Select> {
        let (all, words) = (words, &mut words);
        (all.rest.len() <= MOST_TOKENS).then_some(())?;
        let outputs = words.list(",", output)?;
        words.expect("from")?;
        words.table()?;
        if !words.take("where") {
            words.take("as");
            words.name()?;
            words.expect("where")?;
        }
        let mut conditions = Vec::new();
        conjunction(words, &mut conditions, 0)?;
        let direction = |words: &mut Words| Some((name(words)?, words.take_any(&["asc", "desc"]) == Some("desc")));
        let order = if words.take("order by") { words.list(",", direction)? } else { Vec::new() };
        let limit = if words.take("limit") { Some(operand(words)?) } else { None };
        words.end()?;
        let (mut template, mut parameters) = (String::with_capacity(all.as_written()?.len() + 32), Vec::new());
        for placed in all.rest {
            template += match placed.token {
                Token::Number(..) => "0",
                Token::SingleQuotedString(_) => "''",
                _ => &all.text[placed.start..placed.end],
            };
            template.push(' ');
            parameters.extend(parameter(placed.token));
        }
        Some(Select { template, outputs, conditions, order, limit, parameters })
    }
}

impl Wait {
    /// `words` follow `SELECT`. Any other use of the function is refused.
    pub(super) fn read(words: Words) -> Result<Option<Wait>> {
        let mut from = (0..words.rest.len()).map(|start| Words { rest: &words.rest[start..], ..words });
        if !from.any(|mut words| words.take("weir") && words.take(". wait_for (")) {
            return Ok(None);
        }
        let message = "write SELECT weir.wait_for(topic, partition, offset) as a statement by itself, with constants or \
                       parameters";
        Wait::read_call(words).map(Some).ok_or_else(|| SqlState::NOT_SUPPORTED.error(message))
    }

    fn read_call(mut words: Words) -> Option<Wait> {
        words.expect("weir . wait_for (")?;
        let arguments = words.list(",", operand)?.try_into().ok()?;
        words.expect(")")?;
        let column = if words.take("as") { words.name()? } else { "wait_for".into() };
        words.end().map(|()| Wait { arguments, column })
    }
}

fn output(words: &mut Words) -> Option<Option<Name>> {
    let mut ahead = *words;
    if ahead.take("*") || ahead.name().is_some() && ahead.take(". *") {
        *words = ahead;
        return Some(None);
    }
    let name = name(words)?;
    if words.take("as") {
        words.name()?;
    }
    Some(Some(name))
}

fn name(words: &mut Words) -> Option<Name> {
    let is_bare = matches!(words.rest.first()?.token, Token::Word(word) if word.quote_style.is_none());
    let first = words.name()?;
    if words.take(".") {
        return Some(Name { column: words.name()?, is_qualified: true });
    }
    let is_other = is_bare && (NOT_COLUMNS.contains(&first.as_str()) || first.starts_with("current_"));
    (!is_other).then_some(Name { column: first, is_qualified: false })
}

/// Query builders put conditions in parentheses.
fn conjunction(words: &mut Words, conditions: &mut Vec<(Name, Comparison)>, depth: usize) -> Option<()> {
    let condition = |words: &mut Words| {
        if depth < 8 && words.take("(") {
            conjunction(words, conditions, depth + 1)?;
            return words.expect(")");
        }
        let name = name(words)?;
        let comparison = match words.take_any(&["= any (", "=", "in (", ">=", ">", "<=", "<", "between"])? {
            "=" => Comparison::OneOf(vec![operand(words)?]),
            "in (" => Comparison::OneOf(list(words, ")")?),
            "= any (" if words.take("array [") => Comparison::OneOf(list(words, "] )")?),
            "= any (" => Comparison::Among(operand(words).filter(|_| words.take(")"))?),
            ">=" => Comparison::From(operand(words)?, 0),
            ">" => Comparison::From(operand(words)?, 1),
            "<=" => Comparison::Through(operand(words)?, 0),
            "<" => Comparison::Through(operand(words)?, -1),
            _ => {
                conditions.push((name.clone(), Comparison::From(operand(words)?, 0)));
                words.expect("and")?;
                Comparison::Through(operand(words)?, 0)
            }
        };
        conditions.push((name, comparison));
        Some(())
    };
    words.list("and", condition).map(drop)
}

fn list(words: &mut Words, end: &str) -> Option<Vec<Operand>> {
    words.list(",", operand).filter(|_| words.take(end))
}

/// A driver that writes its parameters into the text puts them in parentheses, as in `('3'::int4)`.
fn operand(words: &mut Words) -> Option<Operand> {
    let (is_enclosed, is_call) = (words.take("("), words.take("cast ("));
    let source = match words.rest.first()?.token {
        Token::Placeholder(_) => Source::Parameter(words.read(parameter)?),
        Token::SingleQuotedString(text) if !text.contains('\\') => Source::Text(words.string()?),
        _ => Source::Number(words.number()?),
    };
    let is_closed = is_enclosed && !is_call && words.take(")");
    let mut cast = None;
    if words.take(if is_call { "as" } else { "::" }) {
        // The cast comes before the sign, and fails for the lowest number of its type.
        if matches!(&source, Source::Number(number) if number.starts_with('-')) {
            return None;
        }
        let class = if words.take("timestamp with time zone") { Class::Time } else { Class::named(&words.name()?)? };
        cast = Some((class, words.take("[ ]")));
    }
    if is_call {
        cast.and_then(|_| words.expect(")"))?;
    }
    if is_enclosed && !is_closed {
        words.expect(")")?;
    }
    Some(Operand { source, cast })
}

fn parameter(token: &Token) -> Option<usize> {
    let Token::Placeholder(name) = token else { return None };
    usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
}
