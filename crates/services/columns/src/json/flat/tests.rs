use serde::Deserialize;

use crate::json::{any_object, flat};

#[derive(Debug, PartialEq, Deserialize)]
struct Fields {
    id: i64,
    at: u32,
    name: String,
    size: Option<u8>,
    kind: Option<Kind>,
}

#[derive(Debug, PartialEq, Deserialize)]
enum Kind {
    A,
    B(u8),
}

const SAMPLES: [&[u8]; 5] = [
    br#"{"id":1,"at":2,"size":3,"kind":"A","name":"~ more than two words !#[]"}"#,
    br#"{"id":9223372036854775807,"at":1798761600,"name":"a b"}"#,
    b" {\t\"name\" : \"\" ,\r\n\"at\": 0, \"other\": \"x\", \"id\": -12345678 } ",
    br#"{"at":4294967295,"more":-7,"id":-9223372036854775807,"name":"}"}"#,
    br#"{"name":"n","id":10,"at":1234567,"id2":1844674407370955161}"#,
];

#[test]
fn flat_objects_in_any_layout_take_the_quick_way() {
    for sample in SAMPLES {
        assert_eq!(flat::object::<Fields>(sample), Some(any_object(sample).unwrap()));
    }
}

#[test]
fn whatever_the_quick_reader_accepts_a_full_parser_reads_the_same() {
    let check = |value: &[u8]| {
        if let Some(quick) = flat::object::<Fields>(value) {
            assert_eq!(Some(quick), any_object(value), "{}", value.escape_ascii());
        }
    };
    let edits = |value: &[u8], bytes: &[u8], visit: &mut dyn FnMut(&[u8])| {
        for (before, after) in (0..=value.len()).map(|at| value.split_at(at)) {
            let rest = after.get(1..).unwrap_or_default();
            visit(before);
            visit(&[before, rest].concat());
            for &byte in bytes {
                visit(&[before, &[byte], after].concat());
                visit(&[before, &[byte], rest].concat());
            }
        }
    };
    let (every_byte, telling_bytes) = (Vec::from_iter(0..=255), b"09-.e\"\\,:{} \xff");
    for sample in SAMPLES {
        edits(sample, &every_byte, &mut |once| check(once));
        edits(sample, telling_bytes, &mut |once| edits(once, telling_bytes, &mut |twice| check(twice)));
    }
}
