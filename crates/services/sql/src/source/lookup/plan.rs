//! Which stored columns a look-up reads, and how they become its rows.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use pgwire::api::Type;
use weir_catalog::ledger::Bounds;
use weir_ledger::{Batch, Scan, Value, Values};

use super::Arguments;
use crate::cache::Answer;
use crate::engine::{Description, Request, Rows};
use crate::error::Result;
use crate::source::resolved::Resolved;
use crate::source::shown::Shown;
use crate::source::{Contents, View, columns, patience, unavailable};
use crate::statement::{Comparison, Name, Select};
use crate::values::{Class, Column, Format, RowEncoder};

const MOST_KEYS: usize = 1000;
/// A larger answer is streamed by a backend.
const MOST_CELLS: usize = 64 * 1024;

pub(crate) struct Plan {
    /// The types of the parameters.
    pub parameters: Vec<u32>,
    pub columns: Arc<[Column]>,
    table: String,
    /// The relation's columns that are read. The first `given` make the result.
    cells: Vec<usize>,
    given: usize,
    /// That of the result, and how a view shows it.
    schema: SchemaRef,
    shown: Option<Shown>,
    /// One for each of the statement's conditions.
    conditions: Vec<Place>,
    /// Each column of its order, once, with whether it is `DESC`.
    order: Vec<(Place, bool)>,
    /// The condition that lists the keys.
    key: usize,
}

/// Where a column is among the cells that are read.
struct Place {
    values: usize,
    /// A view has a cell that says whether a column of its key is `NULL`.
    is_null: Option<usize>,
    class: Class,
}

/// What a condition lets through.
enum Test {
    /// In rising order.
    OneOf(Vec<Value>),
    Within(Bounds<i64>),
}

impl Plan {
    pub(super) fn new(select: &Select, description: Description, contents: &Contents) -> Option<Plan> {
        let Description { parameters, columns, shapes, .. } = description;
        let [(table, _)] = <[_; 1]>::try_from(shapes).ok()?;
        let Resolved { relation, shown, .. } = contents.resolve(&table).ok()??;
        let all = shown.as_ref().map_or_else(|| columns::schema(&relation), |shown| shown.schema.clone());
        let find = |name: &Name| all.index_of(&name.column).ok();
        let output = |name: &Option<Name>| match name {
            Some(name) => find(name).map(|column| column..column + 1),
            None => Some(0..all.fields().len()),
        };
        let outputs = select.outputs.iter().map(output).collect::<Option<Vec<_>>>()?;
        let outputs = Vec::from_iter(outputs.into_iter().flatten());
        let cells_of = |column: usize| shown.as_ref().map_or((column, None), |shown| shown.cells_of(column));
        let projected = shown.as_ref().map(|shown| shown.project(Some(&outputs))).transpose().ok()?;
        let mut cells = projected.as_ref().map_or_else(|| outputs.clone(), Shown::cells);
        let given = cells.len();
        let mut place = |column: usize| {
            let mut read = |cell| {
                cells.iter().position(|it| *it == cell).unwrap_or_else(|| {
                    cells.push(cell);
                    cells.len() - 1
                })
            };
            let (values, is_null) = cells_of(column);
            let class = Class::of_column(all.field(column).data_type())?;
            Some(Place { values: read(values), is_null: is_null.map(read), class })
        };
        let conditions = select.conditions.iter().map(|(name, _)| place(find(name)?)).collect::<Option<Vec<_>>>()?;
        // A bare name in `ORDER BY` is that of a column of the result, if there is one.
        let ordered = |name: &Name| match columns.iter().position(|it| !name.is_qualified && it.name == name.column) {
            Some(position) => outputs.get(position).copied(),
            None => find(name),
        };
        let order = select.order.iter().map(|(name, is_descending)| Some((place(ordered(name)?)?, *is_descending)));
        let (mut order, mut seen) = (order.collect::<Option<Vec<_>>>()?, HashSet::new());
        // Rows that a column has left tied are equal in it, so sorting by it again changes nothing.
        order.retain(|(place, _)| seen.insert(place.values));
        let lists_keys = |(place, (_, comparison)): (&Place, &(Name, Comparison))| {
            Some(cells[place.values]) == relation.lookup_column
                && matches!(comparison, Comparison::OneOf(_) | Comparison::Among(_))
        };
        let key = conditions.iter().zip(&select.conditions).position(lists_keys)?;
        let is_understood = !relation.expires()
            && outputs.len() == columns.len()
            // A view's `json` is parsed as it is shown, which takes a backend's stack.
            && columns.iter().all(|column| column.kind != Type::JSON)
            && order.iter().all(|(place, _)| place.class != Class::Text)
            && (0..parameters.len()).all(|index| select.parameters.contains(&index));
        let (schema, columns) = (Arc::new(all.project(&outputs).ok()?), columns.into());
        let plan = Plan { parameters, columns, table, cells, given, schema, shown: projected, conditions, order, key };
        is_understood.then_some(plan)
    }

