//! Guesses the fields of a binary value, with the help of others that are likely to have the same schema.

use super::Schema;
use super::field::{Field, varint};
use crate::MOST_SLOTS;
use crate::template::Template;

/// Messages within messages are followed so deep.
const DEEPEST: usize = 8;
/// Bytes that are text count as a string by themselves from this length on.
const TELLING_TEXT: usize = 5;
/// So many values are kept as witnesses, even if they have taken another branch of a union.
const FEWEST_WITNESSES: usize = 6;

/// Each field, and the literal before it.
type Fields<'a> = Vec<(&'a [u8], Field)>;

/// The schema of the first of `samples`.
///
/// Messages with many optional fields are nearly all different. As a `last_resort`, it has only the tags with which most begin.
pub(super) fn schema_of_first(samples: &[&[u8]], last_resort: bool) -> Option<Schema> {
    let first = samples[0];
    if is_text(first) {
        return None;
    }
    let header = header_of(samples);
    let mut bodies = Vec::from_iter(samples.iter().filter_map(|sample| sample.strip_prefix(header)));
    // Confluent puts a list between its header and a message, which is a zero for the first type of its file.
    let index = &[0][..usize::from(header.len() == 5 && bodies[0].starts_with(&[0]))];
    let tagged = |body| {
        let mut fields = Vec::new();
        add_tagged(<[u8]>::strip_prefix(body, index)?, DEEPEST, &mut fields).map(|()| fields)
    };
    let messages = Vec::from_iter(bodies.iter().filter_map(|body| tagged(body)));
    let (fields, index) = match 4 * messages.len() >= 3 * bodies.len() {
        true if last_resort => (common_start(tagged(bodies[0])?, &messages)?, index),
        true => (tagged(bodies[0])?, index),
        false => (untagged(&mut bodies)?, &[][..]),
    };
    let start = [header, index, fields.first()?.0].concat();
    let literals = [&start[..]].into_iter().chain(fields[1..].iter().map(|(literal, _)| *literal)).chain([&[][..]]);
    Some(Schema { template: Template::of(literals), fields: fields.iter().map(|(_, field)| *field).collect() })
}

/// What names the schema: for Confluent's registry, in Avro's own encoding of single objects, or for AWS Glue.
fn header_of<'a>(samples: &[&'a [u8]]) -> &'a [u8] {
    let size = match samples[0] {
        [0, 0, ..] => 5,
        [0xc3, 1, ..] => 10,
        [3, 0, ..] => 18,
        _ => 0,
    };
    // A topic may have several schemas.
    let is_shared = |header: &&[u8]| 4 * samples.iter().filter(|it| it.starts_with(header)).count() > samples.len();
    samples[0].get(..size).filter(is_shared).unwrap_or_default()
}

fn is_text(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte >= b' ' || byte.is_ascii_whitespace()) && str::from_utf8(bytes).is_ok()
}

/// Adds the fields of a message of Protocol Buffers. One within it is its size, and then its own fields.
fn add_tagged<'a>(mut message: &'a [u8], depth: usize, fields: &mut Fields<'a>) -> Option<()> {
    let mut least_number = 1;
    while !message.is_empty() {
        let (tag, size) = varint(message)?;
        let (literal, rest) = message.split_at(size);
        let field = match tag & 7 {
            0 => Field::Varint,
            1 => Field::Fixed8,
            2 => Field::Sized,
            5 => Field::Fixed4,
            _ => return None,
        };
        // Nearly all writers keep to this order, and few other bytes do.
        least_number = Some(tag >> 3).filter(|&number| (least_number..1 << 29).contains(&number))?;
        message = &rest[field.read(rest, 0)?.1..];
        let before = fields.len();
        fields.push((literal, Field::Varint));
        let inner = field.content(rest).map(|(content, _)| content).filter(|it| field == Field::Sized && !is_text(it));
        if inner.and_then(|inner| add_tagged(inner, depth.checked_sub(1)?, fields)).is_none() {
            fields.truncate(before);
            fields.push((literal, field));
        }
        if fields.len() > MOST_SLOTS {
            return None;
        }
    }
    Some(())
}

