//! A connection's settings: what `SET` and `SHOW` act on.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::{Result, SqlState};
use crate::source::EpochChoices;

pub(crate) const DATABASE: &str = "weir";
pub(crate) const USER: &str = "weir";

/// The setting that picks an epoch to read.
pub(crate) const EPOCH: &str = "weir.epoch";

/// The setting that says whether a query that may need expired changes is an `error`, or is to `skip` them.
pub(crate) const EXPIRED_CHANGES: &str = "weir.expired_changes";
/// The same for the records of topics.
pub(crate) const EXPIRED_RECORDS: &str = "weir.expired_records";

/// What those two say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SkipsExpired {
    pub changes: bool,
    pub records: bool,
}

const TIME_ZONE: &str = "TimeZone";
const SEARCH_PATH: &str = "search_path";

/// Settings may be copied at each savepoint.
const MOST_VALUE_BYTES: usize = 255;
const MOST_SETTINGS: usize = 64;
/// PostgreSQL cuts names to this, and an application's too.
const MOST_NAME_BYTES: usize = 63;

/// The PostgreSQL version whose catalog and protocol clients should assume.
pub(crate) const SERVER_VERSION: &str = concat!("15.0 (Weir ", env!("CARGO_PKG_VERSION"), ")");

/// Settings that say how values are written, which cannot change. Every client is told them when it connects.
const REPORTED: &[(&str, &str)] = &[
    ("server_version", SERVER_VERSION),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("is_superuser", "off"),
];

/// Further settings that would change answers, and so cannot change.
const FIXED: &[(&str, &str)] = &[
    ("array_nulls", "on"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "1"),
    ("default_table_access_method", "heap"),
    ("lc_collate", "C"),
    ("lc_ctype", "C"),
    ("max_index_keys", "32"),
    ("quote_all_identifiers", "off"),
    ("timezone_abbreviations", "Default"),
    ("transform_null_equals", "off"),
];

/// Settings that drivers like to set, and that make no difference here: they stay at these values.
const IGNORED: &[(&str, &str)] = &[
    ("client_min_messages", "notice"),
    ("default_transaction_isolation", "serializable"),
    ("default_transaction_read_only", "on"),
    ("default_transaction_deferrable", "off"),
    ("idle_in_transaction_session_timeout", "0"),
    ("idle_session_timeout", "0"),
    ("jit", "off"),
    ("lc_messages", "C"),
    ("lock_timeout", "0"),
    ("row_security", "on"),
    ("synchronize_seqscans", "off"),
    ("synchronous_commit", "on"),
    ("max_identifier_length", "63"),
    ("server_version_num", "150000"),
    ("transaction_isolation", "serializable"),
    ("transaction_read_only", "on"),
];

/// Settings of PostgreSQL's that the ledger lacks, and that change no answer there. They can be set, but not shown.
const HARMLESS: &str = "check_function_bodies cursor_tuple_fraction effective_cache_size escape_string_warning geqo \
    max_parallel_workers_per_gather plan_cache_mode random_page_cost ssl_renegotiation_limit work_mem xmloption";

/// The same for whole families of them.
const HARMLESS_PREFIXES: [&str; 4] = ["enable_", "jit_", "log_", "tcp_"];

const CHANGEABLE: &[(&str, &str)] = &[
    (EPOCH, "newest"),
    (EXPIRED_CHANGES, "error"),
    (EXPIRED_RECORDS, "error"),
    ("statement_timeout", "0"),
    ("application_name", ""),
    (TIME_ZONE, "UTC"),
    (SEARCH_PATH, "\"$user\", public"),
];

const LISTS: [&[(&str, &str)]; 4] = [CHANGEABLE, REPORTED, FIXED, IGNORED];

/// The settings that differ from their defaults, and those that the client has made up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Variables(Arc<BTreeMap<String, String>>);

/// A call of `set_config`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub name: String,
    pub value: String,
    pub local: bool,
}

impl Variables {
    /// Roughly how many bytes they hold.
    pub fn size(&self) -> usize {
        self.0.iter().map(|(name, value)| name.len() + value.len() + 128).sum()
    }

