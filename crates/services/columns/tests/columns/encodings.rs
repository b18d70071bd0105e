//! Records in Avro and Protocol Buffers, of random schemas. The fuzz targets start from the same.

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_columns::Splitter;

use crate::checks::Sent;

pub const CONFLUENT: &[u8] = &[0, 0, 1, 0x86, 0xa1];

pub fn cutting() -> Splitter {
    let mut splitter = Splitter::default();
    splitter.cut_binary(true);
    splitter
}

pub fn varint(number: u64) -> Vec<u8> {
    if number < 0x80 { vec![number as u8] } else { [vec![number as u8 | 0x80], varint(number >> 7)].concat() }
}

pub fn zigzag(number: i64) -> Vec<u8> {
    varint((number << 1 ^ number >> 63) as u64)
}

/// As Avro has it.
pub fn string(bytes: &[u8]) -> Vec<u8> {
    [&zigzag(bytes.len() as i64), bytes].concat()
}

pub fn tagged(number: u64, wire_type: u64, bytes: &[u8]) -> Vec<u8> {
    [&varint(number << 3 | wire_type), bytes].concat()
}

/// A field of one of eight types: its wire type, its bytes in Protocol Buffers and in Avro, and the keys that stand for it.
fn field(kind: u8, random: &mut StdRng) -> (u64, [Vec<u8>; 2], Vec<Vec<u8>>) {
    let edges = [0, -1, i64::MIN, i64::MAX, 1 << 62];
    let number = if random.random_bool(0.05) { edges[random.random_range(0..5)] } else { random.random::<i64>() >> 24 };
    let odd = [f64::NAN, -0.0, f64::INFINITY, 1e300, 0.1 + 0.2];
    let real = if random.random_bool(0.05) { odd[random.random_range(0..5)] } else { (number % 9_999) as f64 / 100.0 };
    let sized =
        |bytes: Vec<u8>| (2, [[varint(bytes.len() as u64), bytes.clone()].concat(), string(&bytes)], vec![bytes]);
    let as_keys = vec![number.to_string().into(), number.to_be_bytes().into()];
    match kind {
        0 => (0, [varint(number as u64), zigzag(number)], as_keys),
        1 => (0, [zigzag(number), zigzag(number)], as_keys),
        2 => (0, [varint(number as u64 % 3), zigzag(number % 3)], as_keys),
        3 => (1, [(); 2].map(|()| real.to_le_bytes().into()), as_keys),
        4 => (5, [(); 2].map(|()| (real as f32).to_le_bytes().into()), as_keys),
        5 => sized(format!("{}{}", ["", "é-", "site "][random.random_range(0..3)], number % 1_000).into()),
        6 => sized(random.random::<[u8; 16]>().into()),
        _ => sized([tagged(1, 0, &varint(number as u64)), tagged(2, 1, &real.to_le_bytes())].concat()),
    }
}

pub fn of_seed(seed: u64) -> Vec<Sent> {
    let random = &mut StdRng::seed_from_u64(seed);
    let (is_avro, key_form) = (random.random::<bool>(), random.random_range(0..5));
    let schema =
        Vec::from_iter((0..random.random_range(1..7)).map(|_| (random.random_range(0..8), random.random_bool(0.15))));
    let confluent = [CONFLUENT, &[0][..usize::from(!is_avro)]].concat();
    let header = [&[][..], &confluent, &[0xc3, 1, 9, 8, 7, 6, 5, 4, 3, 2]][random.random_range(0..3)];
    let damage = [0.0, 0.02, 0.2][random.random_range(0..3)];
    let count = random.random_range(5..120);
    let record = |timestamp| {
        let (mut value, mut key) = (header.to_vec(), None);
        for (number, &(kind, is_optional)) in (1..).zip(&schema) {
            let ((wire_type, forms, mut keys), is_there) = (field(kind, random), !is_optional || random.random());
            let bytes = &forms[usize::from(is_avro)];
            value.extend((is_avro && is_optional).then_some(2 * u8::from(is_there)));
            if is_there {
                value.extend(if is_avro { bytes.clone() } else { tagged(number, wire_type, bytes) });
            }
            keys.extend([bytes.clone(), [CONFLUENT, bytes].concat()]);
            key = key.or(keys.get(key_form).cloned());
        }
        let mut record = Sent { timestamp, key, value: Some(value), headers: None };
        if random.random_bool(damage) {
            let part = if random.random_bool(0.3) { &mut record.key } else { &mut record.value };
            spoil(part, random);
        }
        record
    };
    (0..count).map(record).collect()
}

/// Runs of binary records, bare numbers, words and strings in one block. Many a key is its record's whole value.
pub fn mixed(seed: u64) -> Vec<Sent> {
    let random = &mut StdRng::seed_from_u64(seed);
    let (mut binary, mut records) = (of_seed(seed).into_iter().cycle(), Vec::new());
    let share_of_own_keys = [0.1, 0.5, 1.0][random.random_range(0..3)];
    for _ in 0..random.random_range(1..8) {
        let kind = random.random_range(0..8);
        for _ in 0..random.random_range(1..if kind < 2 { 40 } else { 6 }) {
            let number = random.random::<i64>() >> random.random_range(32..64);
            let mut record = binary.next().expect("it has records");
            let bare: Vec<u8> = match kind {
                0 => record.value.clone().unwrap_or_default(),
                1 => zigzag(number),
                2 | 3 => number.to_string().into(),
                4 => format!("{:.2}", number as f64 / 100.0).into(),
                5 => format!("id{number:x}").into(),
                6 => ["null", "true", "1e5", "007"][number as usize % 4].into(),
                _ => format!("name {number}").into(),
            };
            record.value = Some(if kind == 7 { [b"\"", &bare[..], b"\""].concat() } else { bare.clone() });
            if random.random_bool(share_of_own_keys) {
                record.key = Some(bare);
            }
            records.push(record);
        }
    }
    records
}

fn spoil(part: &mut Option<Vec<u8>>, random: &mut StdRng) {
    let Some(bytes) = part.as_mut().filter(|it| !it.is_empty()) else { return *part = Some(b"odd".into()) };
    let place = random.random_range(0..bytes.len());
    match random.random_range(0..6) {
        0 => bytes[place] = random.random(),
        1 => bytes.truncate(place),
        2 => bytes.insert(place, random.random()),
        3 => *part = None,
        // A varint that ends here is then longer than it need be.
        _ => _ = bytes.splice(place..=place, [bytes[place] | 0x80, 0]),
    }
}
