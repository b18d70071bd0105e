//! Expressions with their SQL types, and calls on them.

use std::cell::Cell;
use std::iter;
use std::rc::Rc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Case, Expr, lit};

use crate::call::{call, check_constants, literal};
use crate::error::{Result, SqlState, unsupported};
use crate::held;
use crate::kernel::{Argument, IntoKernel, Kernel};
use crate::numeric::Numeric;
use crate::numeric::fixed::{self, Fixed};
use crate::resolve::common_type;
use crate::signatures::{Coercion, Form, Implementation, Signature, Signatures};
use crate::time::{in_session_zone, without_offset};
use crate::type_name::TypeName;
use crate::types::{Declared, Type};

const NAME_BYTES: usize = 63;

/// An expression that DataFusion can evaluate as it is, with no casts of its own.
#[derive(Clone, Debug)]
pub(crate) struct Typed {
    pub expr: Expr,
    /// `Null` for a quoted constant, a `NULL` or a parameter whose type is still open.
    pub data_type: DataType,
    /// Where a parameter notes the type that it is given.
    pub inferred: Option<Rc<Cell<Option<Type>>>>,
    /// A table's column, a cast or a fact has one, and so has what only picks among them. What is computed has none.
    pub declared: Option<Declared>,
    /// How it was written, if it is no bare column, and the query has grouping sets.
    pub spelling: Option<Rc<str>>,
}

/// `declared` and `spelling` change no value.
impl PartialEq for Typed {
    fn eq(&self, other: &Self) -> bool {
        (&self.expr, &self.data_type, &self.inferred) == (&other.expr, &other.data_type, &other.inferred)
    }
}

impl Typed {
    pub fn new(expr: Expr, data_type: DataType) -> Self {
        Self { expr, data_type, inferred: None, declared: None, spelling: None }
    }

    pub fn declared_as(self, declared: Option<Declared>) -> Self {
        Self { declared, ..self }
    }

    pub fn boolean(expr: Expr) -> Self {
        Self::new(expr, DataType::Boolean)
    }

    pub fn unknown(text: Option<&str>) -> Self {
        Self::new(lit(ScalarValue::from(text)), DataType::Null)
    }

    pub fn constant(value: impl Into<ScalarValue>) -> Self {
        let value = value.into();
        Self::new(literal(value.clone()), value.data_type())
    }

    pub fn null(data_type: &DataType) -> Self {
        Self::constant(ScalarValue::try_from(data_type).expect("every type has a null"))
    }

    /// `None` while it is open.
    pub fn kind(&self) -> Option<Type> {
        Type::of(&self.data_type)
    }

    /// Whether PostgreSQL gives both one type, with the same digits or length.
    pub fn is_declared_like(&self, other: &Typed) -> bool {
        (self.kind(), self.declared) == (other.kind(), other.declared)
    }

    pub fn is_constant(&self) -> bool {
        self.expr.as_literal().is_some()
    }

    /// Its value, if it is a constant of that type, and not `NULL`.
    pub fn value<T: for<'a> Argument<Value<'a> = T>>(&self) -> Option<T> {
        let array = self.expr.as_literal().filter(|_| self.kind() == Some(T::TYPE))?.to_array().ok()?;
        T::reader(&array)(0)
    }

    /// Its text, if it is a constant of that type, and not `NULL`.
    pub fn text(&self) -> Option<&str> {
        self.expr.as_literal()?.try_as_str()?
    }

    pub fn is_null(&self) -> bool {
        self.expr.as_literal().is_some_and(ScalarValue::is_null)
    }

    /// Calls the overload of `name` that PostgreSQL would choose.
    pub fn call(name: &str, form: Form, arguments: Vec<Typed>) -> Result<Typed> {
        let (signature, arguments) = Signatures::admitted().resolve(name, form, arguments)?;
        Self::apply(signature, arguments)
    }

