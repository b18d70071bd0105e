use std::collections::BTreeMap;
use std::fmt::Debug;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Deserialize;

use super::*;

/// The values come back, and what follows them is left. Gives the bits that each took.
fn check_integers(values: &[i64]) -> f64 {
    let (mut bytes, mut back) = (vec![7], vec![7]);
    pack(values, &mut bytes);
    let length = bytes.len() - 1;
    assert!(length <= 8 * values.len() + values.len().div_ceil(512));
    assert!(values.is_empty() || unpack(&mut &bytes[1..length], values.len(), &mut back).is_err());
    bytes.push(9);
    let mut rest = &bytes[1..];
    unpack(&mut rest, values.len(), &mut back).unwrap();
    assert_eq!((&back[1..], rest), (values, &[9][..]));
    let (count, start) = (values.len(), length % (values.len() + 1));
    for part in [start..start, start..start.midpoint(count), count..count] {
        let (mut rest, mut back) = (&bytes[1..], vec![7]);
        unpack_part(&mut rest, count, part.clone(), &mut back).unwrap();
        assert_eq!((&back[1..], rest), (&values[part], &[9][..]));
    }
    8.0 * length as f64 / values.len() as f64
}

/// Of any size, and often at an end of the range.
fn any_integer(random: &mut SmallRng) -> i64 {
    let near = [0, 0, 0, i64::MIN, i64::MAX][random.random_range(0..5)];
    near.wrapping_add(random.random::<i64>() >> random.random_range(0..64))
}

#[test]
fn integers_of_every_width_step_factor_and_share_of_exceptions_come_back() {
    for seed in 0..20_000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let count = random.random_range(0..[10, 80, 1600][seed as usize % 3]);
        let (base, width, mut last) = (any_integer(random), random.random_range(0..=64), any_integer(random));
        let factor = if random.random() { 1 } else { any_integer(random) };
        let (adds_up, odd_share) = (random.random(), [0.0, 0.01, 0.3][random.random_range(0..3)]);
        let values = Vec::from_iter((0..count).map(|_| {
            let code = random.random::<u64>().checked_shr(64 - width).unwrap_or(0) as i64;
            let usual = code.wrapping_mul(factor).wrapping_add(base).wrapping_add(if adds_up { last } else { 0 });
            last = if random.random_bool(odd_share) { any_integer(random) } else { usual };
            last
        }));
        check_integers(&values);
    }
}

#[test]
fn common_columns_take_little_more_than_their_information() {
    let random = &mut SmallRng::seed_from_u64(1);
    let mut check = |most_bits: f64, value: fn(i64, &mut SmallRng) -> i64| {
        let bits = check_integers(&Vec::from_iter((0..100_000).map(|index| value(index, random))));
        assert!(bits <= most_bits, "{bits} bits, where {most_bits} should do");
    };
    check(0.11, |_, _| 1_798_761_600);
    check(0.05, |index, _| 1_000_000 + index);
    check(0.5, |index, _| index / 100 * 7919 % 1000);
    check(3.4, |_, random| 1_798_761_600 + 900 * random.random_range(0..8));
    check(12.3, |_, random| random.random_range(-1000..2000));
    check(5.3, |_, random| if random.random_ratio(1, 100) { random.random() } else { random.random_range(0..16) });
    check(64.02, |_, random| random.random());
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Tree {
    Leaf,
    Nothing(()),
    Text(String),
    Numbers(u8, i16, u64, i128, u128, f64, char, bool),
    Fork { left: Option<Box<Tree>>, right: Option<Box<Tree>>, weight: i32 },
    List(Vec<Tree>, Vec<()>),
    Map(BTreeMap<u16, Tree>),
}

fn any_tree(random: &mut SmallRng, depth: u32) -> Tree {
    let number = any_integer(random);
    let wide = (i128::from(number) << random.random_range(0..=64)) | i128::from(random.random::<bool>());
    let (kind, count) = (random.random_range(0..if depth == 0 { 4 } else { 9 }), random.random_range(0..4));
    let mut child = || any_tree(random, depth - 1);
    match kind {
        0 => Tree::Leaf,
        1 => Tree::Nothing(()),
        2 => Tree::Text("wéir".repeat(count)),
        3 => Tree::Numbers(
            number as u8,
            number as i16,
            number as u64,
            wide,
            !wide as u128,
            number as f64,
            'é',
            count > 1,
        ),
        4 => Tree::List(Vec::from_iter((0..count).map(|_| child())), vec![(); 3 - count]),
        5 => Tree::Map(BTreeMap::from_iter((0..count).map(|key| (key as u16, child())))),
        _ => {
            let [left, right] = [count > 0, count != 1].map(|is_there| is_there.then(|| Box::new(child())));
            Tree::Fork { left, right, weight: number as i32 }
        }
    }
}

/// However the values are put in, they give the same bytes. However they are taken out, they come back.
fn check_values<T: Serialize + DeserializeOwned + PartialEq + Debug>(values: &[T], random: &mut SmallRng) -> Vec<u8> {
    let (mut packer, mut bytes, mut again) = (Packer::default(), Vec::new(), Vec::new());
    values.iter().for_each(|value| packer.push(value).unwrap());
    packer.finish(&mut bytes);
    values.chunks(random.random_range(1..200)).for_each(|some| packer.extend(some).unwrap());
    assert_eq!(packer.len(), values.len());
    packer.finish(&mut again);
    assert_eq!(bytes, again);

    again.extend(&bytes);
    let (mut unpacker, mut rest) = (Unpacker::default(), &again[..]);
    for share_taken_singly in [0.2, 0.0] {
        let mut back = Vec::<T>::new();
        assert_eq!(unpacker.load(&mut rest), Ok(values.len()));
        while unpacker.remaining() > 0 {
            match random.random_bool(share_taken_singly) {
                true => back.push(unpacker.take().unwrap()),
                false => unpacker.take_into(&mut back, random.random_range(0..100)).unwrap(),
            }
        }
        assert_eq!(back, values);
        assert!(unpacker.take::<T>().is_err());
    }
    assert!(rest.is_empty());
    assert!(unpack_values::<T>(&mut &bytes[..random.random_range(0..bytes.len())]).is_err());
    bytes
}

#[test]
fn values_of_every_shape_come_back() {
    let mut most_columns = 0;
    for seed in 0..300 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let numbers = Vec::from_iter((0..seed).map(|_| any_integer(random)));
        let each = || numbers.iter().copied();
        check_values(&vec![(); numbers.len()], random);
        check_values(&Vec::from_iter(each().map(|it| (it, (it as u32, ()), i128::from(it) * 3, it > 0))), random);
        check_values(&Vec::from_iter(each().map(|it| (it as u8, (it % 100 == 7).then_some(it), 5))), random);
        check_values(&Vec::from_iter(each().map(|it| (Some(it), String::new()))), random);
        check_values(&Vec::from_iter(each().map(|it| std::array::from_fn::<_, 17, _>(|at| it >> at))), random);
        let trees = Vec::from_iter((0..seed % 100).map(|_| any_tree(random, seed as u32 % 7)));
        most_columns = most_columns.max(take_varint(&mut &check_values(&trees, random)[1..]).unwrap());
    }
    assert_eq!(most_columns, 255, "some values should run out of columns");
}

