//! Ranged reads. A request costs far more than its bytes, so neighbours share one.

use std::future::pending;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::{SemaphorePermit, mpsc};
use weir_catalog::extents::{BLOCK_BYTES, DeadObjects, ExtentId, LossOf, ReportObject, Span};
use weir_runtime::faults::{planted, reached};

use super::retry::LEAST_PATIENCE;
use super::{Bucket, ObjectError, READS_IN_FLIGHT};
use crate::blocks;

/// Up to this many unwanted blocks (512 KiB) are read to save a request. They arrive in less time than a request takes to begin.
const WIDEST_GAP: u64 = 128;
/// A longer read (4 MiB) is cut up, so that it runs in parallel and a failure repeats little of it.
const MOST_BLOCKS: u64 = 1024;
/// Bytes can be damaged on their way, too.
const TRIES_FOR_SOUND_BYTES: usize = 4;
/// For how long a [trial](super::trials) goes on.
const LONGEST_TRIAL: Duration = Duration::from_secs(120);
/// A probe tries so many objects, since one that cannot be read says nothing of the bucket.
const PROBED_OBJECTS: usize = 4;

/// Where a read that may give up hears of the first object on which it is failing.
type Alarm = mpsc::Sender<ExtentId>;

/// Blocks of one object that are read together.
#[derive(Debug, PartialEq)]
struct Request {
    object: ExtentId,
    blocks: Range<u64>,
    /// The blocks that are wanted, each with the place of the span that they are of.
    pieces: Vec<(usize, Range<u64>)>,
}

impl Bucket {
    /// The bytes of each span, in order, verified against their checksums. This waits for as long as the bucket is away.
    pub async fn read_many(&self, spans: &[Span]) -> Result<Vec<Bytes>, ObjectError> {
        self.read_or_locate_loss(spans, None).await.map_err(|(_, error)| error)
    }

    async fn read_or_locate_loss(
        &self,
        spans: &[Span],
        alarm: Option<&Alarm>,
    ) -> Result<Vec<Bytes>, (Span, ObjectError)> {
        let mut outputs = vec![Vec::new(); spans.len()];
        let fetch =
            async |request: Request| (self.fetch(&request, self.reads.acquire().await.ok(), alarm).await, request);
        let mut replies = stream::iter(plan(spans)).map(fetch).buffered(READS_IN_FLIGHT);
        while let Some((reply, request)) = replies.next().await {
            let stored = reply.map_err(|error| (request.span(), error))?;
            for (place, piece) in &request.pieces {
                blocks::decode(spans[*place], piece.start, request.cut(&stored, piece), &mut outputs[*place]);
            }
        }
        Ok(outputs.into_iter().map(Bytes::from).collect())
    }

