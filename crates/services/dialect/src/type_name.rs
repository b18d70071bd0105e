//! Types as queries and clients name them, and the casts to those.
//!
//! Many of PostgreSQL's types are held as another, and told from it by what is [`Declared`]: a `name` as `text`, a
//! `regclass` as `oid`. An array has the declaration of its elements.

use sqlparser::ast::{ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};

use crate::ambient;
use crate::array::Items;
use crate::binder::{name_in, refuse_if};
use crate::error::{Result, unsupported};
use crate::numeric::fixed;
use crate::typed::Typed;
use crate::types::{Declared, FIXED_DIGITS, Type};

/// A type, with all that PostgreSQL declares of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "their types explain them")]
pub struct TypeName {
    pub kind: Type,
    pub declared: Option<Declared>,
}

/// The types that are the number of something in the catalog, and are written as its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are PostgreSQL's")]
pub enum Reg {
    Class,
    Type,
    Proc,
    Namespace,
    Role,
}

const HELD_AS_ANOTHER: [(&str, Type, Declared); 17] = [
    ("varchar", Type::Text, Declared::Varchar(None)),
    ("name", Type::Text, Declared::Name),
    ("char", Type::Text, Declared::Char),
    ("regclass", Type::Oid, Declared::Reg(Reg::Class)),
    ("regtype", Type::Oid, Declared::Reg(Reg::Type)),
    ("regproc", Type::Oid, Declared::Reg(Reg::Proc)),
    ("regnamespace", Type::Oid, Declared::Reg(Reg::Namespace)),
    ("regrole", Type::Oid, Declared::Reg(Reg::Role)),
    ("int2vector", Type::Array(&Type::SmallInt), Declared::Vector),
    ("oidvector", Type::Array(&Type::Oid), Declared::Vector),
    ("xid", Type::Oid, Declared::Opaque("xid")),
    ("aclitem", Type::Text, Declared::Opaque("aclitem")),
    ("anyarray", Type::Text, Declared::Opaque("anyarray")),
    ("inet", Type::Text, Declared::Opaque("inet")),
    ("pg_lsn", Type::Text, Declared::Opaque("pg_lsn")),
    ("pg_node_tree", Type::Text, Declared::Opaque("pg_node_tree")),
    ("void", Type::Text, Declared::Opaque("void")),
];

impl From<Type> for TypeName {
    fn from(kind: Type) -> Self {
        Self { kind, declared: None }
    }
}

impl TypeName {
    /// By its name in PostgreSQL's catalog, such as `int8`, `regclass` or `_name`.
    pub fn named(name: &str) -> Option<Self> {
        if let Some(element) = name.strip_prefix('_') {
            return Self::named(element)?.array().ok();
        }
        let held = HELD_AS_ANOTHER.iter().find(|(known, ..)| *known == name);
        held.map(|&(_, kind, declared)| Self { kind, declared: Some(declared) }).or(Type::named(name).map(Self::from))
    }

    /// Its name in PostgreSQL's catalog.
    pub fn name(self) -> String {
        let declared = self.declared.and_then(Declared::without_modifier);
        match (HELD_AS_ANOTHER.iter().find(|it| (it.1, Some(it.2)) == (self.kind, declared)), self.kind) {
            (Some((name, ..)), _) => name.to_string(),
            (None, Type::Array(element)) => format!("_{}", Self { kind: *element, declared }.name()),
            (None, kind) => kind.short_name().into(),
        }
    }

    pub(crate) fn array(self) -> Result<Self> {
        Ok(Self { kind: self.kind.array()?, ..self })
    }

    /// That of its elements, if it is an array.
    pub fn element(self) -> Option<Self> {
        match (self.kind, self.declared) {
            (_, Some(Declared::Subscripted)) => None,
            (Type::Array(kind), declared) => {
                Some(Self { kind: *kind, declared: declared.filter(|it| *it != Declared::Vector) })
            }
            _ => None,
        }
    }

    /// The type that a statement names so.
    pub fn of(name: &DataType) -> Result<Self> {
        use DataType as Written;
        use TimezoneInfo::{Tz, WithTimeZone, WithoutTimeZone};
        let refused = || unsupported(format_args!("type {name}"));
        let declared = |kind, declared| Ok(Self { kind, declared: Some(declared) });
        let kind = match name {
            Written::Bool | Written::Boolean => Type::Boolean,
            Written::SmallInt(None) | Written::Int2(None) => Type::SmallInt,
            Written::Int(None) | Written::Integer(None) | Written::Int4(None) => Type::Integer,
            Written::BigInt(None) | Written::Int8(None) => Type::BigInt,
            Written::Numeric(digits) | Written::Decimal(digits) | Written::Dec(digits) => {
                let (precision, scale) = match *digits {
                    ExactNumberInfo::None => return Ok(Type::Numeric.into()),
                    ExactNumberInfo::Precision(precision @ 1..=1000) => (precision, 0),
                    ExactNumberInfo::PrecisionAndScale(precision @ 1..=1000, scale @ -1000..=1000) => {
                        (precision, scale)
                    }
                    _ => return Err(refused()),
                };
                return declared(Type::Numeric, Declared::Numeric(precision as i32, scale as i32));
            }
            Written::Real | Written::Float4 | Written::Float(ExactNumberInfo::Precision(1..=24)) => Type::Real,
            Written::DoublePrecision | Written::Float8 => Type::Double,
            Written::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => Type::Double,
            Written::Text => Type::Text,
            Written::Varchar(length) | Written::CharacterVarying(length) => {
                let length = match *length {
                    None => None,
                    Some(CharacterLength::IntegerLength { length: it @ 1..=10_485_760, unit: None }) => Some(it as i32),
                    _ => return Err(refused()),
                };
                return declared(Type::Text, Declared::Varchar(length));
            }
            Written::Bytea => Type::Bytes,
            Written::Date => Type::Date,
            Written::Time(None | Some(6), TimezoneInfo::None | WithoutTimeZone) => Type::Time,
            Written::Timestamp(None | Some(6), TimezoneInfo::None | WithoutTimeZone) => Type::Timestamp,
            Written::Timestamp(None | Some(6), WithTimeZone | Tz) => Type::TimestampTz,
            Written::Interval { fields: None, precision: None } => Type::Interval,
            Written::JSON => Type::Json,
            Written::JSONB => Type::Jsonb,
            Written::Regclass => return declared(Type::Oid, Declared::Reg(Reg::Class)),
            Written::Array(ArrayElemTypeDef::SquareBracket(element, _)) => return Self::of(element)?.array(),
            Written::Custom(name, modifiers) if modifiers.is_empty() => {
                return Self::named(&name_in("pg_catalog", name)?).ok_or_else(refused);
            }
            _ => return Err(refused()),
        };
        let has_places = matches!(name, Written::Time(Some(_), _) | Written::Timestamp(Some(_), _));
        Ok(Self { kind, declared: has_places.then_some(Declared::Unit("microsecond")) })
    }

