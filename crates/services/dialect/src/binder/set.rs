//! `UNION`, `INTERSECT`, `EXCEPT`, and tables of constants.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, new_empty_array};
use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::ScalarValue;
use datafusion::datasource::MemTable;
use datafusion::logical_expr::{LogicalPlanBuilder, lit};
use sqlparser::ast::{SetExpr, SetOperator, SetQuantifier};

use super::plan::union;
use super::{Binder, Relation};
use crate::error::{Result, SqlState, unsupported};
use crate::typed::Typed;

impl Binder<'_> {
    pub(super) fn set_expression(&mut self, body: &SetExpr) -> Result<Relation> {
        match body {
            SetExpr::Select(select) => self.block(select, &[]).and_then(|block| self.plan_block(block)),
            SetExpr::Query(query) => self.query(query),
            SetExpr::Values(values) => self.values(values),
            SetExpr::SetOperation { left, op, set_quantifier, right } if *op != SetOperator::Minus => {
                let all = match set_quantifier {
                    SetQuantifier::All => true,
                    SetQuantifier::Distinct | SetQuantifier::None => false,
                    other => return Err(unsupported(other)),
                };
                let sides = [self.set_expression(left)?, self.set_expression(right)?];
                self.set_operation(*op, all, sides)
            }
            _ => Err(unsupported(body)),
        }
    }

    fn set_operation(
        &mut self,
        operator: SetOperator,
        all: bool,
        [mut left, mut right]: [Relation; 2],
    ) -> Result<Relation> {
        let (names, width) = (left.names.clone(), left.values.len());
        if right.values.len() != width {
            return Err(SqlState::SYNTAX.error(format!("each {operator} query must have the same number of columns")));
        }
        for (left, right) in left.values.iter_mut().zip(&mut right.values) {
            [*left, *right] = Typed::unify(vec![left.clone(), right.clone()])?.try_into().expect("two went in");
        }
        if operator != SetOperator::Union {
            for (index, side) in [&mut left, &mut right].into_iter().enumerate() {
                // With ALL, the nth copy of a row on one side meets the nth on the other.
                if all {
                    let (plan, copy) = self.number_rows(side.plan.clone(), &side.values, &[], crate::COPY_NUMBER)?;
                    side.plan = plan;
                    side.values.push(copy);
                }
                side.values
                    .extend([0, 1].map(|mark| Typed::constant(ScalarValue::Boolean((mark == index).then_some(true)))));
            }
        }
        let column = |value: &Typed| self.new_column("", &value.data_type).declared_as(value.declared);
        let mut columns: Vec<_> = left.values.iter().map(column).collect();
        let sides = [left, right].map(|side| self.project(side.plan, &side.values, &columns));
        let plan = union(sides.into_iter().collect::<Result<_>>()?)?;
        let (plan, mut values) = match operator {
            SetOperator::Union if all => (plan, columns),
            SetOperator::Union => self.group(plan, columns, Vec::new())?,
            _ => {
                let counts: Vec<_> =
                    columns.split_off(columns.len() - 2).into_iter().map(|mark| self.count(mark)).collect();
                let [in_left, in_right] = [0, 1].map(|side| counts[side].output.expr.clone().gt(lit(0i64)));
                let (plan, values) = self.group(plan, columns, counts)?;
                (
                    self.filter(
                        plan,
                        [in_left, if operator == SetOperator::Intersect { in_right } else { in_right.is_false() }],
                    )?,
                    values,
                )
            }
        };
        values.truncate(width);
        Ok(Relation { plan, names, values })
    }

    /// A table of `rows`, whose values have `types` and read no columns.
    pub(super) fn constant_rows(
        &mut self,
        names: Vec<String>,
        types: &[DataType],
        rows: Vec<Vec<Typed>>,
    ) -> Result<Relation> {
        if !rows.iter().flatten().all(Typed::is_constant) {
            let values: Vec<_> = types.iter().map(|data_type| self.new_column("", data_type)).collect();
            let plans = rows.iter().map(|row| self.project(LogicalPlanBuilder::empty(true).build()?, row, &values));
            return Ok(Relation { plan: union(plans.collect::<Result<_>>()?)?, names, values });
        }
        let arrays = types.iter().enumerate().map(|(index, data_type)| match rows.is_empty() {
            true => Ok(new_empty_array(data_type)),
            false => ScalarValue::iter_to_array(rows.iter().filter_map(|row| row[index].expr.as_literal().cloned())),
        });
        let fields = names.iter().zip(types).map(|(name, data_type)| Field::new(name, data_type.clone(), true));
        let batch =
            RecordBatch::try_new(Schema::new(fields.collect::<Vec<_>>()).into(), arrays.collect::<Result<_, _>>()?)?;
        self.scan("values", Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?))
    }
}