#[test]
fn values_of_another_type_are_an_error() {
    let mut bytes = Vec::new();
    pack_values([(1u64 << 32, 2u8), (3, 4)], &mut bytes).unwrap();
    assert!(unpack_values::<(u32, u8)>(&mut &bytes[..]).is_err());
    assert!(unpack_values::<(u64, bool)>(&mut &bytes[..]).is_err());
    assert!(unpack_values::<u64>(&mut &bytes[..]).is_err());
    assert!(unpack_values::<(u64, u8, u8)>(&mut &bytes[..]).is_err());
    assert!(unpack_values::<(Vec<()>, u8)>(&mut &bytes[..]).is_err());
    assert!(unpack_values::<(u64, String)>(&mut &bytes[..]).is_err());
}

#[test]
fn a_field_that_is_sometimes_left_out_is_refused_rather_than_misread() {
    #[derive(Serialize)]
    struct Sparse {
        first: u8,
        #[serde(skip_serializing_if = "Option::is_none")]
        second: Option<u8>,
    }
    assert_eq!(pack_values([Sparse { first: 1, second: None }], &mut Vec::new()), Err(Error::Unsupported));
}

#[test]
fn a_long_list_of_bytes_takes_no_more_than_its_length_and_comes_back_among_short_ones() {
    let values =
        [0, 3, 1 << 20, 1023, 1024, 5].map(|length| (vec![length as u8 ^ 0x85; length], vec![-1i8; length % 2000]));
    let (mut packer, mut bytes) = (Packer::default(), Vec::new());
    packer.extend(&values).unwrap();
    assert!(packer.most_bytes() < 1_100_000, "{} bytes", packer.most_bytes());
    packer.finish(&mut bytes);
    assert!(unpack_values::<(Vec<u8>, Vec<i8>)>(&mut &bytes[..]).unwrap() == values);
}

/// Units, and a charge that is mostly so many of one of some `prices`.
fn charges(count: usize, prices: i64, odd_share: f64, random: &mut SmallRng) -> Vec<(i64, i64)> {
    let charge = |_| {
        let (units, price) =
            (random.random_range(-99..3997), 150_000 + random.random_range(0..prices).pow(3) % 250_001);
        (units, if random.random_bool(odd_share) { any_integer(random) } else { units * price })
    };
    (0..count).map(charge).collect()
}

#[test]
fn any_values_come_back_as_multiples_of_any_others() {
    let (mut packing, mut unpacking) = (Multiples::default(), Multiples::default());
    for seed in 0..3000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (count, prices) = (random.random_range(0..[9, 1500][seed as usize % 2]), 1 << random.random_range(0..16));
        let mut rows = charges(count, prices, [0.0, 0.1, 1.0][seed as usize % 3], random);
        rows.iter_mut().step_by(random.random_range(1..50)).for_each(|row| row.0 = any_integer(random));
        check_values(&rows, random);
        let ((mut sources, values), mut bytes): ((Vec<_>, Vec<_>), _) = (rows.into_iter().unzip(), Vec::new());
        packing.pack(&values, &sources, &mut bytes);
        let mut rest = &bytes[..];
        unpacking.unpack(&mut rest, &mut sources).unwrap();
        assert!(sources == values && rest.is_empty(), "seed {seed}");
    }
}

