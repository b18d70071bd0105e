//! A job with billing's shape: one exchange by meter, and a second by account.

use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir::{Current, Data, Interrupt, Job, Launch, Operator, Output, Pipeline, Setup, State};
use weir_runtime::{Address, real};

use crate::options::{Case, Design};
use crate::slow::{self, Effort, SlowPreCommit};
use crate::traffic::{TOPIC, Usage};

/// The variable of the environment through which the driver gives the job its [`Plan`].
pub const PLAN_VARIABLE: &str = "WEIR_SKEW_PLAN";

/// Makes a record about 64 bytes long between workers.
type Ballast = [[u8; 24]; 2];

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub case: Case,
    pub design: Design,
    pub work: Duration,
    pub slow_work: Duration,
    /// The worker that is slow, if only one is.
    pub victim: Address,
    /// The other end of the victim's slow link.
    pub far_end: Address,
}

pub fn main() -> Result<()> {
    weir::logs::start(Launch::machine().as_deref());
    let launch = Launch::from_environment()?;
    let plan: Plan = serde_json::from_str(&std::env::var(PLAN_VARIABLE).context("only the driver can run this job")?)?;
    let is_victim = launch.identity.address.as_ref() == Some(&plan.victim);
    let Err(error) = real::run(Path::new("."), async |host| {
        let host = slow::pretending(host, (is_victim && plan.case == Case::SlowLink).then(|| plan.far_end.clone()));
        launch.run(host, Job::new(move |pipeline| lay_out(pipeline, &plan, is_victim))).await
    });
    Err(error)
}

fn lay_out(pipeline: &Pipeline, plan: &Plan, is_victim: bool) {
    let effort = |usual, is_slow| Effort::new(usual, if is_slow { plan.slow_work } else { usual });
    let operator_effort = || effort(plan.work, is_victim && plan.case == Case::SlowReceiver);
    let mut reading = effort(Duration::ZERO, is_victim && plan.case == Case::SlowSender);
    let mut writing = effort(Duration::ZERO, plan.case == Case::SlowSink);

    let charges = weir::log::read(pipeline, TOPIC, |record| Usage::decode(record.value.unwrap_or_default()))
        .key_by(move |usage| {
            reading.spend(usage.sent_ms);
            (usage.meter, (usage.account, Total::of(&usage), Ballast::default()))
        })
        .process("meters", |setup| Meters { counts: setup.state("counts"), effort: operator_effort() })
        .into_stream();
    let split = |(_meter, (account, total))| (account, (total, Ballast::default()));
    let charges = match plan.design {
        Design::Combined => charges.combine_by(split, |(total, _), (more, _)| total.add(&more)),
        _ => charges.key_by_unordered(split),
    };
    charges
        .process("accounts", |setup| Accounts::new(setup, operator_effort()))
        .into_stream()
        .map(move |(account, total)| {
            writing.spend(total.oldest_ms.unwrap_or(0));
            AccountRow { account, total }
        })
        .write_to(Ledger::new(pipeline).table());
    if plan.case == Case::SlowSink {
        pipeline.sink("slow", Rc::new(SlowPreCommit(pipeline.environment().host.clone())));
    }
}

/// What some records add up to, in whatever order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Data)]
pub struct Total {
    pub records: u64,
    pub amount: u64,
    /// The sum of the times at which they were sent, which gives their mean lag.
    pub sent_ms: u64,
    /// When the oldest of the open epoch was sent, which gives the worst lag.
    pub oldest_ms: Option<u64>,
}

impl Total {
    pub fn of(usage: &Usage) -> Total {
        Total { records: 1, amount: usage.amount, sent_ms: usage.sent_ms, oldest_ms: Some(usage.sent_ms) }
    }

    pub fn add(&mut self, more: &Total) {
        self.records += more.records;
        self.amount += more.amount;
        self.sent_ms += more.sent_ms;
        self.oldest_ms = self.oldest_ms.into_iter().chain(more.oldest_ms).min();
    }
}

struct Meters {
    counts: State<u64, u64>,
    effort: Effort,
}

impl Operator for Meters {
    type Key = u64;
    type Input = (u64, Total, Ballast);
    type Output = (u64, Total);

    fn process(
        &mut self,
        meter: Current<u64>,
        input: &Self::Input,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        let &(account, total, _) = input;
        self.effort.spend(total.sent_ms);
        *self.counts.get_mut(meter) += 1;
        output.emit(meter, (account, total));
        Ok(())
    }
}

struct Accounts {
    totals: State<u64, Total>,
    effort: Effort,
}

impl Accounts {
    fn new(setup: &mut Setup<Self>, effort: Effort) -> Accounts {
        let totals = setup.state::<Total>("totals");
        // In a cluster that starts from a savepoint, the table must also list the accounts that do not change again.
        totals.restate(setup, |account, total, output| output.emit(account, *total));
        Accounts { totals, effort }
    }
}

impl Operator for Accounts {
    type Key = u64;
    type Input = (Total, Ballast);
    type Output = Total;

    fn process(
        &mut self,
        key: Current<u64>,
        (more, _): &Self::Input,
        output: &mut Output<Self>,
    ) -> Result<(), Interrupt> {
        self.effort.spend(more.oldest_ms.unwrap_or(0));
        let mut total = self.totals.get_mut(key);
        total.add(more);
        output.emit(key, *total);
        Ok(())
    }

    fn end_epoch(&mut self, _: &mut Output<Self>) -> Result<()> {
        self.totals.for_each_changed(|_, total| total.oldest_ms = None);
        Ok(())
    }
}

struct AccountRow {
    account: u64,
    total: Total,
}

impl Row for AccountRow {
    fn schema() -> TableSchema {
        let schema = TableSchema::new("accounts").key("account", ColumnType::BigInt);
        let columns = ["records", "amount", "sent_ms", "oldest_ms"].into_iter();
        columns.fold(schema, |schema, name| schema.column(name, ColumnType::BigInt))
    }

    fn write(&self, cells: &mut Cells<'_>) {
        let Total { records, amount, sent_ms, oldest_ms } = self.total;
        for value in [self.account, records, amount, sent_ms, oldest_ms.unwrap_or(0)] {
            cells.integer(value as i64);
        }
    }
}
