//! Turns the binder's plan of a query into nodes.

use std::sync::Arc;

use datafusion::arrow::array::new_null_array;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema};
use datafusion::datasource::empty::EmptyTable;
use datafusion::datasource::{MemTable, source_as_provider};
use datafusion::logical_expr::{Expr, FetchType, Limit, LogicalPlan, SkipType, SortExpr, TableScan, Window};
use weir_dialect::{Formula, Result, SqlError, Type};

use super::{Planner, calls, gates, refuse, tested};
use crate::changes::Changes;
use crate::operators::{Aggregate, Call, Function, Numbering, Operator, Rank};
use crate::plan::RelationKind;

pub(super) const IN_THE_READER: &str = "Compute it in the query that reads the view";
/// A call's number is one byte.
const MOST_CALLS: usize = 256;
/// The time to plan doubles with each. No stored job has more.
const MOST_NESTED_SUBQUERIES: usize = 24;

/// A node, with the names by which the plan knows its columns.
#[derive(Clone)]
pub(super) struct Rows {
    pub node: usize,
    pub schema: DFSchema,
}

/// Which rows the operators above would drop anyway.
#[derive(Clone, Default)]
pub(super) struct Wanted {
    /// Only those whose column is at most this.
    ceilings: Vec<(Column, u64)>,
    /// Only so many of the first, by the order of a `Sort`.
    first: Option<u64>,
}

