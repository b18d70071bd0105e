//! The input log: a broker that speaks the Kafka protocol.
//!
//! A broker has no disk. It decides which batches are new, gathers those of all its partitions into one chunk, has the
//! stores sync that on three machines, and then commits it in the catalog ([`weir_catalog::log`]). Only then does it
//! acknowledge or serve them. When a broker fails, another takes its partitions, and reads the producers' sequence
//! numbers from the stores.
//!
//! ```text
//! Produce ─► validate ─► staging ─► flusher: sequencer, encoder ─► stores, then catalog ─► acknowledge
//!               └─► relay ─► leader    └─► tail ─► Fetch ◄─ history ◄─ catalog, index pages, stores
//! ```

mod allowance;
mod api;
mod broker;
mod budget;
mod cadence;
mod census;
mod chunk;
mod clock;
mod connection;
mod consumer_protocol;
mod cores;
mod door;
mod doubt;
mod duplicates;
mod errand;
mod expansion;
mod flusher;
mod group;
mod habits;
mod history;
mod intake;
mod load;
mod memory;
mod metrics;
mod pace;
mod recoded;
mod refusals;
mod relay;
mod repeats;
mod restoring;
mod rewriter;
mod rounds;
mod sequencer;
#[cfg(feature = "simulator")]
mod simulated;
mod staging;
mod stall;
mod stamps;
mod strays;
mod stretch;
mod surplus;
mod tail;
mod view;
mod whereabouts;

use std::convert::Infallible;
use std::{io, rc::Rc, time::Duration};

pub use history::show_formats;
pub use metrics::Metrics;
pub use weir_catalog::log::{LogLimits, LogPolicy, Retention};
use weir_meta::Meta;
use weir_runtime::{Address, Host};
use weir_store::{AppenderOptions, Store};

use broker::Broker;
#[cfg(feature = "simulator")]
pub use simulated::SimulatedBrokers;

/// How a broker runs. What all brokers must agree on is in the catalog: see [`LogPolicy`] and [`LogLimits`].
#[derive(Clone, Debug)]
pub struct Settings {
    /// Where to listen. Clients are told the address of the broker's session.
    pub listen: Address,
    /// What all but Weir's own are told in its place.
    pub advertised: Option<Address>,
    /// The largest batch: as sent, once decompressed, and as stored.
    pub max_batch_bytes: usize,
    /// The longest time from one flush to the next. A short checkpoint interval makes it shorter.
    pub flush_interval: Duration,
    /// The size at which a flush starts at once.
    pub flush_bytes: usize,
    /// A piece of a flush is coded if it has so many bytes of columns. Fewer would gain little more than its head takes.
    /// At 0, which is for tests, even those that grow are.
    pub least_coded_bytes: usize,
    /// From so many light producers on, their connections are read in rounds. From so many small ones on, none has a
    /// flush to itself.
    pub crowd_connections: usize,
    /// A produce request of this size is worth checking on another core.
    pub parallel_bytes: usize,
    /// Other cores are used once the checks of such requests have taken half of the broker's thread for this long, or
    /// over a quarter for longer.
    pub parallel_after: Duration,
    /// How much of the newest data the leading brokers keep in memory for consumers, between them.
    pub tail_bytes: usize,
    /// How often producers' sequence numbers are merged on the stores. A new leader reads what has come since.
    pub merge_interval: Duration,
    /// Beyond so many pairs of producer and partition, of about 250 bytes each, idle ones leave memory at once.
    pub cached_streams: usize,
    /// So many pairs of one partition are kept in the catalog, and not on the stores.
    pub inline_streams: usize,
    /// When to move on to a new extent, which is the unit of deletion.
    pub extents: AppenderOptions,
    /// How often it looks for records to recode, to compact, or to copy because their topic keeps them for long.
    pub rewrite_interval: Duration,
    /// How many bytes of them it copies to one extent. It recodes a quarter of that in one step.
    pub segment_bytes: u64,
    /// The memory for the keys of one compaction.
    pub compaction_bytes: usize,
    /// How long the broker may be out of touch with the catalog before it turns its clients away.
    pub isolation_limit: Duration,
    /// Further connections are closed at once. In a secured cluster this is for the machines: users have half as many
    /// more, and each a quarter.
    pub max_connections: usize,
    /// The memory for the requests and answers of the cluster's machines, or of everybody if the cluster is open.
    pub trusted_bytes: usize,
    /// The same for all users of a secured cluster together.
    pub users_bytes: usize,
    /// The memory for the members of consumer groups, for each user.
    pub member_bytes: usize,
    /// How often the catalog is told that a group still has members.
    pub group_renewal: Duration,
    /// Where it counts.
    pub metrics: Metrics,
}

