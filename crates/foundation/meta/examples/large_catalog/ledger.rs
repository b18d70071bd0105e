//! The steps that concern the ledger, once it keeps two hours of epochs of 250 ms.

use std::time::Duration;

use weir_catalog::extents::{AllocateExtent, DropHold, Span};
use weir_catalog::job::{Epoch, Generation};
use weir_catalog::ledger::{
    Bounds, Claim, ColumnType, Commit, CountRuns, Declare, EpochDescription, File, InstallMerge, Prepare, ReadView,
    RunId, TableFiles, TableSchema, TransactionId, ViewUpdate,
};
use weir_catalog::sessions::{Role, SessionId};
use weir_catalog::{Command, Query};
use weir_runtime::tagged;

use super::{Voter, processor_time, time};

const INTERVAL_MS: u64 = 250;
const KEPT_EPOCHS: u64 = 2 * 3_600_000 / INTERVAL_MS;
/// Ledger nodes look for work every three seconds.
const EPOCHS_PER_MERGE: u64 = 12;
/// A table with so many merged runs is merged whole.
const MOST_MERGED_RUNS: usize = 8;

struct Job<'a, 'b> {
    voter: &'a mut Voter<'b>,
    session: SessionId,
    tables: Vec<TableSchema>,
    writers: u32,
    /// Where all files lie.
    span: Span,
    head: u64,
    /// The cover of each table.
    cover: Vec<RunId>,
}

pub fn time_steps(voter: &mut Voter, tables: usize, writers: u32) {
    let table = |number| TableSchema::new(format!("t{number}")).key("id", ColumnType::BigInt);
    let (session, tables) = (voter.register(0, Role::Worker), Vec::from_iter((0..tables).map(table)));
    tables.iter().for_each(|table| voter.execute(session, Declare(table.clone())).expect("it is new"));
    let extent = voter.execute(session, AllocateExtent::default()).expect("stores").extent;
    let span = Span { extent, offset: 0, length: 3000 };
    let mut job = Job { voter, session, tables, writers, span, head: 0, cover: Vec::new() };
    (0..KEPT_EPOCHS).for_each(|_| _ = job.run_epoch());

    println!("With {} tables and {writers} writers, on the voter's thread:", job.tables.len());
    let (commits, merges): (Vec<_>, Vec<_>) = (0..1200).map(|_| job.run_epoch()).unzip();
    show("a commit", commits);
    show("a claim and a merge", merges.concat());
    let (mut question, mut pages, mut bytes) = (ReadView { is_paged: true, ..ReadView::default() }, Vec::new(), 0);
    loop {
        let (answer, took) = timed(|| job.voter.ask(question));
        let ViewUpdate { version, head, topics_version, next, .. } = tagged::decode(&answer).expect("a page");
        pages.push(took);
        bytes += answer.len();
        let columns = job.tables.len() + 4;
        question = next.clone().unwrap_or(ReadView { version, head, topics_version, is_paged: true, columns });
        if next.is_none() {
            break;
        }
    }
    show(&format!("a page of a first view, of {:.1} MB in all", bytes as f64 / 1e6), pages);
    job.run_epoch();
    let (answer, took) = timed(|| job.voter.ask(question));
    println!("{took:>10.2?}  the next view, of {} bytes", answer.len());
    time("counting the runs", || job.voter.ask(CountRuns));
    let frozen = time("freezing the catalog", || job.voter.catalog.clone());
    show("the commit after that", vec![job.run_epoch().0]);
    let (bytes, took) = timed(|| frozen.pieces().map(|piece| piece.len()).max().unwrap_or(0));
    println!("{took:>10.2?}  a snapshot, on another thread. Its longest piece has {:.1} MB", bytes as f64 / 1e6);
    let (answer, took) = timed(|| tagged::encode(&ReadView::default().answer(&frozen)));
    println!("{took:>10.2?}  a first view without pages, on another thread: {:.1} MB", answer.len() as f64 / 1e6);
    drop(frozen);
    job.voter.running_ms += KEPT_EPOCHS * INTERVAL_MS;
    show("a commit once the job has stood still for two hours", (0..100).map(|_| job.run_epoch().0).collect());
    job.voter.execute(session, DropHold(vec![extent]));
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let (began, outcome) = (processor_time(), work());
    (outcome, processor_time() - began)
}

fn show(step: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let (count, median, longest) = (times.len(), times[times.len() / 2], times[times.len() - 1]);
    println!("{median:>10.2?}  {step} (the longest of {count}: {longest:.2?})");
}

impl Job<'_, '_> {
    fn execute<C: Command>(&mut self, command: C) -> (C::Reply, Duration) {
        timed(|| self.voter.execute(self.session, command))
    }

    fn file(&self, writer: u32) -> File {
        let (span, tokens, ranks) = (Span { offset: self.head * 4092, ..self.span }, Bounds::only(writer), None);
        let (epochs, first_rank, last_rank, string_bytes, linked_rows) = Default::default();
        File {
            span,
            rows: 1000,
            tokens,
            first_rank,
            last_rank,
            string_bytes,
            epochs,
            is_index: true,
            ranks,
            linked_rows,
        }
    }

    /// Gives the time of the commit, and those of the merges that were due after it.
    fn run_epoch(&mut self) -> (Duration, Vec<Duration>) {
        (self.head, self.voter.running_ms) = (self.head + 1, self.voter.running_ms + INTERVAL_MS);
        let (previous, epoch, generation) = (Epoch(self.head - 1), Epoch(self.head), Generation(0));
        let transactions = Vec::from_iter((0..self.writers).map(|writer| TransactionId { generation, epoch, writer }));
        for &id in &transactions {
            let file = self.file(id.writer);
            let tables = self.tables.iter().map(|table| TableFiles::new(table, vec![file])).collect();
            self.execute(Prepare { id, tables, written: vec![file.span] }).0.expect("it is new");
        }
        let description = EpochDescription { epoch, previous, transactions: transactions.clone(), offsets: Vec::new() };
        let (reply, took) = self.execute(Commit { description, transactions });
        reply.expect("it follows the head");
        self.cover.push(RunId { epochs: Bounds::only(epoch), merged: false });
        (took, if self.head.is_multiple_of(EPOCHS_PER_MERGE) { self.merge() } else { Vec::new() })
    }

    fn merge(&mut self) -> Vec<Duration> {
        let inputs = self.cover.split_off(self.cover.iter().filter(|run| run.merged).count() % MOST_MERGED_RUNS);
        let epochs = Bounds { first: inputs[0].epochs.first, last: Epoch(self.head) };
        self.cover.push(RunId { epochs, merged: true });
        let (file, names) = (self.file(0), Vec::from_iter(self.tables.iter().map(|table| table.name.clone())));
        let merge = |table: String| {
            let (claimed, claim_took) = self.execute(Claim { table: table.clone(), epochs });
            let (inputs, indexes) = (inputs.clone(), inputs.iter().map(|&input| (input, file)).collect());
            let merge = InstallMerge { table, inputs, files: vec![file], added: None, indexes, written: Vec::new() };
            let (installed, took) = self.execute(merge);
            claimed.and(installed).expect("nobody else merges");
            claim_took + took
        };
        names.into_iter().map(merge).collect()
    }
}
