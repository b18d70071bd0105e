//! The aggregates that keep a small state.

use std::cmp::Ordering;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::fold::Fold;
use crate::error::Result;
use crate::float::{self, Float};
use crate::integer::fits;
use crate::kernel::{Argument, Output};
use crate::numeric::Numeric;
use crate::numeric::fixed::{self, Fixed};
use crate::order::float_key;
use crate::types::Interval;

/// A statistic is the population's variance, unless these flags say otherwise.
pub(super) const SAMPLE: u8 = 1;
pub(super) const ROOT: u8 = 2;
pub(super) const MEAN: u8 = 4;

/// A kernel's argument that borrows nothing.
pub(super) trait Owned: for<'a> Argument<Value<'a> = Self> + Clone + Default + Send + Sync {}

impl<T: for<'a> Argument<Value<'a> = T> + Clone + Default + Send + Sync> Owned for T {}

/// The sum of integers, or of `numeric`s with a fixed scale.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Sum<T> {
    units: i128,
    count: i64,
    scale: i8,
    input: PhantomData<T>,
}

impl<T: Owned + Into<Fixed>> Fold for Sum<T> {
    type Input = T;
    type Output = Fixed;

    fn of(value: T) -> Self {
        let Fixed { units, scale } = value.into();
        Self { units, count: 1, scale, input: PhantomData }
    }

    #[inline]
    fn merge(&mut self, later: Self) -> Result<()> {
        self.units = self.units.checked_add(later.units).ok_or_else(fixed::overflow)?;
        self.count += later.count;
        self.scale = self.scale.max(later.scale);
        Ok(())
    }

    fn finish(&self) -> Result<Option<Fixed>> {
        (self.count > 0).then(|| Fixed::new(Some(self.units), self.scale)).transpose()
    }
}

macro_rules! from_sum {
    ($(#[$doc:meta])* $name:ident -> $output:ty, $finish:expr) => {
        $(#[$doc])*
        #[derive(Clone, Default, Serialize, Deserialize)]
        #[serde(bound = "")]
        pub(super) struct $name<T>(Sum<T>);

        impl<T: Owned + Into<Fixed>> Fold for $name<T> {
            type Input = T;
            type Output = $output;

            fn of(value: T) -> Self {
                Self(Sum::of(value))
            }

            fn merge(&mut self, later: Self) -> Result<()> {
                self.0.merge(later.0)
            }

            fn finish(&self) -> Result<Option<$output>> {
                (self.0.count > 0).then_some(&self.0).map($finish).transpose()
            }
        }
    };
}

from_sum!(
    /// The sum of `smallint`s or `integer`s, which is a `bigint`.
    SmallSum -> i64, |sum| fits(sum.units.try_into().ok())
);
from_sum!(Average -> Numeric, |sum| Numeric::new(sum.units, sum.scale as u32).divide(&sum.count.into()));

/// A value that is added up and compared in its own type.
pub(super) trait Quantity: Owned + Output + Serialize + DeserializeOwned {
    fn plus(&self, other: &Self) -> Result<Self>;
    fn divided(&self, count: i64) -> Result<Self>;
    fn order(&self, other: &Self) -> Ordering;
}

macro_rules! quantity {
    ($kind:ty, $plus:expr, $divided:expr, $key:expr) => {
        impl Quantity for $kind {
            fn plus(&self, other: &Self) -> Result<Self> {
                $plus(self, other)
            }

            fn divided(&self, count: i64) -> Result<Self> {
                $divided(self, count)
            }

            fn order(&self, other: &Self) -> Ordering {
                $key(self).cmp(&$key(other))
            }
        }
    };
}

quantity!(Numeric, |a, b| Ok(a + b), |a: &Self, count: i64| a.divide(&count.into()), |a| a);
quantity!(f32, |a: &_, b: &_| float::add(*a, *b), |a, count| Ok(a / count as f32), |a: &f32| float_key((*a).into()));
quantity!(f64, |a: &_, b: &_| float::add(*a, *b), |a, count| Ok(a / count as f64), |a: &_| float_key(*a));
quantity!(Interval, |a: &Self, b: &Self| a.add(*b), |a: &Self, count| a.divide(count as f64), |a: &Self| a.span());

/// The sum, or the average.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Total<T, const AVERAGE: bool> {
    total: T,
    count: i64,
}

impl<T: Quantity, const AVERAGE: bool> Fold for Total<T, AVERAGE> {
    type Input = T;
    type Output = T;

    fn of(total: T) -> Self {
        Self { total, count: 1 }
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        // Adding a zero would change a float's -0.
        match (self.count, later.count) {
            (_, 0) => {}
            (0, _) => *self = later,
            _ => *self = Self { total: self.total.plus(&later.total)?, count: self.count + later.count },
        }
        Ok(())
    }

    fn finish(&self) -> Result<Option<T>> {
        (self.count > 0)
            .then(|| if AVERAGE { self.total.divided(self.count) } else { Ok(self.total.clone()) })
            .transpose()
    }
}

/// The least value for a `SIGN` of -1, the greatest for 1, and the first for 0.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Extreme<T, const SIGN: i8>(Option<T>);

impl<T: Quantity, const SIGN: i8> Fold for Extreme<T, SIGN> {
    type Input = T;
    type Output = T;

    fn of(value: T) -> Self {
        Self(Some(value))
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        let wins = |new: &T| self.0.as_ref().is_none_or(|old| SIGN != 0 && old.order(new) as i8 != SIGN);
        if later.0.as_ref().is_some_and(wins) {
            *self = later;
        }
        Ok(())
    }

    fn finish(&self) -> Result<Option<T>> {
        Ok(self.0.clone())
    }
}

/// Whether all values are true, or else whether any is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Every<const ALL: bool>(Option<bool>);

impl<const ALL: bool> Fold for Every<ALL> {
    type Input = bool;
    type Output = bool;

    fn of(value: bool) -> Self {
        Self(Some(value))
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        if self.0 != Some(!ALL) {
            self.0 = later.0.or(self.0);
        }
        Ok(())
    }

    fn finish(&self) -> Result<Option<bool>> {
        Ok(self.0)
    }
}

/// The variance or standard deviation of exact numbers.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Moments<T, const STATISTIC: u8> {
    count: i64,
    sum: Numeric,
    squares: Numeric,
    input: PhantomData<T>,
}

