use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use weir_catalog::changes::{Change, Outcome, Rewound};
use weir_catalog::health::Verdict;
use weir_catalog::incarnations::{Folders, Reincarnation, Succession};
use weir_catalog::pieces::PieceId;
use weir_catalog::timelines::{Position, VoterRuns};
use weir_catalog::{AnyQuery, InJob};
use weir_consensus::{LogId, TICK};
use weir_health::{ConnectionId, Judge, timeouts};
use weir_runtime::faults::{planted, reached};
use weir_runtime::tagged;

use super::absences::LoggedAbsences;
use super::background::{LongQuery, Work, outcome_of};
use super::frozen::Frozen;
use super::stakes::Stake;
use super::voter::{Call, Responder, State, respond};
use super::vouching::Vouching;
use super::watches::Watches;
use super::witnesses::Witnesses;
use super::{Settings, replay};
use crate::protocol::{Ask, LONGEST_WATCH, Reply, Urgency, encode};

/// How often the catalog is told that time passes.
const CATALOG_TICKS: u64 = 20;
pub(super) const WATCH_TICKS: u64 = (LONGEST_WATCH.as_millis() / TICK.as_millis()) as u64;
/// A suspect that was elected all the same may be the only voter that can lead, so it makes way no sooner than this.
/// Each time that it is elected again doubles that.
const NEEDED_SUSPECT_TICKS: u64 = 200;
/// A leader that has found itself slow tries for this long to have that committed, so that its successor knows at once.
const LAST_WORD_MS: u64 = 400;
const _: () = assert!(TICK.as_millis() == timeouts::TICK.as_millis(), "the judge ticks with the voter");

/// All that a voter keeps while it leads, in one term. The requests that it holds are bounded by connection.
pub(super) struct Leadership {
    pub term: u64,
    ticks: u64,
    now_ms: i64,
    /// Changes that wait for company.
    gathered: Vec<(Bytes, Responder)>,
    proposals: BTreeMap<LogId, Responder>,
    /// One round is under way at a time. Reads that come meanwhile share the next.
    round: Option<Round>,
    next_reads: Vec<Read>,
    watches: Watches,
    judge: Judge,
    machine: String,
    ticked_at_ms: i64,
    /// When it proposed a verdict on its own machine.
    self_judged_at_ms: Option<i64>,
    /// While there is one, only what it takes to start the stores is answered.
    vouching: Option<Vouching>,
    witnesses: Witnesses,
    absences: LoggedAbsences,
    frozen: Frozen,
    /// Those of the timeline that was last begun.
    runs: VoterRuns,
    /// Those that were last noted.
    folders: Folders,
    /// It has proposed a halt, and answers nobody until that is committed.
    is_halting: bool,
    /// The index at which it has proposed an incarnation. A voter that is heard before that is applied begins no second.
    reincarnates_at: u64,
}

struct Round {
    number: u64,
    confirmed_at: Option<u64>,
    reads: Vec<Read>,
}

enum Read {
    Query(Box<InJob<AnyQuery>>, Stake, Responder),
    Freeze(Responder),
    /// A caller has seen a change that the leader lacks. Either the leader is deposed, or the log has gone backwards.
    Doubt(Position, Responder),
}

impl Leadership {
    pub fn new(term: u64, state: &mut State, settings: &Settings, now_ms: i64) -> Leadership {
        let catalog = &state.catalog;
        let mut leadership = Leadership {
            term,
            ticks: 0,
            now_ms,
            gathered: Vec::new(),
            proposals: BTreeMap::new(),
            round: None,
            next_reads: Vec::new(),
            watches: Watches::default(),
            judge: Judge::new(catalog, &settings.machine),
            machine: settings.machine.clone(),
            ticked_at_ms: now_ms,
            self_judged_at_ms: None,
            vouching: Vouching::begin(catalog, &state.runs(), settings.founding_stores),
            witnesses: Witnesses::new(state.position()),
            absences: LoggedAbsences::of(catalog),
            runs: catalog.history.timelines.runs().clone(),
            frozen: Frozen::default(),
            folders: Folders::default(),
            is_halting: false,
            reincarnates_at: 0,
        };
        leadership.keep_timeline(state);
        leadership
    }