    /// Converts `value` as a cast does.
    pub(crate) fn cast(self, value: Typed) -> Result<Typed> {
        if value.type_name() == Some(self) && !matches!(self.kind, Type::Numeric) {
            return Ok(value);
        } else if value.is_null() && value.kind().is_none() && !matches!(self.declared, Some(Declared::Reg(_))) {
            // A parameter that is cast to a `regclass` goes on to become text, so that it can be a name.
            return Ok(value.cast(self.kind)?.declared_as(self.declared));
        }
        // PostgreSQL would give its byte's number, or has no such cast.
        let is_char = value.declared == Some(Declared::Char) && value.kind() == Some(Type::Text);
        refuse_if(is_char && self.kind != Type::Text, "a cast of a \"char\" to anything but text")?;
        Ok(self.convert(value)?.declared_as(self.declared))
    }

    fn convert(self, value: Typed) -> Result<Typed> {
        let is_text = matches!(value.kind(), None | Some(Type::Text));
        Ok(match (self.element(), self.declared) {
            (_, Some(Declared::Vector)) if is_text => {
                let read = |text: &str| Ok(Items::of_vector(text).to_string());
                let texts = Typed::on_text("vector", read, vec![value.cast(Type::Text)?], Type::Array(&Type::Text));
                texts.cast(self.kind)?
            }
            (_, Some(Declared::Vector)) => return Err(unsupported("this cast to a vector")),
            (Some(element), Some(_)) if is_text || value.element().is_some() => {
                let array = if is_text { value.cast(Type::Array(&Type::Text))? } else { value };
                array.map_elements(|it| element.cast(it))?
            }
            (Some(_), _) | (_, None | Some(Declared::Unit(_) | Declared::Varchar(None))) => value.cast(self.kind)?,
            (_, Some(Declared::Varchar(Some(length)))) => {
                Typed::helper("varchar", Type::Text.data_type(), vec![value.cast(Type::Text)?, Typed::constant(length)])
            }
            (_, Some(Declared::Name)) => value.cast(Type::Text)?.cut_to_name(),
            (_, Some(Declared::Char)) if is_text => {
                let first = |text: &str| match text.bytes().next() {
                    Some(b'\\' | 128..) if text.len() > 1 => Err(unsupported("a \"char\" that is not ASCII")),
                    _ => Ok(text.chars().take(1).collect::<String>()),
                };
                Typed::compute("char", first, vec![value.cast(Type::Text)?])
            }
            (_, Some(Declared::Reg(kind))) if is_text => {
                let catalog = ambient::catalog()?;
                let number = move |name: &str, _: &str| name.parse().or_else(|_| catalog.number_of(kind, name));
                Typed::compute("number_of", number, vec![value.cast(Type::Text)?, Typed::constant(self.name())])
            }
            (_, Some(Declared::Reg(_))) if !matches!(value.declared, Some(Declared::Reg(_))) => {
                value.cast(Type::Oid)?
            }
            (_, Some(Declared::Numeric(precision, scale))) => {
                let arguments = vec![value.cast(Type::Numeric)?, Typed::constant(precision), Typed::constant(scale)];
                let is_fixed = precision <= FIXED_DIGITS.into() && (0..=precision).contains(&scale);
                let result = if is_fixed { fixed::data_type(scale as i8) } else { Type::Numeric.data_type() };
                Typed::helper("constrain", result, arguments)
            }
            _ => return Err(unsupported(format_args!("this cast to {}", self.name()))),
        })
    }
}

impl Typed {
    /// `None` while its type is open.
    pub fn type_name(&self) -> Option<TypeName> {
        Some(TypeName { kind: self.kind()?, declared: self.declared })
    }

    /// The type of its elements, if it is an array.
    pub fn element(&self) -> Option<TypeName> {
        self.type_name()?.element()
    }

    /// The name that it is written as, if it is a `regclass` or the like.
    pub fn registered_name(&self) -> Result<Option<Typed>> {
        let Some(own @ TypeName { kind: Type::Oid, declared: Some(Declared::Reg(kind)) }) = self.type_name() else {
            return Ok(None);
        };
        let catalog = ambient::catalog()?;
        let name = move |oid: u32, _: &str| Ok(if oid == 0 { "-".into() } else { catalog.name_of(kind, oid) });
        Ok(Some(Typed::compute("name_of", name, vec![self.clone(), Typed::constant(own.name())])))
    }
}
