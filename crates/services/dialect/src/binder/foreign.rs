//! Other engines' names for types and functions, as fixed rewrites to PostgreSQL's. They mean what they do in Flink.
//!
//! Only what PostgreSQL would refuse is rewritten, so no query has two meanings.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use sqlparser::ast::{DataType, Expr, SelectItem, SetExpr, Statement, TimezoneInfo};

use super::Binder;
use super::call::Call;
use super::names::{Scope, identifier};
use crate::error::{Result, SqlState, unsupported};
use crate::type_name::TypeName;
use crate::typed::Typed;
use crate::types::Type;

/// A rewrite may copy an argument, so nested calls could multiply its size again and again.
const MOST_PARTS: usize = 2000;

/// Names, the number of arguments, and an expression of those, which it calls `a`, `b` and `c`.
const REWRITES: [(&str, usize, &str); 24] = [
    ("if iff", 3, "CASE WHEN a THEN b ELSE c END"),
    ("ifnull nvl", 2, "coalesce(a, b)"),
    ("lcase", 1, "lower(a)"),
    ("ucase", 1, "upper(a)"),
    ("instr", 2, "strpos(a, b)"),
    ("locate", 2, "strpos(b, a)"),
    ("regexp rlike", 2, "a ~ b"),
    (
        "split_index",
        3,
        "CASE WHEN a <> '' AND c >= 0 AND c * length(b)::int8 <= length(a) - length(replace(a, b, '')) \
         THEN split_part(a, b, c::int4 + 1) END",
    ),
    ("year", 1, "extract(year FROM a)::int8"),
    ("quarter", 1, "extract(quarter FROM a)::int8"),
    ("month", 1, "extract(month FROM a)::int8"),
    ("week weekofyear", 1, "extract(week FROM a)::int8"),
    ("day dayofmonth", 1, "extract(day FROM a)::int8"),
    ("dayofyear", 1, "extract(doy FROM a)::int8"),
    ("dayofweek", 1, "extract(dow FROM a)::int8 + 1"),
    ("hour", 1, "extract(hour FROM a)::int8"),
    ("minute", 1, "extract(minute FROM a)::int8"),
    ("second", 1, "floor(extract(second FROM a))::int8"),
    ("from_unixtime", 1, "to_char(to_timestamp(a), 'YYYY-MM-DD HH24:MI:SS')"),
    ("unix_timestamp", 1, "floor(extract(epoch FROM a::timestamptz))::int8"),
    ("to_timestamp_ltz", 2, "to_timestamp(a / 10::float8 ^ b)"),
    ("tumble tumble_start", 2, "date_bin(b, a, '1970-01-01')"),
    ("tumble_end", 2, "date_bin(b, a, '1970-01-01') + b"),
    ("tumble_rowtime tumble_proctime", 2, "date_bin(b, a, '1970-01-01') + b - interval '1 millisecond'"),
];

/// The functions that have no rewrite, and what to do instead.
const LACKING: [(&str, &str); 7] = [
    ("proctime", "Give the source a column such as arrived AS PROCTIME(), which is the record's append time"),
    ("current_watermark", "Late records are listed in rejects, and the table watermarks has each source's"),
    ("tumble", "Write FROM TUMBLE(source, column, INTERVAL '1 minute'), and group by window_start"),
    (
        "hop hop_start hop_end hop_rowtime hop_proctime",
        "Write FROM HOP(source, column, slide, size), and group by window_start",
    ),
    ("session session_start session_end session_rowtime session_proctime cumulate", "Use TUMBLE or HOP"),
    ("str_to_map map", "Pick each value out with split_part or regexp_extract"),
    ("json_value get_json_object extractjsonfield", "Write column::jsonb ->> 'field'"),
];

/// Java's letters for the fields of a time, and PostgreSQL's.
const FIELDS: [(&str, &str); 19] = [
    ("yyyy", "YYYY"),
    ("uuuu", "YYYY"),
    ("yy", "YY"),
    ("MMMM", "FMMonth"),
    ("MMM", "Mon"),
    ("MM", "MM"),
    ("M", "FMMM"),
    ("dd", "DD"),
    ("d", "FMDD"),
    ("DDD", "DDD"),
    ("EEEE", "FMDay"),
    ("EEE", "Dy"),
    ("HH", "HH24"),
    ("H", "FMHH24"),
    ("hh", "HH12"),
    ("mm", "MI"),
    ("ss", "SS"),
    ("SSS", "MS"),
    ("a", "AM"),
];

