//! Arrays of one dimension. Whatever depends on the elements' type is a [`Program`] on all the elements of a batch.

mod functions;
mod items;

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, StringArray, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::ScalarValue;

pub(crate) use self::functions::{function, operator, register};
pub use self::items::Items;
pub(crate) use self::items::quoted;
use crate::call::failure;
use crate::error::{Result, SqlState, unsupported};
use crate::held::{Program, on_text};
use crate::kernel::{Input, Output, broadcast};
use crate::order::push_ordered;
use crate::type_name::TypeName;
use crate::typed::{Typed, from_text};
use crate::types::{Declared, Type};

/// Each row's array, and the elements of all in one column.
fn flatten(arrays: &Input, rows: usize) -> Result<(Vec<Option<Items>>, ArrayRef)> {
    let read = broadcast::<&str>(arrays);
    let arrays = (0..rows).map(|row| read(row).map(Items::parse).transpose()).collect::<Result<Vec<_>>>()?;
    let elements: StringArray = arrays.iter().flatten().flat_map(|it| &it.values).map(Option::as_deref).collect();
    Ok((arrays, Arc::new(elements)))
}

impl TypeName {
    /// The value that [`Typed::stored`] made `text` of.
    pub(crate) fn restore(self, text: Typed) -> Typed {
        text.restore(self.kind).declared_as(self.declared)
    }
}

impl Typed {
    /// `ARRAY[…]` of `values`, which have the type `element`.
    pub fn array_of(values: Vec<Typed>, element: TypeName) -> Result<Typed> {
        let array = element.array()?;
        let texts = values.into_iter().map(Typed::stored).collect();
        let join = |texts: &[Option<&str>]| Ok(Some(texts.iter().copied().collect::<Items>().to_string()));
        Ok(Self::on_texts("array", join, texts, array.kind).declared_as(array.declared))
    }

    pub fn element_or_fail(&self) -> Result<TypeName> {
        self.element().ok_or_else(|| match self.kind() {
            Some(kind) => SqlState::TYPE_MISMATCH.error(format!("expected an array, not type {kind}")),
            None => SqlState::TYPE_MISMATCH.error("the type of this array is not known; add a cast"),
        })
    }

    /// The elements of a constant array that is not `NULL`.
    pub fn constant_elements(&self) -> Result<Option<Vec<Typed>>> {
        let (Some(element), Some(text)) = (self.element(), self.clone().stored().text().map(String::from)) else {
            return Ok(None);
        };
        let values = from_text(&flatten(&(Arc::new(StringArray::from(vec![text])) as _), 1)?.1, element.kind)?;
        let constant = |row| {
            Ok(Typed::constant(ScalarValue::try_from_array(&values, row)?).narrowed().declared_as(element.declared))
        };
        (0..values.len()).map(constant).collect::<Result<_>>().map(Some)
    }

    /// The array of what `map` makes of each element.
    pub fn map_elements(self, map: impl FnOnce(Typed) -> Result<Typed>) -> Result<Typed> {
        let (source, mut target) = (self.element_or_fail()?, TypeName::from(Type::Text));
        let program = Program::new(&[DataType::Utf8], |mut texts| {
            let mapped = map(source.restore(texts.remove(0)))?.settled()?;
            target = mapped.type_name().expect("it is settled").array()?;
            Ok(mapped.stored())
        })?;
        let arguments = vec![self, program.identity()];
        let kernel = move |inputs: &[Input], rows, result: &DataType| {
            let (arrays, elements) = flatten(&inputs[0], rows)?;
            let mapped = program.run(vec![elements])?;
            let mut mapped = mapped.as_string::<i32>().iter();
            let mut refill =
                |it: Items| Items { first: it.first, ..mapped.by_ref().take(it.values.len()).collect() }.to_string();
            String::collect(arrays.into_iter().map(|array| Ok(array.map(&mut refill))), result)
        };
        Ok(Self::compute_as("map", on_text(Arc::new(kernel)), target.kind.data_type(), arguments)
            .declared_as(target.declared))
    }