impl Settings {
    /// The usual settings.
    pub fn new(listen: Address) -> Settings {
        Settings {
            listen,
            advertised: None,
            max_batch_bytes: 32 << 20,
            flush_interval: Duration::from_millis(200),
            flush_bytes: 4 << 20,
            least_coded_bytes: 1 << 10,
            crowd_connections: 64,
            parallel_bytes: 64 << 10,
            parallel_after: Duration::from_millis(200),
            tail_bytes: 64 << 20,
            merge_interval: Duration::from_secs(5),
            cached_streams: 1_000_000,
            inline_streams: weir_catalog::log::MOST_INLINE_STREAMS,
            extents: AppenderOptions { roll_bytes: 256 << 20, roll_age: Duration::from_secs(300) },
            rewrite_interval: Duration::from_secs(10),
            segment_bytes: weir_catalog::log::FULL_SEGMENT_BYTES,
            compaction_bytes: 64 << 20,
            isolation_limit: Duration::from_secs(2),
            max_connections: 16_000,
            trusted_bytes: 1 << 30,
            users_bytes: 1 << 30,
            member_bytes: 64 << 20,
            group_renewal: Duration::from_secs(600),
            metrics: Metrics::default(),
        }
    }
}

/// Runs a broker. `meta` must have joined with the role `Log`, and with the address that Kafka clients are to use.
///
/// Returns only if the port cannot be opened. The caller stops it when the session [ends](Meta::ended).
pub async fn serve(host: Host, meta: Meta, store: Store, settings: Settings) -> io::Result<Infallible> {
    let listener = host.listen_publicly(meta.realm(), &settings.listen, settings.max_batch_bytes).await?;
    let broker = Rc::new(Broker::new(host.clone(), meta, store, settings));
    // It asks the bucket whether the cluster has gone back, for which the survey may wait.
    let _offloading = host.spawn(broker.store.clone().keep_offloading(broker.settings.rewrite_interval));
    // The voters hold this back while no store can witness it, and clients must not wait in the socket for that long.
    // A view that is empty only lags: whatever relies on one refreshes it first.
    _ = broker.patiently(broker.survey()).await;

    let _following = host.spawn(broker.clone().follow_layout());
    let _advertising = host.spawn(broker.clone().advertise());
    let _guarding = host.spawn(broker.clone().guard_against_isolation());
    let _flushing = host.spawn(flusher::run(broker.clone()));
    let _pacing = host.spawn(cadence::follow_checkpoint_interval(broker.clone()));
    let _limiting = host.spawn(intake::follow_limit(broker.clone()));
    let _reading = host.spawn(rounds::run(broker.clone()));
    let _merging = host.spawn(sequencer::merger::run(broker.clone()));
    let _learning = host.spawn(recoded::learner::run(broker.clone()));
    let _rewriting = host.spawn(rewriter::run(broker.clone()));
    let _handing_over = host.spawn(group::handover::run(broker.clone()));
    let _minding = host.spawn(stall::watch(broker.clone()));
    let _measuring = host.spawn(load::watch(broker.clone()));
    let _reporting = host.spawn(broker.clone().keep_time_and_refusals());
    let _dismissal = broker::Dismissal(broker.clone());
    Ok(door::keep(broker.clone(), listener).await)
}