/// PostgreSQL's name for a type that another engine may have named, and the digits of a second to which a time is rounded.
pub fn native_type(written: &DataType) -> (DataType, Option<u8>) {
    let time = |places: Option<u64>, zone| {
        (DataType::Timestamp(None, zone), places.filter(|places| *places < 6).map(|places| places as u8))
    };
    let plain = match written {
        DataType::Timestamp(Some(places @ (..=5 | 7..=9)), zone) => return time(Some(*places), *zone),
        DataType::Datetime(places) | DataType::TimestampNtz(places) => return time(*places, TimezoneInfo::None),
        DataType::String(None) => DataType::Text,
        DataType::Double(_) | DataType::Float64 => DataType::DoublePrecision,
        DataType::TinyInt(None) => DataType::SmallInt(None),
        DataType::Int64 => DataType::BigInt(None),
        DataType::Bytes(None) | DataType::Varbinary(None) | DataType::Binary(None) => DataType::Bytea,
        DataType::Custom(name, modifiers) => match (name.to_string().to_lowercase().as_str(), &modifiers[..]) {
            ("timestamp_ltz", []) => return time(None, TimezoneInfo::Tz),
            ("timestamp_ltz", [places]) if let Ok(places) = places.parse() => {
                return time(Some(places), TimezoneInfo::Tz);
            }
            ("long", []) => DataType::BigInt(None),
            _ => written.clone(),
        },
        _ => written.clone(),
    };
    (plain, None)
}

