//! Turns a plain Rust function of one row into a function of Arrow arrays.
//!
//! The function's Rust types are its SQL signature: `|text: &str, count: i32| Ok(String::new())` takes `text` and
//! `integer`, and gives `text`. It is not called for a row with a `NULL`, whose result is `NULL`, unless it takes that
//! argument as an `Option`.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, BooleanArray, PrimitiveArray, StringBuilder};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
    IntervalMonthDayNano, IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType, UInt32Type,
};

use crate::error::{Result, SqlState, unsupported};
use crate::types::{Date, Interval, Time, Timestamp, TimestampTz, Type};

/// The longest text that a function may give. A kernel whose result can be far longer than its arguments must check this
/// before it allocates.
pub const MAX_TEXT_BYTES: usize = 32 << 20;

/// Computes so many rows from its arguments, as an array of the given type.
pub type Kernel = Arc<dyn Fn(&[Input], usize, &DataType) -> Result<ArrayRef> + Send + Sync>;

/// One argument of a kernel. An array of one value stands for that value in every row.
pub type Input = ArrayRef;

/// A Rust type that a kernel can take.
pub trait Argument: 'static {
    /// The SQL type.
    const TYPE: Type;
    /// The same Rust type, borrowing from an array.
    type Value<'a>;

    /// Gives each row's value, or `None` if the kernel is not to be called.
    fn reader<'a>(array: &'a dyn Array) -> impl Fn(usize) -> Option<Self::Value<'a>>;
}

/// A Rust type that a kernel can give.
pub trait Output: Sized + 'static {
    /// The SQL type.
    const TYPE: Type;

    /// Collects the rows, or stops at the first error.
    fn collect(rows: impl ExactSizeIterator<Item = Result<Option<Self>>>, data_type: &DataType) -> Result<ArrayRef>;
}

/// A function of [`Argument`]s that gives a `Result` of an [`Output`].
pub trait IntoKernel<Arguments, Outcome> {
    /// The types of its parameters and its result, and the kernel.
    fn into_kernel(self) -> (Vec<Type>, Type, Kernel);
}

macro_rules! arity {
    ($($kind:ident $name:ident),*) => {
        // The first `Fn` bound infers the types, and the second lets the arguments borrow.
        impl<Function, Outcome: Output, $($kind: Argument),*> IntoKernel<($($kind,)*), Outcome> for Function
        where
            Function: Fn($($kind),*) -> Result<Outcome> + Send + Sync + 'static,
            Function: for<'a> Fn($($kind::Value<'a>),*) -> Result<Outcome>,
        {
            #[allow(unused_variables, clippy::too_many_arguments, reason = "for some arities")]
            fn into_kernel(self) -> (Vec<Type>, Type, Kernel) {
                fn call<Outcome, $($kind),*>(function: impl Fn($($kind),*) -> Outcome, $($name: $kind),*) -> Outcome {
                    function($($name),*)
                }
                let kernel = move |inputs: &[Input], rows: usize, data_type: &DataType| {
                    let [$($name),*] = inputs else { unreachable!("the binder counts the arguments") };
                    $(let $name = broadcast::<$kind>($name);)*
                    let row = |row| Some(call::<_, $($kind::Value<'_>),*>(&self, $($name(row)?),*));
                    Outcome::collect((0..rows).map(|index| row(index).transpose()), data_type)
                };
                (vec![$($kind::TYPE),*], Outcome::TYPE, Arc::new(kernel))
            }
        }
    };
}

arity!();
arity!(A a);
arity!(A a, B b);
arity!(A a, B b, C c);
arity!(A a, B b, C c, D d);
arity!(A a, B b, C c, D d, E e);
arity!(A a, B b, C c, D d, E e, F f);
arity!(A a, B b, C c, D d, E e, F f, G g);