/// Those of the first `fields` that nearly all `messages` have too, and then the rest as one.
fn common_start<'a>(mut fields: Fields<'a>, messages: &[Fields<'_>]) -> Option<Fields<'a>> {
    let sharing = |count: usize| messages.iter().filter(|it| it.get(..count) == Some(&fields[..count])).count();
    let count =
        (1..=fields.len().min(MOST_SLOTS - 1)).take_while(|&it| 8 * sharing(it) >= 7 * messages.len()).last()?;
    fields.truncate(count);
    fields.push((&[], Field::Rest));
    Some(fields)
}

/// The fields of the first of `rests`, which have no tags. It goes through all of them in step.
fn untagged(rests: &mut Vec<&[u8]>) -> Option<Fields<'static>> {
    let mut fields = Fields::new();
    while !rests[0].is_empty() {
        let field = likeliest(rests);
        field.read(rests[0], 0).filter(|_| fields.len() < MOST_SLOTS)?;
        // This may be the branch of a union, after which only those that agree are in step.
        let branch = rests[0][0];
        let may_branch = field == Field::Zigzag && rests.iter().all(|rest| matches!(rest.first(), Some(0 | 2 | 4)));
        if may_branch && rests.iter().filter(|rest| rest[0] == branch).count() >= FEWEST_WITNESSES {
            rests.retain(|rest| rest[0] == branch);
        }
        rests.retain_mut(|rest| field.read(rest, 0).map(|(_, end)| *rest = &rest[end..]).is_some());
        fields.push((&[], field));
    }
    Some(fields)
}

/// Of the field with which the first of `rests` begins.
fn likeliest(rests: &[&[u8]]) -> Field {
    let most = |is_so: &dyn Fn(&[u8]) -> bool| 4 * rests.iter().filter(|rest| is_so(rest)).count() >= 3 * rests.len();
    let size = |rest: &[u8]| Some(Field::ZigzagSized.content(rest)?.0.len());
    let text_size = |rest: &[u8]| Field::ZigzagSized.content(rest).filter(|it| is_text(it.0)).map(|it| it.0.len());
    let is_string = text_size(rests[0]).is_some_and(|own| {
        let total: usize = rests.iter().filter_map(|rest| text_size(rest)).sum();
        own >= TELLING_TEXT || total > rests.len() && most(&|rest| text_size(rest).is_some())
    });
    // Such as a UUID, or a hash.
    let is_id = size(rests[0]).is_some_and(|own| own >= 16 && own % 4 == 0 && most(&|rest| size(rest) == Some(own)));
    if is_string || is_id && rests.len() >= FEWEST_WITNESSES {
        Field::ZigzagSized
    } else if is_floating(rests, 4, 0x3b..=0x48) {
        Field::Fixed4
    } else if is_floating(rests, 8, 0x3e..=0x42) {
        Field::Fixed8
    } else {
        Field::Zigzag
    }
}

/// Whether `rests` begin with floating-point numbers of `size` bytes, the last of which has the `usual` exponents.
fn is_floating(rests: &[&[u8]], size: usize, usual: std::ops::RangeInclusive<u8>) -> bool {
    let numbers = || rests.iter().filter_map(|rest| rest.get(..size));
    let is_usual = |number: &[u8]| usual.contains(&(number[size - 1] & 0x7f));
    let is_own_likely = rests[0].get(..size).is_some_and(|own| is_usual(own) || own.iter().all(|&byte| byte == 0));
    // If they all hold equally many varints, those keep the values in step just as well.
    let varints = |number: &[u8]| number.iter().filter(|&&byte| byte < 0x80).count();
    is_own_likely
        && 2 * numbers().filter(|number| is_usual(number)).count() > rests.len()
        && numbers().map(varints).min() != numbers().map(varints).max()
}
