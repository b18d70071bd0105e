//! Arrays and JSON are held as their text, in a struct whose one field is named after their type.
//!
//! So each has an Arrow type of its own, DataFusion can carry it through any operator, and its functions are kernels on text.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StructArray};
use datafusion::arrow::compute::nullif;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{Column, DFSchema};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

use crate::error::Result;
use crate::kernel::{Input, IntoKernel, Kernel, variadic};
use crate::typed::{Typed, from_text, to_text};
use crate::types::Type;

pub(crate) fn data_type(name: &str) -> DataType {
    DataType::Struct(vec![Field::new(name, DataType::Utf8, true)].into())
}

/// `texts` as values of `data_type`, if that is held as text.
pub(crate) fn wrap(texts: ArrayRef, data_type: &DataType) -> ArrayRef {
    let DataType::Struct(fields) = data_type else { return texts };
    let nulls = texts.nulls().cloned();
    Arc::new(StructArray::new(fields.clone(), vec![texts], nulls))
}

/// The texts of `values`, if they are held as text.
pub(crate) fn unwrap(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(match values.as_struct_opt() {
        Some(held) if held.null_count() > 0 => nullif(held.column(0), &datafusion::arrow::compute::is_null(held)?)?,
        Some(held) => held.column(0).clone(),
        None => values.clone(),
    })
}

/// Lets a kernel of texts take and give what is held as text.
pub(crate) fn on_text(kernel: Kernel) -> Kernel {
    Arc::new(move |inputs: &[Input], rows, result: &DataType| {
        let inputs = inputs.iter().map(unwrap).collect::<Result<Vec<_>>>()?;
        let inner = if matches!(result, DataType::Struct(_)) { &DataType::Utf8 } else { result };
        Ok(wrap(kernel(&inputs, rows, inner)?, result))
    })
}

impl Typed {
    /// Like [`Typed::compute`], where `body` has a text for each array and each JSON value.
    pub fn on_text<A, R>(
        name: &'static str,
        body: impl IntoKernel<A, R>,
        arguments: Vec<Typed>,
        result: Type,
    ) -> Typed {
        Self::compute_as(name, on_text(body.into_kernel().2), result.data_type(), arguments)
    }

    /// The same for any number of arguments, which are texts.
    pub fn on_texts(
        name: &'static str,
        body: impl Fn(&[Option<&str>]) -> Result<Option<String>> + Send + Sync + 'static,
        arguments: Vec<Typed>,
        result: Type,
    ) -> Typed {
        Self::compute_as(name, on_text(variadic(body)), result.data_type(), arguments)
    }

    pub fn is_held_as_text(&self) -> bool {
        matches!(self.data_type, DataType::Struct(_))
    }

    /// A text that depends on no session, and from which [`Typed::restore`] gets the same value back.
    pub fn stored(self) -> Typed {
        match self.data_type {
            DataType::Utf8 => self.declared_as(None),
            _ => Self::compute_as(
                "stored",
                Arc::new(|it: &[Input], _, _: &DataType| to_text(&it[0])),
                DataType::Utf8,
                vec![self],
            ),
        }
    }

    pub fn restore(self, kind: Type) -> Typed {
        if kind == Type::Text {
            return self;
        }
        let kernel = move |inputs: &[Input], _, _: &DataType| from_text(&inputs[0], kind);
        Self::compute_as("restore", Arc::new(kernel), kind.data_type(), vec![self])
    }
}

/// An expression that a kernel evaluates on columns of its own making, such as the elements of arrays.
pub(crate) struct Program {
    schema: SchemaRef,
    expression: Arc<dyn PhysicalExpr>,
    description: String,
}

impl Program {
    pub fn new(types: &[DataType], build: impl FnOnce(Vec<Typed>) -> Result<Typed>) -> Result<Self> {
        let fields: Vec<_> =
            types.iter().enumerate().map(|(at, it)| Field::new(at.to_string(), it.clone(), true)).collect();
        let column = |it: &Field| Typed::new(Column::new_unqualified(it.name()).into(), it.data_type().clone());
        let result = build(fields.iter().map(column).collect())?;
        result.check_constant()?;
        let schema = Arc::new(Schema::new(fields));
        let names = DFSchema::try_from(schema.clone())?;
        let expression = create_physical_expr(&result.expr, &names, &Default::default(), &Default::default())?;
        Ok(Self { schema, expression, description: result.expr.to_string() })
    }

    /// An argument that tells a call of this program from the calls of others.
    pub fn identity(&self) -> Typed {
        Typed::constant(self.description.as_str())
    }

    pub fn run(&self, columns: Vec<ArrayRef>) -> Result<ArrayRef> {
        let batch = RecordBatch::try_new(self.schema.clone(), columns)?;
        Ok(self.expression.evaluate(&batch)?.into_array(batch.num_rows())?)
    }
}
