//! Makes drafts durable, in three writes however many they are: dictionaries, the pieces that name those, and pages.
//!
//! With a bucket, whatever would move there anyway goes there at once, as one object, and so crosses no zone.

use std::cell::RefCell;

use bytes::Bytes;
use weir_catalog::extents::{ExtentId, Span};
use weir_catalog::log::{Entry, Page, PartitionId, StagedPage};
use weir_store::{Appender, Hold, Written};

use super::draft::{Encoded, Form};
use crate::{broker::Broker, history::encode_page, recoded::piece::Head};

/// What one partition has to write. It has at least one piece.
pub(super) struct Output {
    pub partition: PartitionId,
    pub encoded: Encoded,
    /// Those that its dictionary had before.
    pub parts: Vec<Span>,
    /// Those that the catalog has asked for.
    pub pages: Vec<Page>,
}

/// Where an [`Output`] lies.
pub(super) struct Stored {
    /// The page of its pieces.
    pub entry: Entry,
    /// The last of the new ones, which all lie in one extent.
    pub last_piece: Option<Span>,
    /// None if no piece needs a dictionary.
    pub parts: Vec<Span>,
    pub pages: Vec<(StagedPage, Span)>,
}

/// Where some of the bytes go.
#[derive(Clone, Copy)]
enum Place<'a> {
    Stores(&'a Appender),
    /// They are gathered for the object of this extent.
    Bucket(ExtentId, &'a RefCell<Vec<Bytes>>),
}

/// Writes the dictionaries with the first of `appenders`, and all else with the second. Also gives the holds on all that.
pub(super) async fn write(broker: &Broker, outputs: &[Output], appenders: [&Appender; 2]) -> (Vec<Stored>, Vec<Hold>) {
    write_to(broker, outputs, appenders.map(Place::Stores)).await
}

/// Writes them to the bucket, if that takes them. The dictionaries go with them, unless they have an appender.
pub(super) async fn offload(
    broker: &Broker,
    outputs: &[Output],
    dictionaries: Option<&Appender>,
) -> Option<(Vec<Stored>, Vec<Hold>)> {
    let bytes = outputs.iter().map(|output| output.encoded.bytes()).sum();
    let (reservation, parts) = (broker.store.reserve(bytes).await?, RefCell::default());
    let object = Place::Bucket(reservation.extent(), &parts);
    let (stored, mut holds) = write_to(broker, outputs, [dictionaries.map_or(object, Place::Stores), object]).await;
    broker.meta.vitals().carry(bytes as usize);
    holds.push(reservation.fill(&parts.into_inner()).await?);
    Some((stored, holds))
}

async fn write_to(broker: &Broker, outputs: &[Output], places: [Place<'_>; 2]) -> (Vec<Stored>, Vec<Hold>) {
    let mut holds = Vec::new();
    let mut write = async |place: Place<'_>, items: Vec<Bytes>| {
        let (spans, hold) = match place {
            Place::Stores(appender) => write_each(broker, appender, &items).await,
            Place::Bucket(extent, parts) => {
                let offset = parts.borrow().iter().map(|part| part.len() as u64).sum();
                parts.borrow_mut().extend_from_slice(&items);
                (spans_of(&items, extent, offset), None)
            }
        };
        holds.extend(hold);
        spans.into_iter()
    };

    let new_parts = outputs.iter().filter_map(|output| output.encoded.dictionary.clone()?.1.map(Bytes::from));
    let mut spans = write(places[0], new_parts.collect()).await;
    let parts = Vec::from_iter(outputs.iter().map(|output| {
        let Some((kept, new)) = &output.encoded.dictionary else { return Vec::new() };
        output.parts[..*kept].iter().copied().chain(spans.by_ref().take(new.iter().len())).collect()
    }));

    let pieces = outputs.iter().zip(&parts).flat_map(|(output, parts)| {
        output.encoded.pieces.iter().filter_map(|(entry, form)| bytes_of(entry, form, parts))
    });
    let (mut spans, mut pages) = (write(places[1], pieces.collect()).await, Vec::new());
    let mut last_pieces = vec![None; outputs.len()];
    for (output, last) in outputs.iter().zip(&mut last_pieces) {
        let entries = output.encoded.pieces.iter().map(|&(entry, ref form)| match form {
            Form::Unmoved => entry,
            _ => Entry { span: *last.insert(spans.next().expect("each was written")), ..entry },
        });
        pages.push([&[Page { partition: output.partition, entries: entries.collect() }], &output.pages[..]].concat());
    }

    let (staged, bytes): (Vec<_>, Vec<_>) =
        pages.iter().flatten().map(|it| encode_page(it, broker.meta.version())).unzip();
    let mut written = staged.into_iter().zip(write(places[1], bytes.into_iter().map(Bytes::from).collect()).await);
    let stored = pages.iter().zip(parts).zip(last_pieces).map(|((pages, parts), last_piece)| {
        let (_, span) = written.next().expect("each was written");
        // It has this level even if an unmoved page is among its entries.
        let entry = Entry { level: 1, ..Entry::of_page(&pages[0].entries, span) };
        Stored { entry, last_piece, parts, pages: written.by_ref().take(pages.len() - 1).collect() }
    });
    (stored.collect(), holds)
}

/// Makes `items` durable with one write, unless there are none, and says where each lies.
pub(crate) async fn write_each(broker: &Broker, appender: &Appender, items: &[Bytes]) -> (Vec<Span>, Option<Hold>) {
    if items.is_empty() {
        return (Vec::new(), None);
    }
    // They go out to two other machines.
    broker.meta.vitals().carry(2 * items.iter().map(Bytes::len).sum::<usize>());
    let Written { span, hold } = appender.write_parts(items).await;
    (spans_of(items, span.extent, span.offset), Some(hold))
}

/// Those of `items` that follow each other from `offset`.
fn spans_of(items: &[Bytes], extent: ExtentId, offset: u64) -> Vec<Span> {
    let lengths = items.iter().map(|item| item.len() as u64);
    lengths
        .scan(offset, |end, length| Some(Span { extent, offset: std::mem::replace(end, *end + length), length }))
        .collect()
}

fn bytes_of(entry: &Entry, form: &Form, parts: &[Span]) -> Option<Bytes> {
    match form {
        Form::Unmoved => None,
        Form::Plain(plain) => Some(plain.clone()),
        Form::Recoded { body, needs_dictionary } => {
            let (base_offset, decoded_bytes) = (entry.base_offset, entry.bytes as usize);
            let parts = if *needs_dictionary { parts.to_vec() } else { Vec::new() };
            Some(Head { note: Bytes::new(), base_offset, decoded_bytes, parts }.with_body(body))
        }
    }
}