    pub fn awaits_stores(&self) -> bool {
        self.vouching.is_some()
    }

    /// Begins a timeline if a voter has started again, but not before the stores have vouched for the old one.
    fn keep_timeline(&mut self, state: &mut State) {
        let succession = state.succession().filter(|_| state.applied >= self.reincarnates_at);
        self.vouching.take_if(|vouching| succession == Some(Succession::AfterLoss) || vouching.is_done(&state.catalog));
        if self.vouching.is_some() {
            return;
        }
        let (runs, folders) = (state.runs(), state.folders.folders());
        if runs != self.runs {
            let (change, stamp_ms) = match succession {
                Some(succession) => (
                    Change::Reincarnate(Reincarnation { succession, runs: runs.clone(), folders: folders.clone() }),
                    state.catalog.stamp_for(state.folders.reserved(), self.now_ms),
                ),
                None => (Change::BeginTimeline(runs.clone()), self.now_ms),
            };
            // The very first stamp is kept as the time of the founding.
            let needs_date = stamp_ms != self.now_ms && state.position().index == 0;
            if needs_date && state.propose(&encode(&Change::Tick), self.now_ms).is_none()
                || state.propose(&encode(&change), stamp_ms).is_none()
            {
                return;
            }
            self.runs = runs;
            if succession.is_some() {
                self.reincarnates_at = state.replica.last().index;
            }
        }
        // Any entry before a timeline begins would pass for the one that a lost history had in its place.
        if folders != self.folders && state.catalog.incarnations.is_news(&folders) {
            let unknown = state.catalog.unknown_folders().filter(|_| succession.is_none());
            let mut notes = unknown.into_iter().chain([folders.clone()]).map(Change::NoteFolders);
            if notes.all(|note| state.propose(&encode(&note), self.now_ms).is_some()) {
                self.folders = folders;
            }
        }
    }

    pub fn handle(&mut self, state: &mut State, call: Call, now_ms: i64) {
        let Call { connection, caller, ask, payload, responder } = call;
        self.now_ms = now_ms;
        // Until the jump, an answer would call a reader's offset out of range.
        if state.succession() == Some(Succession::AfterLoss) {
            return;
        }
        if let Some(rewound) = state.catalog.history.halted() {
            return respond(responder, state.position(), Outcome::Halted(rewound));
        }
        if self.is_halting || state.catalog.is_too_early_for(caller.seen) {
            return;
        }
        match state.catalog.check_seen(caller.seen) {
            Err(rewound) if rewound.is_given_up => return respond(responder, caller.seen, Outcome::Halted(rewound)),
            Err(_) => return self.next_reads.push(Read::Doubt(caller.seen, responder)),
            Ok(()) => {}
        }
        // Even while stores are awaited, since one whose session has ended can vouch only with a new one. It is told of
        // no later position, which it might bookmark before the catalog has been vouched for.
        if caller.session.is_some_and(|session| state.catalog.sessions.has_ended(session)) {
            return respond(responder, caller.seen, Outcome::SessionEnded);
        }
        if let Some(vouching) = &mut self.vouching
            && !vouching.hear(&state.catalog, caller.session, ask, &payload)
        {
            self.keep_timeline(state);
            return drop(responder.send(Reply::Retry(state.replica.leader())));
        }
        if let Some(session) = caller.session {
            self.judge.heard(session, connection);
        }
        let version = state.catalog.plan.version;
        let is_broker = || {
            caller
                .session
                .and_then(|it| state.catalog.sessions.get(it))
                .is_some_and(|it| it.node.role == weir_catalog::sessions::Role::Log)
        };
        match ask {
            // The original may have gone on, so a broker would call a reader's offset out of range.
            Ask::Query if state.catalog.incarnations.may_be_behind() && is_broker() => {
                _ = responder.send(Reply::Retry(state.replica.leader()));
            }
            Ask::Beat => {
                let report = tagged::decode(&payload).unwrap_or_default();
                let orders = self.judge.take_report(&state.catalog, caller.session.unwrap_or_default(), &report);
                respond(responder, state.position(), Outcome::Replied(encode(&orders)));
            }
            Ask::Witness { index, is_moving } => {
                if let Some(session) = caller.session.and_then(|session| state.catalog.sessions.get(session)) {
                    self.witnesses.hear(&session.node.machine, index, is_moving, responder, state.position());
                }
            }
            Ask::Witnessed { index } => self.witnesses.hold_until(index, responder, state.position()),
            // An entry would stop each voter that cannot read it.
            Ask::Change(_) if replay::change(&payload).is_none_or(|change| change.since() > version) => {}
            Ask::Rehearse(_) => {
                reached("newer-message-is-heard");
                respond(responder, state.position(), Outcome::Done);
            }
            Ask::Change(urgency) => {
                self.gathered.push((payload, responder));
                let is_due = match urgency {
                    Urgency::AtOnce => true,
                    Urgency::CanWait => false,
                    Urgency::Among(company) => self.gathered.len() >= company.into(),
                };
                if is_due {
                    self.propose_gathered(state);
                }
            }
            Ask::Query => {
                let Ok(query) = tagged::decode::<Box<InJob<AnyQuery>>>(&payload) else { return };
                let stake = Stake::of_query(&query.1, caller.session.is_some());
                // A process that is told that the cluster is open goes on to show its state. The status has no session.
                let asks_if_open = matches!(query.1, AnyQuery::ReadClosure(_)) && caller.session.is_some();
                if state.catalog.incarnations.awaits_outside()
                    && (asks_if_open || stake == Stake::Telling && is_broker())
                {
                    return drop(responder.send(Reply::Retry(state.replica.leader())));
                }
                self.next_reads.push(Read::Query(query, stake, responder));
            }
            Ask::Freeze => self.next_reads.push(Read::Freeze(responder)),
            Ask::Piece(frozen_at, id) => self.frozen.answer(state, frozen_at, PieceId::Plain(id), responder),
            Ask::RunPiece(frozen_at, id) => self.frozen.answer(state, frozen_at, PieceId::Runs(id), responder),
            Ask::Watch { unlike } => {
                self.watches.add(state, connection, caller.session.is_some(), &payload, unlike, responder);
            }
        }
    }

