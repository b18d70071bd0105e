//! Expressions that can be stored, and evaluated by a later release without being bound again.
//!
//! A formula names each kernel, and finds it by that name and its types. So those names are a stored format.

mod times;

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, StringArray};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::expr::{Cast, InList, TryCast};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, Operator, binary_expr};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use serde::{Deserialize, Serialize};

use crate::call::{call, literal};
use crate::error::{Result, SqlError, SqlState, unsupported};
use crate::numeric::fixed::{self, Fixed};
use crate::numeric::storage;
use crate::stored_kernels;
use crate::typed::{from_text, to_text};
use crate::types::Type;

/// Evaluating recurses as deeply as an expression nests.
const MOST_LEVELS: usize = 500;

const OPERATORS: [(&str, Operator); 10] = [
    ("=", Operator::Eq),
    ("<>", Operator::NotEq),
    ("<", Operator::Lt),
    ("<=", Operator::LtEq),
    (">", Operator::Gt),
    (">=", Operator::GtEq),
    ("AND", Operator::And),
    ("OR", Operator::Or),
    ("IS DISTINCT FROM", Operator::IsDistinctFrom),
    ("IS NOT DISTINCT FROM", Operator::IsNotDistinctFrom),
];

type Test = fn(Box<Expr>) -> Expr;

const TESTS: [(&str, Test); 7] = [
    ("NOT", Expr::Not),
    ("IS NULL", Expr::IsNull),
    ("IS NOT NULL", Expr::IsNotNull),
    ("IS TRUE", Expr::IsTrue),
    ("IS NOT TRUE", Expr::IsNotTrue),
    ("IS FALSE", Expr::IsFalse),
    ("IS NOT FALSE", Expr::IsNotFalse),
];

/// A bound expression over numbered columns.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "Vec<Step>", into = "Vec<Step>")]
pub struct Formula {
    steps: Vec<Step>,
    /// The columns that it reads, which are those of `schema`.
    columns: Vec<usize>,
    schema: SchemaRef,
    /// Each column is named after its number.
    expression: Arc<Expr>,
    compiled: Arc<dyn PhysicalExpr>,
    data_type: DataType,
}

/// Takes its operands from a stack, and leaves its value there.
#[derive(Clone, Serialize, Deserialize)]
enum Step {
    Column(usize, StoredType),
    /// As PostgreSQL writes it.
    Constant(Option<String>, StoredType),
    /// A kernel's name, the number of its arguments, and its result.
    Call(String, usize, StoredType),
    Operator(String),
    Test(String),
    /// So many conditions, each with its result, and then the `ELSE`.
    Case(usize),
    /// A value, and so many constants.
    In(usize),
}

/// An Arrow type, stored as its name in SQL, such as `int8` or `numeric(38,6)`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StoredType(pub DataType);

impl Formula {
    /// Refuses an expression that calls a kernel which has no stored name.
    pub fn new(expression: &Expr, input: &DFSchema) -> Result<Self> {
        let mut steps = Vec::new();
        add_steps(expression, input, MOST_LEVELS, &mut steps)?;
        steps.try_into()
    }

    /// That of its value.
    pub fn data_type(&self) -> &DataType {
        &self.data_type
    }

    /// The columns that it reads.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// The column that it copies, if it does nothing else.
    pub fn as_column(&self) -> Option<usize> {
        if let [Step::Column(column, _)] = self.steps[..] { Some(column) } else { None }
    }

    /// The same, with each column replaced by the formula that computes it.
    pub fn over(&self, inputs: &[Formula]) -> Result<Self> {
        let steps = self.steps.iter().flat_map(|step| match step {
            Step::Column(column, _) => &inputs[*column].steps[..],
            other => std::slice::from_ref(other),
        });
        Vec::from_iter(steps.cloned()).try_into()
    }

    /// As an expression, with one of `inputs` in place of each of its [columns](Formula::columns).
    pub fn expression(&self, inputs: &[Expr]) -> Result<Expr> {
        let fill = |part: Expr| match part.try_as_col() {
            Some(column) => Ok(Transformed::yes(inputs[self.schema.index_of(&column.name)?].clone())),
            None => Ok(Transformed::no(part)),
        };
        Ok(Expr::clone(&self.expression).transform_up(fill)?.data)
    }

