//! Calls in a session whose time zone is not UTC, which is the only one that the table's kernels know.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;

use super::unit::Unit;
use super::zone::Zone;
use crate::ambient;
use crate::error::{Result, unsupported};
use crate::kernel::{Input, IntoKernel, Kernel};
use crate::signatures::Signature;
use crate::typed::Typed;
use crate::types::{Interval, TimestampTz, Type};

/// Whether a call with these arguments gives the same in every time zone.
pub(crate) type ZoneTest = fn(&[Typed]) -> bool;

/// The kernel that does in the session's zone what `kernel`, which is that of `signature`, does in UTC.
pub(crate) fn in_session_zone(signature: &Signature, kernel: &Kernel, arguments: &[Typed]) -> Result<Kernel> {
    use Type::{Text, TimestampTz as Moment};
    let Signature { name, parameters, result, ignores_zone, .. } = signature;
    let has_moment = *result == Moment || parameters.contains(&Moment);
    let Some(zone) = has_moment.then(ambient::zone).flatten().filter(|_| !ignores_zone(arguments)) else {
        return Ok(kernel.clone());
    };
    let zone = Zone::of_session(&zone)?;
    let may_have = |text: &Typed, words: &[&str]| {
        !text.is_null() && text.text().is_none_or(|text| words.iter().any(|it| text.to_lowercase().contains(it)))
    };
    Ok(match (*name, &parameters[..]) {
        ("timestamptz", [Text]) => (move |text: &str| TimestampTz::parse_in(text, &zone)).into_kernel().2,
        ("text", _) => (move |moment: TimestampTz| zone.write(moment)).into_kernel().2,
        ("+", [Moment, _]) => (move |moment: TimestampTz, by: Interval| zone.add(moment, by)).into_kernel().2,
        ("+", _) => (move |by: Interval, moment: TimestampTz| zone.add(moment, by)).into_kernel().2,
        ("-", _) => (move |moment: TimestampTz, by: Interval| zone.add(moment, by.negate()?)).into_kernel().2,
        ("date_trunc", _) => (move |unit: &str, it: TimestampTz| zone.truncate(Unit::parse(unit)?, it)).into_kernel().2,
        ("age", _) => {
            let age = move |end: TimestampTz, start: TimestampTz| match (zone.clock_at(end)?, zone.clock_at(start)?) {
                // PostgreSQL would take the sign from the moments, and the fields from the clocks.
                (last, first) if last.cmp(&first) != end.cmp(&start) => Err(unsupported("age within a repeated hour")),
                (last, first) => last.age(first),
            };
            age.into_kernel().2
        }
        ("extract" | "date_part", _) if may_have(&arguments[0], &["timezone"]) => {
            return Err(unsupported("outside UTC, a field of the zone, or one that is not a constant,"));
        }
        ("to_char" | "to_timestamp", _) if may_have(&arguments[1], &["tz", "of"]) => {
            return Err(unsupported("outside UTC, a template with TZ or OF, or one that is not a constant,"));
        }
        _ => on_clocks(zone, kernel.clone()),
    })
}

/// Gives `kernel` what the zone's clocks show, as if that were UTC, and takes its result in the same way.
fn on_clocks(zone: Zone, kernel: Kernel) -> Kernel {
    let (same, moment) = (zone.clone(), Type::TimestampTz.data_type());
    let (.., to_clock) = (move |it: TimestampTz| Ok(zone.clock_at(it)?.in_utc())).into_kernel();
    let (.., to_moment) = (move |it: TimestampTz| same.moment_of(it.clock())).into_kernel();
    Arc::new(move |inputs: &[Input], rows, result: &DataType| {
        let shift = |by: &Kernel, values: Input| match *values.data_type() == moment {
            true => by(std::slice::from_ref(&values), values.len(), &moment),
            false => Ok(values),
        };
        let inputs = inputs.iter().map(|it| shift(&to_clock, it.clone())).collect::<Result<Vec<_>>>()?;
        shift(&to_moment, kernel(&inputs, rows, result)?)
    })
}