    pub fn is_shared_with(&self, other: &Variables) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let Some((name, default)) = find(CHANGEABLE, name) else {
            return match name.to_lowercase() {
                own if is_made_up(&own) => self.put(&own, Some(value)),
                other if is_harmless(&other) => Ok(()),
                _ => self.set_fixed(name, value),
            };
        };
        match name {
            _ if value == default => self.put(name, None),
            TIME_ZONE => self
                .put(name, Some(&weir_dialect::zone_name(value)?).filter(|zone| *zone != default).map(String::as_str)),
            "application_name" => self.put(name, Some(&shortened(value))),
            SEARCH_PATH if split_names(value, ',').is_none() => {
                Err(SqlState::INVALID_SETTING.error("search_path must be names with commas between them"))
            }
            EXPIRED_CHANGES | EXPIRED_RECORDS if value != "skip" => {
                Err(SqlState::INVALID_SETTING.error(format!("{name} must be 'error' or 'skip'")))
            }
            EPOCH if EpochChoices::parse(value).is_none() => Err(SqlState::INVALID_SETTING.error(format!(
                "{EPOCH} must be an epoch's number or name, or DEFAULT. For an added job, write 'JOB:EPOCH'"
            ))),
            "statement_timeout" if parse_duration(value).is_none() => {
                Err(SqlState::INVALID_SETTING.error("statement_timeout must be like 500, '500ms', '5s' or '2min'"))
            }
            _ => self.put(name, Some(value)),
        }
    }

    /// `None` is the default.
    fn put(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        match value {
            _ if self.0.get(name).map(String::as_str) == value => {}
            None => drop(Arc::make_mut(&mut self.0).remove(name)),
            Some(value) if value.len().max(name.len()) > MOST_VALUE_BYTES => {
                return Err(SqlState::INVALID_SETTING.error(format!("a setting may have {MOST_VALUE_BYTES} bytes")));
            }
            Some(_) if self.0.len() >= MOST_SETTINGS && !self.0.contains_key(name) => {
                return Err(SqlState::LIMIT_EXCEEDED.error(format!("a session may change {MOST_SETTINGS} settings")));
            }
            Some(value) => drop(Arc::make_mut(&mut self.0).insert(name.into(), value.into())),
        }
        Ok(())
    }

    fn set_fixed(&mut self, name: &str, value: &str) -> Result<()> {
        let (name, fixed) = known(name)?;
        if find(IGNORED, name).is_none() && !is_equivalent(name, fixed, value) {
            return Err(SqlState::NOT_SUPPORTED.error(format!("{name} can only be set to {fixed} in the ledger")));
        }
        self.put(name, shown(name, self.get(name)?, value).filter(|shown| shown != fixed).as_deref())
    }

    /// Takes a setting that a client sent when it connected. An error refuses the connection.
    pub fn set_at_start(&mut self, name: &str, value: &str) -> Result<()> {
        let Err(error) = self.set(name, value) else { return Ok(()) };
        match known(name) {
            // JDBC always sends the computer's zone. If it is not known, only the queries that depend on it are refused.
            Ok((TIME_ZONE, _)) => self.put(TIME_ZONE, Some(&shortened(value))),
            // `psql` sends this in the locale C. It asks for the bytes as they are.
            Ok(("client_encoding", _)) if letters(value) == "sqlascii" => Ok(()),
            _ => Err(error),
        }
    }

    /// Gives `name` the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Variables) -> Result<()> {
        let (own, initial) = (name.to_lowercase(), |name| initial.0.get(name).map(String::as_str));
        match known(name) {
            Ok((name, _)) => self.put(name, initial(name)),
            Err(_) if is_made_up(&own) => self.put(&own, initial(&own).or(Some(""))),
            Err(_) if is_harmless(&own) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// The session's time zone, unless that is `UTC` by one of the names that `to_char` writes so.
    pub fn zone(&self) -> Option<&str> {
        let is_utc = |zone: &&str| {
            matches!(zone.to_lowercase().trim_start_matches("etc/"), "utc" | "uct" | "universal" | "zulu")
        };
        self.0.get(TIME_ZONE).map(String::as_str).filter(|zone| !is_utc(zone))
    }

    pub fn search_path(&self) -> &str {
        static DEFAULT: LazyLock<&str> = LazyLock::new(|| known(SEARCH_PATH).expect("it is known").1);
        self.0.get(SEARCH_PATH).map_or(*DEFAULT, String::as_str)
    }

    /// The settings on which the meaning of a query's text depends.
    pub fn meaning(&self) -> String {
        format!("{:?} {}", self.zone(), self.search_path())
    }

    pub fn get(&self, name: &str) -> Result<&str> {
        match known(name) {
            Ok((name, default)) => Ok(self.0.get(name).map_or(default, String::as_str)),
            Err(error) => self.0.get(&name.to_lowercase()).map(String::as_str).ok_or(error),
        }
    }

    /// Each setting that the ledger knows, with its value and its default.
    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str, &'static str)> {
        LISTS
            .into_iter()
            .flatten()
            .map(|&(name, default)| (name, self.0.get(name).map_or(default, String::as_str), default))
    }

    /// Those that a client is told when it connects, and whenever they change.
    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let is_reported = |name: &str| find(REPORTED, name).is_some() || matches!(name, TIME_ZONE | "application_name");
        self.all().filter(move |(name, ..)| is_reported(name)).map(|(name, value, _)| (name, value))
    }

    /// The epochs to read, where not the newest.
    pub fn epochs(&self) -> EpochChoices {
        self.0.get(EPOCH).and_then(|text| EpochChoices::parse(text)).unwrap_or_default()
    }

    pub fn skips_expired(&self) -> SkipsExpired {
        SkipsExpired { changes: self.0.contains_key(EXPIRED_CHANGES), records: self.0.contains_key(EXPIRED_RECORDS) }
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
        ("client_encoding", _) => is_utf8(&value),
        // Only dates that begin with their year are read, so the order makes no difference.
        ("DateStyle", _) => items.all(|item| matches!(item, "iso" | "mdy" | "dmy" | "ymd" | "us" | "european")),
        // All of these ask for the shortest text that is exact.
        ("extra_float_digits", _) => matches!(value.as_str(), "1" | "2" | "3"),
        (_, "on") => matches!(value.as_str(), "on" | "true" | "yes" | "1"),
        (_, "off") => matches!(value.as_str(), "off" | "false" | "no" | "0"),
        _ => fixed.eq_ignore_ascii_case(&value),
    }
}

