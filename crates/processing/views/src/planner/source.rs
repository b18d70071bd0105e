//! The statements that name a topic: `CREATE SOURCE` and `CREATE SINK`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{ArrayRef, StringArray};
use datafusion::arrow::datatypes::DataType;
use sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use sqlparser::ast::{
    self, ColumnDef, ColumnOption, CreateTable, CreateTableOptions, Expr, SqlOption, TableConstraint,
};
use sqlparser::tokenizer::Token;
use weir_dialect::{Argument, Bound, Declared, Interval, Result, SqlError, SqlState, StoredType, Type, TypeName};

use super::clauses::{Clauses, unreadable_watermark};
use super::starts::{TIME_UNITS, allows, start_of};
use super::statements::Statement;
use super::{Planner, folded};
use crate::decoder::{METADATA, Metadata};
use crate::operators::Operator;
use crate::plan::{Dedup, RelationKind, Sink, Source, SourceColumn, Watermark};

/// As in PostgreSQL.
const MOST_COLUMNS: usize = 1600;
const OPTIONS: [&str; 9] =
    ["topic", "timestamps", "idle_after", "dedup_by", "dedup_for", "start_at", "start_offsets", "compacted", "repeats"];
const FORM_OF_SOURCE: &str = "cannot read this source. Write CREATE SOURCE name (column TYPE, …) WITH (topic = 'NAME')";

