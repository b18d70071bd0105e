//! The operator's rules by which tables' [floors](super::Floors) rise.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{DIRECTORY, Floor, Floors, Ledger, OWN_TABLES, Retention, TimeColumn};
use crate::job::Epoch;
use crate::jobs::JobId;
use crate::{Catalog, Context, JobCommand, JobQuery};

/// The tables that say what has become of each record, and the list of views.
const BOOKKEEPING: [&str; 3] = [DIRECTORY, "held", "rejects"];
/// A job in SQL has its sources' watermarks in this table. One in Rust may use the name for its own.
pub const WATERMARKS: &str = "watermarks";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Expiry {
    pub floors: Floors,
    keep: Duration,
    /// The floor less the running time, unless it stands still.
    origin_ms: Option<i64>,
}

impl Expiry {
    /// About for how long a row stays in the files. Epochs that are kept may need it for longer than the newest does.
    pub fn lifetime(&self, changes: Retention) -> Duration {
        if changes.epochs.is_some() { self.keep } else { self.keep.max(changes.duration) }
    }
}

/// Why a table's rows cannot expire as asked. Nothing was changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ExpiryRefusal {
    #[error("there is no such table")]
    NoSuchTable,
    #[error("the job accounts for its input in that table, so its rows must stay")]
    Bookkeeping,
    #[error("that column holds neither times nor Unix seconds")]
    NoTime,
    #[error("its rows expire by another column already, and that cannot change: see `weir table list`")]
    OtherColumn,
    #[error("its rows do not expire: see `weir table list`")]
    NoFloor,
    #[error("an upgrade of the job is under way, and its new views may need all rows. Try again once it is done")]
    Upgrading,
}

/// Raises a table's floor with the next epoch that is decided, and from then on with the running time.
///
/// A floor that is higher already stays where it is, until this one has caught up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retain {
    /// The table, by the name under which it is stored.
    pub table: String,
    /// By which column.
    pub column: TimeColumn,
    /// How far behind the log's time the floor was put.
    pub keep: Duration,
    /// Where it is now, in milliseconds since 1970. The operator has been told what that deletes.
    pub floor_ms: i64,
}

impl JobCommand for Retain {
    type Reply = Result<(), ExpiryRefusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        let Retain { table, column, keep, floor_ms } = self;
        let question = CanRetain { table, column };
        question.answer_for(job_id, catalog)?;
        if catalog.jobs[job_id].ledger.is_view_without_floor(&question.table) {
            catalog.jobs[job_id].job.overtake_plans();
        }
        let table = catalog.jobs[job_id].ledger.tables.get_mut(&question.table).ok_or(ExpiryRefusal::NoSuchTable)?;
        let floors = table.expiry.take().map_or_else(|| Floors::new(column), |expiry| expiry.floors);
        let origin_ms = Some(floor_ms.saturating_sub_unsigned(context.running_ms));
        table.expiry = Some(Expiry { floors, keep, origin_ms });
        Ok(())
    }
}

/// Asks what [`Retain`] would reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CanRetain {
    /// As in [`Retain`].
    pub table: String,
    /// As in [`Retain`].
    pub column: TimeColumn,
}

impl JobQuery for CanRetain {
    type Reply = Result<(), ExpiryRefusal>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let (job, ledger) = (&catalog.jobs[job_id].job, &catalog.jobs[job_id].ledger);
        match ledger.tables.get(&self.table) {
            _ if is_bookkeeping(&self.table) => Err(ExpiryRefusal::Bookkeeping),
            _ if self.table == WATERMARKS && ledger.tables.contains_key(DIRECTORY) => Err(ExpiryRefusal::Bookkeeping),
            None => Err(ExpiryRefusal::NoSuchTable),
            Some(table) if !self.column.fits(&table.schema) => Err(ExpiryRefusal::NoTime),
            Some(table) if table.floors().is_some_and(|it| it.column != self.column) => Err(ExpiryRefusal::OtherColumn),
            Some(_) if job.is_upgrading() && ledger.is_view_without_floor(&self.table) => Err(ExpiryRefusal::Upgrading),
            Some(_) => Ok(()),
        }
    }
}

/// Whether the rows of the table with this name must never expire.
pub fn is_bookkeeping(table: &str) -> bool {
    BOOKKEEPING.contains(&table) || OWN_TABLES.contains(&table)
}

/// Makes the floor of the table with this stored name stand still.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopFloor(pub String);

impl JobCommand for StopFloor {
    type Reply = Result<(), ExpiryRefusal>;

    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, _: &Context) -> Self::Reply {
        let table = catalog.jobs[job_id].ledger.tables.get_mut(&self.0).ok_or(ExpiryRefusal::NoSuchTable)?;
        table.expiry.as_mut().ok_or(ExpiryRefusal::NoFloor)?.origin_ms = None;
        Ok(())
    }
}

impl Ledger {
    /// An upgrade may take the past of its new views from such a table.
    fn is_view_without_floor(&self, table: &str) -> bool {
        self.tables.contains_key(DIRECTORY) && self.tables.get(table).is_some_and(|it| it.expiry.is_none())
    }

    /// Notes that `epoch` has a complete checkpoint. Its floors are fixed now, so a restored cluster shows it with the same.
    pub(crate) fn decide(&mut self, epoch: Epoch, context: &Context) {
        self.fix_floors(epoch, context.running_ms);
        self.decided = Some((epoch, context.now_ms));
    }

    /// Gives `epoch` its floors, unless it has been decided or shown before.
    pub(super) fn fix_floors(&mut self, epoch: Epoch, running_ms: u64) {
        if epoch <= self.head() || self.decided.is_some_and(|(decided, _)| epoch <= decided) {
            return;
        }
        for Expiry { floors, origin_ms, .. } in self.tables.values_mut().filter_map(|table| table.expiry.as_mut()) {
            if let Some(origin_ms) = origin_ms {
                floors.raise(epoch, origin_ms.saturating_add_unsigned(running_ms).div_euclid(1000));
            }
        }
    }

    /// A restored cluster deletes nothing more until it is told to: the restore may be meant to take that very rule back.
    pub(crate) fn stop_floors(&mut self) {
        self.tables.values_mut().filter_map(|table| table.expiry.as_mut()).for_each(|expiry| expiry.origin_ms = None);
    }
}

/// Asks for the rule of each table that has one, by the table's stored name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFloors;

/// A table's rule, and how far it has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloorRule {
    /// As in [`Retain`].
    pub column: TimeColumn,
    /// As in [`Retain`].
    pub keep: Duration,
    /// The floor of the newest epoch.
    pub floor: Option<Floor>,
    /// False after [`StopFloor`], and after a restore.
    pub is_rising: bool,
}

impl JobQuery for ListFloors {
    type Reply = BTreeMap<String, FloorRule>;

    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply {
        let ledger = &catalog.jobs[job_id].ledger;
        let rule = |Expiry { floors, keep, origin_ms }: &Expiry| FloorRule {
            column: floors.column,
            keep: *keep,
            floor: floors.at(ledger.head()),
            is_rising: origin_ms.is_some(),
        };
        ledger.tables.iter().filter_map(|(name, table)| Some((name.clone(), rule(table.expiry.as_ref()?)))).collect()
    }
}
