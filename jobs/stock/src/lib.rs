//! What a chain of shops has in stock.
//!
//! The topic `movements` has deliveries and sales, such as `{"item": "fuse", "change": -2}`. The table `stock`
//! lists every item of which there are any. A movement that would take an item below zero, or that cannot be
//! read, goes to `refusals` instead. Unlike in billing, the order of an item's records decides the result.
//!
//! A movement may have an `id`, which is text or a whole number. If its item has had that id within a week, it is dropped.

use std::time::Duration;

use serde::Deserialize;
use weir::ledger::ColumnType::{BigInt, Text};
use weir::ledger::{Cells, Ledger, Row, TableSchema};
use weir::log::Parsed;
use weir::{Current, Data, Emitter, Interrupt, Operator, Output, Pipeline, Setup, SideOutput, State};

/// The longest name of an item, and the longest id, in bytes.
const LONGEST_TEXT: usize = 200;
/// For how long a movement's id is remembered.
const HORIZON: Duration = Duration::from_secs(7 * 86_400);

/// Lays out the job.
pub fn stock(pipeline: &Pipeline) {
    let (ledger, refusals) = (Ledger::new(pipeline), pipeline.side_output());
    weir::log::read_json(pipeline, "movements", decode)
        .divert_errors(&refusals)
        .key_by(|pair| pair)
        .dedup_by(|movement| movement.id.clone(), HORIZON)
        .process("shelves", |setup| Shelves::new(setup, &refusals))
        .into_stream()
        .map(|(item, count)| Stock { item, count })
        .write_to(ledger.table());
    refusals.into_stream().write_to(ledger.table());
}

#[derive(Data)]
struct Movement {
    id: Option<String>,
    change: i32,
    partition: u32,
    offset: i64,
}

#[derive(Deserialize)]
struct Fields {
    item: String,
    change: i32,
    id: Option<Id>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Id {
    Text(String),
    Number(i64),
}

fn decode(Parsed { value, partition, offset, .. }: Parsed<Fields>) -> Result<(String, Movement), Refusal> {
    let unreadable = Refusal { partition, offset, reason: "unreadable" };
    let Some(Fields { item, change, id }) = value else { return Err(unreadable) };
    let id = id.map(|id| match id {
        Id::Text(text) => text,
        Id::Number(number) => number.to_string(),
    });
    let fits = item.len() <= LONGEST_TEXT && id.as_ref().is_none_or(|id| id.len() <= LONGEST_TEXT);
    if fits { Ok((item, Movement { id, change, partition, offset })) } else { Err(unreadable) }
}

struct Shelves {
    counts: State<String, i64>,
    refusals: Emitter<Refusal>,
}

impl Shelves {
    fn new(setup: &mut Setup<Self>, refusals: &SideOutput<Refusal>) -> Shelves {
        let counts = setup.state::<i64>("counts");
        // In a cluster that starts from a savepoint, the table must also list the items that do not move again.
        counts.restate(setup, |item, count, output| output.emit(item, *count));
        Shelves { counts, refusals: setup.emitter(refusals) }
    }
}

impl Operator for Shelves {
    type Key = String;
    type Input = Movement;
    type Output = i64;

    fn process(
        &mut self,
        item: Current<String>,
        movement: &Movement,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        let Movement { change, partition, offset, .. } = *movement;
        let count = self.counts.get(item).map_or(0, |count| *count) + i64::from(change);
        if count < 0 {
            self.refusals.emit(Refusal { partition, offset, reason: "not in stock" });
            return Ok(());
        }
        if count == 0 {
            self.counts.remove(item);
        } else {
            *self.counts.get_mut(item) = count;
        }
        output.emit(item, count);
        Ok(())
    }
}

struct Stock {
    item: String,
    count: i64,
}

impl Row for Stock {
    fn schema() -> TableSchema {
        TableSchema::new("stock").key("item", Text).column("count", BigInt).with_deletes()
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.text(&self.item);
        if !self.is_deletion() {
            cells.integer(self.count);
        }
    }

    fn is_deletion(&self) -> bool {
        self.count == 0
    }
}

struct Refusal {
    partition: u32,
    offset: i64,
    reason: &'static str,
}

impl Row for Refusal {
    fn schema() -> TableSchema {
        TableSchema::new("refusals").column("log_partition", BigInt).column("log_offset", BigInt).column("reason", Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        cells.integer(self.partition.into()).integer(self.offset).text(self.reason);
    }
}
