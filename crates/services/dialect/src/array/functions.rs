//! The functions and operators of arrays. Most take elements of any type, so they are not in the table of signatures.

use super::Items;
use crate::error::{Result, SqlState, unsupported};
use crate::resolve::common_type;
use crate::signatures::{Form, Signatures};
use crate::type_name::TypeName;
use crate::typed::Typed;
use crate::types::{Declared, Type};

const TEXTS: Type = Type::Array(&Type::Text);

pub(crate) fn register(table: &mut Signatures) {
    const SEPARATORS: &[&str] = &[",", "b", "", ", ", "ab"];
    let split = |text: &str, separator: Option<&str>, null: Option<&str>| {
        let parts: Vec<&str> = match separator {
            _ if text.is_empty() => Vec::new(),
            None => text.split_inclusive(|_| true).collect(),
            Some("") => vec![text],
            Some(separator) => text.split(separator).collect(),
        };
        Ok(parts.into_iter().map(|part| (Some(part) != null).then_some(part)).collect::<Items>().to_string())
    };
    let plain = move |text: &str, separator: Option<&str>| split(text, separator, None);
    table.on_text("string_to_array", Form::Function, &[Type::Text; 2], TEXTS, plain).samples(1, SEPARATORS);
    table.on_text("string_to_array", Form::Function, &[Type::Text; 3], TEXTS, split).samples(1, SEPARATORS);
}

/// `None` if `name` is not one of these functions.
pub(crate) fn function(name: &str, arguments: &[Typed]) -> Result<Option<Typed>> {
    macro_rules! bound {
        ($name:literal, $array:expr, $dimension:expr, $of:expr) => {{
            $array.element_or_fail()?;
            let bound = |array: &str, dimension: i32| {
                Ok(Some(Items::parse(array)?).filter(|it| dimension == 1 && !it.values.is_empty()).map($of))
            };
            Typed::on_text($name, bound, vec![$array.clone(), $dimension.clone().coerce(Type::Integer)?], Type::Integer)
        }};
    }
    Ok(Some(match (name, arguments) {
        ("array_length", [array, at]) => bound!("array_length", array, at, |it| it.values.len() as i32),
        ("array_lower", [array, at]) => bound!("array_lower", array, at, |it| it.first),
        ("array_upper", [array, at]) => bound!("array_upper", array, at, |it| it.last()),
        ("array_ndims", [array]) => bound!("array_ndims", array, Typed::constant(1), |_| 1),
        ("cardinality", [array]) => {
            array.element_or_fail()?;
            let count = |array: &str| Ok(Items::parse(array)?.values.len() as i32);
            Typed::on_text("cardinality", count, vec![array.clone()], Type::Integer)
        }
        ("array_to_string", [array, separator, null @ ..]) if null.len() <= 1 => {
            let join = |array: &str, separator: &str, null: Option<&str>| {
                let array = Items::parse(array)?;
                crate::text::join(array.values.iter().filter_map(|it| it.as_deref().or(null)), separator)
            };
            let null = null.first().cloned().unwrap_or(Typed::unknown(None)).coerce(Type::Text)?;
            let texts = array.clone().map_elements(Typed::output_text)?;
            Typed::on_text(
                "array_to_string",
                join,
                vec![texts, separator.clone().coerce(Type::Text)?, null],
                Type::Text,
            )
        }
        ("array_position", [array, value]) => {
            let find = |array: &str, value: Option<&str>| {
                let array = Items::parse(array)?;
                Ok(array.values.iter().position(|it| it.as_deref() == value).map(|at| array.first + at as i32))
            };
            Typed::on_text("array_position", find, comparable(with_element(array, value)?)?, Type::Integer)
        }
        ("array_remove", [array, value]) => {
            let remove = |array: &str, value: Option<&str>| {
                let mut array = Items::parse(array)?;
                array.values.retain(|it| it.as_deref() != value);
                Ok(array.to_string())
            };
            let arguments = comparable(with_element(array, value)?)?;
            let TypeName { kind, declared } = own_type(&arguments[0])?;
            Typed::on_text("array_remove", remove, arguments, kind).declared_as(declared)
        }
        ("array_append", [array, value]) => add_element(array, value, false)?,
        ("array_prepend", [value, array]) => add_element(array, value, true)?,
        ("array_cat", [left, right]) if left.element().or(right.element()).is_some() => concatenate(left, right)?,
        _ => return Ok(None),
    }))
}

