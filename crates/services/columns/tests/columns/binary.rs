//! Binary values are cut into their fields with no schema, and come back byte for byte whatever was guessed.

use std::panic::catch_unwind;

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_columns::{Block, Printer, Splitter};

use crate::checks::{Sent, check, pack, read_all};
use crate::encodings::{CONFLUENT, cutting, mixed, of_seed, string, tagged, varint, zigzag};
use crate::recoded;

const SEEDS: u64 = 1_000;

fn check_seeds() {
    let (mut splitter, mut cut) = (cutting(), 0);
    for records in (0..SEEDS).map(of_seed) {
        check(&mut splitter, &records);
        let block = pack(&mut splitter, &records);
        assert_eq!(block, pack(&mut cutting(), &records), "a block depends on the one before");
        recoded::check(&[block.clone(), block.clone()], &mut Vec::new(), 1 << 20);
        cut += u64::from(Block::has_binary_fields(&block));
    }
    assert!(cut > SEEDS / 2, "only {cut} blocks were cut");
}

#[test]
fn records_of_any_schema_come_back_however_they_are_damaged() {
    check_seeds();
    for bug in ["columns-drop-padding-of-varint", "columns-round-floats"] {
        crate::plant(bug);
        let failure = catch_unwind(check_seeds).expect_err(bug);
        assert!(failure.downcast_ref::<String>().is_some_and(|it| it.contains("other bytes")), "{bug}");
    }
}

#[test]
fn keys_that_equal_their_values_come_back_among_text_numbers_and_binary_values() {
    let (mut splitter, mut cut) = (cutting(), 0);
    for records in (0..5 * SEEDS).map(mixed) {
        check(&mut splitter, &records);
        let block = pack(&mut splitter, &records);
        recoded::check(&[block.clone(), block.clone()], &mut Vec::new(), 1 << 20);
        cut += u64::from(Block::has_binary_fields(&block));
    }
    assert!(cut > SEEDS / 2, "only {cut} blocks were cut");
}

/// A few records whose keys are their values, and then readings in Protocol Buffers or more such words.
fn records_with_own_keys(block: usize) -> Vec<Sent> {
    let own = |value: &str| Sent::of(Some(value.trim_matches('"').as_bytes()), value.as_bytes());
    let reading = |meter: u64| Sent::of(None, &[1, 2, 3].map(|it| tagged(it, 0, &varint(meter * it * 977))).concat());
    let first = [&["17"][..], &["17", "\"a name\"", "2.50", "true"], &["17"]][block];
    let word = |number: u64| own(&format!("H{}", char::from(number as u8 + 20)));
    let rest = (1..60).map(|number| if block == 2 && number > 45 { word(number) } else { reading(number) });
    first.iter().map(|value| own(value)).chain(rest).collect()
}

/// Cluster version 3 began with a splitter that kept such a key as "repeated", but not what it repeats.
#[test]
fn keys_that_were_stored_without_their_slot_are_recovered() {
    check_stored(include_bytes!("unlinked-keys.blocks"), (0..3).map(records_with_own_keys));
}

#[test]
fn texts_come_back_too_and_nothing_is_cut_unless_that_is_asked_for() {
    for seed in 0..300 {
        check(&mut cutting(), &crate::records::of_seed(seed));
        assert!(!Block::has_binary_fields(&pack(&mut Splitter::default(), &of_seed(seed))));
    }
}

#[test]
fn a_damaged_block_is_safe_to_read() {
    let mut random = StdRng::seed_from_u64(1);
    for block in (0..300).map(|seed| pack(&mut cutting(), &of_seed(seed))) {
        for _ in 0..20 {
            let mut damaged = block.to_vec();
            damaged[random.random_range(0..block.len())] = random.random_range(0..50);
            _ = read_all(damaged.into());
        }
    }
}

/// The bytes of each of 40,000 readings in 200 blocks, without their dictionary. They hold about 3.3.
fn recoded_bytes(record: impl Fn(i64, i64, i64) -> (Vec<u8>, Vec<u8>)) -> f64 {
    let (mut random, mut splitter) = (StdRng::seed_from_u64(1), cutting());
    let meters = Vec::from_iter((0..4_000).map(|_| random.random_range(0..i64::MAX)));
    let mut block = |number: i64| {
        let reading = |_| {
            let meter = meters[random.random_range(0..meters.len())];
            let (key, value) = record(meter, 1_798_761_600 + number / 20 * 10, random.random_range(-20..16_000));
            Sent::of(Some(&key), &value)
        };
        let records = Vec::from_iter((0..200).map(reading));
        records.iter().for_each(|record| splitter.push(0, record.parts()));
        assert!(!splitter.is_futile());
        splitter.clear();
        check(&mut splitter, &records);
        pack(&mut splitter, &records)
    };
    let (blocks, mut parts) = (Vec::from_iter((0..200).map(&mut block)), Vec::new());
    recoded::check(&blocks, &mut parts, 1 << 20).0.len() as f64 / 40_000.0
}

