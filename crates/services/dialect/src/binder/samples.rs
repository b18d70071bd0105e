//! Works expressions out for made-up rows. That can prove that two differ, and never that they are the same.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use datafusion::arrow::array::{AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr as Planned, LogicalPlan, lit};
use datafusion::physical_expr::create_physical_expr;

use crate::typed::{Typed, to_text};
use crate::types::Type;

/// Each column takes those that its type can read. Numbers may stand for months, or for seconds or milliseconds since 1970.
const TEXTS: [&str; 25] = [
    "0",
    "1",
    "-7",
    "202701",
    "2.5",
    "-1234.5678",
    "0.123456789",
    "",
    " Mixed, CASE-text_of 2027/some.length: é ",
    "true",
    "false",
    "2027-01-01",
    "2026-11-28",
    "2026-11-28 13:47:29.123456",
    "2027-05-17 21:08:54.987654",
    "00:00:00",
    "13:47:29.123456",
    "1 day",
    "14 months 45 days 13 hours 47 minutes 29.5 seconds",
    "-40 hours",
    "2026-11-29",
    "202611",
    "20261129",
    "1795873649",
    "1795873649123",
];
/// A column also takes so many of the expressions' own constants, at which their values are likely to change.
const MOST_CONSTANTS: usize = 32;
/// Two choices may differ only where one column has a certain value, and another is large.
const SHUFFLED_ROWS: usize = 400;

/// The types of the columns that expressions may read.
pub(super) struct Samples(BTreeMap<Column, DataType>);

impl Samples {
    /// It knows the columns of `input`, and those among `values`.
    pub fn new<'a>(input: &LogicalPlan, values: impl Iterator<Item = &'a Typed>) -> Self {
        let own = input.schema().iter().map(|(table, field)| (Column::from((table, field)), field.data_type().clone()));
        let others = values.filter_map(|value| Some((value.expr.try_as_col()?.clone(), value.data_type.clone())));
        Self(own.chain(others).collect())
    }

    /// Whether they differ in some row.
    pub fn tell_apart(&self, one: &Typed, other: &Typed) -> bool {
        self.rows(&[&one.expr, &other.expr])
            .any(|row| matches!((evaluate(one, &row), evaluate(other, &row)), (Some(one), Some(other)) if one != other))
    }

    /// Whether `value` is surely no constant, unless that is `NULL`.
    pub fn show_to_vary(&self, value: &Typed) -> bool {
        // It stops at the first proof, since later rows have large numbers, which may be taken for lengths.
        let mut results = self.rows(&[&value.expr]).filter_map(|row| evaluate(value, &row));
        results.next().is_some_and(|first| first.is_none() || results.any(|result| result != first))
    }

    fn rows(&self, expressions: &[&Planned]) -> impl Iterator<Item = Row> + use<> {
        let mut constants = Vec::new();
        for expression in expressions {
            let _ = expression.apply(|part| {
                constants.extend(part.as_literal().and_then(|value| text(value).flatten()));
                Ok(TreeNodeRecursion::Continue)
            });
        }
        let texts = || TEXTS.into_iter().chain(constants.iter().take(MOST_CONSTANTS).map(String::as_str));
        let columns =
            self.0.iter().filter(|(column, _)| expressions.iter().any(|it| it.column_refs().contains(column)));
        let choices = |kind| texts().map(Some).chain([None]).filter_map(|text| read(text, kind)).collect::<Vec<_>>();
        let columns: Vec<_> = columns.map(|(column, kind)| (column.clone(), choices(kind))).collect();
        let count = columns.iter().map(|(_, choices)| choices.len()).max().unwrap_or(0);
        // First all columns go in step. Then each is ahead of the one before it. Then they are shuffled, always alike.
        let in_order = count * columns.len().min(3);
        let place = move |row: usize, at: usize| match row < in_order {
            true => row % count + at * (row / count),
            false => BuildHasherDefault::<DefaultHasher>::new().hash_one((row, at)) as usize,
        };
        (0..in_order + if columns.len() > 1 { SHUFFLED_ROWS } else { 0 }).map(move |row| {
            let pick = |(at, (column, choices)): (usize, &(Column, Vec<ScalarValue>))| {
                Some((column.clone(), choices[place(row, at).checked_rem(choices.len())?].clone()))
            };
            columns.iter().enumerate().filter_map(pick).collect()
        })
    }
}

type Row = BTreeMap<Column, ScalarValue>;

/// Arrow reads it, since the dialect's own casts depend on the session's time zone.
fn read(text: Option<&str>, kind: &DataType) -> Option<ScalarValue> {
    let Some(text) = text else { return ScalarValue::try_from(kind).ok() };
    if *kind == Type::Numeric.data_type() {
        return Typed::constant(text).cast(Type::Numeric).ok()?.with_own_scale().expr.as_literal().cloned();
    }
    ScalarValue::from(text).cast_to(kind).ok()
}

/// The text of the result, or `NULL`. `None` if it fails, or needs more than `row`, as a subquery does.
fn evaluate(value: &Typed, row: &Row) -> Option<Option<String>> {
    let fill = |part: Planned| {
        Ok(match part.try_as_col().and_then(|column| row.get(column)) {
            Some(value) => Transformed::yes(lit(value.clone())),
            None => Transformed::no(part),
        })
    };
    let filled = value.expr.clone().transform_up(fill).ok().filter(|it| !it.data.is_volatile())?.data;
    let program = create_physical_expr(&filled, &DFSchema::empty(), &Default::default(), &Default::default()).ok()?;
    let one_row = RecordBatchOptions::new().with_row_count(Some(1));
    let one_row = RecordBatch::try_new_with_options(Schema::empty().into(), Vec::new(), &one_row).ok()?;
    text(&ScalarValue::try_from_array(&program.evaluate(&one_row).ok()?.into_array(1).ok()?, 0).ok()?)
}

fn text(value: &ScalarValue) -> Option<Option<String>> {
    let texts = to_text(&value.to_array().ok()?).ok()?;
    Some(texts.as_string_opt::<i32>()?.iter().next()?.map(String::from))
}