impl<T: Owned + Into<Numeric>, const STATISTIC: u8> Fold for Moments<T, STATISTIC> {
    type Input = T;
    type Output = Numeric;

    fn of(value: T) -> Self {
        let sum = value.into();
        Self { count: 1, squares: &sum * &sum, sum, input: PhantomData }
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        self.count += later.count;
        (self.sum, self.squares) = (&self.sum + &later.sum, &self.squares + &later.squares);
        Ok(())
    }

    fn finish(&self) -> Result<Option<Numeric>> {
        let (count, freedom) = (Numeric::from(self.count), self.count - i64::from(STATISTIC & SAMPLE));
        let spread = &(&count * &self.squares) - &(&self.sum * &self.sum);
        if freedom <= 0 || spread.is_zero() {
            return Ok((freedom > 0).then(Numeric::default));
        }
        let variance = spread.divide(&(&count * &freedom.into()))?;
        Ok(Some(if STATISTIC & ROOT == 0 { variance } else { variance.square_root_to(variance.scale()) }))
    }
}

/// The same for floats, and their mean, by Youngs and Cramer's method as in PostgreSQL.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct FloatMoments<T, const STATISTIC: u8> {
    count: f64,
    sum: f64,
    /// The squared distances from the mean, added up.
    spread: f64,
    input: PhantomData<T>,
}

impl<T: Owned + Float, const STATISTIC: u8> Fold for FloatMoments<T, STATISTIC> {
    type Input = T;
    type Output = f64;

    fn of(value: T) -> Self {
        let sum = 0.0 + value.into();
        Self { count: 1.0, sum, spread: if sum.is_finite() { 0.0 } else { f64::NAN }, input: PhantomData }
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        let (count, sum) = (self.count + later.count, float::add(self.sum, later.sum)?);
        let between = if self.count == 0.0 || later.count == 0.0 {
            0.0
        } else if later.count == 1.0 {
            (later.sum * count - sum).powi(2) / (count * self.count)
        } else {
            self.count * later.count * (self.sum / self.count - later.sum / later.count).powi(2) / count
        };
        self.spread = float::checked(self.spread + later.spread + between, false, true)?;
        (self.count, self.sum) = (count, sum);
        Ok(())
    }

    fn finish(&self) -> Result<Option<f64>> {
        let freedom = self.count - f64::from(STATISTIC & SAMPLE);
        let value = if STATISTIC == MEAN { self.sum } else { self.spread } / freedom;
        Ok((freedom > 0.0).then(|| if STATISTIC & ROOT == 0 { value } else { value.sqrt() }))
    }
}
