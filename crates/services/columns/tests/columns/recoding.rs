//! Blocks come back from recoding byte for byte, and take little more than their entropy meanwhile.

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_columns::recoded::{Dictionary, Part};
use weir_columns::{Block, Printer, Splitter};

use crate::checks::{Sent, pack};
use crate::recoded::{check, check_keys_only, check_numbers, decode};
use crate::{format, records};

fn blocks_of(records: &[Sent], size: usize) -> Vec<Bytes> {
    records.chunks(size).map(|some| pack(&mut Splitter::default(), some)).collect()
}

#[test]
fn any_blocks_come_back_and_damage_causes_no_panic() {
    let random = &mut StdRng::seed_from_u64(1);
    for seed in 0..400 {
        let mut records = [records::of_seed(seed), records::of_seed(seed / 2)].concat();
        let (mut parts, room) = (Vec::new(), *[0, 300, 1 << 20].choose(random).unwrap());
        for size in [1, 40, 300] {
            let (mut recoded, mut part) = check(&blocks_of(&records, size), &mut parts, room);
            for bytes in [&mut recoded, &mut part].into_iter().filter(|bytes| !bytes.is_empty()) {
                let place = random.random_range(0..bytes.len());
                bytes[place] ^= 1 << random.random_range(0..8);
            }
            _ = (decode(&recoded, &parts, records.len().div_ceil(size)), Part::read(&part));
            // Some keys come again, a few of them often, and some are new.
            let again =
                (0..1000).map(|_| records[random.random_range(0..records.len()) >> random.random_range(0..6)].clone());
            records = again.chain(records::of_seed(seed + size as u64)).collect();
        }
    }
}

#[test]
fn any_numbers_come_back() {
    let random = &mut StdRng::seed_from_u64(2);
    let any = |random: &mut StdRng| {
        let drawn = random.random::<i64>() >> random.random_range(0..64);
        *[0, 1, -1, i64::MIN, i64::MAX, drawn, drawn, drawn].choose(random).unwrap()
    };
    for _ in 0..3000 {
        let ([mut last, factor, step], shift) = ([(); 3].map(|()| any(random)), random.random_range(0..64));
        let (oddness, climbs) = (*[0.0, 0.01, 0.2, 1.0].choose(random).unwrap(), random.random_bool(0.5));
        let numbers = (0..*[0, 1, 63, 64, 65, 700, 3000].choose(random).unwrap()).map(|_| {
            let number = (random.random::<i64>() >> shift).wrapping_mul(factor).wrapping_add(last);
            last = if climbs { number.wrapping_add(step) } else { last };
            if random.random_bool(oddness) { any(random) } else { number }
        });
        check_numbers(&Vec::from_iter(numbers));
    }
}

#[test]
fn numbers_take_little_more_than_their_entropy() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut bits = |number: fn(&mut StdRng, i64) -> i64| {
        8.0 * check_numbers(&Vec::from_iter((0..20_000).map(|place| number(random, place)))) as f64 / 20_000.0
    };
    assert!(bits(|_, place| (1 << 40) + 10 * place) < 0.01);
    assert!(bits(|random, _| 7 + 900 * random.random_range(0..1024)) < 10.2);
    assert!(bits(|random, _| if random.random_bool(0.01) { random.random_range(0..256) } else { 77 }) < 0.2);
}

/// The key of one of 2,000 meters that report in turn, each up to 64 places late.
fn reading(number: u64, quote: &str) -> Sent {
    let scatter =
        |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes().wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let key = format!("{}{}", "m".repeat(quote.len()), scatter((number + (scatter(number) >> 58)) % 2000) >> 1);
    Sent::of(Some(key.as_bytes()), format!(r#"{{"meter":{quote}{key}{quote}}}"#).as_bytes())
}

#[test]
fn a_known_key_takes_fewer_bits_than_it_would_take_to_count_the_keys() {
    for quote in ["", "\""] {
        let (blocks, mut parts) =
            (blocks_of(&Vec::from_iter((0..20_000).map(|it| reading(it, quote))), 300), Vec::new());
        check(&blocks, &mut parts, 1 << 20);
        let (recoded, part) = check(&blocks, &mut parts, 1 << 20);
        assert!(part.is_empty() && 8 * recoded.len() < 11 * 20_000, "{} bytes", recoded.len());
    }
}

#[test]
fn coding_only_the_keys_uses_all_parts_that_are_stored_and_no_other_keys() {
    for quote in ["", "\""] {
        let blocks = blocks_of(&Vec::from_iter((0..6_000).map(|it| reading(it, quote))), 300);
        let (mut dictionary, mut parts) = (Dictionary::new(&[], 1 << 20).unwrap(), Vec::new());
        for block in blocks.chunks(1).take(3) {
            assert!(check_keys_only(block, &mut dictionary, &parts).len() > 6 * 300);
            parts.push(Part::read(&dictionary.write_part(&parts).unwrap()).unwrap().into());
        }
        check_keys_only(&blocks, &mut dictionary, &parts);
        let bytes = check_keys_only(&blocks, &mut dictionary, &parts).len();
        assert!(bytes > 2 * 6_000 && dictionary.missed_bytes() > 0, "{bytes} bytes");

        parts.push(Part::read(&dictionary.write_part(&parts).unwrap()).unwrap().into());
        for mut dictionary in [dictionary, Dictionary::new(&parts, 0).unwrap()] {
            let bytes = check_keys_only(&blocks, &mut dictionary, &parts).len();
            assert!(bytes < 2 * 6_000 && dictionary.missed_bytes() == 0, "{bytes} bytes");
            assert!(dictionary.use_only(&parts[1..]).is_err());
        }
    }
}

/// `recoded-1.blocks` and its dictionary never change.
#[test]
fn blocks_that_were_recoded_in_format_1_are_read() {
    let timed =
        |number: u64| Sent { timestamp: (number * number % 1009 * 60) as i64, ..reading(number % 3 * number, "") };
    let records =
        (0..100).map(format::record).chain((0..1000).map(|it| reading(it / 2, "\""))).chain((0..5000).map(timed));
    let records = Vec::from_iter(records);
    let parts = [Part::read(include_bytes!("recoded-1.keys")).unwrap().into()];
    let blocks = decode(include_bytes!("recoded-1.blocks"), &parts, 61).unwrap();
    for (block, records) in blocks.into_iter().map(|it| Block::open(it.into()).unwrap()).zip(records.chunks(100)) {
        for (index, record) in records.iter().enumerate() {
            assert_eq!(block.timestamps()[index], record.timestamp);
            assert_eq!(Printer::default().print(block.row(index)), Ok(record.parts()));
        }
    }
}
