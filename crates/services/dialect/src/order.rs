//! Equality and order.
//!
//! DataFusion compares, sorts, groups and joins by a value's bits. That is wrong for `1.0` and `1.00`, `0` and `-0`, and
//! `1 day` and `24 hours`. So it is only ever given *keys*, whose bits compare as the values should.

use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::{Expr, Operator, binary_expr};

use crate::error::{Result, SqlState};
use crate::numeric::Numeric;
use crate::numeric::fixed::{self, Fixed};
use crate::signatures::{Form, Implementation, Signatures};
use crate::typed::Typed;
use crate::types::Type;

const COMPARISONS: [(&str, Operator); 6] = {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    [("=", Eq), ("<>", NotEq), ("<", Lt), ("<=", LtEq), (">", Gt), (">=", GtEq)]
};

pub(crate) fn comparison(name: &str) -> Option<Operator> {
    COMPARISONS.into_iter().find(|(known, _)| *known == name).map(|(_, operator)| operator)
}

pub(crate) fn register(table: &mut Signatures) {
    let others = [[Type::Real, Type::Double], [Type::Double, Type::Real], [Type::Jsonb; 2]];
    for (name, operator) in COMPARISONS {
        for sides in Type::ALL.map(|kind| [kind; 2]).into_iter().chain(others) {
            table.add(name, Form::Operator, sides.into(), Type::Boolean, Implementation::Comparison(operator));
        }
    }
}

impl Typed {
    /// What stands for it in sorts, groups and joins.
    pub fn key(self) -> Typed {
        match self.data_type {
            DataType::Float32 | DataType::Float64 => Self::helper("key", DataType::Int64, vec![self]),
            DataType::LargeBinary => self.numeric_key(),
            DataType::Interval(_) => Self::helper("key", fixed::data_type(0), vec![self]),
            DataType::Struct(_) => match self.kind() {
                Some(Type::Array(element)) => self.array_key(*element),
                Some(Type::Jsonb) => Self::helper("key", DataType::Binary, vec![self]),
                _ => {
                    let error =
                        SqlState::UNKNOWN_FUNCTION.error("type json has no equality and no order; cast it to jsonb");
                    Self::new(crate::call::failure(error, DataType::Binary), DataType::Binary)
                }
            },
            _ => self,
        }
    }

    fn numeric_key(self) -> Typed {
        Self::helper("key", DataType::Binary, vec![self])
    }

    /// Compares two values of one type, or two floats.
    pub fn compare_alike(self, operator: Operator, other: Typed) -> Result<Typed> {
        let [left, right] = match (self.stand_in_for(&other), other.stand_in_for(&self)) {
            (Some([left, right]), _) | (_, Some([right, left])) => [left, right],
            _ if self.data_type != other.data_type && self.kind() == Some(Type::Numeric) => {
                [self.numeric_key().expr, other.numeric_key().expr]
            }
            _ => [self.key().expr, other.key().expr],
        };
        Ok(Self::boolean(binary_expr(left, operator, right)))
    }

    /// Restates a `numeric` constant in the type of the column that it meets, so that a scan can skip by it.
    fn stand_in_for(&self, constant: &Typed) -> Option<[Expr; 2]> {
        let (DataType::Decimal128(_, scale), value) = (&self.data_type, constant.value::<Numeric>()?) else {
            return None;
        };
        let value = Fixed::exactly(&value, *scale as u32)?;
        match (&self.expr, i64::try_from(value.units)) {
            (Expr::ScalarFunction(cast), Ok(integer)) if cast.name() == fixed::FROM_BIGINT => {
                Some([cast.args[0].clone(), Self::constant(integer).expr])
            }
            _ => Some([self.expr.clone(), Self::from(value).expr]),
        }
    }
}

/// NaN equals itself and is above all else. The key is an integer, so that nothing can compare it as a float.
pub(crate) fn float_key(value: f64) -> i64 {
    match value.abs().to_bits() as i64 {
        _ if value.is_nan() => i64::MAX,
        magnitude if value < 0.0 => -magnitude,
        magnitude => magnitude,
    }
}

/// Appends `part` to a key, so that a part sorts before all that begin with it, whatever follows.
pub(crate) fn push_ordered(key: &mut Vec<u8>, part: &[u8]) {
    for &byte in part {
        key.push(byte);
        key.extend((byte == 0).then_some(1));
    }
    key.extend([0, 0]);
}
