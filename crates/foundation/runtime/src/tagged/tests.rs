use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Deserialize;

use super::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Older {
    offset: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Newer {
    #[serde(default)]
    added: Vec<String>,
    offset: u64,
}

#[test]
fn each_of_two_builds_reads_what_the_other_writes() {
    for count in [1, 1000] {
        let (older, newer) = (Older { offset: 7 }, Newer { added: vec!["this".into()], offset: 7 });
        assert_eq!(decode::<Vec<Older>>(&encode(&vec![newer; count])).unwrap(), vec![older.clone(); count]);
        let lacking = Newer { added: Vec::new(), offset: 7 };
        assert_eq!(decode::<Vec<Newer>>(&encode(&vec![older; count])).unwrap(), vec![lacking; count]);
    }
}

#[test]
fn rubbish_is_refused_cheaply() {
    let deep = [&b"\x81\xa1x"[..], &[0x91; 100_000]].concat();
    for rubbish in [&[][..], &[COMPRESSED], &[COMPRESSED, 0xff, 0xff, 0xff, 0xff, 0], &deep] {
        assert!(decode::<Older>(rubbish).is_err());
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Unit;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Pair(u8, i16);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Newtype(u32);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Number(i64),
    Struct(Older),
}

/// Each kind of value that serde has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Any {
    Bare,
    Plain((), Unit, bool, char, Pair, Newtype, Duration, SocketAddr),
    Numbers(u64, i64, u128, i128, f32, f64),
    Text(String),
    Bytes(Bytes, Vec<u8>),
    Optional(Option<Box<Any>>),
    List(Vec<Any>),
    Map(BTreeMap<u16, Any>),
    Untagged(Untagged),
    /// Flattening writes a map whose length is not known at its start.
    Flat {
        first: Newer,
        #[serde(flatten)]
        rest: BTreeMap<String, u8>,
    },
}

fn any(rng: &mut StdRng, depth: u32) -> Any {
    // Lengths and numbers lie on both sides of where their encoding changes.
    let length =
        [0, 1, 14, 15, 16, 31, 32, 255, 256, 65_535, 65_536][rng.random_range(0..11 - 2 * depth.min(4) as usize)];
    let number = (1_u64 << rng.random_range(0..64)) - rng.random_range(0..2);
    let signed = (number as i64).wrapping_mul(rng.random_range(-1..=1)).wrapping_sub(rng.random_range(0..2));
    let children = if depth < 2 { length.min(17) } else { 0 };
    match rng.random_range(0..11) {
        0 => Any::Bare,
        1 => {
            let (pair, address) = (Pair(rng.random(), rng.random()), ([127, 0, 0, 1], rng.random()).into());
            let (newtype, time) = (Newtype(number as u32), Duration::from_nanos(number));
            Any::Plain((), Unit, rng.random(), rng.random(), pair, newtype, time, address)
        }
        2 => Any::Numbers(number, signed, rng.random(), rng.random(), rng.random(), rng.random()),
        3 => Any::Text("x".repeat(length)),
        4 => Any::Bytes(vec![rng.random(); length].into(), vec![rng.random(); length]),
        5 => Any::Optional((children > 0).then(|| any(rng, depth + 1).into())),
        6 => Any::List((0..children).map(|_| any(rng, depth + 1)).collect()),
        7 => Any::Map((0..children).map(|_| (rng.random(), any(rng, depth + 1))).collect()),
        8 => Any::Untagged(Untagged::Number(signed)),
        9 => Any::Untagged(Untagged::Struct(Older { offset: number })),
        _ => {
            let rest = (0..length).map(|key| (key.to_string(), key as u8)).collect();
            Any::Flat { first: Newer { added: Vec::new(), offset: number }, rest }
        }
    }
}

#[test]
fn the_bytes_are_those_of_rmp_serde() {
    let rng = &mut StdRng::seed_from_u64(1);
    for _ in 0..1000 {
        let value = any(rng, 0);
        let bytes = encode(&value);
        assert_eq!(bytes, compress_if_long(rmp_serde::to_vec_named(&value).unwrap()));
        assert_eq!(decode::<Any>(&bytes).unwrap(), value);
        let skipped = encode(&(&value, 7));
        assert_eq!(decode::<(serde::de::IgnoredAny, u8)>(&skipped).unwrap().1, 7);
    }
}

#[test]
fn damaged_bytes_are_refused_or_read_as_rmp_serde_reads_them() {
    let (rng, mut read) = (&mut StdRng::seed_from_u64(2), 0);
    for _ in 0..20_000 {
        let mut bytes = rmp_serde::to_vec_named(&any(rng, 1)).unwrap();
        let place = rng.random_range(0..bytes.len());
        assert!(decode::<Any>(&bytes[..place]).is_err());
        bytes[place] = rng.random();
        if let Ok(value) = decode::<Any>(&bytes) {
            // A damaged float may not equal itself.
            assert_eq!(encode(&value), encode(&rmp_serde::from_slice::<Any>(&bytes).unwrap()));
            read += 1;
        }
    }
    assert!(read > 1000);
}

#[test]
fn bytes_and_lists_of_numbers_stand_for_each_other() {
    let all = Vec::from_iter(0..=u8::MAX);
    let bytes = Bytes::from(all.clone());
    assert_eq!(decode::<(Vec<u8>, Option<u8>)>(&encode(&(&bytes, ()))).unwrap(), (all.clone(), None));
    assert_eq!(decode::<Bytes>(&encode(&all)).unwrap(), bytes);
}

#[test]
fn a_tuple_may_become_a_struct() {
    let newer = Newer { added: vec!["this".into()], offset: 7 };
    assert_eq!(decode::<Newer>(&encode(&(["this"], 7))).unwrap(), newer);
    assert!(decode::<Newer>(&encode(&(["this"],))).is_err());
    assert!(decode::<Newer>(&encode(&(["this"], 7, 8))).is_err());
}

#[test]
fn a_type_that_holds_itself_cannot_exhaust_the_stack() {
    let deep = b"\x81\xa8Optional".repeat(100_000);
    assert_eq!(decode::<Any>(&deep).unwrap_err().to_string(), "values are nested too deeply");
}