    pub fn apply(signature: &'static Signature, arguments: Vec<Typed>) -> Result<Typed> {
        match &signature.implementation {
            Implementation::Kernel(kernel) => {
                let kernel = in_session_zone(signature, kernel, &arguments)?;
                let types: Vec<_> = arguments.iter().map(|argument| argument.data_type.clone()).collect();
                let quick =
                    fixed::shortcut(signature.name, &types).filter(|_| !arguments.iter().all(Self::is_constant));
                let (name, kernel, result) =
                    quick.unwrap_or_else(|| (signature.name, kernel, signature.result.data_type()));
                Ok(Self::compute_as(name, kernel, result, arguments).narrowed())
            }
            Implementation::Comparison(operator) => {
                let [left, right] = arguments.try_into().expect("a comparison has two sides");
                left.compare_alike(*operator, right)
            }
            _ => unreachable!("{} is not a scalar function", signature.name),
        }
    }

    /// Calls a helper that has no name in SQL. The same `name` must always come with the same `body`.
    pub fn compute<A, R>(name: &'static str, body: impl IntoKernel<A, R>, arguments: Vec<Typed>) -> Typed {
        let (_, result, kernel) = body.into_kernel();
        Self::compute_as(name, kernel, result.data_type(), arguments)
    }

    pub fn compute_as(name: &'static str, kernel: Kernel, result: DataType, arguments: Vec<Typed>) -> Typed {
        let arguments = arguments.into_iter().map(|argument| argument.expr).collect();
        Self::new(call(name, kernel, result.clone(), arguments), result)
    }

    /// A constant `numeric` has a known scale, so it can go the quick way.
    pub fn narrowed(self) -> Typed {
        let fixed = self.value::<Numeric>().and_then(|value| Fixed::exactly(&value, value.scale()));
        fixed.map_or(self, Self::from)
    }

    /// Converts it as PostgreSQL does unasked.
    pub fn coerce(self, target: Type) -> Result<Typed> {
        match self.kind() {
            Some(source) if !Signatures::admitted().is_implicit(source, target) => {
                Err(SqlState::TYPE_MISMATCH.error(format!("expected type {target}, not type {source}")))
            }
            _ => self.cast(target),
        }
    }

    pub fn cast(self, target: Type) -> Result<Typed> {
        let Some(source) = self.kind() else { return self.read_as(target) };
        match Signatures::admitted().find_cast(source, target) {
            _ if source == target => Ok(self),
            _ if target == Type::Text
                && let Some(name) = self.registered_name()? =>
            {
                Ok(name)
            }
            _ if let Some(cast) = self.cast_array(target) => cast,
            Some(signature) => Self::apply(signature, vec![self]),
            None => Err(SqlState::CANNOT_CAST.error(format!("cannot cast type {source} to {target}"))),
        }
    }

    /// A quoted constant that is not of its type is an error, even if no row needs it.
    fn read_as(self, target: Type) -> Result<Typed> {
        if let Some(inferred) = &self.inferred {
            inferred.set(inferred.get().or(Some(target)));
        }
        let clock = self.text().filter(|_| target == Type::Time).and_then(without_offset).map(lit);
        let read = Self::new(clock.unwrap_or(self.expr), DataType::Utf8).cast(target)?;
        read.check_constant()?;
        Ok(read)
    }

    pub fn check_constant(&self) -> Result<()> {
        check_constants(&self.expr)
    }

    /// What is still open becomes text.
    pub fn settled(self) -> Result<Typed> {
        let kind = self.kind().unwrap_or(Type::Text);
        self.cast(kind)
    }

    /// As results are written, which for a `boolean` is not what the cast gives.
    pub fn output_text(self) -> Result<Typed> {
        match self.kind() {
            Some(Type::Boolean) => Ok(Self::helper("boolout", DataType::Utf8, vec![self])),
            _ => self.cast(Type::Text),
        }
    }

    /// Gives `values` one Arrow type, as the branches of a `CASE` or a `UNION` need.
    pub fn unify(values: Vec<Typed>) -> Result<Vec<Typed>> {
        let kind = common_type(values.iter().map(Typed::kind))?;
        let declared = common_declaration(&values)?;
        let values = values.into_iter().map(|value| value.coerce(kind)).collect::<Result<Vec<_>>>()?;
        let mut types = values.iter().filter(|value| !value.is_null()).map(|value| &value.data_type);
        let shared = types.next().filter(|first| types.all(|other| other == *first)).cloned();
        let target = shared.unwrap_or_else(|| kind.data_type());
        let convert = |value: Typed| match value {
            _ if value.is_null() => Self::null(&target),
            _ if kind == Type::Text && declared == Some(Declared::Name) && value.declared != declared => {
                value.cut_to_name()
            }
            _ if value.data_type == target => value,
            _ => value.with_own_scale(),
        };
        Ok(values.into_iter().map(|value| convert(value).declared_as(declared)).collect())
    }

