//! `CREATE SOURCE`, which has the syntax of `CREATE TABLE`.

use datafusion::arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{
    ColumnDef, ColumnOption, CreateTable, CreateTableOptions, Expr, SqlOption, Statement, TableConstraint,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, Tokenizer};
use weir_dialect::{Result, SqlError, SqlState};

use super::{Planner, folded};
use crate::operators::Operator;
use crate::plan::RelationKind;

/// Writes `TABLE ` over each `SOURCE` that follows `CREATE`, which moves no position. Also gives where their names are.
pub(super) fn as_tables(text: &str) -> Result<(String, Vec<Location>)> {
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().map_err(ParserError::from)?;
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let is = |token: &Token, keyword: &str| matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(keyword));
    let (mut lines, mut names) = (Vec::from_iter(text.split('\n').map(str::to_owned)), Vec::new());
    for [create, source, name] in tokens.array_windows() {
        if is(&create.token, "create") && is(&source.token, "source") {
            let line = &mut lines[source.span.start.line as usize - 1];
            let (start, _) = line.char_indices().nth(source.span.start.column as usize - 1).expect("the word is there");
            line.replace_range(start..start + "SOURCE".len(), "TABLE ");
            names.push(name.span.start);
        }
    }
    Ok((lines.join("\n"), names))
}

impl Planner {
    pub(super) fn source(&mut self, table: &CreateTable) -> Result<()> {
        let names = Vec::from_iter(table.columns.iter().map(|column| folded(&column.name)));
        let types = table.columns.iter().map(|column| self.type_of(column)).collect::<Result<Vec<_>>>()?;
        let (topic, key) = (topic_of(table)?, key_of(table, &names)?);
        let name = table.name.0.last().and_then(|part| part.as_ident()).map(folded).unwrap_or_default();
        let mut node = self.add(Operator::Source(name), &[], types.clone())?;
        if !key.is_empty() {
            // Keys are compared as bytes, which tell `1.0` from `1.00` and `0` from `-0`.
            let is_loose =
                |kind: &DataType| kind.is_floating() || matches!(kind, DataType::LargeBinary | DataType::Interval(_));
            if key.iter().any(|&column| is_loose(&types[column])) {
                return Err(invalid("a primary key cannot be a float, an interval, or a numeric without a scale"));
            }
            node = self.add(Operator::Latest(key.clone()), &[node], types)?;
        }
        self.declare(&table.name, &names, RelationKind::Source { topic, key }, node)
    }

    /// That of a cast to the column's type.
    fn type_of(&self, column: &ColumnDef) -> Result<DataType> {
        let cast = format!("SELECT CAST(x AS {}) FROM (VALUES (NULL::text)) AS v (x)", column.data_type);
        let [Statement::Query(query)] = &weir_dialect::parse(&cast)?[..] else { unreachable!("it is one query") };
        Ok(self.bind(query)?.plan.schema().field(0).data_type().clone())
    }
}

fn topic_of(table: &CreateTable) -> Result<String> {
    match &table.table_options {
        CreateTableOptions::With(options)
            if let [SqlOption::KeyValue { key, value: Expr::Value(value) }] = &options[..]
                && let Some(topic) = value.value.clone().into_string()
                && folded(key) == "topic"
                && table.query.is_none() =>
        {
            Ok(topic)
        }
        _ => Err(invalid("a source ends with WITH (topic = 'NAME')")),
    }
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