    /// False only if it cannot be `NULL`, given the same of each column.
    pub fn may_be_null(&self, columns: &[bool]) -> bool {
        const NEVER_MAKE_NULL: &str = "+ - * / % || abs ceil constrain date_bin date_part date_trunc extract floor left \
            length lower right round timezone to_timestamp trunc upper varchar";
        let mut stack = Vec::new();
        for step in &self.steps {
            let operands = stack.split_off(stack.len() - step.operands());
            stack.push(match step {
                Step::Column(column, _) => columns[*column],
                Step::Constant(text, _) => text.is_none(),
                Step::Call(name, ..) if !(name.starts_with("::") || stored_kernels::keeps_value(name)) => {
                    operands.contains(&true) || !NEVER_MAKE_NULL.split(' ').any(|it| it == name)
                }
                Step::Test(name) if name != "NOT" => false,
                Step::Case(_) => operands.chunks(2).any(|branch| branch[branch.len() - 1]),
                _ => operands.contains(&true),
            });
        }
        stack[0]
    }

    /// Its value for each of so many `rows`, or the error of the first that fails.
    pub fn evaluate(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        if let Some(column) = self.as_column() {
            return Ok(columns[column].clone());
        }
        let columns = self.columns.iter().map(|&column| columns[column].clone()).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?;
        Ok(self.compiled.evaluate(&batch)?.into_array(rows)?)
    }

    /// For people, with these `names` for the columns. It leaves out conversions that change no value.
    pub fn describe(&self, names: &[String]) -> String {
        // Each text, and whether it needs parentheses as an operand.
        let mut stack: Vec<(String, bool)> = Vec::new();
        for (at, step) in self.steps.iter().enumerate() {
            let operands = stack.split_off(stack.len() - step.operands());
            let bare = Vec::from_iter(operands.iter().map(|(text, _)| text.as_str()));
            let parts = Vec::from_iter(
                operands.iter().map(|(it, is_open)| if *is_open { format!("({it})") } else { it.clone() }),
            );
            stack.push(match (step, &bare[..]) {
                (Step::Column(column, _), _) => (names[*column].clone(), false),
                (Step::Constant(text, kind), _) => {
                    (describe_constant(text.as_deref(), &kind.0, &self.steps[..at]), false)
                }
                (Step::Call(name, ..), _) if stored_kernels::keeps_value(name) => operands[0].clone(),
                (Step::Call(name, ..), _) if name.starts_with("::") => (format!("{}{name}", parts[0]), false),
                (Step::Call(name, ..), [_, digits @ ..]) if name == "constrain" || name == "varchar" => {
                    (format!("{}::{}({})", parts[0], name.replace("constrain", "numeric"), digits.join(", ")), false)
                }
                (Step::Call(name, count, _), _) if *count != 2 || name.starts_with(char::is_alphabetic) => {
                    (format!("{name}({})", bare.join(", ")), false)
                }
                (Step::Call(name, ..) | Step::Operator(name), _) => (parts.join(&format!(" {name} ")), true),
                (Step::Test(name), _) if name == "NOT" => (format!("NOT {}", parts[0]), true),
                (Step::Test(name), _) => (format!("{} {name}", parts[0]), true),
                (Step::Case(_), [test, value, other]) if *test == format!("{} IS NOT NULL", parts[1]) => {
                    (format!("coalesce({value}, {other})"), false)
                }
                (Step::Case(_), [_, _, "false"]) => (parts[..2].join(" AND "), true),
                (Step::Case(count), _) => {
                    let branches = bare.chunks_exact(2).map(|it| format!("WHEN {} THEN {} ", it[0], it[1]));
                    (format!("CASE {}ELSE {} END", String::from_iter(branches), bare[2 * count]), false)
                }
                (Step::In(_), _) => (format!("{} IN ({})", parts[0], bare[1..].join(", ")), true),
            });
        }
        stack.remove(0).0
    }
}

/// `before` are the steps before it. After the key of a number, it is one too.
fn describe_constant(text: Option<&str>, kind: &DataType, before: &[Step]) -> String {
    match (text, before.iter().rfind(|step| !matches!(step, Step::Constant(..)))) {
        (None, _) => "NULL".into(),
        (Some(text), Some(Step::Call(name, _, StoredType(DataType::Int64))))
            if name == "key"
                && let Ok(key) = text.parse::<i64>() =>
        {
            f64::from_bits(key.unsigned_abs()).copysign(key as f64).to_string()
        }
        (Some(text), Some(Step::Call(name, ..)))
            if name == "key"
                && let Some(number) = storage::describe_key(text) =>
        {
            number
        }
        (Some(text), _) if *kind == DataType::Boolean => (text == "t").to_string(),
        (Some(text), _) if kind.is_numeric() || *kind == DataType::LargeBinary => text.into(),
        (Some(text), _) => format!("'{}'", text.replace('\'', "''")),
    }
}