    /// The same, but it gives up once its own requests fail, unless it is their object's [trial](super::trials). The cause
    /// is logged.
    ///
    /// The error has an object if this read has failed on it, and its loss is confirmed.
    pub(crate) async fn read_unless_failing(&self, spans: &[Span]) -> Result<Vec<Bytes>, Option<ExtentId>> {
        let scout = self.trials.admit(spans.iter().map(|span| span.extent)).map_err(|_| None)?;
        let (alarm, mut failing) = mpsc::channel(1);
        let giving_up = async {
            let object = failing.recv().await.expect("the sender outlives this");
            drop(scout);
            if let Some(trial) = self.trials.note_failure(object) {
                let probing = self.probe().map(|_| trial.note_other_read()).then(|()| pending::<()>());
                _ = self.host.timeout(LONGEST_TRIAL, probing).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            () = giving_up, if !planted("offloaded-reads-never-give-up") => return Err(None),
            outcome = self.read_or_locate_loss(spans, Some(&alarm)) => outcome,
        };
        match outcome {
            Ok(bytes) => Ok(bytes),
            Err((span, _)) => Err(self.report_loss(span).await.then_some(span.extent)),
        }
    }

    /// Waits until the bucket has let this process read, as a recovery would have to, and says how long that read took.
    pub async fn probe(&self) -> Duration {
        let names = self.insist("list", 0, || self.objects.list(&self.folder, None, PROBED_OBJECTS)).await;
        let read = async |name: &String| self.insist("read from", 0, || self.objects.get(name, 0..BLOCK_BYTES)).await;
        let began = self.host.now();
        if !names.is_empty() {
            select_all(names.iter().map(|name| read(name).boxed_local())).await;
        }
        self.host.now() - began
    }

    /// Says whether the loss was confirmed already. Consumers retry without end, so only news becomes a command.
    async fn report_loss(&self, span: Span) -> bool {
        match self.meta.query(LossOf(span.extent)).await {
            Some(loss) if loss.only_finder.is_none() => return true,
            Some(loss) if loss.was_found_only_by(&self.meta.identity().machine) => {}
            _ => self.meta.execute(ReportObject { span, is_sound: false }).await,
        }
        false
    }

    /// Fails unless the bucket has the last block of `span`. A writer waits for this, so it queues behind no other read.
    pub async fn check_end(&self, span: Span) -> Result<(), ObjectError> {
        let last_byte = Span { offset: span.end().max(1) - 1, length: 1, ..span };
        self.fetch(&plan(&[last_byte])[0], None, None).await.map(drop)
    }

    /// As many of some `blocks` as `object` has, unchecked, if they come at the first try.
    pub(crate) async fn try_read_blocks(&self, object: ExtentId, blocks: Range<u64>) -> Option<Bytes> {
        let read = async {
            let _turn = self.reads.acquire().await.ok()?;
            // In an outage, the scouts are the reads that follow this one.
            self.trials.admit(std::iter::once(object)).ok().filter(Option::is_none).map(drop)?;
            let range = blocks::stored_bytes(blocks.start)..blocks::stored_bytes(blocks.end);
            self.objects.get(&self.name_of(object), range).await.ok()?
        };
        self.host.timeout(LEAST_PATIENCE, read).await.ok()?
    }

    /// With an `alarm`, it gives its `turn` away once it is failing, so that it holds up no read of another object.
    async fn fetch(
        &self,
        request: &Request,
        mut turn: Option<SemaphorePermit<'_>>,
        alarm: Option<&Alarm>,
    ) -> Result<Bytes, ObjectError> {
        let name = self.name_of(request.object);
        let range = blocks::stored_bytes(request.blocks.start)..blocks::stored_bytes(request.blocks.end);
        let mut on_failing = || {
            if let Some(alarm) = alarm {
                _ = alarm.try_send(request.object);
                drop(turn.take());
            }
        };
        for _ in 0..TRIES_FOR_SOUND_BYTES {
            let get = || self.objects.get(&name, range.clone());
            let answer = self.insist_and_tell("read from", range.end - range.start, get, &mut on_failing).await;
            self.trials.note_success();
            match answer {
                Some(stored) if request.is_met_by(&stored) || planted("bucket-skips-checksum") => return Ok(stored),
                Some(_) => reached("bucket-gave-damaged-bytes"),
                None => {
                    return Err(self
                        .loss(request.object, "is missing. Put it back, or correct the setting `s3`")
                        .await);
                }
            }
        }
        Err(self.loss(request.object, "is damaged. Put a sound copy back").await)
    }

    async fn loss(&self, object: ExtentId, fate: &str) -> ObjectError {
        let loss = format!("the object {} in {} {fate}", self.name_of(object), self.objects.location());
        // A read may outlive its run, or its generation.
        if self.meta.query(DeadObjects(vec![object])).await.is_empty() {
            if self.problem().is_none() {
                tracing::warn!("{loss}");
            }
            self.troubles.note_loss(self.host.now(), loss.clone());
        }
        ObjectError(loss)
    }
}

impl Request {
    fn span(&self) -> Span {
        let Range { start, end } = self.blocks;
        Span { extent: self.object, offset: start * BLOCK_BYTES, length: (end - start) * BLOCK_BYTES }
    }

    fn is_met_by(&self, stored: &[u8]) -> bool {
        self.pieces.iter().all(|(_, piece)| blocks::are_sound(self.object, piece.clone(), self.cut(stored, piece)))
    }

    /// The part of a reply that is `piece`, or nothing if the reply is short.
    fn cut<'a>(&self, stored: &'a [u8], piece: &Range<u64>) -> &'a [u8] {
        let offset = |block: u64| blocks::stored_bytes(block - self.blocks.start) as usize;
        stored.get(offset(piece.start)..offset(piece.end)).unwrap_or_default()
    }
}

fn plan(spans: &[Span]) -> Vec<Request> {
    let pieces_of = |(place, span): (usize, &Span)| blocks::pieces(span.blocks()).map(move |piece| (place, piece));
    let mut pieces: Vec<_> = spans.iter().enumerate().flat_map(pieces_of).collect();
    pieces.sort_by_key(|(place, piece)| (spans[*place].extent, piece.start));
    let mut requests: Vec<Request> = Vec::new();
    for (place, piece) in pieces {
        let object = spans[place].extent;
        let can_take = |request: &&mut Request| {
            request.object == object
                && piece.start <= request.blocks.end + WIDEST_GAP
                && piece.end - request.blocks.start <= MOST_BLOCKS
        };
        match requests.last_mut().filter(can_take) {
            Some(request) => {
                request.blocks.end = request.blocks.end.max(piece.end);
                request.pieces.push((place, piece));
            }
            None => requests.push(Request { object, blocks: piece.clone(), pieces: vec![(place, piece)] }),
        }
    }
    requests
}
