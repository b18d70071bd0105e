//! Each kind of field takes little more room than the news in it.

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_columns::{Parts, Splitter};

use crate::checks::{Sent, check, pack};

const RECORDS: usize = 1000;

fn bytes_each(mut record: impl FnMut(u64, u64) -> Sent) -> f64 {
    let mut random = StdRng::seed_from_u64(1);
    let records = Vec::from_iter((0..RECORDS as u64).map(|number| record(number, random.random())));
    check(&mut Splitter::default(), &records);
    pack(&mut Splitter::default(), &records).len() as f64 / RECORDS as f64
}

fn uuid(any: u64) -> String {
    let digits = format!("{any:016x}{:016x}", any.wrapping_mul(any).rotate_left(29));
    [&digits[..8], &digits[8..12], &digits[12..16], &digits[16..20], &digits[20..]].join("-")
}

#[test]
fn each_kind_of_field_takes_about_its_information() {
    /// Makes a field from the record's number and a random one.
    type Field = fn(u64, u64) -> String;
    let fields: [(f64, Field); 11] = [
        (0.1, |number, _| (1_000_000 + number).to_string()),
        (1.4, |_, any| (any % 1000).to_string()),
        (1.9, |_, any| format!("{}.{:02}", any % 100, any / 100 % 100)),
        (0.4, |_, any| ["true", "false", "null"][any as usize % 3].into()),
        (0.1, |_, _| r#""always the same""#.into()),
        (0.4, |_, any| format!("{:?}", ["north", "south", "east", "west"][any as usize % 4])),
        (3.0, |_, any| format!("\"customer-{}\"", any % 1_000_000)),
        (16.2, |_, any| format!("{:?}", uuid(any))),
        (1.6, |number, any| format!("\"2026-12-01T08:15:{:02}.{:03}Z\"", number / 100, any % 1000)),
        (1.2, |number, _| format!("\"2026-12-01T08:{:02}:{:02}+01:00\"", number / 60, number % 60)),
        (1.2, |_, any| if any % 2 == 0 { format!("[{}]", any % 200) } else { format!("{{\"x\":{}}}", any % 200) }),
    ];
    for (most, field) in fields {
        let bytes =
            bytes_each(|number, any| Sent::of(None, format!(r#"{{"field":{}}}"#, field(number, any)).as_bytes()));
        assert!(bytes <= most, "{} takes {bytes} bytes", field(1, 2));
    }
}

#[test]
fn a_key_that_repeats_a_field_and_constant_headers_are_free() {
    let bytes = bytes_each(|_, any| {
        let record = Sent::of(Some(uuid(any).as_bytes()), format!(r#"{{"n":1,"id":"{}"}}"#, uuid(any)).as_bytes());
        Sent { headers: Some(b"\x02\x08type\x08json".into()), ..record }
    });
    assert!(bytes < 16.2, "{bytes}");
}

#[test]
fn values_need_not_be_json() {
    let csv = bytes_each(|number, any| {
        Sent::of(None, format!("{number},{},2.5", ["on", "off"][any as usize % 2]).as_bytes())
    });
    let binary = bytes_each(|number, any| Sent::of(None, &[number, any % 256, 7].map(u64::to_le_bytes).concat()));
    assert!(csv < 0.3 && binary < 3.2, "{csv}, {binary}");
}

#[test]
fn objects_of_many_shapes_are_worth_splitting() {
    let mut splitter = Splitter::default();
    for number in 0..1000 {
        let value = format!(r#"{{"field {}":{number}}}"#, number % 60);
        splitter.push(0, Parts { key: None, value: Some(value.as_bytes()), headers: None });
        assert!(!splitter.is_futile());
    }
}

#[test]
fn splitting_noise_is_soon_known_to_be_futile() {
    for bytes in [0..=255, b'A'..=b'Z', b' '..=b'~'] {
        let (mut random, mut splitter) = (StdRng::seed_from_u64(1), Splitter::default());
        for _ in 0..20 {
            let value = [(); 100].map(|()| random.random_range(bytes.clone()));
            splitter.push(0, Parts { key: None, value: Some(&value), headers: None });
        }
        assert!(splitter.is_futile());
    }
}