impl Binder<'_> {
    /// `None` if PostgreSQL's own rules apply to the cast.
    pub(super) fn foreign_cast(&mut self, value: &Expr, written: &DataType) -> Result<Option<Typed>> {
        let (native, places) = native_type(written);
        if !self.context.is_job || native == *written {
            return Ok(None);
        }
        let value = TypeName::of(&native)?.cast(self.expression(value)?)?;
        let Some(unit) = places.map(|places| 10i64.pow(6 - u32::from(places))) else { return Ok(Some(value)) };
        // Halves are rounded away from the year 2000.
        let half = |less| format!("interval '{} microseconds'", unit / 2 - less);
        let nearest = format!("a + CASE WHEN a < '2000-01-01' THEN {} ELSE {} END", half(1), half(0));
        self.rewrite(&format!("date_bin('{unit} microseconds', {nearest}, '2000-01-01')"), vec![value]).map(Some)
    }

    /// `None` if it is no call of another engine's function.
    pub(super) fn foreign_call(&mut self, call: &Call) -> Result<Option<Typed>> {
        let (name, is_named) = (call.name.as_str(), |names: &str| names.split(' ').any(|it| it == call.name));
        let known = REWRITES.iter().find(|(names, count, _)| is_named(names) && *count == call.arguments.len());
        Ok(Some(match (name, &call.arguments[..]) {
            _ if !self.context.is_job => return Ok(None),
            (_, written) if let Some((.., text)) = known => {
                let arguments = self.expressions(written.iter().copied())?;
                let time = arguments[0].expr.clone();
                let value = self.rewrite(text, arguments)?;
                self.level.tumbled.extend((name == "tumble").then(|| (value.clone(), time)));
                value
            }
            ("convert_tz", [time, from, to]) => {
                let arguments = vec![self.expression(time)?, self.java_zone(from)?, self.java_zone(to)?];
                self.rewrite("to_char(timezone(c, timezone(b, a::timestamp)), 'YYYY-MM-DD HH24:MI:SS')", arguments)?
            }
            ("timestampadd" | "timestampdiff", [Expr::Identifier(unit), first, second]) => {
                let arguments = self.expressions([*first, second])?;
                self.rewrite(&in_units(name, &identifier(unit)?)?, arguments)?
            }
            ("date_format", [time, pattern]) => {
                let (time, pattern) = (self.expression(time)?, self.lone_constant(pattern)?);
                let template = template_of(pattern.text().unwrap_or_default())?;
                let is_text = matches!(time.kind(), None | Some(Type::Text));
                let time = if is_text { time.cast(Type::Timestamp)? } else { time };
                self.rewrite("to_char(a, b)", vec![time, Typed::constant(template)])?
            }
            ("regexp_extract", [text, pattern, group @ ..]) if group.len() < 2 => {
                let group = group.first().map_or(Ok(Typed::constant(0)), |it| self.expression(it))?;
                let arguments = [self.expression(text)?, self.expression(pattern)?, group];
                let arguments = arguments.into_iter().zip([Type::Text, Type::Text, Type::Integer]);
                let arguments = arguments.map(|(value, kind)| value.coerce(kind)).collect::<Result<Vec<_>>>()?;
                // The first kernel needs no later cluster version, and views that have it keep their ids.
                let is_alike = arguments[1].text().is_some_and(crate::text::means_the_same_in_java);
                let kernel = if is_alike { "regexp_extract" } else { "java_regexp_extract" };
                Typed::helper(kernel, Type::Text.data_type(), arguments)
            }
            _ if let Some((_, advice)) = LACKING.iter().find(|(names, _)| is_named(names)) => {
                return Err(SqlState::NOT_SUPPORTED.error(format!("a view cannot have {name}() here. {advice}")));
            }
            _ => return Ok(None),
        }))
    }

    /// PostgreSQL's name for the zone that Java means by `id`.
    fn java_zone(&mut self, id: &Expr) -> Result<Typed> {
        let zone = Typed::helper("java_zone", Type::Text.data_type(), vec![self.expression(id)?.coerce(Type::Text)?]);
        zone.check_constant().map(|()| zone)
    }

    fn rewrite(&mut self, text: &str, arguments: Vec<Typed>) -> Result<Typed> {
        let statements = crate::parse(&format!("SELECT {text}"))?;
        let [Statement::Query(query)] = &statements[..] else { unreachable!("it is one query") };
        let SetExpr::Select(select) = &*query.body else { unreachable!("it is one SELECT") };
        let [SelectItem::UnnamedExpr(expression)] = &select.projection[..] else { unreachable!("it is one value") };
        let columns = ["a", "b", "c"].map(String::from).into_iter().zip(arguments).collect();
        let value = self.within(Scope { columns, ..Scope::default() }, |binder| binder.expression(expression))?;
        let mut parts = 0;
        value.expr.apply(|_| {
            parts += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
        let too_large = || SqlState::TOO_COMPLEX.error("these calls are nested too deeply. Make several views of it");
        if parts > MOST_PARTS { Err(too_large()) } else { Ok(value) }
    }
}

/// The rewrite of `timestampadd(unit, a, b)` or `timestampdiff(unit, a, b)`.
fn in_units(name: &str, unit: &str) -> Result<String> {
    let units = [("second", 1), ("minute", 60), ("hour", 3600), ("day", 86_400), ("week", 604_800)];
    match (name, units.iter().find(|(known, _)| *known == unit)) {
        ("timestampdiff", Some((_, seconds))) => {
            Ok(format!("div(extract(epoch FROM b) - extract(epoch FROM a), {seconds})::int8"))
        }
        ("timestampadd", known) if known.is_some() || matches!(unit, "month" | "year") => {
            Ok(format!("b + a * interval '1 {unit}'"))
        }
        _ => Err(SqlState::NOT_SUPPORTED.error(format!("{name}() has no unit {unit}. Use age(), or an interval"))),
    }
}

/// The template for `to_char` that writes what Java's `pattern` does.
fn template_of(pattern: &str) -> Result<String> {
    let quoted = |text: &str| format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\""));
    let (mut rest, mut template, mut follows_field) = (pattern, String::new(), false);
    while let Some(first) = rest.chars().next() {
        let (run, mut after) = rest.split_at(rest.len() - rest.trim_start_matches(first).len());
        match first {
            '\'' if let Some((text, later)) = rest[1..].split_once('\'').filter(|it| !it.1.starts_with('\'')) => {
                (template, after) = (template + &quoted(if text.is_empty() { "'" } else { text }), later);
            }
            _ if let Some((_, field)) = FIELDS.iter().find(|(letters, _)| *letters == run) => {
                // Two fields could read as a third.
                template.extend([if follows_field { "\"\"" } else { "" }, field]);
            }
            'a'..='z' | 'A'..='Z' | '\'' | '%' => {
                return Err(unsupported(format_args!("{run} in the pattern of date_format() (use to_char)")));
            }
            '-' | ':' | '/' | '.' | ' ' => template += run,
            _ => template += &quoted(run),
        }
        (rest, follows_field) = (after, first.is_ascii_alphabetic());
    }
    if template.is_empty() { Err(unsupported("date_format() without a pattern")) } else { Ok(template) }
}
