use std::collections::BTreeMap;
use std::fmt::Debug;

use super::*;

/// The value comes back, whatever follows it, and no shorter run of its bytes passes for it.
fn check<T: Data + PartialEq + Debug>(value: T) -> usize {
    let mut bytes = Vec::new();
    encode(&value, &mut bytes);
    for following in [&[][..], &[0; 20], &[0xff; 20]] {
        let joined = [&bytes, following].concat();
        let mut rest = &joined[..];
        assert_eq!(decode::<T>(&mut rest).unwrap(), value);
        assert_eq!(rest, following);
    }
    (0..bytes.len()).for_each(|cut| assert!(decode::<T>(&mut &bytes[..cut]).is_err(), "{value:?} cut to {cut}"));
    bytes.len()
}

#[test]
fn integers_come_back_on_both_sides_of_every_power_of_two() {
    for power in (0..128).map(|bits| 1u128 << bits) {
        for value in [power - 1, power, power + 1, power.wrapping_neg(), !power] {
            check((value, value as u64, value as u32, value as u16, value as u8));
            check((value as i128, value as i64, value as i32, value as i16, value as i8));
        }
    }
    assert_eq!([0, 127, 128, (1 << 56) - 1, 1 << 56, u64::MAX].map(check), [1, 1, 2, 8, 9, 9]);
}

#[test]
fn every_kind_of_variant_comes_back() {
    #[derive(Debug, PartialEq, Data)]
    enum Shape {
        Unit,
        Newtype(String),
        Tuple(f32, f64),
        Struct { letter: char, inner: Option<Box<Shape>> },
    }
    let nested = Shape::Struct { letter: 'é', inner: Some(Box::new(Shape::Struct { letter: 'x', inner: None })) };
    let shapes = vec![Shape::Unit, Shape::Newtype("weir".into()), Shape::Tuple(0.5, -1e300), nested];
    check((shapes, BTreeMap::from([(1u8, true), (2, false)]), (), bytes::Bytes::from("abc")));
}

/// Reading it takes far more stack than a test's thread has.
#[test]
fn a_deep_value_that_could_be_written_is_read_from_rows_and_from_columns() {
    #[derive(Default, Data)]
    struct Contract([[u64; 32]; 8], Option<Box<Contract>>);

    let contract = (0..1000).fold(Contract::default(), |earlier, _| Contract([[7; 32]; 8], Some(earlier.into())));
    let (mut row, mut columns) = (Vec::new(), Vec::new());
    encode(&contract, &mut row);
    weir_packed::pack_values([Written::of(&contract)], &mut columns).unwrap();
    let from_columns = weir_packed::unpack_values::<Read<Contract>>(&mut &columns[..]).unwrap().remove(0).value();
    for read in [decode(&mut &row[..]).unwrap(), from_columns] {
        let mut again = Vec::new();
        encode(&read, &mut again);
        assert!(again == row);
    }
}

#[test]
fn a_value_that_does_not_fit_its_type_is_an_error() {
    let mut bytes = Vec::new();
    encode(&(1u64 << 32), &mut bytes);
    assert!(decode::<u32>(&mut &bytes[..]).is_err());
    assert!(decode::<Vec<u64>>(&mut &bytes[..]).is_err());
    assert!(decode::<bool>(&mut &[2][..]).is_err());
}