impl Planner<'_> {
    pub(super) fn source(&mut self, table: &CreateTable, clauses: &Clauses, wording: &str) -> Result<()> {
        self.begin(&table.name)?;
        let plain = CreateTableBuilder::new(table.name.clone()).columns(table.columns.clone());
        let plain = plain.constraints(table.constraints.clone()).table_options(table.table_options.clone()).build();
        if plain.to_string() != table.to_string() || table.columns.is_empty() {
            return Err(invalid(FORM_OF_SOURCE));
        } else if table.columns.len() > MOST_COLUMNS {
            return Err(invalid(&format!(
                "a source may have {MOST_COLUMNS} columns. Declare only those that views read"
            )));
        }
        let names = Vec::from_iter(table.columns.iter().map(|column| folded(&column.name)));
        let mut columns =
            table.columns.iter().map(|column| self.column(column, clauses)).collect::<Result<Vec<_>>>()?;
        let (mut options, key) = (options_of(table)?, key_of(table, &names)?);
        key.iter().for_each(|&column| columns[column].not_null = true);
        let topic = self.new_topic(options.remove("topic").ok_or_else(|| invalid(FORM_OF_SOURCE))?, true)?;
        let (start, allows_compaction) = (start_of(&options)?, allows(&options, "compacted")?);
        self.graph.plan.repeating_topics.extend(allows(&options, "repeats")?.then(|| topic.clone()));
        let time_unit = options.get("timestamps").map(|name| time_unit_of(name)).transpose()?;
        let watermark = self.watermark(clauses, options.get("idle_after"), &mut columns)?;
        if watermark.is_some() && !key.is_empty() {
            return Err(invalid(
                "a source with a primary key cannot have a WATERMARK. Its rows can change at any time",
            ));
        }
        let dedup = dedup_of(options, &names)?;
        if dedup.is_some() && !key.is_empty() {
            return Err(invalid(
                "a source with a primary key cannot have \"dedup_by\". The latest record of each key counts",
            ));
        }
        // Keys and ids are compared as bytes, which tell `1.0` from `1.00` and `0` from `-0`.
        let is_loose = |it: &&SourceColumn| {
            it.kind.0.is_floating()
                || matches!(it.kind.0, DataType::LargeBinary | DataType::Interval(_) | DataType::Struct(_))
        };
        let compared = key.iter().chain(dedup.iter().flat_map(|dedup| &dedup.columns));
        if let Some(SourceColumn { name, .. }) = compared.map(|&column| &columns[column]).find(is_loose) {
            return Err(invalid(&format!(
                "an id or a primary key cannot have \"{name}\", which is a float, an interval, JSON, or a numeric without \
                 a scale. Give it another type"
            )));
        }
        let types = Vec::from_iter(columns.iter().map(|column| column.kind.0.clone()));
        let source = Source {
            topic: topic.clone(),
            key: key.clone(),
            dedup,
            columns,
            start,
            allows_compaction,
            time_unit,
            watermark,
        };
        let idle_after = source.idle_after();
        let mut node = self.graph.add(Operator::Source(source), &[], types.clone())?;
        if self.graph.plan.sources().any(|(place, it)| place == node && it.idle_after() != idle_after) {
            return Err(invalid("an earlier source differs only in the length of \"idle_after\". Give both the same"));
        }
        if !key.is_empty() {
            node = self.graph.add(Operator::Latest(key.clone()), &[node], types)?;
        }
        self.declare([wording, &table.to_string()], &names, RelationKind::Source { topic, key }, node, None)
    }

    pub(super) fn sink(&mut self, statement: &Statement) -> Result<()> {
        let tokens = Vec::from_iter(statement.tokens.iter().map(|it| &it.token));
        let has_keywords = statement.has(3, "from") && statement.has(5, "with") && statement.has(7, "topic");
        let (
            [_, _, _, _, _, _, Token::LParen, _, Token::Eq, Token::SingleQuotedString(topic), Token::RParen],
            Some(name),
            Some(view),
            true,
        ) = (&tokens[..], statement.word(2), statement.word(4), has_keywords)
        else {
            return Err(invalid("cannot read this sink. Write CREATE SINK name FROM view WITH (topic = 'NAME')"));
        };
        let view = folded(&view);
        if self.graph.plan.relation(&view).is_none_or(|it| it.kind != RelationKind::MaterializedView) {
            return Err(invalid(&format!("\"{view}\" is no materialized view. Make it one, before its sink")));
        }
        let sink = Sink { name: self.new_name(&name)?, view, topic: self.new_topic(topic.clone(), false)? };
        self.graph.plan.sinks.push(sink);
        Ok(())
    }

    fn watermark(
        &self,
        clauses: &Clauses,
        idle_after: Option<&String>,
        columns: &mut [SourceColumn],
    ) -> Result<Option<Watermark>> {
        let Some((name, delay)) = &clauses.watermark else {
            return idle_after.map_or(Ok(None), |_| Err(invalid("\"idle_after\" needs a WATERMARK. Add one")));
        };
        let column = columns.iter().position(|it| it.name == *name && matches!(it.kind.0, DataType::Timestamp(..)));
        let value = self
            .bind_text(&format!("SELECT CAST({delay} AS interval)"))
            .ok()
            .and_then(|it| it.plan.expressions().pop());
        let value = value.and_then(|it| it.unalias().as_literal()?.to_array().ok());
        let delay = value.and_then(|it| micros_of(&it)).and_then(|micros| i64::try_from(micros).ok());
        let (column, delay) = column.zip(delay.filter(|it| *it < 1 << 56)).ok_or_else(unreadable_watermark)?;
        columns[column].not_null = true;
        Ok(Some(Watermark { column, delay, idle_after: idle_after.map(|it| length_of("idle_after", it)).transpose()? }))
    }

    fn bind_text(&self, query: &str) -> Result<Bound> {
        match &weir_dialect::parse(query)?[..] {
            [ast::Statement::Query(query)] => self.bind(query),
            _ => Err(invalid(FORM_OF_SOURCE)),
        }
    }

    /// Only sources may share one.
    fn new_topic(&self, topic: String, is_read: bool) -> Result<String> {
        let plan = &self.graph.plan;
        let reads = |kind: &RelationKind| matches!(kind, RelationKind::Source { topic: known, .. } if *known == topic);
        let reader = plan.relations.iter().find(|it| !is_read && reads(&it.kind)).map(|it| &it.name);
        let is_legal = |it: u8| it.is_ascii_alphanumeric() || b"._-".contains(&it);
        match reader.or(plan.sinks.iter().find(|it| it.topic == topic).map(|it| &it.name)) {
            Some(user) => Err(invalid(&format!("{user} has the topic '{topic}' already. A sink needs one to itself"))),
            None if (1..250).contains(&topic.len()) && topic.bytes().all(is_legal) => Ok(topic),
            None => Err(invalid(
                "this \"topic\" is no topic's name. Use 1 to 249 letters, digits, dots, hyphens and underscores",
            )),
        }
    }

    fn column(&self, column: &ColumnDef, clauses: &Clauses) -> Result<SourceColumn> {
        let name = folded(&column.name);
        let (written, places) = match &column.data_type {
            // Nothing pads it.
            ast::DataType::Char(length @ Some(_)) => (ast::DataType::Varchar(*length), None),
            other => weir_dialect::native_type(other),
        };
        let (digits, length) = match TypeName::of(&written).map(|it| (it.kind, it.declared)) {
            Ok((Type::Numeric, Some(Declared::Numeric(precision, scale)))) => (Some((precision, scale)), None),
            Ok((Type::Text, Some(Declared::Varchar(length)))) => (None, length.map(|it| it as usize)),
            Ok((kind, None | Some(Declared::Unit(_)))) if !matches!(kind, Type::Array(_) | Type::Oid) => (None, None),
            _ => {
                let kind = &column.data_type;
                return Err(invalid(&format!(
                    "column \"{name}\" cannot have the type {kind}. Use TEXT, or JSONB for an array"
                )));
            }
        };
        // It is held as the result of a cast to its type is.
        let cast = format!("SELECT CAST(x AS {written}) FROM (VALUES (NULL::text)) AS v (x)");
        let kind = StoredType(self.bind_text(&cast)?.plan.schema().field(0).data_type().clone());
        let not_null = column.options.iter().any(|it| it.option == ColumnOption::NotNull);
        let metadata = clauses.metadata.get(&name).map(|what| metadata_of(what, &name, &kind)).transpose()?;
        let is_given = matches!(metadata, Some(Metadata::Partition | Metadata::Offset | Metadata::AppendTime));
        Ok(SourceColumn { name, kind, not_null: not_null || is_given, digits, length, places, metadata })
    }
}

