//! Reads what consumers tell each other through their group: subscriptions and assignments.
//!
//! The bytes are a client's, and other kinds of groups have other formats. So nothing is allocated by a claimed count, and
//! what does not fit gives `None`.

use std::collections::BTreeSet;

use bytes::Buf;

/// The kind of group whose members have these formats.
pub(crate) const CONSUMER: &str = "consumer";

/// Topics, each with the numbers of some of its partitions.
pub(crate) type Partitions<'a> = Vec<(&'a str, Vec<i32>)>;

/// What a consumer asks for when it joins.
pub(crate) struct Subscription<'a> {
    pub topics: BTreeSet<&'a str>,
}

pub(crate) fn subscription(mut bytes: &[u8]) -> Option<Subscription<'_>> {
    let _version = bytes.try_get_i16().ok()?;
    Some(Subscription { topics: BTreeSet::from_iter(list(&mut bytes, name)?) })
}

pub(crate) fn assignment(mut bytes: &[u8]) -> Option<Partitions<'_>> {
    let _version = bytes.try_get_i16().ok()?;
    partitions(&mut bytes)
}

fn partitions<'a>(bytes: &mut &'a [u8]) -> Option<Partitions<'a>> {
    let mut topics = list(bytes, |bytes| Some((name(bytes)?, list(bytes, |bytes| bytes.try_get_i32().ok())?)))?;
    topics.retain(|(_, numbers)| !numbers.is_empty());
    Some(topics)
}

fn list<'a, T>(bytes: &mut &'a [u8], item: impl Fn(&mut &'a [u8]) -> Option<T>) -> Option<Vec<T>> {
    (0..bytes.try_get_i32().ok()?).map(|_| item(bytes)).collect()
}

fn name<'a>(bytes: &mut &'a [u8]) -> Option<&'a str> {
    let length = bytes.try_get_u16().ok()?;
    str::from_utf8(bytes.split_off(..usize::from(length))?).ok()
}
