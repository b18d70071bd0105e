use std::time::Duration;

use weir_catalog::log::{LogLimits, LogPolicy};
use weir_catalog::plan::Survival;
use weir_catalog::settings::{LedgerFiles, Settings};
use weir_engine::QueueBound;
use weir_ledger::Retention;
use weir_runtime::Address;
use weir_simulator::Simulation;
use weir_store::{AppenderOptions, Balancing};

const SECOND: Duration = Duration::from_secs(1);
/// What `docs/log.md` tells producers to set.
const ADVISED_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// A cluster's size and limits. Most limits are drawn tiny, so that a short run meets what takes days in service.
#[derive(Clone, Debug)]
pub struct Shape {
    /// How many machines there are. Each runs a store, and the first five a broker, a ledger node and a coordinator.
    pub machines: usize,
    /// How many of them, from the last, wait until an [`Operator`](crate::Operator) adds them.
    pub newcomers: usize,
    /// How many zones they are dealt into.
    pub zones: usize,
    /// How the job is run, and on how many workers.
    pub job: weir_engine::Settings,
    /// In how many parts the history is imported, if the job awaits it. Otherwise it comes in one piece.
    pub import_parts: Option<u32>,
    /// Whether snapshots go to a bucket.
    pub has_bucket: bool,
    /// Whether a storm also makes the bucket fail some machines, some objects or all writes.
    pub has_ailing_bucket: bool,
    /// Whether settled log does.
    pub offloads_log: bool,
    /// Whether its workers come and go as the plan says, for an [`Operator`](crate::Operator).
    pub is_changeable: bool,
    /// Whether a job in event time runs beside billing, and is upgraded all the while.
    pub has_upgrades: bool,
    /// Whether its machines go to the next release of Weir and back, until the cluster version is raised.
    pub has_next_release: bool,
    /// Whether the [`Operator`](crate::Operator) may remove voters' machines.
    pub has_moving_votes: bool,
    /// How many of the brokers the job's processes are told of. The others are as if added since they started.
    pub known_brokers: usize,
    /// How often a reader goes on from the list of epochs to the tables.
    pub curiosity: f64,
    /// How long the ledger keeps changes.
    pub ledger_retention: Retention,
    /// How often a ledger node looks for files to merge.
    pub ledger_upkeep_period: Duration,
    /// How large it takes its disk to be, which bounds its cache.
    pub ledger_disk_bytes: u64,
    /// How much log a voter piles up before it takes a snapshot.
    pub voter_log_bytes: u64,
    /// The size of the pieces in which it writes and sends that.
    pub snapshot_piece_bytes: usize,
    /// How much a connection holds unread.
    pub socket_buffer_bytes: usize,
    /// The stores' settings.
    pub store: weir_store::Settings,
    /// The brokers' settings, but for their addresses.
    pub log: weir_log::Settings,
    /// How much the log keeps.
    pub log_policy: LogPolicy,
    /// What brokers take.
    pub log_limits: LogLimits,
    /// Whether machines start their processes from old files now and then.
    pub has_stale_files: bool,
    /// If there is one, producers give a broker just so long, as other clients than Weir's do.
    pub fixed_request_timeout: Option<Duration>,
}

impl Shape {
    /// Five machines and `workers` workers, with the limits of a real cluster.
    pub fn usual(workers: usize) -> Shape {
        Shape {
            machines: 5,
            newcomers: 0,
            zones: 5,
            job: weir_engine::Settings { workers, ..weir_engine::Settings::default() },
            import_parts: None,
            has_bucket: false,
            has_ailing_bucket: false,
            offloads_log: false,
            is_changeable: false,
            has_upgrades: false,
            has_next_release: false,
            has_moving_votes: false,
            known_brokers: usize::MAX,
            curiosity: 0.05,
            ledger_retention: Retention::default(),
            ledger_upkeep_period: weir_ledger::Settings::default().period,
            ledger_disk_bytes: 1 << 30,
            voter_log_bytes: 4 << 20,
            snapshot_piece_bytes: 64 << 10,
            socket_buffer_bytes: 256 << 10,
            store: weir_store::Settings::new(5, 5),
            log: weir_log::Settings::new(Address::new("", 0)),
            log_policy: LogPolicy::default(),
            log_limits: LogLimits::default(),
            has_stale_files: false,
            fixed_request_timeout: Some(ADVISED_REQUEST_TIMEOUT),
        }
    }

