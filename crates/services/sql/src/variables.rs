//! A connection's settings: what `SET` and `SHOW` act on.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_catalog::ledger::is_epoch_name;

use crate::error::{Result, SqlState};
use crate::source::EpochChoice;

pub(crate) const DATABASE: &str = "weir";
pub(crate) const USER: &str = "weir";

/// The setting that picks an epoch to read.
pub(crate) const EPOCH: &str = "weir.epoch";

/// The setting that says whether a query that may need expired changes is an `error`, or is to `skip` them.
pub(crate) const EXPIRED_CHANGES: &str = "weir.expired_changes";

const TIME_ZONE: &str = "TimeZone";

/// Values are copied at each savepoint. PostgreSQL cuts an application's name to this too.
const MOST_VALUE_BYTES: usize = 63;

/// The PostgreSQL version whose catalog and protocol clients should assume.
pub(crate) const SERVER_VERSION: &str = concat!("15.0 (Weir ", env!("CARGO_PKG_VERSION"), ")");

/// Settings that every client is told when it connects. They say how values are written, which cannot change.
pub(crate) const REPORTED: &[(&str, &str)] = &[
    ("server_version", SERVER_VERSION),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    (TIME_ZONE, "UTC"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("is_superuser", "off"),
];

/// Further settings that would change answers, and so cannot change.
const FIXED: &[(&str, &str)] = &[
    ("array_nulls", "on"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "1"),
    ("search_path", "public"),
    ("timezone_abbreviations", "Default"),
    ("transform_null_equals", "off"),
];

/// Settings that drivers like to set, and that make no difference here: they stay at these values.
const IGNORED: &[(&str, &str)] = &[
    ("client_min_messages", "notice"),
    ("default_transaction_isolation", "serializable"),
    ("default_transaction_read_only", "on"),
    ("lock_timeout", "0"),
    ("max_identifier_length", "63"),
    ("server_version_num", "150000"),
    ("transaction_isolation", "serializable"),
    ("transaction_read_only", "on"),
];

/// Settings of PostgreSQL's that the ledger lacks, and that change no answer there. A client may name them when it connects.
const HARMLESS_AT_START: &str = "effective_cache_size geqo idle_in_transaction_session_timeout idle_session_timeout jit \
    lc_messages max_parallel_workers_per_gather plan_cache_mode random_page_cost row_security ssl_renegotiation_limit \
    synchronous_commit work_mem";

/// The same for whole families of them.
const HARMLESS_PREFIXES: [&str; 4] = ["enable_", "jit_", "log_", "tcp_"];

const CHANGEABLE: &[(&str, &str)] =
    &[(EPOCH, "newest"), (EXPIRED_CHANGES, "error"), ("statement_timeout", "0"), ("application_name", "")];

/// The settings that differ from their defaults.
#[derive(Clone, Debug, Default)]
pub(crate) struct Variables(BTreeMap<&'static str, String>);

impl Variables {
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let Some((name, default)) = find(CHANGEABLE, name) else {
            return self.set_fixed(name, value);
        };
        if value == default {
            self.0.remove(name);
            return Ok(());
        }
        match name {
            EPOCH | "statement_timeout" if value.len() > MOST_VALUE_BYTES => {
                Err(SqlState::INVALID_SETTING.error(format!("{name} may have {MOST_VALUE_BYTES} bytes")))
            }
            EXPIRED_CHANGES if value != "skip" => {
                Err(SqlState::INVALID_SETTING.error(format!("{EXPIRED_CHANGES} must be 'error' or 'skip'")))
            }
            EPOCH if value.parse::<u64>().is_err() && !is_epoch_name(value) => {
                Err(SqlState::INVALID_SETTING.error(format!("{EPOCH} must be an epoch's number or name, or DEFAULT")))
            }
            "statement_timeout" if parse_duration(value).is_none() => {
                Err(SqlState::INVALID_SETTING.error("statement_timeout must be like 500, '500ms', '5s' or '2min'"))
            }
            _ => {
                self.0.insert(name, shortened(value));
                Ok(())
            }
        }
    }

    fn set_fixed(&mut self, name: &str, value: &str) -> Result<()> {
        let (name, fixed) = known(name)?;
        if find(IGNORED, name).is_none() && !is_equivalent(name, fixed, value) {
            return Err(SqlState::NOT_SUPPORTED.error(format!("{name} can only be set to {fixed} in the ledger")));
        }
        match shown(name, self.get(name)?, value).filter(|shown| shown != fixed) {
            Some(shown) => self.0.insert(name, shortened(&shown)),
            None => self.0.remove(name),
        };
        Ok(())
    }

    /// Takes a setting that a client sent when it connected. An error refuses the connection.
    pub fn set_at_start(&mut self, name: &str, value: &str) -> Result<()> {
        let Err(error) = self.set(name, value) else { return Ok(()) };
        match known(name) {
            // JDBC always sends the computer's zone. Only the queries that depend on it are refused.
            Ok((TIME_ZONE, _)) => drop(self.0.insert(TIME_ZONE, shortened(value))),
            // `psql` sends this in the locale C. It asks for the bytes as they are.
            Ok(("client_encoding", _)) if letters(value) == "sqlascii" => {}
            Err(_) if is_harmless_at_start(&name.to_lowercase()) => {}
            _ => return Err(error),
        }
        Ok(())
    }

    /// Gives `name` the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Variables) -> Result<()> {
        let (name, _) = known(name)?;
        self.0.remove(name);
        self.0.extend(initial.0.get(name).map(|value| (name, value.clone())));
        Ok(())
    }

    /// The session's time zone, unless that is `UTC` by this very name.
    pub fn zone(&self) -> Option<&str> {
        self.0.get(TIME_ZONE).map(String::as_str)
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        let (name, default) = known(name)?;
        Ok(self.0.get(name).map_or(default, String::as_str))
    }

    /// The epoch to read, if not the newest.
    pub fn epoch(&self) -> Option<EpochChoice> {
        let choice = |text: &str| text.parse().map_or_else(|_| EpochChoice::Name(text.into()), EpochChoice::Number);
        self.0.get(EPOCH).map(|text| choice(text))
    }

    pub fn skips_expired(&self) -> bool {
        self.0.contains_key(EXPIRED_CHANGES)
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        parse_duration(self.0.get("statement_timeout")?).filter(|timeout| !timeout.is_zero())
    }
}

