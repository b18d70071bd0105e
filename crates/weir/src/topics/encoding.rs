//! Turns messages into pieces of the log, as a broker would store them, and puts those on the stores.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use weir_catalog::log::{Layout, OutputChunk, PartitionId, StagedPiece, Survey};
use weir_engine::Environment;
use weir_kafka::{BatchBuilder, BatchReader, Coder, Compression, Progress, Validation, partition_for_key};
use weir_store::{Appender, AppenderOptions, Hold};

use super::Message;

/// Before compression.
const FULL_BATCH_BYTES: usize = 256 << 10;
const FULL_CHUNK_BYTES: usize = 4 << 20;
/// About a millisecond's work.
const MESSAGES_A_TURN: usize = 4096;

/// One topic's messages, in order.
pub(super) struct Buffer {
    pub topic: String,
    messages: Vec<Message>,
    pub bytes: usize,
    /// A record may be this large, whatever the cluster's limit is.
    pub allowed_bytes: usize,
}

impl Buffer {
    pub fn new(topic: &str) -> Buffer {
        Buffer { topic: topic.to_owned(), messages: Vec::new(), bytes: 0, allowed_bytes: 0 }
    }

    pub fn push(&mut self, message: Message) {
        self.bytes += size_of::<Message>() + message.key.iter().chain(&message.value).map(Vec::capacity).sum::<usize>();
        self.messages.push(message);
    }

    pub fn take(&mut self) -> Buffer {
        std::mem::replace(self, Buffer { allowed_bytes: self.allowed_bytes, ..Buffer::new(&self.topic) })
    }
}

pub(super) type Staged = Vec<(OutputChunk, Hold)>;

pub(super) struct Stager {
    environment: Environment,
    appender: Appender,
    /// The job's topics keep their partitions, so it is read once in each generation.
    layout: OnceCell<Layout>,
}

impl Stager {
    pub fn new(environment: &Environment) -> Stager {
        let appender = environment.store.appender(AppenderOptions::default());
        Stager { environment: environment.clone(), appender, layout: OnceCell::new() }
    }

    pub async fn stage(&self, buffers: Vec<Buffer>) -> Result<Staged> {
        let (mut staged, mut chunk) = (Vec::new(), Chunk::default());
        let now_ms = self.environment.host.wall_clock_ms();
        for buffer in buffers.into_iter().filter(|it| !it.messages.is_empty()) {
            let Buffer { topic: name, messages, allowed_bytes, .. } = buffer;
            let layout = self.layout().await;
            let topic = layout.topics.get(&name).with_context(|| format!("there is no topic `{name}`"))?;
            let mut batches = BTreeMap::<PartitionId, BatchBuilder>::new();
            for (count, Message { key, value }) in (1usize..).zip(messages) {
                let (bytes, limit) =
                    (key.iter().chain(&value).map(Vec::len).sum::<usize>(), layout.limits.max_record_bytes);
                ensure!(
                    bytes <= limit.max(allowed_bytes),
                    "the record with the key `{:.100}` for the topic `{name}` has {bytes} bytes; raise `max_record_kib`",
                    String::from_utf8_lossy(&key.unwrap_or_default())
                );
                let number =
                    partition_for_key(key.as_deref().or(value.as_deref()).unwrap_or(&[]), topic.partitions as i32);
                let partition = topic.partition(number).expect("it is one of them");
                let batch = batches.entry(partition).or_default();
                batch.push(now_ms, key.as_deref(), value.as_deref());
                if batch.size() >= FULL_BATCH_BYTES {
                    chunk.add(partition, batch, now_ms)?;
                    staged.extend(self.write(&mut chunk, FULL_CHUNK_BYTES).await);
                } else if count.is_multiple_of(MESSAGES_A_TURN) {
                    self.environment.host.yield_now().await;
                }
            }
            for (partition, mut batch) in batches.into_iter().filter(|(_, batch)| !batch.is_empty()) {
                chunk.add(partition, &mut batch, now_ms)?;
                staged.extend(self.write(&mut chunk, FULL_CHUNK_BYTES).await);
            }
        }
        staged.extend(self.write(&mut chunk, 1).await);
        Ok(staged)
    }

    async fn layout(&self) -> &Layout {
        if let Some(layout) = self.layout.get() {
            return layout;
        }
        let (layout, _) = self.environment.meta.query(Survey).await;
        self.layout.get_or_init(|| layout)
    }

    /// Empties `chunk` if it has `least_bytes`. Either way the worker's other tasks get a turn.
    async fn write(&self, chunk: &mut Chunk, least_bytes: usize) -> Option<(OutputChunk, Hold)> {
        if chunk.bytes.len() < least_bytes {
            self.environment.host.yield_now().await;
            return None;
        }
        let written = self.appender.write(std::mem::take(&mut chunk.bytes)).await;
        Some((OutputChunk { span: written.span, pieces: std::mem::take(&mut chunk.pieces) }, written.hold))
    }
}

#[derive(Default)]
struct Chunk {
    bytes: Vec<u8>,
    pieces: Vec<(PartitionId, StagedPiece)>,
    reader: BatchReader,
    coder: Coder,
}

impl Chunk {
    fn add(&mut self, partition: PartitionId, builder: &mut BatchBuilder, now_ms: i64) -> Result<()> {
        // Not every consumer has a codec. The log stores records as columns anyway, if that is smaller.
        let batch = builder.finish(Compression::None, None);
        let mut validation = Validation::begin(&mut self.reader, &batch, batch.bytes().len())?;
        while validation.step(&mut self.reader)? == Progress::Unfinished {}
        let start = self.bytes.len();
        // Readers give a piece's batches the offsets of its entry in the index.
        let records = self.coder.store(&[&validation.finish()], 0, now_ms, &mut self.bytes) as u32;
        let bytes = (self.bytes.len() - start) as u32;
        self.pieces.push((partition, StagedPiece { bytes, note_bytes: 0, records, max_timestamp: now_ms }));
        Ok(())
    }
}