#[test]
fn a_charge_takes_little_more_than_the_number_of_its_price() {
    let random = &mut SmallRng::seed_from_u64(1);
    let bits = 8 * check_values(&charges(2048, 64, 0.0, random), random).len() / 2048;
    assert!(bits <= 12 + 8, "{bits} bits");
}

/// Sends `keys` each with its lowest bit, and sees that they arrive, also if a batch is unpacked twice.
/// Gives the bytes that each of the last tenth took.
fn check_channel(keys: &[i64], memory: usize, random: &mut SmallRng) -> f64 {
    let (mut sent, mut received) = (Dictionary::within(memory), Dictionary::default());
    let (mut packer, mut unpacker, mut last) = (Packer::default(), Unpacker::default(), (0, 0));
    let mut rest = keys;
    while let Some(some @ [_, ..]) = rest.split_off(..random.random_range(1..1000).min(rest.len())) {
        let (records, mut bytes) = (Vec::from_iter(some.iter().map(|&key| (key, key & 1))), Vec::new());
        packer.extend(&records).unwrap();
        packer.finish_with(Some(&mut sent), &mut bytes);
        for _ in 0..random.random_range(1..3) {
            let (count, mut back) = (unpacker.load_with(Some(&mut received), &mut &bytes[..]).unwrap(), Vec::new());
            unpacker.take_into::<(i64, i64)>(&mut back, count).unwrap();
            assert_eq!(back, records);
        }
        last = if rest.len() < keys.len() / 10 { (last.0 + bytes.len(), last.1 + some.len()) } else { last };
    }
    last.0 as f64 / last.1 as f64
}

#[test]
fn any_keys_cross_a_channel_whatever_its_memory() {
    for seed in 0..200 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let distinct = Vec::from_iter((0..1 << (seed % 15)).map(|_| any_integer(random)));
        let keys = Vec::from_iter((0..30_000).map(|_| distinct[random.random_range(0..distinct.len())]));
        check_channel(&keys, 1 << random.random_range(0..20), random);
    }
}

#[test]
fn keys_that_come_again_take_a_third_of_the_bytes_also_after_others_have_filled_the_memory() {
    let random = &mut SmallRng::seed_from_u64(1);
    let [old, new, unique] = [30_000, 20_000, 100_000].map(|count| Vec::from_iter((0..count).map(|_| random.random())));
    let cases = [(new.repeat(5), 1 << 20), ([old.repeat(3), new.repeat(250)].concat(), 250_000), (unique, 1 << 20)];
    let bytes = cases.map(|(keys, memory)| check_channel(&keys, memory, random));
    assert!(bytes[0] < 2.6 && bytes[1] < 2.6 && bytes[2] < 8.3, "{bytes:?}");
}

#[test]
fn a_batch_that_follows_a_missing_one_is_refused() {
    let (mut packer, mut sent, mut received) = (Packer::default(), Dictionary::within(0), Dictionary::default());
    let batches = [(); 3].map(|()| {
        let mut bytes = Vec::new();
        packer.extend((1..99).map(|key: i64| key << 40)).unwrap();
        packer.finish_with(Some(&mut sent), &mut bytes);
        bytes
    });
    let mut load = |batch: usize| Unpacker::default().load_with(Some(&mut received), &mut &batches[batch][..]);
    assert_eq!([load(0), load(2)], [Ok(98), Err(Error::Invalid)]);
    assert_eq!(unpack_values::<i64>(&mut &batches[0][..]), Err(Error::Invalid));
}

#[test]
fn a_batch_is_refused_after_a_missing_one_though_the_table_has_its_slots() {
    let (mut sent, mut received) = (Dictionary::within(0), Dictionary::default());
    let batches = [7, 7, 8, 8].map(|key| {
        let mut bytes = Vec::new();
        sent.pack(&mut [key << 40], &mut bytes);
        bytes
    });
    let mut load = |batch: usize| received.unpack(&mut &batches[batch][..], 1, &mut Vec::new());
    assert_eq!([load(0), load(1), load(3)], [Ok(()), Ok(()), Err(Error::Invalid)]);
}

#[test]
fn a_batch_cannot_make_its_receivers_table_larger_than_its_keys_need() {
    let load = |groups: u64| {
        let mut bytes = Vec::new();
        [1, groups].into_iter().for_each(|number| put_varint(number, &mut bytes));
        [0, 7 << 40].into_iter().for_each(|cell| pack(&[cell], &mut bytes));
        Dictionary::default().unpack(&mut &bytes[..], 1, &mut Vec::new())
    };
    assert_eq!([load(64), load(1 << 30)], [Ok(()), Err(Error::Invalid)]);
}