    /// Whether `test` gives `sought` for `value` and any element: true, false, or `NULL` if a `NULL` leaves that open.
    pub fn any_element(
        self,
        value: Typed,
        sought: bool,
        test: impl FnOnce(Typed, Typed) -> Result<Typed>,
    ) -> Result<Typed> {
        let element = self.element_or_fail()?;
        let program = Program::new(&[value.data_type.clone(), DataType::Utf8], |mut columns| {
            let own = columns.remove(0).declared_as(value.declared);
            test(if value.is_constant() { value.clone() } else { own }, element.restore(columns.remove(0)))
        })?;
        let arguments = vec![self.stored(), value, program.identity(), Typed::constant(sought)];
        let kernel = move |inputs: &[Input], rows, result: &DataType| {
            let (arrays, elements) = flatten(&inputs[0], rows)?;
            let length = |array: &Option<Items>| array.as_ref().map_or(0, |it| it.values.len());
            let source = |row: usize| if inputs[1].len() == 1 { 0 } else { row as u32 };
            let sources = arrays.iter().enumerate().flat_map(|(row, it)| std::iter::repeat_n(source(row), length(it)));
            let tests =
                program.run(vec![take(&inputs[1], &UInt32Array::from_iter_values(sources), None)?, elements])?;
            let mut tests = tests.as_boolean().iter();
            let decide = |array: &Option<Items>| {
                let own: Vec<_> = tests.by_ref().take(length(array)).collect();
                let is_found = own.contains(&Some(sought));
                Ok((is_found || array.is_some() && !own.contains(&None)).then_some(is_found))
            };
            bool::collect(arrays.iter().map(decide), result)
        };
        Ok(Self::compute_as("any", Arc::new(kernel), DataType::Boolean, arguments))
    }

    /// Arrays compare element by element, with `NULL` last, and then by their first subscripts.
    pub fn array_key(self, element: Type) -> Typed {
        let keys = Program::new(&[DataType::Utf8], |mut texts| Ok(texts.remove(0).restore(element).key()));
        let program = match keys {
            Ok(program) => program,
            Err(error) => return Self::new(failure(error, DataType::Binary), DataType::Binary),
        };
        let kernel = move |inputs: &[Input], rows, result: &DataType| {
            let (arrays, elements) = flatten(&inputs[0], rows)?;
            let keys = program.run(vec![elements])?;
            let options = datafusion::arrow::compute::SortOptions::new(false, false);
            let converter = RowConverter::new(vec![SortField::new_with_options(keys.data_type().clone(), options)])?;
            let keys = converter.convert_columns(&[keys])?;
            let mut keys = keys.iter();
            let mut key = |array: Items| {
                let mut bytes = Vec::new();
                for key in keys.by_ref().take(array.values.len()) {
                    bytes.push(1);
                    push_ordered(&mut bytes, key.data());
                }
                bytes.push(0);
                bytes.extend((array.first as u32 ^ 1 << 31).to_be_bytes());
                bytes
            };
            Vec::<u8>::collect(arrays.into_iter().map(|array| Ok(array.map(&mut key))), result)
        };
        Self::compute_as("key", on_text(Arc::new(kernel)), DataType::Binary, vec![self])
    }

    /// The casts to and from arrays. `None` if this is neither.
    pub fn cast_array(&self, target: Type) -> Option<Result<Typed>> {
        Some(match (self.kind()?, target) {
            _ if self.declared == Some(Declared::Subscripted) => Err(unsupported("a record as a value")),
            (Type::Array(_), Type::Text) if self.declared == Some(Declared::Vector) => {
                let spaced =
                    |array: &str| Ok(Items::parse(array)?.values.into_iter().flatten().collect::<Vec<_>>().join(" "));
                Ok(Self::on_text("spaced", spaced, vec![self.clone()], Type::Text))
            }
            (Type::Array(_), Type::Text) => self.clone().map_elements(Typed::output_text).map(Typed::stored),
            (Type::Array(_), Type::Array(element)) => {
                self.clone().map_elements(|it| Ok(it.cast(*element)?.declared_as(None)))
            }
            (Type::Text, Type::Array(element)) => {
                let texts = self.clone().restore(Type::Array(&Type::Text));
                texts.map_elements(|it| it.cast(*element))
            }
            _ => return None,
        })
    }

    /// `array[subscript]`
    pub fn subscript(self, subscript: Typed) -> Result<Typed> {
        let element = self.element_or_fail()?;
        let get = |array: &str, subscript: i32| Ok(Items::parse(array)?.get(subscript));
        Ok(element.restore(Self::on_text("subscript", get, vec![self, subscript], Type::Text)))
    }

    /// `array[first:last]`
    pub fn slice(self, first: Typed, last: Typed) -> Result<Typed> {
        let TypeName { kind, declared } = self.element_or_fail()?.array()?;
        let slice = |array: &str, first: i32, last: i32| {
            let array = Items::parse(array)?;
            Ok((first.max(array.first)..=last.min(array.last())).map(|at| array.get(at)).collect::<Items>().to_string())
        };
        Ok(Self::on_text("slice", slice, vec![self, first, last], kind).declared_as(declared))
    }
}