/// The kernel of a function of any number of texts.
pub(crate) fn variadic<R: Output>(body: impl Fn(&[Option<&str>]) -> Result<R> + Send + Sync + 'static) -> Kernel {
    Arc::new(move |inputs: &[Input], rows: usize, data_type: &DataType| {
        let readers: Vec<_> = inputs.iter().map(broadcast::<&str>).collect();
        let row = |row| body(&readers.iter().map(|read| read(row)).collect::<Vec<_>>()).map(Some);
        R::collect((0..rows).map(row), data_type)
    })
}

pub(crate) fn broadcast<'a, T: Argument>(input: &'a Input) -> impl Fn(usize) -> Option<T::Value<'a>> {
    let (read, mask) = (T::reader(input.as_ref()), if input.len() == 1 { 0 } else { usize::MAX });
    move |row| read(row & mask)
}

impl<T: Argument> Argument for Option<T> {
    const TYPE: Type = T::TYPE;
    type Value<'a> = Option<T::Value<'a>>;

    fn reader<'a>(array: &'a dyn Array) -> impl Fn(usize) -> Option<Self::Value<'a>> {
        let read = T::reader(array);
        move |row| Some(read(row))
    }
}

impl<T: Output> Output for Option<T> {
    const TYPE: Type = T::TYPE;

    fn collect(rows: impl ExactSizeIterator<Item = Result<Option<Self>>>, data_type: &DataType) -> Result<ArrayRef> {
        T::collect(rows.map(|row| row.map(Option::flatten)), data_type)
    }
}

pub(crate) fn read_primitive<T: ArrowPrimitiveType>(array: &dyn Array) -> impl Fn(usize) -> Option<T::Native> {
    let array = array.as_primitive::<T>();
    let (values, nulls) = (&array.values()[..], array.nulls());
    move |row| nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| values[row])
}

pub(crate) fn collect_primitive<T: ArrowPrimitiveType>(
    rows: impl ExactSizeIterator<Item = Result<Option<T::Native>>>,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let (mut values, mut valid) = (vec![T::Native::default(); rows.len()], Vec::new());
    for (index, row) in rows.enumerate() {
        match row? {
            Some(value) => values[index] = value,
            None => {
                valid.resize(values.len(), true);
                valid[index] = false;
            }
        }
    }
    let nulls = (!valid.is_empty()).then(|| NullBuffer::from(valid));
    Ok(Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type.clone())))
}

macro_rules! primitive {
    ($rust:ty, $kind:ident, $arrow:ty) => {
        primitive!($rust, $kind, $arrow, |value| value, Ok);
    };
    ($rust:ty, $kind:ident, $arrow:ty, $read:expr, $write:expr) => {
        impl Argument for $rust {
            const TYPE: Type = Type::$kind;
            type Value<'a> = Self;

            fn reader<'a>(array: &'a dyn Array) -> impl Fn(usize) -> Option<Self::Value<'a>> {
                let read = read_primitive::<$arrow>(array);
                move |row| read(row).map($read)
            }
        }

        impl Output for $rust {
            const TYPE: Type = Type::$kind;

            fn collect(rows: impl ExactSizeIterator<Item = Result<Option<Self>>>, kind: &DataType) -> Result<ArrayRef> {
                collect_primitive::<$arrow>(rows.map(|row| row?.map($write).transpose()), kind)
            }
        }
    };
}

primitive!(i16, SmallInt, Int16Type);
primitive!(i32, Integer, Int32Type);
primitive!(i64, BigInt, Int64Type);
primitive!(u32, Oid, UInt32Type);
primitive!(f32, Real, Float32Type);
primitive!(f64, Double, Float64Type);
primitive!(Date, Date, Date32Type, Date, |date| Ok(date.0));
primitive!(Time, Time, Time64MicrosecondType, Time, |time| Ok(time.0));
primitive!(Timestamp, Timestamp, TimestampMicrosecondType, Timestamp, |time| Ok(time.0));
primitive!(TimestampTz, TimestampTz, TimestampMicrosecondType, TimestampTz, |time| Ok(time.0));
primitive!(Interval, Interval, IntervalMonthDayNanoType, from_arrow_interval, to_arrow_interval);