/// `None` if neither side is an array.
pub(crate) fn operator(name: &str, left: &Typed, right: &Typed) -> Result<Option<Typed>> {
    let is_single = |it: &Typed| it.kind().is_some() && it.element().is_none();
    let is_json = matches!(left.kind(), Some(Type::Json | Type::Jsonb));
    if left.element().or(right.element()).is_none() || name != "||" && is_json {
        return Ok(None);
    }
    Ok(Some(match name {
        "||" if is_single(right) => add_element(left, right, false)?,
        "||" if is_single(left) => add_element(right, left, true)?,
        "||" => concatenate(left, right)?,
        _ => {
            let kind = left.kind().or(right.kind()).expect("one is an array");
            if [left, right].iter().any(|it| it.kind().is_some_and(|own| own != kind)) {
                return Err(SqlState::UNKNOWN_FUNCTION.error(format!("operator {name} needs two arrays of one type")));
            }
            let model = if left.kind().is_some() { left } else { right }.type_name().expect("it is an array");
            let [left, right] =
                [left, right].map(|it| if it.kind().is_none() { model.cast(it.clone()) } else { Ok(it.clone()) });
            let (left, right) = (left?, right?);
            match (name, crate::order::comparison(name)) {
                (_, Some(comparison)) => left.compare_alike(comparison, right)?,
                ("@>", _) => contains(left, right, true)?,
                ("<@", _) => contains(right, left, true)?,
                ("&&", _) => contains(left, right, false)?,
                _ => return Err(SqlState::UNKNOWN_FUNCTION.error(format!("arrays have no operator {name}"))),
            }
        }
    }))
}

/// Whether `whole` has `all` of the elements of `part`, or else any.
fn contains(whole: Typed, part: Typed, all: bool) -> Result<Typed> {
    let contains = |whole: &str, part: &str, all: bool| {
        let (whole, part) = (Items::parse(whole)?.values, Items::parse(part)?.values);
        let has = |value: &Option<String>| value.is_some() && whole.contains(value);
        Ok(if all { part.iter().all(has) } else { part.iter().any(has) })
    };
    Ok(Typed::on_text("contains", contains, comparable(vec![whole, part, Typed::constant(all)])?, Type::Boolean))
}

/// The kernels compare the texts of the first argument's elements, so equal values must have equal texts.
fn comparable(arguments: Vec<Typed>) -> Result<Vec<Typed>> {
    match arguments[0].element_or_fail()?.kind {
        kind @ (Type::Numeric | Type::Real | Type::Double | Type::Interval | Type::Json | Type::Jsonb) => {
            Err(unsupported(format_args!("looking for an element in an array of {kind} (use = ANY)")))
        }
        _ => Ok(arguments),
    }
}

fn own_type(array: &Typed) -> Result<TypeName> {
    let element = array.element_or_fail()?;
    TypeName { declared: element.declared.and_then(Declared::without_modifier), ..element }.array()
}

/// The array and the text of the value, after they have been given one type.
fn with_element(array: &Typed, value: &Typed) -> Result<Vec<Typed>> {
    let element = array.element_or_fail()?;
    let kind = common_type([Some(element.kind), value.kind()].into_iter())?;
    let is_cut =
        matches!(element.declared, Some(Declared::Name | Declared::Char)) && value.declared != element.declared;
    let value = if is_cut { element.cast(value.clone())? } else { value.clone().coerce(kind)? };
    Ok(vec![array.clone().coerce(kind.array()?)?, value.stored()])
}

fn add_element(array: &Typed, value: &Typed, in_front: bool) -> Result<Typed> {
    let add = |array: Option<&str>, value: Option<&str>, in_front: bool| {
        let mut array = Items::parse(array.unwrap_or("{}"))?;
        array.values.insert(if in_front { 0 } else { array.values.len() }, value.map(String::from));
        Ok(array.to_string())
    };
    let mut arguments = with_element(array, value)?;
    let TypeName { kind, declared } = own_type(&arguments[0])?;
    arguments.push(Typed::constant(in_front));
    Ok(Typed::on_text("add_element", add, arguments, kind).declared_as(declared))
}

fn concatenate(left: &Typed, right: &Typed) -> Result<Typed> {
    let join = |left: Option<&str>, right: Option<&str>| {
        let (Some(mut left), Some(right)) = (left.filter(|it| *it != "{}").map(Items::parse).transpose()?, right)
        else {
            return Ok(left.filter(|it| *it != "{}").or(right).or(left).map(String::from));
        };
        left.values.extend(Items::parse(right)?.values);
        Ok(Some(left.to_string()))
    };
    let arguments = Typed::unify(vec![left.clone(), right.clone()])?;
    let TypeName { kind, declared } = own_type(&arguments[0])?;
    Ok(Typed::on_text("array_cat", join, arguments, kind).declared_as(declared))
}
