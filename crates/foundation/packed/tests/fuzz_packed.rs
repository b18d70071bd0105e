//! Instrument: `weir-packed`.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_fuzz::{Limit, Target};
use weir_packed::{Dictionary, Packer, Unpacker, pack, pack_values, take_signed, unpack, unpack_values};

type Flat = (i64, u32, bool, i128);
type Nested = (Option<char>, Result<String, Vec<u16>>, BTreeMap<u8, Vec<()>>);

#[test]
fn batches() {
    let (mut flat, mut nested) = (Vec::new(), Vec::new());
    pack_values((0..600).map(|it| -> Flat { (it * it, 900 * (it % 7) as u32, it == 9, 5 << (it % 90)) }), &mut flat)
        .unwrap();
    let values: [Nested; 2] =
        [(None, Ok("weir".into()), [(1, vec![()])].into()), (Some('é'), Err(vec![1, 2]), [].into())];
    pack_values(values, &mut nested).unwrap();
    // Three bytes hold 512 cells, and three cells may make a map, whose first node has room for eleven entries.
    let limit = Limit { memory_per_byte: 64 << 10, cpu_per_byte: Duration::from_micros(200), ..Limit::DEFAULT };
    Target::new("packed-batch").limit(limit).seeds([flat, nested]).run(|input| {
        drop(unpack_values::<Flat>(&mut &*input));
        if let Ok(values) = unpack_values::<Nested>(&mut &*input) {
            let mut again = Vec::new();
            pack_values(&values, &mut again).unwrap();
            assert_eq!(unpack_values(&mut &again[..]), Ok(values));
        }
    });
}

#[test]
fn channels() {
    let (mut packer, mut sent, mut batches) = (Packer::default(), Dictionary::within(0), Vec::new());
    for batch in 0..3 {
        packer.extend((100..170).map(|it: i64| ((it + 9 * batch) << 40, it, it * (1 + it % 3 * 7919)))).unwrap();
        packer.finish_with(Some(&mut sent), &mut batches);
    }
    let limit = Limit { memory_per_byte: 64 << 10, cpu_per_byte: Duration::from_micros(200), ..Limit::DEFAULT };
    Target::new("packed-channel").limit(limit).seeds([batches]).run(|mut input| {
        let (mut unpacker, mut received) = (Unpacker::default(), Dictionary::default());
        while unpacker.load_with(Some(&mut received), &mut input).is_ok() {}
    });
}

#[test]
fn integers_come_back() {
    Target::new("packed-integers").seeds([Vec::from_iter(0..=255), vec![20; 600]]).run(|mut input| {
        let values = Vec::from_iter(std::iter::from_fn(|| take_signed(&mut input).ok()));
        let (mut bytes, mut back) = (Vec::new(), Vec::new());
        pack(&values, &mut bytes);
        unpack(&mut &bytes[..], values.len(), &mut back).unwrap();
        assert_eq!(back, values);
    });
}