    /// The whole answer. It fails only if the user may not read the table, or its files are out of reach.
    pub async fn run(
        &self,
        select: &Select,
        request: &Request,
        view: &View,
        contents: &Contents,
    ) -> Result<Option<Answer>> {
        let Some((scan, tests, limit)) = self.bind(select, request, contents) else { return Ok(None) };
        view.admit(&scan.relation)?;
        let batch = tokio::select! {
            biased;
            batch = view.snapshot.look_up(&scan) => batch,
            () = async { view.host.sleep(patience::MOST).await } => return Err(unavailable("reach the ledger's files")),
        };
        let Ok(Some(batch)) = batch else { return Ok(None) };
        let Some(mut rows) = self.sorted(&batch, self.passing(&tests, &batch)) else { return Ok(None) };
        rows.truncate(limit);
        // A bug in showing some value must end one query in a backend, and not the node.
        Ok(catch_unwind(AssertUnwindSafe(|| self.encode(request, batch, &rows))).ok().flatten())
    }

    /// The scan, a test for each condition, and the limit.
    fn bind(&self, select: &Select, request: &Request, contents: &Contents) -> Option<(Scan, Vec<Test>, usize)> {
        (request.parameters.len() == self.parameters.len()).then_some(())?;
        Format::check_count(&request.formats, self.columns.len()).ok()?;
        let (parameters, zone) = (&request.parameters, request.profile.variables.zone());
        let arguments = Arguments { types: &self.parameters, parameters, zone };
        let tests = self.conditions.iter().zip(&select.conditions);
        let tests = tests.map(|(place, (_, comparison))| Test::new(comparison, place.class, &arguments));
        let tests = tests.collect::<Option<Vec<_>>>()?;
        let limit = match &select.limit {
            Some(limit) => arguments.integer(limit, Class::Integer(64))?.try_into().ok()?,
            None => usize::MAX,
        };
        let mut ranges = Vec::<(usize, Bounds<i64>)>::new();
        for (column, own) in self.conditions.iter().zip(&tests).map(|(at, test)| (self.cells[at.values], test.range()))
        {
            match (ranges.iter_mut().find(|(other, _)| *other == column), own) {
                (Some((_, all)), Some(own)) => {
                    (all.first, all.last) = (all.first.max(own.first), all.last.min(own.last))
                }
                (_, own) => ranges.extend(own.map(|own| (column, own))),
            }
        }
        let Test::OneOf(keys) = &tests[self.key] else { unreachable!("that condition lists values") };
        let relation = contents.resolve(&self.table).ok()?.filter(|it| it.problem.is_none())?.relation;
        let (keys, projection) = (Some(keys.clone()), Some(self.cells.clone()));
        Some((Scan { keys, projection, ranges, ..Scan::of(&relation.name) }, tests, limit))
    }

    fn passing(&self, tests: &[Test], batch: &Batch) -> Vec<usize> {
        let mut rows = Vec::from_iter(0..batch.rows);
        for (place, test) in self.conditions.iter().zip(tests) {
            match (place.integers(batch), test.range()) {
                (Some(values), Some(range)) if matches!(test, Test::Within(_)) || range.first == range.last => {
                    rows.retain(|&row| range.first <= values[row] && values[row] <= range.last);
                }
                _ => rows.retain(|&row| test.passes(&place.value(batch, row))),
            }
        }
        rows
    }