fn metadata_of(what: &str, column: &str, kind: &StoredType) -> Result<Metadata> {
    match METADATA.iter().find(|(_, name, _)| *name == what) {
        Some((metadata, _, types)) if types.iter().any(|it| it.data_type() == kind.0) => Ok(*metadata),
        Some((.., [usual, _])) => {
            Err(invalid(&format!("column \"{column}\" cannot hold the {what}. Make it a {usual}")))
        }
        None => Err(invalid(&format!(
            "column \"{column}\" cannot be the METADATA '{what}'. There are {}",
            METADATA.map(|(_, name, _)| name).join(", ")
        ))),
    }
}

fn time_unit_of(name: &str) -> Result<i64> {
    let unit = TIME_UNITS.iter().find(|(known, _)| *known == name).map(|(_, micros)| *micros);
    unit.ok_or_else(|| invalid("\"timestamps\" can be 'seconds', 'milliseconds' or 'microseconds'"))
}

fn options_of(table: &CreateTable) -> Result<BTreeMap<String, String>> {
    let CreateTableOptions::With(written) = &table.table_options else { return Err(invalid(FORM_OF_SOURCE)) };
    let mut options = BTreeMap::new();
    for option in written {
        let SqlOption::KeyValue { key, value } = option else { return Err(invalid(FORM_OF_SOURCE)) };
        let (key, text) =
            (folded(key), if let Expr::Value(it) = value { it.value.clone().into_string() } else { None });
        let problem = match text {
            _ if !OPTIONS.contains(&&*key) => &format!("is unknown. There are {}", OPTIONS.join(", ")),
            None => "needs a text. Put its value in single quotes",
            Some(_) if options.contains_key(&key) => "is given twice. Leave one out",
            Some(text) => {
                options.insert(key, text);
                continue;
            }
        };
        return Err(invalid(&format!("the option \"{key}\" {problem}")));
    }
    Ok(options)
}

fn dedup_of(options: BTreeMap<String, String>, names: &[String]) -> Result<Option<Dedup>> {
    let (id, horizon) = match (options.get("dedup_by"), options.get("dedup_for")) {
        (Some(id), Some(horizon)) => (id, horizon),
        (None, None) => return Ok(None),
        _ => {
            return Err(invalid(
                "\"dedup_by\" and \"dedup_for\" go together. Write dedup_by = 'id', dedup_for = '35 days'",
            ));
        }
    };
    let position = |name: &str| {
        let found =
            [name.into(), name.to_ascii_lowercase()].iter().find_map(|it| names.iter().position(|known| known == it));
        found.ok_or_else(|| {
            invalid(&format!("\"dedup_by\" names '{name}', which is no column of the source. Declare it"))
        })
    };
    let columns = id.split(',').map(|name| position(name.trim().trim_matches('"'))).collect::<Result<_>>()?;
    Ok(Some(Dedup { horizon: length_of("dedup_for", horizon)?, columns }))
}

fn length_of(option: &str, text: &str) -> Result<Duration> {
    let texts: ArrayRef = Arc::new(StringArray::from(vec![text]));
    // A bare number would be seconds.
    let interval = weir_dialect::from_text(&texts, Type::Interval).ok().filter(|_| text.trim().parse::<f64>().is_err());
    match interval.and_then(|it| micros_of(&it)) {
        Some(micros @ 1000..) => Ok(Duration::from_micros(micros)),
        _ => Err(invalid(&format!("\"{option}\" is no length of time. Write it like '35 days' or '12 hours'"))),
    }
}

/// Those of the only `interval` in a column. A month has no fixed length.
fn micros_of(interval: &ArrayRef) -> Option<u64> {
    Interval::reader(interval)(0).filter(|it| it.months == 0)?.span().try_into().ok()
}

fn key_of(table: &CreateTable, names: &[String]) -> Result<Vec<usize>> {
    let unknown = || invalid("a source's only constraints are NOT NULL and one PRIMARY KEY of its columns");
    let mut keys = Vec::new();
    for (position, column) in table.columns.iter().enumerate() {
        for option in &column.options {
            match option.option {
                ColumnOption::PrimaryKey(_) => keys.push(vec![position]),
                ColumnOption::NotNull | ColumnOption::Null => {}
                _ => return Err(unknown()),
            }
        }
    }
    for constraint in &table.constraints {
        let TableConstraint::PrimaryKey(key) = constraint else { return Err(unknown()) };
        let positions = key.columns.iter().map(|it| match &it.column.expr {
            Expr::Identifier(name) => names.iter().position(|known| *known == folded(name)),
            _ => None,
        });
        keys.push(positions.collect::<Option<_>>().ok_or_else(unknown)?);
    }
    if keys.len() > 1 { Err(unknown()) } else { Ok(keys.pop().unwrap_or_default()) }
}

fn invalid(message: &str) -> SqlError {
    SqlState::NOT_SUPPORTED.error(message)
}