    pub fn cut_to_name(self) -> Typed {
        Self::compute("name", |text: &str| Ok(text[..text.floor_char_boundary(NAME_BYTES)].to_owned()), vec![self])
    }

    /// A quoted constant beside a `"char"` or a `name` is one too, and so is cut to that length.
    pub fn cut_beside(self, other: &Typed) -> Result<Typed> {
        match other.type_name() {
            Some(kind @ TypeName { kind: Type::Text, declared: Some(Declared::Char | Declared::Name) })
                if self.kind().is_none() && self.text().is_some() =>
            {
                kind.cast(self)
            }
            _ => other.refuse_cutting(&self).map(|()| self),
        }
    }

    /// If this is a `"char"` or a `name`, PostgreSQL would cut a `constant` beside it to that length.
    pub fn refuse_cutting(&self, constant: &Typed) -> Result<()> {
        match (self.declared, constant.text().map_or(0, str::len)) {
            // A plain `text` may stand for a parameter, which PostgreSQL would have given this type.
            _ if matches!(constant.declared, Some(Declared::Varchar(_))) => Ok(()),
            (Some(Declared::Char), 2..) => Err(unsupported("a \"char\" of several bytes")),
            (Some(Declared::Name), length) if length > NAME_BYTES => Err(unsupported("a name of over 63 bytes")),
            _ => Ok(()),
        }
    }

    /// Holds a `numeric` in the general way.
    pub fn with_own_scale(self) -> Typed {
        match self.data_type {
            DataType::Decimal128(..) => Self::helper("with_own_scale", DataType::LargeBinary, vec![self]),
            _ => self,
        }
    }

    /// The result of the first branch whose condition is true. No other result is evaluated.
    pub fn choose(branches: Vec<(Expr, Typed)>, otherwise: Typed) -> Result<Typed> {
        let (conditions, results): (Vec<_>, Vec<_>) = branches.into_iter().unzip();
        let mut results = Self::unify(iter::once(otherwise).chain(results).collect())?.into_iter();
        let otherwise = results.next().expect("it was put first");
        let branches: Vec<_> =
            iter::zip(conditions, results).map(|(when, then)| (when.into(), then.expr.into())).collect();
        if branches.is_empty() {
            return Ok(otherwise);
        }
        let choice = Expr::Case(Case::new(None, branches, Some(otherwise.expr.into())));
        Ok(Self::new(choice, otherwise.data_type).declared_as(otherwise.declared))
    }

    /// Itself where `condition` is true, and else `NULL`.
    pub fn only_if(self, condition: Expr) -> Result<Typed> {
        Self::choose(vec![(condition, self)], Self::unknown(None))
    }

    /// The first of `values` that is not `NULL`.
    pub fn coalesce(values: Vec<Typed>) -> Result<Typed> {
        let mut values = Self::unify(values)?;
        let last = values.pop().ok_or_else(|| SqlState::SYNTAX.error("COALESCE needs an argument"))?;
        let branches = values.into_iter().map(|value| Ok((value.copy()?.expr.is_not_null(), value)));
        Self::choose(branches.collect::<Result<_>>()?, last)
    }

    /// For an expression that PostgreSQL evaluates once, and the plan twice.
    pub fn copy(&self) -> Result<Typed> {
        if self.expr.is_volatile() { Err(unsupported("random() in this place")) } else { Ok(self.clone()) }
    }
}