fn from_arrow_interval(interval: IntervalMonthDayNano) -> Interval {
    Interval { months: interval.months, days: interval.days, micros: interval.nanoseconds / 1000 }
}

fn to_arrow_interval(interval: Interval) -> Result<IntervalMonthDayNano> {
    let nanos = interval.micros.checked_mul(1000).ok_or_else(|| unsupported("an interval of over 2,562,047 hours"))?;
    Ok(IntervalMonthDayNano::new(interval.months, interval.days, nanos))
}

impl Argument for bool {
    const TYPE: Type = Type::Boolean;
    type Value<'a> = bool;

    fn reader<'a>(array: &'a dyn Array) -> impl Fn(usize) -> Option<Self::Value<'a>> {
        let array = array.as_boolean();
        move |row| array.is_valid(row).then(|| array.value(row))
    }
}

impl Output for bool {
    const TYPE: Type = Type::Boolean;

    fn collect(rows: impl ExactSizeIterator<Item = Result<Option<Self>>>, _: &DataType) -> Result<ArrayRef> {
        Ok(Arc::new(BooleanArray::from(rows.collect::<Result<Vec<_>>>()?)))
    }
}

macro_rules! string {
    ($borrowed:ty, $owned:ty, $kind:ident, $view:ident, $builder:ty) => {
        impl Argument for &'static $borrowed {
            const TYPE: Type = Type::$kind;
            type Value<'a> = &'a $borrowed;

            fn reader<'a>(array: &'a dyn Array) -> impl Fn(usize) -> Option<Self::Value<'a>> {
                let array = array.$view::<i32>();
                move |row| array.is_valid(row).then(|| array.value(row))
            }
        }

        impl Output for $owned {
            const TYPE: Type = Type::$kind;

            fn collect(rows: impl ExactSizeIterator<Item = Result<Option<Self>>>, _: &DataType) -> Result<ArrayRef> {
                let mut builder = <$builder>::with_capacity(rows.len(), 0);
                for row in rows {
                    let row = row?;
                    let length = row.as_ref().map_or(0, |value| value.len());
                    check_text_length(length)?;
                    check_batch_length(builder.values_slice().len() + length)?;
                    builder.append_option(row);
                }
                Ok(Arc::new(builder.finish()))
            }
        }
    };
}

string!(str, String, Text, as_string, StringBuilder);
string!([u8], Vec<u8>, Bytes, as_binary, BinaryBuilder);

/// Refuses to make `bytes` of text, if that is over [`MAX_TEXT_BYTES`].
pub(crate) fn check_text_length(bytes: usize) -> Result<()> {
    if bytes > MAX_TEXT_BYTES {
        let message = format!("a function may give {} MiB of text", MAX_TEXT_BYTES >> 20);
        return Err(SqlState::LIMIT_EXCEEDED.error(message));
    }
    Ok(())
}

thread_local! {
    static MOST_BATCH_BYTES: std::cell::Cell<usize> = const { std::cell::Cell::new(i32::MAX as usize) };
}

/// Has `work` fail as soon as one array of text passes `bytes`. Its caller must then try again with fewer rows.
pub fn with_batches_within<T>(bytes: usize, work: impl FnOnce() -> Result<T>) -> Result<T> {
    struct Restoring(usize);

    impl Drop for Restoring {
        fn drop(&mut self) {
            MOST_BATCH_BYTES.set(self.0);
        }
    }

    let _restoring = Restoring(MOST_BATCH_BYTES.replace(bytes));
    work()
}

/// Refuses `bytes` of text in one array, if Arrow cannot count them in its 31 bits, or the caller wants fewer.
pub(crate) fn check_batch_length(bytes: usize) -> Result<()> {
    if bytes > MOST_BATCH_BYTES.get() {
        return Err(SqlState::LIMIT_EXCEEDED.error("a batch of rows may have 2 GiB of text"));
    }
    Ok(())
}
