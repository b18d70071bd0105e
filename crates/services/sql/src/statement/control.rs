//! The statements that control a session's transaction, settings, prepared statements and cursors.
//!
//! Each function gives `None` for a form that it does not know.

use super::Statement;
use super::words::Words;

pub(super) fn transaction(verb: &str, words: &mut Words) -> Option<Statement> {
    match verb {
        "start" => words.expect("transaction")?,
        "savepoint" | "release" => {}
        _ => drop(words.take_any(&["work", "transaction"])),
    }
    let savepoint = |words: &mut Words| {
        let _ = words.rest.len() > 1 && words.take("savepoint");
        words.name()
    };
    Some(match verb {
        "begin" | "start" => skip_modes(words, Statement::Begin),
        "savepoint" => Statement::Savepoint(words.name()?),
        "release" => Statement::Release(savepoint(words)?),
        "rollback" if words.take("to") => Statement::RollbackTo(savepoint(words)?),
        _ => {
            words.take("and no chain");
            if matches!(verb, "commit" | "end") { Statement::Commit } else { Statement::Rollback }
        }
    })
}

fn skip_modes(words: &mut Words, statement: Statement) -> Statement {
    const MODES: [&str; 8] = [
        "isolation level serializable",
        "isolation level repeatable read",
        "isolation level read committed",
        "isolation level read uncommitted",
        "read only",
        "read write",
        "deferrable",
        "not deferrable",
    ];
    while words.take_any(&MODES).is_some() {
        words.take(",");
    }
    statement
}

pub(super) fn setting(verb: &str, words: &mut Words) -> Option<Statement> {
    Some(match verb {
        // Nobody can become another user.
        "set" if words.take("session authorization default") => Statement::Inert("SET"),
        "reset" if words.take_any(&["session authorization", "role"]).is_some() => Statement::Inert("RESET"),
        "reset" if words.take("all") => Statement::Reset(None),
        "reset" => Statement::Reset(Some(setting_name(words)?)),
        "show" if words.take("all") => {
            let query =
                "SELECT name, setting, short_desc AS description FROM pg_catalog.pg_settings ORDER BY lower(name)";
            Statement::Query(query.into(), None)
        }
        "show" => Statement::Show(setting_name(words)?),
        _ if words.take_any(&["transaction", "session characteristics as transaction"]).is_some() => {
            skip_modes(words, Statement::Inert("SET"))
        }
        _ => assignment(words)?,
    })
}

fn assignment(words: &mut Words) -> Option<Statement> {
    let local = words.take_any(&["local", "session"]) == Some("local");
    let name = match words.take_any(&["time zone", "names", "schema"]) {
        Some("time zone") => "timezone".into(),
        Some("names") => "client_encoding".into(),
        Some(_) => "search_path".into(),
        None => setting_name(words).filter(|_| words.take_any(&["=", "to"]).is_some())?,
    };
    if words.take("default") || name == "timezone" && words.take("local") {
        return Some(Statement::Set { name, value: None, local });
    }
    if name == "timezone" && words.take("interval") {
        let east = words.string()?;
        words.take("hour to minute");
        let (hours, minutes) = east.split_once(':')?;
        let hours = hours.parse::<f64>().ok()?;
        let hours = hours + (f64::from(minutes.parse::<u8>().ok()?) / 60.0).copysign(hours);
        return Some(Statement::Set { name, value: Some(hours.to_string()), local });
    }
    let mut values = words.list(",", Words::value)?;
    if name == "search_path" {
        values.iter_mut().for_each(|schema| *schema = weir_dialect::quote_identifier(schema));
    }
    Some(Statement::Set { name, value: Some(values.join(", ")), local })
}

fn setting_name(words: &mut Words) -> Option<String> {
    Some(match words.take_any(&["time zone", "transaction isolation level", "session authorization"]) {
        Some("time zone") => "timezone".into(),
        Some("session authorization") => "session_authorization".into(),
        Some(_) => "transaction_isolation".into(),
        None => words.list(".", Words::name)?.join(".").to_lowercase(),
    })
}

pub(super) fn prepared(verb: &str, words: &mut Words) -> Option<Statement> {
    if verb == "deallocate" {
        let _ = words.rest.len() > 1 && words.take("prepare");
        return Some(Statement::Deallocate(name_or_all(words, "all")?));
    }
    let name = words.name()?;
    let list = words.parenthesized().map_or(Some(Vec::new()), Words::parts)?.into_iter().map(String::from).collect();
    Some(match verb {
        "execute" => Statement::Execute { name, arguments: list },
        _ => words.expect("as").and_then(|()| Some(Statement::Prepare { name, types: list, query: query(words)? }))?,
    })
}

pub(super) fn cursor(verb: &str, words: &mut Words) -> Option<Statement> {
    match verb {
        "close" => Some(Statement::Close(name_or_all(words, "all")?)),
        "declare" => {
            let (name, mut binary) = (words.name()?, false);
            while let Some(option) = words.take_any(&["binary", "asensitive", "insensitive", "no scroll"]) {
                binary |= option == "binary";
            }
            words.expect("cursor")?;
            let held = words.take_any(&["with hold", "without hold"]) == Some("with hold");
            words.expect("for")?;
            Some(Statement::Declare { name, binary, held, query: query(words)? })
        }
        _ => {
            let is_next = words.rest.len() > 1 && words.take_any(&["next", "forward"]) == Some("next");
            let count = match words.number().filter(|_| !is_next) {
                Some(number) => number.parse().ok().filter(|count| *count > 0)?,
                None if !is_next && words.take("all") => usize::MAX,
                None => 1,
            };
            words.take_any(&["from", "in"]);
            let name = words.name()?;
            Some(if verb == "move" { Statement::Move { name, count } } else { Statement::Fetch { name, count } })
        }
    }
}

pub(super) fn other(verb: &str, words: &mut Words) -> Option<Statement> {
    Some(match verb {
        "discard" => match words.take_any(&["all", "plans", "sequences", "temp", "temporary"])? {
            "all" => Statement::DiscardAll,
            "plans" => Statement::Inert("DISCARD PLANS"),
            "sequences" => Statement::Inert("DISCARD SEQUENCES"),
            _ => Statement::DiscardTemporary,
        },
        "listen" => Statement::Listen(words.name()?),
        "unlisten" => Statement::Unlisten(name_or_all(words, "*")?),
        _ => {
            words.take("table");
            let tables = words.list(",", |words| Some(format!("SELECT 1 FROM {}", words.table()?)))?;
            words.expect("in access share mode")?;
            words.take("nowait");
            Statement::Lock(tables.join(" UNION ALL ").into())
        }
    })
}

fn name_or_all(words: &mut Words, all: &str) -> Option<Option<String>> {
    if words.take(all) { Some(None) } else { words.name().map(Some) }
}

/// Reads all the rest.
pub(super) fn query(words: &mut Words) -> Option<std::sync::Arc<str>> {
    let text = words.as_written()?;
    words.take_any(&["select", "with", "values", "table", "(", "insert", "update", "delete", "merge"])?;
    words.rest = &[];
    Some(text.into())
}