/// What `SHOW` gives once a setting has gone from `before` to the equivalent `value`, where that can differ.
fn shown(name: &str, before: &str, value: &str) -> Option<String> {
    match name {
        "extra_float_digits" => Some(value.into()),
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

/// `name` is in lower case.
fn is_harmless(name: &str) -> bool {
    HARMLESS.split(' ').any(|harmless| harmless == name)
        || HARMLESS_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

/// One with a dot is the client's own, or an extension's.
pub(crate) fn is_made_up(name: &str) -> bool {
    name.contains('.') && !name.starts_with("weir.")
}

/// The names in `text`, each of which may be in quotes. `None` if it is malformed.
pub(crate) fn split_names(text: &str, separator: char) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), text.trim());
    while !rest.is_empty() {
        let mut is_quoted = false;
        let end = rest.find(|it| {
            is_quoted ^= it == '"';
            it == separator && !is_quoted
        });
        let (written, after) = end.map_or((rest, ""), |end| (rest[..end].trim_end(), rest[end + 1..].trim_start()));
        names.push(shortened(&match written.strip_prefix('"') {
            Some(quoted) => quoted.strip_suffix('"')?.replace("\"\"", "\""),
            None if written.is_empty() || written.contains(char::is_whitespace) => return None,
            None => written.to_ascii_lowercase(),
        }));
        rest = after;
    }
    Some(names)
}

/// The name of a setting as PostgreSQL spells it, such as `TimeZone`.
pub(crate) fn spelling(name: &str) -> &str {
    known(name).map_or(name, |(name, _)| name)
}

pub(crate) fn shortened(value: &str) -> String {
    value[..value.floor_char_boundary(MOST_NAME_BYTES)].into()
}

fn known(name: &str) -> Result<(&'static str, &'static str)> {
    LISTS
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