#[test]
fn readings_take_as_little_as_in_json_with_any_header_and_key() {
    let avro = |meter, at, used| [meter, at, used].map(zigzag).concat();
    let message = |meter: i64, at: i64, used: i64| {
        let used = if used == 0 { Vec::new() } else { tagged(3, 0, &varint(used as u64)) };
        [tagged(1, 0, &varint(meter as u64)), tagged(2, 0, &varint(at as u64)), used].concat()
    };
    let text = |meter: i64| meter.to_string().into_bytes();
    let name = |meter: i64| format!("{meter:016x}").into_bytes();
    let records: [&dyn Fn(i64, i64, i64) -> _; 9] = [
        &|meter, at, used| (text(meter), avro(meter, at, used)),
        &|meter, at, used| (text(meter), [CONFLUENT, &avro(meter, at, used)].concat()),
        &|meter, at, used| (meter.to_be_bytes().into(), [CONFLUENT, &avro(meter, at, used)].concat()),
        &|meter, at, used| ([CONFLUENT, &zigzag(meter)].concat(), [CONFLUENT, &avro(meter, at, used)].concat()),
        &|meter, at, used| (text(meter), message(meter, at, used)),
        &|meter, at, used| (text(meter), [CONFLUENT, &[0], &message(meter, at, used)].concat()),
        &|meter, at, used| (text(meter), message(meter.wrapping_mul(2), at, used)),
        &|meter, at, used| (name(meter), [string(&name(meter)), zigzag(at), zigzag(used)].concat()),
        &|meter, at, used| {
            (text(meter), [zigzag(meter), zigzag(at), (used as f64 / 1e3).to_le_bytes().into()].concat())
        },
    ];
    let sizes = records.map(recoded_bytes);
    assert!(sizes.iter().all(|&bytes| bytes < 4.0), "{sizes:?}");
}

#[test]
fn noise_is_still_futile_and_fixed_fields_take_no_more_than_before() {
    let mut random = StdRng::seed_from_u64(1);
    for size in [8, 16, 100] {
        let mut splitter = cutting();
        for _ in 0..40 {
            splitter.push(0, Sent::of(None, &Vec::from_iter((0..size).map(|_| random.random::<u8>()))).parts());
        }
        assert!(splitter.is_futile() || size == 8, "{size}");
    }
    let record =
        |number: u64| Sent::of(None, &[number, random.random::<u64>() % 70_000, 7].map(u64::to_be_bytes).concat());
    let records = Vec::from_iter((0..1_000).map(record));
    assert!(pack(&mut cutting(), &records).len() <= pack(&mut Splitter::default(), &records).len());
}

/// It has each binary kind of number, and the blocks differ in their keys.
fn stored_records(block: usize) -> Vec<Sent> {
    let record = |number: i64| {
        let (id, name) = (number * 2_654_435_761 - 9, format!("name {}", number * number));
        let any = (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let fields = [
            tagged(1, 0, &zigzag(id)),
            tagged(2, 0, &varint(any)),
            tagged(3, 2, &[&varint(name.len() as u64), name.as_bytes()].concat()),
            tagged(4, 1, &any.to_le_bytes()),
            tagged(5, 5, &(any as u32).to_le_bytes()),
            tagged(6, 1, &(number as f64 / 100.0).to_le_bytes()),
            tagged(7, 5, &(number as f32 / 10.0).to_le_bytes()),
        ];
        let keys = [id.to_string().into(), id.to_be_bytes().into(), name.into(), [CONFLUENT, &zigzag(id)].concat()];
        Sent::of(Some(&keys[block]), &fields.concat())
    };
    (1..30).map(record).collect()
}

#[test]
fn blocks_of_format_2_are_read() {
    check_stored(include_bytes!("format-2.blocks"), (0..4).map(stored_records));
}

/// These files never change. Each block has its size in two bytes before it.
fn check_stored(mut file: &'static [u8], blocks: impl Iterator<Item = Vec<Sent>>) {
    for records in blocks {
        let size = u16::from_be_bytes(*file.split_off(..2).unwrap().first_chunk().unwrap());
        let bytes = file.split_off(..size.into()).unwrap();
        assert!(Block::has_binary_fields(bytes));
        let block = Block::open(bytes.into()).unwrap();
        for (index, record) in records.iter().enumerate() {
            assert_eq!(Printer::default().print(block.row(index)), Ok(record.parts()));
        }
    }
}