impl Planner<'_> {
    pub(super) fn query(&mut self, plan: &LogicalPlan) -> Result<usize> {
        if weir_dialect::nested_subqueries(plan)? > MOST_NESTED_SUBQUERIES {
            let what = format!("over {MOST_NESTED_SUBQUERIES} subqueries of one value within each other");
            return Err(refuse(&what, "Make several views of it"));
        }
        let plan = self.sessions[usize::from(self.is_lazy)].optimize(plan)?;
        let outer = std::mem::replace(&mut self.read_exactly, tested::read_exactly(&plan)?);
        let rows = self.rows(&plan, Wanted::default());
        self.read_exactly = outer;
        Ok(rows?.node)
    }

    pub(super) fn rows(&mut self, plan: &LogicalPlan, wanted: Wanted) -> Result<Rows> {
        let schema = nullable(plan.schema())?;
        let node = match plan {
            LogicalPlan::TableScan(scan) => {
                return self.scan(scan).and_then(|rows| self.select(rows, &schema));
            }
            LogicalPlan::EmptyRelation(empty) if empty.produce_one_row => {
                let columns = types_of(&schema).iter().map(|it| new_null_array(it, 1)).collect();
                self.constant(Changes { columns, weights: vec![1] })?
            }
            LogicalPlan::EmptyRelation(_) => self.constant(Changes::none(&types_of(&schema)))?,
            LogicalPlan::Projection(projection) => {
                let renamed = wanted.ceilings.iter().filter_map(|(column, most)| {
                    let value = &projection.expr[projection.schema.maybe_index_of_column(column)?];
                    Some((calls::copied_column(value)?.clone(), *most))
                });
                let mut input = self.rows(&projection.input, Wanted { ceilings: renamed.collect(), ..wanted })?;
                let values = self.compile(&projection.expr, &mut input)?;
                self.graph.project(input.node, values)?
            }
            LogicalPlan::Filter(filter) => {
                let ceilings = [wanted.ceilings, calls::ceilings(&filter.predicate)].concat();
                let input = self.rows(&filter.input, Wanted { ceilings, first: None })?;
                return self.filter(input, &filter.predicate).and_then(|rows| self.select(rows, &schema));
            }
            LogicalPlan::Union(union) => {
                let inputs = union.inputs.iter().map(|input| Ok(self.rows(input, Wanted::default())?.node));
                let inputs = inputs.collect::<Result<Vec<_>>>()?;
                self.graph.add(Operator::Union, &inputs, types_of(&schema))?
            }
            LogicalPlan::Join(join) => return self.join(join).and_then(|rows| self.select(rows, &schema)),
            LogicalPlan::Aggregate(aggregate) => {
                let calls = aggregate.aggr_expr.iter().map(|call| calls::aggregate(call, aggregate.input.schema()));
                let (mut calls, arguments): (Vec<Call>, Vec<_>) = calls.collect::<Result<_>>()?;
                for (call, result) in calls.iter_mut().zip(&schema.columns()[aggregate.group_expr.len()..]) {
                    if call.function == Function::Count && !self.read_exactly.contains(result) {
                        call.function = Function::CountToOne;
                    }
                }
                let mut input = self.rows(&aggregate.input, Wanted::default())?;
                let values = self.compile(&[aggregate.group_expr.clone(), arguments].concat(), &mut input)?;
                self.aggregate(input.node, values, calls, types_of(&schema))?
            }
            LogicalPlan::Window(window) => return self.window(window, &wanted, &schema),
            LogicalPlan::Sort(sort) => {
                let input = self.rows(&sort.input, Wanted::default())?;
                // A relation has no order, so a sort matters only for a limit.
                return match [wanted.first, sort.fetch.map(|rows| rows as u64)].into_iter().flatten().min() {
                    Some(most) => self.first(input, &sort.expr, most),
                    None => Ok(input),
                };
            }
            LogicalPlan::Limit(limit) => return self.limit(limit),
            LogicalPlan::RecursiveQuery(_) => return Err(refuse("a RECURSIVE query", IN_THE_READER)),
            LogicalPlan::Unnest(_) => {
                return Err(refuse("a function that gives rows, such as unnest()", IN_THE_READER));
            }
            _ => return Err(refuse(&plan.display().to_string(), IN_THE_READER)),
        };
        Ok(Rows { node, schema })
    }

    fn scan(&mut self, scan: &TableScan) -> Result<Rows> {
        let table = source_as_provider(&scan.source)?;
        let schema = nullable(&DFSchema::try_from_qualified_schema(scan.table_name.clone(), &table.schema())?)?;
        let relation = self.graph.plan.relation(scan.table_name.table());
        let node = if let (Some(relation), true) = (relation, table.is::<EmptyTable>()) {
            self.read_relations.insert(relation.definition);
            self.read_names.insert(relation.name.clone());
            let (node, is_shown) = (relation.node_for_readers(), relation.kind == RelationKind::MaterializedView);
            self.graph.fences.extend((is_shown && self.graph.plan.reads_the_log(node, |_| true)).then_some(node));
            node
        } else if let Some((_, node)) = self.kept.iter().find(|(known, _)| Arc::ptr_eq(known, &table)) {
            *node
        } else if let Some(plan) = weir_dialect::kept_plan(&*table) {
            let node = self.query(plan)?;
            self.kept.push((table, node));
            node
        } else if let Some(constants) = table.downcast_ref::<MemTable>() {
            let batch = constants.batches[0].try_read().expect("nobody writes to it")[0].clone();
            self.constant(Changes { columns: batch.columns().into(), weights: vec![1; batch.num_rows()] })?
        } else {
            let what = "a table that is computed, as by generate_series() or a RECURSIVE query";
            return Err(refuse(what, "List the rows with VALUES, or put them in a source"));
        };
        Ok(Rows { node, schema })
    }

    fn constant(&mut self, rows: Changes) -> Result<usize> {
        let types = rows.types();
        let can_encode = types.iter().all(|kind| Type::of(kind).is_some());
        let rows = if can_encode { rows.encode().iter().map(Vec::from).collect() } else { Vec::new() };
        self.graph.add(Operator::Constant { rows, decoded: Default::default() }, &[], types)
    }

    pub(super) fn aggregate(
        &mut self,
        input: usize,
        values: Vec<Formula>,
        mut calls: Vec<Call>,
        types: Vec<DataType>,
    ) -> Result<usize> {
        if calls.len() > MOST_CALLS {
            return Err(refuse(&format!("over {MOST_CALLS} aggregates in one query"), "Make two views of it"));
        }
        let has_deletes = !self.graph.facts[input].only_adds;
        calls.iter_mut().filter(|call| call.function.picks()).for_each(|call| call.keeps_values = has_deletes);
        self.graph.add(Operator::Aggregate(Aggregate { values, calls }), &[input], types)
    }

    fn window(&mut self, window: &Window, wanted: &Wanted, schema: &DFSchema) -> Result<Rows> {
        let (numbering, call) = calls::numbering(&window.window_expr)?;
        let number = schema.columns().pop().expect("a window adds a column");
        let most = wanted.ceilings.iter().filter(|(column, _)| *column == number).map(|(_, most)| *most).min();
        // One new row could renumber all the others.
        let most = most.ok_or_else(|| {
            if number.name.starts_with(weir_dialect::COPY_NUMBER) {
                return refuse(
                    "EXCEPT ALL or INTERSECT ALL",
                    "Leave out ALL, or count each side with GROUP BY and join them",
                );
            }
            refuse(&format!("{}() for all rows", call.fun.name()), "Keep the first few, as with WHERE number <= 10")
        })?;
        let input = self.rows(&window.input, Wanted::default())?;
        let ranked =
            self.rank(input, &call.params.partition_by, &call.params.order_by, numbering, most, &number.name)?;
        self.select(ranked, schema)
    }

    fn limit(&mut self, limit: &Limit) -> Result<Rows> {
        let (SkipType::Literal(0), FetchType::Literal(Some(most))) = (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return Err(refuse("OFFSET", "Use row_number, and WHERE number BETWEEN 11 AND 20"));
        };
        let mut below = &*limit.input;
        while let LogicalPlan::Projection(projection) = below {
            below = &projection.input;
        }
        if matches!(below, LogicalPlan::Sort(_)) {
            return self.rows(&limit.input, Wanted { first: Some(most as u64), ..Wanted::default() });
        }
        if below.exists(|part| Ok(matches!(part, LogicalPlan::Sort(_))))? {
            return Err(refuse("LIMIT on a sorted subquery, without an ORDER BY of its own", "Repeat the ORDER BY"));
        }
        let input = self.rows(&limit.input, Wanted::default())?;
        self.first(input, &[], most as u64)
    }

    fn first(&mut self, input: Rows, order: &[SortExpr], most: u64) -> Result<Rows> {
        let schema = input.schema.clone();
        let ranked = self.rank(input, &[], order, Numbering::RowNumber, most, "number")?;
        self.select(ranked, &schema)
    }

    fn rank(
        &mut self,
        mut input: Rows,
        partition: &[Expr],
        order: &[SortExpr],
        numbering: Numbering,
        most: u64,
        name: &str,
    ) -> Result<Rows> {
        let keys = Vec::from_iter(partition.iter().chain(order.iter().map(|item| &item.expr)).cloned());
        let keys = self.compile(&keys, &mut input)?;
        let (order, most) =
            (order.iter().map(|item| (!item.asc, item.nulls_first)).collect(), most.try_into().unwrap_or(i64::MAX));
        let rank = Rank { keys, order, numbering, most, input_only_adds: self.graph.facts[input.node].only_adds };
        let schema = with_column(&input.schema, name, DataType::Int64)?;
        Ok(Rows { node: self.graph.add(Operator::Rank(rank), &[input.node], types_of(&schema))?, schema })
    }

    /// Just the columns of `schema`.
    pub(super) fn select(&mut self, rows: Rows, schema: &DFSchema) -> Result<Rows> {
        if rows.schema.columns() == schema.columns() {
            return Ok(rows);
        }
        let columns = Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
        Ok(Rows { node: self.graph.project(rows.node, formulas(&columns, &rows.schema)?)?, schema: schema.clone() })
    }
}