    /// Stops the catalog, because somebody knows of a change that it has lost.
    pub fn halt(&mut self, state: &mut State, rewound: Rewound) {
        let is_accepted = rewound.is_given_up || state.succession() == Some(Succession::AfterLoss);
        if !is_accepted && !self.is_halting && state.catalog.history.halted().is_none() {
            reached("meta-finds-itself-rewound");
            tracing::error!("{rewound}");
            self.is_halting = state.propose(&encode(&Change::Halt(rewound)), self.now_ms).is_some();
        }
    }

    pub fn is_gathering(&self) -> bool {
        !self.gathered.is_empty()
    }

    pub fn propose_gathered(&mut self, state: &mut State) {
        for (change, responder) in self.gathered.drain(..) {
            self.proposals.extend(state.propose(&change, self.now_ms).map(|id| (id, responder)));
        }
    }

    pub fn disconnected(&mut self, connection: ConnectionId) {
        self.watches.disconnected(connection);
        self.judge.disconnected(connection);
    }

    pub fn tick(&mut self, state: &mut State, now_ms: i64, overslept: Duration) {
        (self.ticks, self.now_ms) = (self.ticks + 1, now_ms);
        let took = Duration::from_millis(now_ms.abs_diff(std::mem::replace(&mut self.ticked_at_ms, now_ms)));
        if state.catalog.history.halted().is_some() {
            return;
        }
        self.keep_timeline(state);
        if let Some(vouching) = &mut self.vouching {
            return vouching.tick(&state.catalog);
        }
        self.witnesses.tick(state.position());
        // Only a serving leader's ticks count, so neither a stop nor a wall clock can make anything expire early.
        state.running_ms = state.running_ms.max(state.catalog.history.running_ms()) + TICK.as_millis() as u64;
        let is_tick_due = self.ticks.is_multiple_of(CATALOG_TICKS) || state.catalog.has_deferred_work();
        let time_passes = is_tick_due.then_some(Change::Tick);
        self.frozen.tick(state);
        self.absences.follow(&state.catalog);
        self.judge.take_own_waits(overslept, state.replica.disk_wait());
        for change in self.judge.tick(&state.catalog, took).into_iter().chain(time_passes) {
            if let Change::Judge(verdicts) = &change {
                verdicts.iter().for_each(|(machine, verdict)| self.announce(machine, verdict));
            }
            state.propose(&encode(&change), now_ms);
        }
    }