    /// A cluster that soon does all that any does: it compacts, expires, archives and deletes.
    pub fn restless() -> Shape {
        let mut shape = Shape::usual(5);
        (shape.job.interval, shape.job.partitions, shape.job.memory_budget) = (SECOND / 4, 3, 4 << 10);
        (shape.ledger_retention.epochs, shape.voter_log_bytes) = (Some(4), 16 << 10);
        (shape.job.batch_transactions, shape.log_policy.page_entries) = (2, 2);
        shape.snapshot_piece_bytes = 128;
        shape
    }

    /// The same, with a log that settles within seconds, and then moves to the bucket.
    pub fn offloading_log(mut self) -> Shape {
        (self.offloads_log, self.log_policy.recode_ms, self.log.rewrite_interval) = (true, 1000, SECOND * 2);
        self
    }

    /// The same, with a bucket if `has_bucket`. As a rule the ledger's files then go there too.
    pub fn drawing_bucket(mut self, simulation: &Simulation, has_bucket: bool) -> Shape {
        if has_bucket {
            (self.has_bucket, self.job.ledger_files) = (true, draw_ledger_files(simulation));
            self.ledger_disk_bytes = simulation.pick(&[0, 256 << 10, 1 << 30, 1 << 30]);
        }
        self
    }

    /// A random shape.
    pub fn draw(simulation: &Simulation) -> Shape {
        let sizes = [(1, 1), (3, 3), (4, 4), (5, 5), (5, 5), (5, 5), (5, 5), (5, 5), (6, 6), (7, 5)];
        let (machines, zones) = simulation.pick(&sizes);
        Shape::draw_for(simulation, machines, zones)
    }

    /// A cluster of a given size, with random limits.
    pub fn draw_for(simulation: &Simulation, machines: usize, zones: usize) -> Shape {
        let epochs = simulation.pick(&[None, None, Some(1), Some(4)]);
        Shape {
            machines,
            newcomers: 0,
            zones,
            job: draw_job(simulation, zones),
            import_parts: None,
            has_bucket: false,
            has_ailing_bucket: false,
            offloads_log: false,
            is_changeable: false,
            has_upgrades: false,
            has_next_release: false,
            has_moving_votes: false,
            known_brokers: usize::MAX,
            curiosity: simulation.pick(&[0.02, 0.05, 0.2]),
            ledger_retention: Retention { epochs, ..Retention::default() },
            ledger_upkeep_period: SECOND * simulation.pick(&[1, 3, 10]),
            ledger_disk_bytes: 1 << 30,
            voter_log_bytes: simulation.pick(&[2 << 10, 16 << 10, 4 << 20]),
            snapshot_piece_bytes: simulation.pick(&[128, 1 << 10, 64 << 10]),
            socket_buffer_bytes: simulation.pick(&[100, 16 << 10, 256 << 10]),
            store: weir_store::Settings {
                give_up_after: SECOND * simulation.pick(&[2, 15]),
                scrub_pause: SECOND * simulation.pick(&[5, 60]),
                balancing: Balancing {
                    slack_bytes: simulation.pick(&[0, 0, 2000, Balancing::default().slack_bytes]),
                    bytes_per_second: simulation.pick(&[20_000, Balancing::default().bytes_per_second]),
                    period: SECOND * simulation.pick(&[1, 4]),
                },
                ..weir_store::Settings::new(machines, zones)
            },
            log: draw_log(simulation),
            log_policy: draw_log_policy(simulation),
            log_limits: LogLimits {
                max_record_bytes: simulation.pick(&[8000, LogLimits::default().max_record_bytes]),
                busy_bytes: simulation.pick(&[0, 0, 3000, LogLimits::default().busy_bytes]),
            },
            has_stale_files: simulation.chance(0.5),
            fixed_request_timeout: Some(ADVISED_REQUEST_TIMEOUT),
        }
    }