    /// `None` if they would be ordered by a `NULL`.
    fn sorted(&self, batch: &Batch, mut rows: Vec<usize>) -> Option<Vec<usize>> {
        for (place, is_descending) in self.order.iter().rev() {
            let Values::Integers(values) = &batch.columns[place.values].values else { return None };
            let has_values = || rows.iter().all(|&row| place.value(batch, row) != Value::Null);
            (place.integers(batch).is_some() || has_values()).then_some(())?;
            rows.sort_by_key(|&row| if *is_descending { !values[row] } else { values[row] });
        }
        Some(rows)
    }

    fn encode(&self, request: &Request, mut batch: Batch, rows: &[usize]) -> Option<Answer> {
        (rows.len() * self.given <= MOST_CELLS).then_some(())?;
        batch.columns.truncate(self.given);
        let batch = match &self.shown {
            Some(shown) => shown.batch(batch),
            None => columns::record_batch(batch, &self.schema),
        };
        let zone = request.profile.variables.zone();
        let encoder = RowEncoder::new(&batch.ok()?, &self.columns, &request.formats, zone).ok()?;
        let mut messages = Vec::with_capacity(rows.len() * (8 + 16 * self.given));
        rows.iter().for_each(|&row| encoder.put(&mut messages, row));
        let rows = Rows { messages: messages.into(), count: rows.len(), ..Rows::default() };
        Some(Answer { columns: self.columns.clone(), rows })
    }
}

impl Place {
    /// Its values, if they are integers or times, and none can be `NULL`.
    fn integers<'a>(&self, batch: &'a Batch) -> Option<&'a [i64]> {
        let weir_ledger::Column { values: Values::Integers(values), nulls } = &batch.columns[self.values] else {
            return None;
        };
        (nulls.is_empty() && self.is_null.is_none()).then_some(values)
    }

    fn value(&self, batch: &Batch, row: usize) -> Value {
        match self.is_null.is_some_and(|flags| batch.columns[flags].value(row) == Value::Boolean(true)) {
            true => Value::Null,
            false => batch.columns[self.values].value(row),
        }
    }
}

impl Test {
    fn new(comparison: &Comparison, class: Class, arguments: &Arguments) -> Option<Test> {
        let end = |operand, shift: &i64| arguments.integer(operand, class)?.checked_add(*shift);
        let mut values = match comparison {
            Comparison::OneOf(operands) => operands.iter().map(|it| arguments.one(it, class)).collect::<Option<_>>()?,
            Comparison::Among(array) => arguments.many(array, class)?,
            Comparison::From(it, shift) => {
                return Some(Test::Within(Bounds { first: end(it, shift)?, last: i64::MAX }));
            }
            Comparison::Through(it, shift) => {
                return Some(Test::Within(Bounds { first: i64::MIN, last: end(it, shift)? }));
            }
        };
        values.sort_by(compare);
        (values.len() <= MOST_KEYS).then_some(Test::OneOf(values))
    }

    fn passes(&self, value: &Value) -> bool {
        match (self, value) {
            (Test::OneOf(values), _) => values.binary_search_by(|other| compare(other, value)).is_ok(),
            (Test::Within(range), Value::Integer(value)) => (range.first..=range.last).contains(value),
            (Test::Within(_), _) => false,
        }
    }

    /// A range around the integers or times that pass.
    fn range(&self) -> Option<Bounds<i64>> {
        match self {
            Test::Within(range) => Some(*range),
            Test::OneOf(values) => match (values.first()?, values.last()?) {
                (&Value::Integer(first), &Value::Integer(last)) => Some(Bounds { first, last }),
                _ => None,
            },
        }
    }
}

fn compare(one: &Value, other: &Value) -> Ordering {
    one.partial_cmp(other).expect("no class has floats")
}