/// What PostgreSQL declares of a choice among `values`. The first kind of text wins, unless a `name` follows a `varchar`.
fn common_declaration(values: &[Typed]) -> Result<Option<Declared>> {
    let known = || values.iter().filter(|value| value.kind().is_some()).map(|value| value.declared);
    if let Some(one) = values.iter().find(|value| value.declared == Some(Declared::Char)) {
        if known().any(|declared| declared != one.declared) {
            return Err(SqlState::TYPE_MISMATCH.error("types \"char\" and text cannot be matched"));
        }
        values.iter().try_for_each(|other| one.refuse_cutting(other))?;
    }
    let first = values.iter().find(|value| value.kind().is_some());
    let is_lost = |declared| match declared {
        Some(Declared::Reg(_)) => first.is_some_and(|it| it.declared.is_none() && it.kind() != Some(Type::Oid)),
        Some(Declared::Vector | Declared::Subscripted) => known().any(|other| other != declared),
        _ => false,
    };
    if known().any(is_lost) {
        return Err(unsupported("a choice between a type of the catalog's and another, without a cast,"));
    }
    Ok(match known().next().flatten() {
        first if values.iter().all(|value| value.declared == first) => first,
        Some(Declared::Varchar(_)) if known().any(|other| other == Some(Declared::Name)) => Some(Declared::Name),
        first => first.and_then(Declared::without_modifier),
    })
}

impl From<Fixed> for Typed {
    fn from(value: Fixed) -> Self {
        Self::constant(ScalarValue::Decimal128(Some(value.units), crate::types::FIXED_DIGITS, value.scale))
    }
}

impl Signatures {
    fn find_cast(&self, source: Type, target: Type) -> Option<&Signature> {
        self.named(target.short_name()).find(|it| matches!(it.form, Form::Cast(_)) && it.parameters == [source])
    }

    pub(crate) fn is_implicit(&self, source: Type, target: Type) -> bool {
        if let (Type::Array(source), Type::Array(target)) = (source, target) {
            return self.is_implicit(*source, *target);
        }
        source == target || self.find_cast(source, target).is_some_and(|it| it.form == Form::Cast(Coercion::Implicit))
    }
}

/// The values of a result's column as PostgreSQL writes them, in an array of `Utf8`.
pub fn to_text(values: &ArrayRef) -> Result<ArrayRef> {
    let kind = Type::of(values.data_type()).ok_or_else(|| unsupported(format_args!("type {}", values.data_type())))?;
    let kernel = match Signatures::admitted().find_cast(kind, Type::Text).map(|cast| &cast.implementation) {
        _ if kind == Type::Boolean => boolean_output.into_kernel().2,
        Some(Implementation::Kernel(kernel)) => kernel.clone(),
        _ => return held::unwrap(values),
    };
    kernel(std::slice::from_ref(values), values.len(), &DataType::Utf8)
}

/// The values of type `kind` that `texts` stand for. A time without a zone is taken to be in UTC.
///
/// An array must be as [`to_text`] writes it.
pub fn from_text(texts: &ArrayRef, kind: Type) -> Result<ArrayRef> {
    match Signatures::admitted().find_cast(Type::Text, kind).map(|cast| &cast.implementation) {
        Some(Implementation::Kernel(kernel)) => kernel(std::slice::from_ref(texts), texts.len(), &kind.data_type()),
        _ => Ok(held::wrap(texts.clone(), &kind.data_type())),
    }
}

/// The same for what [`to_text`] has written. A `jsonb` may have grown deeper than a cast would take.
pub fn from_own_text(texts: &ArrayRef, kind: Type) -> Result<ArrayRef> {
    if kind == Type::Jsonb { Ok(held::wrap(texts.clone(), &kind.data_type())) } else { from_text(texts, kind) }
}

/// The `jsonb` value of valid `json`, unless writing its numbers out adds more bytes than there is `room` for. Those are
/// taken from it.
pub fn jsonb_within(json: &str, room: &mut usize) -> Result<ArrayRef> {
    let text = crate::json::canonical_within(json, room).map(Some);
    let texts = <String as crate::Output>::collect([text].into_iter(), &Type::Text.data_type())?;
    Ok(held::wrap(texts, &Type::Jsonb.data_type()))
}

pub(crate) fn boolean_output(value: bool) -> Result<String> {
    Ok(String::from(if value { "t" } else { "f" }))
}
