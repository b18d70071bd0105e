//! A block that was once stored stays readable. `format-1.block` has every kind of cell and every method, and never changes.

use weir_columns::{Block, Printer};

use crate::checks::Sent;

pub fn record(number: u64) -> Sent {
    let any = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let odd = ["true", "false", "null", "007", "-1.50", r#""a\n""#, r#""é""#][number as usize % 7];
    let words = "some words ".repeat(number as usize % 23);
    let site = ["north", "south"][number as usize % 2];
    let record = match number % 10 {
        0 => Sent { value: None, ..Sent::of(Some(b"gone"), b"") },
        1 => Sent::of(None, &[number, 7].map(u64::to_le_bytes).concat()),
        _ => {
            let ids = format!(r#"["{any:016x}","{any:016X}","no-{number}"]"#);
            let value = format!(
                r#"{{"n":{},"at":{},"odd":{odd},"site":"{site}","ids":{ids},"text":"<{words}{number}>"}}"#,
                any >> 1,
                10 * number
            );
            Sent { headers: Some(b"\x02\x02a\x02b".into()), ..Sent::of(Some(site.as_bytes()), value.as_bytes()) }
        }
    };
    Sent { timestamp: 1_798_761_600_000 + number as i64 / 3, ..record }
}

#[test]
fn a_block_of_format_1_is_read() {
    let block = Block::open(include_bytes!("format-1.block")[..].into()).unwrap();
    assert_eq!(block.timestamps().len(), 100);
    for (index, record) in (0..100).map(record).enumerate() {
        assert_eq!(block.timestamps()[index], record.timestamp);
        assert_eq!(Printer::default().print(block.row(index)), Ok(record.parts()));
    }
}
