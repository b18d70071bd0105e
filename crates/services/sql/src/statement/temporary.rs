//! `CREATE TEMP TABLE … AS`, `CREATE TEMP VIEW`, and `DROP` of those. Each function gives `None` for any other form.

use std::sync::Arc;

use super::Statement;
use super::control::query;
use super::words::Words;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Creation {
    pub name: String,
    pub is_view: bool,
    /// Other names for the first columns.
    pub columns: Vec<String>,
    pub query: Arc<str>,
    pub if_present: IfPresent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IfPresent {
    Fail,
    Skip,
    Replace,
}

pub(super) fn create(words: &mut Words) -> Option<Statement> {
    let replaces = words.take("or replace");
    words.take_any(&["temp", "temporary", "local temp", "local temporary"])?;
    let is_view = words.take_any(&["view", "table"]).filter(|it| *it == "view" || !replaces)? == "view";
    let skips = !is_view && words.take("if not exists");
    let if_present = if replaces {
        IfPresent::Replace
    } else if skips {
        IfPresent::Skip
    } else {
        IfPresent::Fail
    };
    let name = name(words)?;
    let columns = match words.parenthesized() {
        Some(mut inside) => inside.list(",", Words::name).filter(|_| inside.end().is_some())?,
        None => Vec::new(),
    };
    words.expect("as")?;
    Some(Statement::Create(Creation { name, is_view, columns, query: query(words)?, if_present }))
}

pub(super) fn drop(words: &mut Words) -> Option<Statement> {
    let (is_view, if_exists) = (words.take_any(&["view", "table"])? == "view", words.take("if exists"));
    Some(Statement::Drop { names: words.list(",", name)?, is_view, if_exists })
}

fn name(words: &mut Words) -> Option<String> {
    words.take("pg_temp .");
    words.name()
}
