//! What each step of storing and reading records costs, as columns and as they were sent.
//!
//! ```sh
//! checks/workloads/jitter checks/workloads/run kelvane --meters 200000 --seconds 20 --seed 1 | grep readings |
//!     cargo run --release -p weir-kafka --example columns -- 625 lz4
//! ```
//!
//! The arguments are how many records a batch has, and its codec. A line of input is as the workloads print it, or is a
//! bare value. Times are the best of several rounds, in nanoseconds for each record.

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::hint::black_box;
use std::io::BufRead;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use serde::{Deserialize, de::DeserializeOwned};
use weir_columns::Printer;
use weir_columns::json::{self, Layouts, Objects};
use weir_columns::recoded::{Decoder, Dictionary, Effort, Lists, Part, Recoder};
use weir_columns::recoded::{LARGEST_DICTIONARY, MOST_BYTES, MOST_NUMBERS};
use weir_kafka::{Batch, BatchBuilder, BatchReader, Coder, Compression, Envelope, Progress, Restorer, Validation};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How many records of one partition a flush has.
const FLUSH_RECORDS: usize = 800;

/// Each way of reading has a type of its own, so that it is compiled as in a job that uses only that way.
#[derive(Deserialize)]
#[expect(dead_code)]
struct Reading<const WAY: u8> {
    meter: i64,
    at: u32,
    milli_wh: i64,
}

/// Some fields of Nexmark's events, and those of a movement of stock.
#[derive(Deserialize)]
#[expect(dead_code)]
struct Other<const WAY: u8> {
    date_time: Option<i64>,
    auction: Option<i64>,
    bidder: Option<i64>,
    price: Option<i64>,
    item: Option<String>,
    change: Option<i32>,
}

fn main() -> anyhow::Result<()> {
    let [_, size, codec] = &Vec::from_iter(std::env::args())[..] else { anyhow::bail!("give a size and a codec") };
    let codec = Compression::ALL.into_iter().find(|it| format!("{it:?}").eq_ignore_ascii_case(codec));
    let (size, codec) = (size.parse()?, codec.ok_or_else(|| anyhow::anyhow!("there is no such codec"))?);
    let lines: Vec<_> = std::io::stdin().lock().split(b'\n').collect::<Result<_, _>>()?;
    let sent = Vec::from_iter(lines.chunks(size).map(|lines| batch_of(lines, codec)));
    let time = |step: &str, run: &mut dyn FnMut() -> usize| {
        let rounds = (0..9).map(|_| (Instant::now(), run())).map(|(began, bytes)| (began.elapsed(), bytes));
        let (took, bytes) = rounds.min().expect("there are rounds");
        let [nanoseconds, bytes] = [took.as_nanos() as f64, bytes as f64].map(|all| all / lines.len() as f64);
        println!("{step:32} {nanoseconds:7.1} ns {bytes:7.2} B");
    };

    let (mut reader, mut bytes) = (BatchReader::default(), Vec::new());
    time("as sent: read", &mut || read(&sent, |value| _ = black_box(value)));
    time("validate and store", &mut || {
        bytes.clear();
        for flush in sent.chunks(FLUSH_RECORDS.div_ceil(size)) {
            let valid = Vec::from_iter(flush.iter().map(|batch| {
                let mut validation = Validation::begin(&mut reader, batch, 1 << 20).expect("it is valid");
                while validation.step(&mut reader).expect("it is valid") == Progress::Unfinished {}
                validation.finish()
            }));
            Coder::default().store(&Vec::from_iter(&valid), 0, 0, &mut bytes);
        }
        bytes.len()
    });
    let (stored, mut restorer) = (Vec::from_iter(Batch::all_in(bytes.clone().into())), Restorer::default());
    time("restore for a plain consumer", &mut || {
        bytes.clear();
        stored.iter().for_each(|batch| _ = restorer.restore(batch, &mut bytes));
        bytes.len()
    });
    time("stored: read", &mut || read(&stored, |value| _ = black_box(value)));
    recode(&stored, &time);
    let is_reading = lines[0].windows(8).any(|word| word == b"milli_wh");
    (if is_reading { parse::<Reading<0>, Reading<1>> } else { parse::<Other<0>, Other<1>> })(&sent, &stored, &time);
    Ok(())
}