    /// The part of it that the catalog keeps.
    pub fn settings(&self) -> Settings {
        let job = self.job.to_catalog(&Default::default());
        Settings { log: self.log_policy, log_limits: self.log_limits, ledger: self.ledger_retention, ..job }
    }

    /// How many machines the cluster is founded with.
    pub fn founders(&self) -> usize {
        self.machines - self.newcomers
    }

    /// How many machines run a voter.
    pub fn voters(&self) -> usize {
        Survival::of_size(self.founders(), self.zones.min(self.founders())).voters()
    }
}

pub(crate) fn draw_ledger_files(simulation: &Simulation) -> LedgerFiles {
    simulation.pick(&[LedgerFiles::All, LedgerFiles::All, LedgerFiles::Merged, LedgerFiles::Stores])
}

fn draw_job(simulation: &Simulation, zones: usize) -> weir_engine::Settings {
    let usual = weir_engine::Settings::default();
    // A cluster that must work with any one zone away needs a worker in a second.
    let fewest_workers = if zones >= 5 { 2 } else { 1 };
    weir_engine::Settings {
        awaits_import: false,
        workers: simulation.pick(&[fewest_workers, 2, 3, 3, 4, 5, 7]),
        interval: Duration::from_millis(simulation.pick(&[300, 1000, 1000, 2000, 2000, 3000, 3000, 10_000])),
        partitions: simulation.pick(&[1, 2, 3, 8]),
        memory_budget: simulation.pick(&[4 << 10, 64 << 10, usual.memory_budget]),
        queue_bound: simulation.pick(&[Some(QueueBound::Bytes(1)), Some(QueueBound::Bytes(200)), usual.queue_bound]),
        most_direct_workers: simulation.pick(&[None, Some(1)]),
        batch_records: simulation.pick(&[1, 3, usual.batch_records]),
        batch_transactions: simulation.pick(&[1, 2, usual.batch_transactions]),
        ..usual
    }
}

fn draw_log_policy(simulation: &Simulation) -> LogPolicy {
    let mut policy = LogPolicy { page_entries: simulation.pick(&[2, 8, 128]), ..LogPolicy::default() };
    policy.calm_ms = simulation.pick(&[100, policy.calm_ms]);
    if simulation.chance(0.3) {
        policy.retention.age_ms = simulation.pick(&[10_000, 10_000, 1000]);
    }
    if recodes(simulation) {
        policy.recode_ms = 3_000;
    }
    policy
}

/// Whether the log is recoded within seconds, and not within minutes.
fn recodes(simulation: &Simulation) -> bool {
    simulation.seed() % 5 < 2
}

fn draw_log(simulation: &Simulation) -> weir_log::Settings {
    let usual = weir_log::Settings::new(Address::new("", 0));
    weir_log::Settings {
        rewrite_interval: if recodes(simulation) { SECOND * 2 } else { usual.rewrite_interval },
        segment_bytes: if simulation.seed() % 5 == 1 { 8_000 } else { usual.segment_bytes },
        least_coded_bytes: if simulation.seed() % 3 < 2 { 0 } else { usual.least_coded_bytes },
        merge_interval: Duration::from_millis(simulation.pick(&[500, 5_000])),
        cached_streams: simulation.pick(&[2, usual.cached_streams]),
        inline_streams: simulation.pick(&[0, usual.inline_streams]),
        flush_bytes: simulation.pick(&[500, usual.flush_bytes]),
        tail_bytes: simulation.pick(&[0, 5000, usual.tail_bytes]),
        extents: AppenderOptions {
            roll_bytes: simulation.pick(&[1, 20_000, usual.extents.roll_bytes]),
            roll_age: simulation.pick(&[SECOND * 3, usual.extents.roll_age]),
        },
        ..usual
    }
}
