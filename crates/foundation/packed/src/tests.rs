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