/// Codes and decodes blocks with a dictionary that has all their keys, one at a time as a relay does, and as a flush.
fn recode(stored: &[Batch], time: &impl Fn(&str, &mut dyn FnMut() -> usize)) {
    let blocks = Vec::from_iter(stored.iter().filter_map(Envelope::open).map(|(_, block)| block));
    let encode = |blocks: &[Bytes], effort, dictionary: &mut Dictionary| {
        let (mut recoder, mut bytes) = (Recoder::new(effort), Vec::new());
        let taken = blocks.iter().filter(|block| recoder.add(block).expect("it is valid")).count();
        recoder.finish(dictionary, &mut bytes).expect("it is valid");
        (taken, bytes)
    };
    let mut dictionary = Dictionary::new(&[], LARGEST_DICTIONARY).expect("it is empty");
    blocks.chunks(1).for_each(|block| _ = encode(block, Effort::Full, &mut dictionary));
    let parts = Vec::from_iter(dictionary.write_part(&[]).map(|it| Part::read(&it).expect("it is valid").into()));
    dictionary.use_only(&parts).expect("they are its own");
    for (effort, count) in [(Effort::KeysOnly, 1), (Effort::Full, 1), (Effort::Full, 16)] {
        let (mut pieces, mut block) = (Vec::new(), Vec::new());
        time(&format!("{effort:?}, {count} at a time: code"), &mut || {
            pieces = Vec::from_iter(blocks.chunks(count).map(|blocks| encode(blocks, effort, &mut dictionary)));
            pieces.iter().map(|(_, bytes)| bytes.len()).sum()
        });
        time("and decode", &mut || {
            block.clear();
            for (count, bytes) in &pieces {
                let mut decoder =
                    Decoder::new(&mut Lists::new(bytes, MOST_NUMBERS, MOST_BYTES), &parts).expect("it is valid");
                (0..*count).for_each(|_| _ = decoder.next_block(&mut block).expect("it is valid"));
            }
            block.len()
        });
    }
}

fn batch_of(lines: &[Vec<u8>], codec: Compression) -> Batch {
    let mut builder = BatchBuilder::default();
    for line in lines {
        if let [_, _, key, timestamp, value] = Vec::from_iter(line.splitn(5, |&byte| byte == b'\t'))[..]
            && let Ok(timestamp) = String::from_utf8_lossy(timestamp).parse()
        {
            builder.push(timestamp, Some(key), Some(value));
        } else {
            builder.push(0, None, Some(line));
        }
    }
    builder.finish(codec, None)
}

/// Gives the size of `batches`.
fn read(batches: &[Batch], visit: impl Fn(Option<&[u8]>)) -> usize {
    let mut reader = BatchReader::default();
    for batch in batches {
        reader.open(batch, 0).expect("it is valid");
        while reader.step(|record| visit(record.value)) == Ok(Progress::Unfinished) {}
    }
    batches.iter().map(|batch| batch.bytes().len()).sum()
}

fn read_rows(batches: &[Batch], visit: impl Fn(&Objects, Range<usize>, &mut Printer)) -> usize {
    let (mut layouts, mut printer) = (Layouts::default(), Printer::default());
    for block in batches.iter().filter_map(|batch| batch.columns().expect("it is valid")) {
        let objects = layouts.objects_in(block);
        visit(&objects, 0..objects.block().timestamps().len(), &mut printer);
    }
    batches.iter().filter(|batch| batch.has_columns()).map(|batch| batch.bytes().len()).sum()
}

fn parse<T: DeserializeOwned, Direct: DeserializeOwned>(
    sent: &[Batch],
    stored: &[Batch],
    time: &impl Fn(&str, &mut dyn FnMut() -> usize),
) {
    let parse = |value: Option<&[u8]>| drop(black_box(value.and_then(json::object::<T>)));
    time("as sent: read and parse", &mut || read(sent, parse));
    time("columns: print and parse", &mut || {
        read_rows(stored, |objects, all, printer| _ = objects.lend(all, printer, |_, parts| parse(parts.value)))
    });
    time("columns: straight into the type", &mut || {
        read_rows(stored, |objects, all, printer| _ = objects.each::<Direct>(all, printer, |_, it| _ = black_box(it)))
    });
}