    fn announce(&mut self, machine: &str, verdict: &Option<Verdict>) {
        match verdict {
            Some(verdict) => tracing::warn!("{machine} {verdict}"),
            None => tracing::info!("{machine} has passed its probation"),
        }
        if machine == self.machine {
            self.self_judged_at_ms = verdict.map(|_| self.self_judged_at_ms.unwrap_or(self.now_ms));
        }
    }

    /// Whether its own machine is slow. `needed` says how often it had been elected before, if it knew so when it last was.
    pub fn should_make_way(&self, state: &State, needed: Option<u32>, now_ms: i64) -> bool {
        let is_suspect = state.is_suspect(&self.machine);
        let is_stuck = self.self_judged_at_ms.is_some_and(|at_ms| now_ms.abs_diff(at_ms) >= LAST_WORD_MS);
        (is_suspect || is_stuck) && needed.is_none_or(|times| self.ticks >= NEEDED_SUSPECT_TICKS << times.min(4))
    }

    pub fn is_out_of_reach(&self, state: &State) -> bool {
        self.judge.is_out_of_reach(&state.catalog) && !planted("leader-out-of-reach-stays")
    }

    pub fn applied(&mut self, id: LogId, position: Position, outcome: Outcome, stake: Stake) {
        self.witnesses.note(stake, position);
        if let Some(responder) = self.proposals.remove(&id) {
            self.tell(stake, responder, position, outcome);
        }
    }

    /// Every reply to a command, a query or a watch passes here.
    pub fn tell(&mut self, stake: Stake, responder: Responder, position: Position, outcome: Outcome) {
        // A store needs a session before it can witness, and the plan before it can start.
        if stake.waits() && matches!(outcome, Outcome::Replied(_)) && self.vouching.is_none() {
            self.witnesses.hold(stake, responder, position, outcome);
        } else {
            respond(responder, position, outcome);
        }
    }

    /// Begins a round if reads are waiting for one, and says whether it did.
    pub fn begin_read(&mut self, state: &mut State) -> bool {
        self.answer_reads(state);
        if self.round.is_some() || self.next_reads.is_empty() {
            return false;
        }
        let reads = std::mem::take(&mut self.next_reads);
        let confirmed_at = planted("meta-reads-unconfirmed").then_some(0);
        self.round = state.replica.begin_read().map(|number| Round { number, confirmed_at, reads });
        true
    }

    pub fn read_confirmed(&mut self, number: u64, index: u64) {
        if let Some(round) = self.round.as_mut().filter(|round| round.number == number) {
            round.confirmed_at = Some(index);
        }
    }

    /// Answers the reads and the watches that can be answered.
    pub fn answer(&mut self, state: &mut State) {
        self.answer_reads(state);
        for (stake, responder, outcome) in self.watches.take_answers(state, self.ticks) {
            self.tell(stake, responder, state.position(), outcome);
        }
        self.witnesses.settle(&state.catalog, state.position());
    }

    fn answer_reads(&mut self, state: &mut State) {
        let is_ripe = |round: &mut Round| round.confirmed_at.is_some_and(|index| index <= state.applied);
        let Some(round) = self.round.take_if(is_ripe) else { return };
        let mut frozen = None;
        for read in round.reads {
            match read {
                Read::Query(query, stake, responder) if query.1.is_long(&state.catalog) => {
                    let catalog = Arc::clone(frozen.get_or_insert_with(|| Arc::new(state.catalog.clone())));
                    state.work.push(Work::Query(catalog, LongQuery { term: self.term, query, stake, responder }));
                }
                Read::Query(query, stake, responder) => {
                    self.tell(stake, responder, state.position(), outcome_of(&query, &state.catalog));
                }
                Read::Freeze(responder) => {
                    let position = self.frozen.freeze(state);
                    self.tell(Stake::Telling, responder, position, Outcome::Replied(encode(&position)));
                }
                // The caller asks again.
                Read::Doubt(seen, _responder) => {
                    if let Err(rewound) = state.catalog.check_seen(seen) {
                        self.halt(state, rewound);
                    }
                }
            }
        }
    }
}