/// Whether every query has the same answer with a setting at `value` as at its `fixed` value.
fn is_equivalent(name: &str, fixed: &str, value: &str) -> bool {
    let value = value.to_lowercase();
    let mut items = value.split(',').map(|item| item.trim().trim_matches('"'));
    match (name, fixed) {
        (TIME_ZONE, _) => is_utc(&value),
        ("client_encoding", _) => is_utf8(&value),
        // Only dates that begin with their year are read, so the order makes no difference.
        ("DateStyle", _) => items.all(|item| matches!(item, "iso" | "mdy" | "dmy" | "ymd" | "us" | "european")),
        // All of these ask for the shortest text that is exact.
        ("extra_float_digits", _) => matches!(value.as_str(), "1" | "2" | "3"),
        // Schemas that do not exist are skipped.
        ("search_path", _) => {
            items.find(|item| matches!(*item, "public" | "pg_catalog" | "information_schema")) == Some("public")
        }
        (_, "on") => matches!(value.as_str(), "on" | "true" | "yes" | "1"),
        (_, "off") => matches!(value.as_str(), "off" | "false" | "no" | "0"),
        _ => fixed.eq_ignore_ascii_case(&value),
    }
}

/// What `SHOW` gives once a setting has gone from `before` to the equivalent `value`, where that can differ.
fn shown(name: &str, before: &str, value: &str) -> Option<String> {
    match name {
        TIME_ZONE if value.eq_ignore_ascii_case("utc") => None,
        TIME_ZONE | "extra_float_digits" | "search_path" => Some(value.into()),
        "DateStyle" => {
            let order = value.rsplit(',').find_map(|item| match letters(item).as_str() {
                "dmy" | "european" => Some("ISO, DMY"),
                "mdy" | "us" => Some("ISO, MDY"),
                "ymd" => Some("ISO, YMD"),
                _ => None,
            });
            Some(order.unwrap_or(before).into())
        }
        _ => None,
    }
}

pub(crate) fn is_utf8(encoding: &str) -> bool {
    matches!(letters(encoding).as_str(), "utf8" | "unicode")
}

/// Without case and punctuation, as PostgreSQL compares the names of encodings.
fn letters(text: &str) -> String {
    text.to_lowercase().replace(|character: char| !character.is_ascii_alphanumeric(), "")
}

/// `name` is in lower case. One with a dot is the client's own, or an extension's.
fn is_harmless_at_start(name: &str) -> bool {
    HARMLESS_AT_START.split(' ').any(|harmless| harmless == name)
        || HARMLESS_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
        || name.contains('.') && !name.starts_with("weir.")
}

/// Whether `to_char` writes `zone` as `UTC`, and not as `GMT` or an offset.
pub(crate) fn is_written_as_utc(zone: &str) -> bool {
    matches!(zone.to_lowercase().trim_start_matches("etc/"), "utc" | "uct" | "universal" | "zulu")
}

/// Whether `zone` is a name of UTC or an offset of zero, such as `Etc/UTC` or `GMT+00:00`.
pub(crate) fn is_utc(zone: &str) -> bool {
    let zone = zone.to_lowercase();
    let name = zone.trim_start_matches("etc/").trim_end_matches(['+', '-', '0', ':']);
    matches!(name, "utc" | "uct" | "gmt" | "greenwich" | "universal" | "zulu") || name.is_empty() && zone.contains('0')
}

fn shortened(value: &str) -> String {
    value[..value.floor_char_boundary(MOST_VALUE_BYTES)].into()
}

fn known(name: &str) -> Result<(&'static str, &'static str)> {
    [CHANGEABLE, REPORTED, FIXED, IGNORED]
        .into_iter()
        .find_map(|list| find(list, name))
        .ok_or_else(|| SqlState::UNKNOWN_SETTING.error(format!("unrecognized configuration parameter \"{name}\"")))
}

fn find(list: &[(&'static str, &'static str)], name: &str) -> Option<(&'static str, &'static str)> {
    list.iter().copied().find(|(known, _)| known.eq_ignore_ascii_case(name))
}

fn parse_duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(|character: char| !character.is_ascii_digit()).unwrap_or(text.len()));
    let unit_ms = match unit.trim() {
        "" | "ms" => 1,
        "s" => 1000,
        "min" => 60_000,
        "h" => 3_600_000,
        _ => return None,
    };
    Some(Duration::from_millis(u64::from(number.parse::<u32>().ok()?) * unit_ms))
}
