//! Where the lines of a load come from.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, ChildStdout, Command};
use weir_oracle::{LogSlice, Position, Topic};

use super::Town;
use super::line::Line;

const READ_BYTES: usize = 64 << 10;
const LONGEST_LINE_BYTES: usize = 64 << 20;

/// What to send.
#[derive(Clone, Debug)]
pub enum Workload {
    /// The built-in meter simulator.
    Town(Town),
    /// A shell command that prints lines as `docs/billing.md` describes. `--shard I/N` is added to it, if N > 1.
    Program(String),
}

impl Workload {
    /// The meters that have a valid contract in the set-up, which are those that a made-up history covers.
    pub async fn set_up_meters(&self) -> Result<Vec<i64>> {
        let mut lines = Lines::open(self, 0, 1)?;
        let mut meters = Vec::new();
        while let Some(line) = lines.peek().await?.filter(|line| line.send_ms.is_none()) {
            if line.topic == Topic::Contracts {
                let mut contract = LogSlice::default();
                contract.push(Position { topic: line.topic, partition: 0, offset: 0 }, 0, line.value.as_deref());
                meters.extend(contract.contracted_meters());
            }
            lines.advance();
        }
        meters.sort_unstable();
        meters.dedup();
        Ok(meters)
    }
}

/// The lines of one shard of a workload.
pub(super) struct Lines {
    source: Source,
    buffer: Vec<u8>,
    /// Where the next line starts in `buffer`.
    start: usize,
    /// Where the line that was last peeked at ends.
    end: usize,
}

enum Source {
    Town(Box<dyn Iterator<Item = String>>),
    Program(Box<Child>, ChildStdout),
}

impl Lines {
    pub fn open(workload: &Workload, shard: usize, shards: usize) -> Result<Lines> {
        let source = match workload {
            Workload::Town(town) => Source::Town(Box::new(town.lines(shard as u64, shards as u64))),
            Workload::Program(program) => {
                let script = if shards > 1 { format!("{program} --shard {shard}/{shards}") } else { program.clone() };
                let mut child = Command::new("sh").args(["-c", &script]).stdout(Stdio::piped()).spawn()?;
                let output = child.stdout.take().context("the workload has no output")?;
                Source::Program(Box::new(child), output)
            }
        };
        Ok(Lines { source, buffer: Vec::new(), start: 0, end: 0 })
    }

    /// The next line, which stays the next until [`Lines::advance`].
    pub async fn peek(&mut self) -> Result<Option<Line<'_>>> {
        loop {
            if let Some(length) = self.buffer[self.start..].iter().position(|&byte| byte == b'\n') {
                self.end = self.start + length;
                return Line::parse(&self.buffer[self.start..self.end]).map(Some);
            }
            self.buffer.drain(..std::mem::take(&mut self.start));
            ensure!(self.buffer.len() < LONGEST_LINE_BYTES, "the workload printed a line without an end");
            if !self.refill().await? {
                ensure!(self.buffer.is_empty(), "the workload's last line has no newline");
                return Ok(None);
            }
        }
    }

    pub fn advance(&mut self) {
        self.start = self.end + 1;
    }

    /// Returns false at the end.
    async fn refill(&mut self) -> Result<bool> {
        // A source that is always ready would keep the producer from its sockets.
        tokio::task::yield_now().await;
        match &mut self.source {
            Source::Town(pages) => {
                let before = self.buffer.len();
                while let Some(page) = (self.buffer.len() < READ_BYTES + before).then(|| pages.next()).flatten() {
                    self.buffer.extend(page.as_bytes());
                }
                Ok(self.buffer.len() > before)
            }
            Source::Program(child, output) => {
                self.buffer.reserve(READ_BYTES);
                if output.read_buf(&mut self.buffer).await? > 0 {
                    return Ok(true);
                }
                let status = child.wait().await?;
                ensure!(status.success(), "the workload's program failed ({status})");
                Ok(false)
            }
        }
    }
}