pub(super) fn types_of(schema: &DFSchema) -> Vec<DataType> {
    schema.fields().iter().map(|field| field.data_type().clone()).collect()
}

pub(super) fn formulas(expressions: &[Expr], input: &DFSchema) -> Result<Vec<Formula>> {
    if expressions.iter().any(gates::has_now) {
        return Err(gates::misplaced_now());
    }
    let with_advice = |error: SqlError| error.state.error(format!("in a view, {error}. {IN_THE_READER}"));
    expressions.iter().map(|expression| Formula::new(expression, input).map_err(with_advice)).collect()
}

/// Any column may be `NULL`, and a row's number is a `bigint` from the start.
pub(super) fn nullable(schema: &DFSchema) -> Result<DFSchema> {
    let held = |kind: &DataType| if *kind == DataType::UInt64 { DataType::Int64 } else { kind.clone() };
    let fields =
        schema.iter().map(|(table, it)| (table.cloned(), Field::new(it.name(), held(it.data_type()), true).into()));
    Ok(DFSchema::new_with_metadata(fields.collect(), Default::default())?)
}

pub(super) fn with_column(schema: &DFSchema, name: &str, kind: DataType) -> Result<DFSchema> {
    let column = vec![(None, Arc::new(Field::new(name, kind, true)))];
    Ok(schema.join(&DFSchema::new_with_metadata(column, Default::default())?)?)
}
