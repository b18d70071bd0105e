//! What must hold of any records. The fuzz targets check the same.

use std::collections::BTreeMap;
use std::fmt::Debug;

use bytes::Bytes;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer};
use weir_columns::json::{self, Layouts, Objects};
use weir_columns::{Block, Malformed, Parts, Printer, Splitter};

#[derive(Clone, Debug)]
pub struct Sent {
    pub timestamp: i64,
    pub key: Option<Vec<u8>>,
    pub value: Option<Vec<u8>>,
    pub headers: Option<Vec<u8>>,
}

impl Sent {
    pub fn of(key: Option<&[u8]>, value: &[u8]) -> Sent {
        Sent { timestamp: 0, key: key.map(Vec::from), value: Some(value.into()), headers: None }
    }

    pub fn parts(&self) -> Parts<'_> {
        Parts { key: self.key.as_deref(), value: self.value.as_deref(), headers: self.headers.as_deref() }
    }
}

pub fn pack(splitter: &mut Splitter, records: &[Sent]) -> Bytes {
    let mut bytes = Vec::new();
    records.iter().for_each(|record| splitter.push(record.timestamp, record.parts()));
    splitter.finish(&mut bytes);
    bytes.into()
}

/// Checks that `records` come back, with the same verdicts. Gives how many objects were read without their text.
pub fn check(splitter: &mut Splitter, records: &[Sent]) -> usize {
    let objects = Layouts::default().objects_in(Block::open(pack(splitter, records)).unwrap());
    assert!(objects.block().timestamps().iter().eq(records.iter().map(|record| &record.timestamp)));
    let (mut printer, mut accepted) = (Printer::default(), 0);
    for (index, record) in records.iter().enumerate() {
        assert_eq!(printer.print(objects.block().row(index)), Ok(record.parts()), "other bytes came back");
        let verdicts = [
            verdict::<Typed>,
            verdict::<Strict>,
            verdict::<Forgiving>,
            verdict::<Flattened>,
            verdict::<Nothing>,
            verdict::<IgnoredAny>,
            verdict::<serde_json::Value>,
            verdict::<BTreeMap<u8, IgnoredAny>>,
        ];
        accepted += verdicts.iter().filter(|verdict| verdict(&objects, index, record.value.as_deref())).count();
    }
    accepted
}

/// Says whether the tokens were enough.
fn verdict<T: DeserializeOwned + Debug>(objects: &Objects, index: usize, value: Option<&[u8]>) -> bool {
    // As text, so that minus zero differs from zero.
    let show = |object: Option<T>| format!("{object:?}");
    let text = value.and_then(|it| str::from_utf8(it).ok()).filter(|it| it.trim_start().starts_with('{'));
    let expected = show(text.and_then(|text| serde_json::from_str(text).ok()));
    let (printer, mut all) = (&mut Printer::default(), vec![value.and_then(json::object)]);
    objects.each(index..index + 1, printer, |_, object| all.push(object)).unwrap();
    objects.lend(index..index + 1, printer, |_, parts| all.push(parts.value.and_then(json::object))).unwrap();
    for found in all {
        assert_eq!(show(found), expected, "another verdict on {}", value.unwrap_or_default().escape_ascii());
    }
    objects.accept::<T>(index).is_some()
}

/// Reads all that `bytes` may have, in every way.
pub fn read_all(bytes: Bytes) -> Result<(), Malformed> {
    let (objects, mut printer) = (Layouts::default().objects_in(Block::open(bytes)?), Printer::default());
    let mut content_bytes = objects.block().content_bytes();
    for index in 0..objects.block().timestamps().len() {
        objects.each::<Typed>(index..index + 1, &mut printer, |_, _| {})?;
        objects.each::<serde_json::Value>(index..index + 1, &mut printer, |_, _| {})?;
        content_bytes =
            content_bytes.checked_sub(printer.print(objects.block().row(index))?.size()).ok_or(Malformed)?;
    }
    Ok(())
}

#[derive(Debug, PartialEq, Deserialize)]
struct Typed {
    id: Option<i64>,
    #[serde(alias = "time")]
    at: Option<u32>,
    name: Option<String>,
    ratio: Option<f64>,
    is: Option<bool>,
    kind: Option<Kind>,
    #[serde(default)]
    list: Vec<Either>,
    inner: Option<Box<Typed>>,
}

#[derive(Debug, PartialEq, Deserialize)]
enum Kind {
    A,
    B(u8),
    C { id: i64 },
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(untagged)]
enum Either {
    Number(i64),
    Fraction(f64),
    Text(String),
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Strict {
    id: Wrapped,
    ratio: Option<f32>,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Wrapped(i128);

/// Its fields swallow their errors.
#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default)]
struct Forgiving {
    id: OrNone<i64>,
    at: OrNone<u8>,
    name: OrNone<Lent>,
    ratio: OrNone<f32>,
    is: OrNone<()>,
    kind: OrNone<char>,
    list: OrNone<(u64, u64)>,
}

#[derive(Debug, Default, PartialEq)]
struct OrNone<T>(Option<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for OrNone<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(OrNone(T::deserialize(deserializer).ok()))
    }
}

/// Takes only a text that the parser can lend, which is one without escapes.
#[derive(Debug, Default, PartialEq)]
struct Lent(String);

impl<'de> Deserialize<'de> for Lent {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&str>::deserialize(deserializer).map(|text| Lent(text.into()))
    }
}

#[derive(Debug, PartialEq, Deserialize)]
struct Flattened {
    id: Option<u64>,
    #[serde(flatten)]
    rest: BTreeMap<String, Option<Either>>,
}

#[derive(Debug, Deserialize)]
struct Nothing {}
