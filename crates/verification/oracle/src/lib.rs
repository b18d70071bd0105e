//! `docs/billing.md` as a function from the log to the ledger, for judging what Weir wrote.
//!
//! The code is plain, does no I/O, and shares nothing with the engine or the billing job. It takes one epoch at a
//! time, and keeps the meters' and accounts' totals but none of the log. Large epochs are spread over threads, which
//! changes no answer.
//!
//! ```
//! use weir_oracle::{HeldRow, LogSlice, Oracle, Position, Rows, Topic};
//!
//! let mut log = LogSlice::default();
//! let position = Position { topic: Topic::Readings, partition: 0, offset: 0 };
//! log.push(position, 900_000, Some(br#"{"meter":17,"at":900,"milli_wh":2780}"#));
//!
//! // With no contract and no price, the reading is held.
//! let held = vec![HeldRow { meter: 17, epoch: 1, readings: 1, milli_wh: 2780 }];
//! let differences = Oracle::default().check_epoch(1, log, Rows { held, ..Rows::default() });
//! assert!(differences.is_empty(), "{differences}");
//! ```

mod accounts;
mod compare;
mod history;
mod interleave;
mod json;
mod meters;
mod part;
mod periods;
mod positions;
mod rows;
mod shards;
mod validate;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use compare::Differences;
pub use history::History;
pub use part::{Part, Share};
pub use rows::{BillRow, HeldRow, IntervalRow, Money, Position, Reason, RejectRow, Rows, Topic};
pub use validate::LogSlice;

use accounts::Accounts;
use interleave::Claims;
use meters::Meters;
use periods::Tariffs;

const INTERVAL_SECONDS: i64 = 900;
const DAY_SECONDS: i64 = 86_400;

/// Follows the log epoch by epoch, and knows what each must write.
#[derive(Default, Serialize, Deserialize)]
pub struct Oracle {
    /// Only an oracle of the whole is saved.
    #[serde(skip)]
    part: Part,
    epoch: u64,
    tariffs: Tariffs,
    meters: Meters,
    accounts: Accounts,
    /// For each value that the specification leaves open, whether the ledger first called it malformed.
    precedents: BTreeMap<(Topic, Vec<u8>), bool>,
}

impl Oracle {
    /// An oracle for a job that started from the made-up `history` of `meters`.
    pub fn with_history(history: History, meters: impl IntoIterator<Item = i64>) -> Oracle {
        Oracle { meters: Meters::imported(history, meters), ..Oracle::default() }
    }

    /// The one that it began with.
    pub fn history(&self) -> Option<History> {
        self.meters.history
    }

    /// Makes a new oracle answer for one part only.
    ///
    /// It then takes slices made by [`LogSlice::for_share`], the bills, intervals and held rows whose first key is in
    /// the part, and all rejects.
    pub fn for_share(mut self, share: &Share) -> Oracle {
        assert!(self.epoch == 0 || share.part == Part::WHOLE, "only a new oracle can be given a share");
        self.meters.keep_only(share);
        Oracle { part: share.part, ..self }
    }

    /// Compares the rows that `epoch` wrote (its rows in the `_changes` tables and in `rejects`) with those it had to.
    ///
    /// `log` holds the records that this epoch covers and the one before did not.
    pub fn check_epoch(&mut self, epoch: u64, log: LogSlice, mut written: Rows) -> Differences {
        let due = self.advance(epoch, log, &mut written.rejects);
        let mut differences = Differences::default();
        written.sort();
        differences.repeated_keys(&written.held);
        // A row of `held` may be written again unchanged.
        written.held.retain(|row| {
            let is_due = due.held.binary_search_by_key(&row.meter, |due| due.meter).is_ok();
            is_due || row.normalized() != self.meters.held_row(row.meter, epoch)
        });
        written.held.iter_mut().for_each(|row| *row = row.normalized());
        differences.between_rows(&due, &written);
        differences
    }

    /// Like [`Oracle::check_epoch`], for an epoch that the `_changes` tables no longer hold.
    pub fn check_rejects(&mut self, epoch: u64, log: LogSlice, mut written: Vec<RejectRow>) -> Differences {
        let due = self.advance(epoch, log, &mut written);
        let mut differences = Differences::default();
        written.sort_unstable();
        differences.between(&due.rejects, &written);
        differences
    }

    /// Moves on by one epoch, and returns the rows that it must write, sorted by key.
    ///
    /// Where the specification allows several answers, this takes one that explains `claimed`, the rejects that the
    /// ledger shows for this epoch. Whatever is claimed, the answer is a lawful one.
    ///
    /// # Panics
    /// If epochs do not come in order.
    pub fn apply_epoch(&mut self, epoch: u64, log: LogSlice, claimed: &[RejectRow]) -> Rows {
        self.advance(epoch, log, &mut claimed.to_vec())
    }

    /// Also takes out of `claimed` what another part is sure to judge: rejects of valid records of its meters.
    fn advance(&mut self, epoch: u64, mut log: LogSlice, claimed: &mut Vec<RejectRow>) -> Rows {
        assert!(epoch > self.epoch, "epoch {epoch} follows epoch {}", self.epoch);
        self.epoch = epoch;
        let claims = Claims::new(claimed);
        log.settle_open_values(&claims, &mut self.precedents);
        let is_passed_over = log.passed_over.into_test();
        claimed.retain(|row| !is_passed_over(row.position));

        // Totals do not depend on how topics interleave, so the terms may all come first.
        let mut rejects = log.rejects;
        let has_new_prices = self.tariffs.add(log.prices, &claims, &mut rejects);
        let context =
            meters::Context { epoch, claims: &claims, tariffs: &self.tariffs, has_new_prices, part: self.part };
        let output = self.meters.apply(log.contracts, log.readings, &context);
        rejects.extend(output.rejects);

        let mut rows = Rows {
            bills: self.accounts.post(epoch, output.charges),
            intervals: output.intervals,
            held: output.held,
            rejects: rejects.into_iter().map(|(position, reason)| RejectRow { position, epoch, reason }).collect(),
        };
        rows.sort();
        rows
    }

    /// Compares the tables `bills`, `intervals` and `held` with the totals so far. `tables.rejects` is ignored.
    ///
    /// They must be as of the epoch that the oracle has got to.
    pub fn check_tables(&self, tables: Rows) -> Differences {
        self.check_piece_of_tables(self.part, tables)
    }

    /// Like [`Oracle::check_tables`], for the rows of one piece that was [split](Part::split) from this oracle's part.
    pub fn check_piece_of_tables(&self, piece: Part, tables: Rows) -> Differences {
        self.check_piece_from(piece, tables, i64::MIN)
    }

    /// The same, where the intervals that start before `first_start` have expired, and so must be missing.
    pub fn check_piece_from(&self, piece: Part, mut tables: Rows, first_start: i64) -> Differences {
        let mut due = Rows {
            bills: self.accounts.rows(piece),
            intervals: self.meters.interval_rows(piece),
            held: self.meters.held_rows(piece, self.epoch),
            rejects: Vec::new(),
        };
        due.intervals.retain(|row| row.start >= first_start);
        tables.rejects.clear();
        tables.sort();
        due.sort();
        tables.held.retain(|row| row.readings != 0);
        tables.held.iter_mut().for_each(|row| row.epoch = self.epoch);

        let mut differences = Differences::default();
        differences.between_rows(&due, &tables);
        differences
    }
}