impl Step {
    fn operands(&self) -> usize {
        match *self {
            Step::Column(..) | Step::Constant(..) => 0,
            Step::Test(_) => 1,
            Step::Operator(_) => 2,
            Step::Call(_, count, _) => count,
            Step::Case(count) => count.saturating_mul(2).saturating_add(1),
            Step::In(count) => count.saturating_add(1),
        }
    }
}

fn add_steps(expression: &Expr, input: &DFSchema, levels: usize, steps: &mut Vec<Step>) -> Result<()> {
    let levels =
        levels.checked_sub(1).ok_or_else(|| unsupported(format_args!("a chain of {MOST_LEVELS} operators")))?;
    let mut add = |operand: &Expr| add_steps(operand, input, levels, steps);
    let mut test = |operand: &Expr, name: &str| add(operand).map(|()| Step::Test(name.into()));
    let step = match expression {
        Expr::Alias(alias) => return add(&alias.expr),
        Expr::Cast(Cast { expr, .. }) | Expr::TryCast(TryCast { expr, .. })
            if expr.get_type(input)? == expression.get_type(input)? =>
        {
            return add(expr);
        }
        Expr::Column(column) => Step::Column(input.index_of_column(column)?, StoredType(expression.get_type(input)?)),
        Expr::Literal(value, _) => {
            let text = to_text(&value.to_array()?)?.as_string::<i32>().iter().flatten().next().map(String::from);
            if constant(text.as_deref(), &value.data_type())? != *value {
                return Err(unsupported(format_args!("the constant {value}")));
            }
            Step::Constant(text, StoredType(value.data_type()))
        }
        Expr::ScalarFunction(function) => {
            function.args.iter().try_for_each(add)?;
            let types = function.args.iter().map(|it| it.get_type(input)).collect::<Result<Vec<_>, _>>()?;
            let result = function.func.return_type(&types)?;
            Step::Call(stored_kernels::name_of(&function.func, &types, &result)?, types.len(), StoredType(result))
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if let Some((name, _)) = OPERATORS.iter().find(|(_, known)| known == op) =>
        {
            add(left).and_then(|()| add(right))?;
            Step::Operator(name.to_string())
        }
        Expr::Not(operand) => test(operand, "NOT")?,
        Expr::IsNull(operand) => test(operand, "IS NULL")?,
        Expr::IsNotNull(operand) => test(operand, "IS NOT NULL")?,
        Expr::IsTrue(operand) => test(operand, "IS TRUE")?,
        Expr::IsNotTrue(operand) => test(operand, "IS NOT TRUE")?,
        Expr::IsFalse(operand) => test(operand, "IS FALSE")?,
        Expr::IsNotFalse(operand) => test(operand, "IS NOT FALSE")?,
        Expr::Case(Case { expr: None, when_then_expr: branches, else_expr: Some(otherwise) }) => {
            branches.iter().flat_map(|(when, then)| [when, then]).chain([otherwise]).try_for_each(|it| add(it))?;
            Step::Case(branches.len())
        }
        Expr::InList(InList { expr, list, negated: false }) => {
            [&**expr].into_iter().chain(list).try_for_each(add)?;
            Step::In(list.len())
        }
        _ => return Err(unsupported(expression)),
    };
    steps.push(step);
    Ok(())
}

fn constant(text: Option<&str>, kind: &DataType) -> Result<ScalarValue> {
    let Some(text) = text else { return Ok(ScalarValue::try_from(kind)?) };
    if let DataType::Decimal128(digits, scale) = *kind {
        let value = Fixed::exactly(&text.parse()?, scale as u32).ok_or_else(fixed::overflow)?;
        return Ok(ScalarValue::Decimal128(Some(value.units), digits, scale));
    }
    let texts: ArrayRef = Arc::new(StringArray::from(vec![text]));
    Ok(ScalarValue::try_from_array(&from_text(&texts, Type::of(kind).ok_or_else(|| unknown(kind))?)?, 0)?)
}

impl TryFrom<Vec<Step>> for Formula {
    type Error = SqlError;

    fn try_from(steps: Vec<Step>) -> Result<Self> {
        let (mut stack, mut columns, mut fields) = (Vec::<Expr>::new(), Vec::new(), Vec::new());
        for step in &steps {
            let first = stack.len().checked_sub(step.operands()).ok_or_else(|| unknown("a missing operand"))?;
            let mut operands = stack.split_off(first).into_iter();
            let mut next = || operands.next().expect("they were counted");
            stack.push(match step {
                Step::Column(column, kind) => {
                    if !columns.contains(column) {
                        columns.push(*column);
                        fields.push(Field::new(column.to_string(), kind.0.clone(), true));
                    }
                    Column::new_unqualified(column.to_string()).into()
                }
                Step::Constant(text, kind) => literal(constant(text.as_deref(), &kind.0)?),
                Step::Call(name, _, result) => {
                    let (input, arguments) =
                        (DFSchema::try_from(Schema::new(fields.clone()))?, Vec::from_iter(operands));
                    let types = arguments.iter().map(|it| it.get_type(&input)).collect::<Result<Vec<_>, _>>()?;
                    let (name, kernel) = stored_kernels::find(name, &types, &result.0).ok_or_else(|| unknown(name))?;
                    call(name, kernel, result.0.clone(), arguments)
                }
                Step::Operator(name) => binary_expr(next(), look_up(&OPERATORS, name)?, next()),
                Step::Test(name) => look_up(&TESTS, name)?(next().into()),
                Step::Case(count) => {
                    let branches = (0..*count).map(|_| (next().into(), next().into())).collect();
                    Expr::Case(Case::new(None, branches, Some(next().into())))
                }
                Step::In(_) => next().in_list(operands.collect(), false),
            });
        }
        let [expression] = &stack[..] else { return Err(unknown("a spare operand")) };
        let schema = Arc::new(Schema::new(fields));
        let names = DFSchema::try_from(schema.clone())?;
        let compiled = create_physical_expr(expression, &names, &Default::default(), &Default::default())?;
        Ok(Self {
            data_type: compiled.data_type(&schema)?,
            steps,
            columns,
            schema,
            expression: expression.clone().into(),
            compiled,
        })
    }
}

impl From<Formula> for Vec<Step> {
    fn from(formula: Formula) -> Self {
        formula.steps
    }
}

impl TryFrom<String> for StoredType {
    type Error = SqlError;

    fn try_from(name: String) -> Result<Self> {
        let scale = name.strip_prefix("numeric(38,").and_then(|rest| rest.strip_suffix(')')?.parse().ok());
        scale.map(fixed::data_type).or(Type::named(&name).map(Type::data_type)).map(Self).ok_or_else(|| unknown(name))
    }
}

impl From<StoredType> for String {
    fn from(StoredType(kind): StoredType) -> Self {
        match kind {
            DataType::Decimal128(digits, scale) => format!("numeric({digits},{scale})"),
            _ => Type::of(&kind).map_or_else(|| kind.to_string(), |kind| kind.short_name().into()),
        }
    }
}

fn look_up<T: Copy>(table: &[(&str, T)], name: &str) -> Result<T> {
    table.iter().find(|(known, _)| *known == name).map(|(_, found)| *found).ok_or_else(|| unknown(name))
}

fn unknown(what: impl std::fmt::Display) -> SqlError {
    SqlState::NOT_SUPPORTED.error(format!("this release cannot run a stored expression with {what}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signatures::{Form, Implementation, Signatures};
    use crate::typed::Typed;

    #[test]
    fn every_admitted_function_can_be_stored() {
        let kernels =
            || Signatures::admitted().iter().filter(|it| matches!(it.implementation, Implementation::Kernel(_)));
        for (signature, scale) in kernels().flat_map(|it| [(it, None), (it, Some(2))]) {
            let more = (signature.form == Form::Variadic).then_some(&Type::Text);
            let fields = signature.parameters.iter().chain(more).enumerate().map(|(at, kind)| {
                let held = scale.filter(|_| *kind == Type::Numeric).map_or(kind.data_type(), fixed::data_type);
                Field::new(at.to_string(), held, true)
            });
            let input = DFSchema::try_from(Schema::new(Vec::from_iter(fields))).unwrap();
            let columns = input.columns().into_iter().zip(input.fields());
            let arguments = columns.map(|(column, field)| Typed::new(column.into(), field.data_type().clone()));
            let bound = Typed::apply(signature, arguments.collect()).unwrap();
            let formula = Formula::new(&bound.expr, &input)
                .unwrap_or_else(|error| panic!("{}{:?}: {error}", signature.name, signature.parameters));
            assert_eq!(formula.data_type, bound.data_type);
        }
    }
}
