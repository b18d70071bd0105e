use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use weir_catalog::Catalog;
use weir_catalog::changes::Outcome;
use weir_catalog::incarnations::{Reservation, Succession};
use weir_catalog::plan::Membership;
use weir_catalog::sessions::Role;
use weir_catalog::timelines::{Position, VoterRuns};
use weir_consensus::{Envelope, Event, LogId, Replica, Snapshot, Write};
use weir_health::ConnectionId;
use weir_runtime::faults::planted;
use weir_runtime::version::{ClusterVersion, WrongVersion};

use super::Settings;
use super::background::Work;
use super::leadership::Leadership;
use super::replay::{self, Entry, Replay};
use super::stakes::Stake;
use super::succession::{FolderReport, FolderReports};
use crate::VoterStatus;
use crate::protocol::{Ask, Caller, Reply};

/// A replica of the catalog, and its service to clients while it leads. It does no I/O.
pub(super) struct Voter {
    state: State,
    replay: Replay,
    /// The term of the last entry in the catalog.
    applied_term: u64,
    /// Whether [`Work::Save`] and [`Work::Restore`] are under way.
    is_saving: bool,
    is_restoring: bool,
    leadership: Option<Leadership>,
    settings: Settings,
    /// If it knew of a verdict on its own machine when it last did not lead, and that still stands: how often it has
    /// made way since it learnt of that.
    needed: Option<u32>,
}

pub(super) struct State {
    pub replica: Replica,
    pub catalog: Catalog,
    /// The index of the last entry in the catalog.
    pub applied: u64,
    /// For how long the cluster has run, by this voter's count while it leads.
    pub running_ms: u64,
    pub folders: FolderReports,
    pub work: Vec<Work>,
}

/// A request for the leader.
pub(super) struct Call {
    pub connection: ConnectionId,
    pub caller: Caller,
    pub ask: Ask,
    pub payload: Bytes,
    pub responder: Responder,
}

/// Envelopes for the voters in these slots, and a write.
type Output = (Vec<(usize, Envelope)>, Option<Write>);

/// Dropping it tells the caller to ask again.
pub(super) type Responder = oneshot::Sender<Reply>;

pub(super) fn respond(responder: Responder, position: Position, outcome: Outcome) {
    // The caller may have gone.
    let _ = responder.send(Reply::Outcome(position, outcome));
}

impl Voter {
    pub fn new(
        mut replica: Replica,
        settings: Settings,
        succession: Option<Succession>,
        reserved: Reservation,
    ) -> Voter {
        if succession == Some(Succession::AfterLoss) {
            tracing::warn!("the operator has accepted that the voters' disks may have gone back");
            replica.accept_loss();
        }
        replica.set_piece_bytes(settings.piece_bytes);
        let kept_up_to = (succession == Some(Succession::AfterLoss)).then(|| replica.last().index);
        let own = FolderReport { id: settings.folder, succession, kept_up_to, leads: false, reserved };
        let folders = FolderReports::new(settings.voters.len(), settings.slot, own);
        Voter {
            state: State { replica, catalog: Catalog::default(), applied: 0, running_ms: 0, folders, work: Vec::new() },
            replay: Replay::default(),
            applied_term: 0,
            is_saving: false,
            is_restoring: false,
            leadership: None,
            settings,
            needed: None,
        }
    }

    pub fn folder(&self) -> FolderReport {
        FolderReport { leads: self.leadership.is_some(), ..self.state.folders.reports[self.settings.slot] }
    }

    /// Says whether to listen to that voter, whose catalog is at `seen`.
    pub fn note_folder(&mut self, slot: usize, report: FolderReport, seen: Position) -> bool {
        self.state.folders.note(slot, report, seen);
        // Unless this restore has had to jump after all, that one is left from a rehearsal.
        if self.folder().succession == Some(Succession::NothingLost) && self.state.catalog.is_too_early_for(seen) {
            return self.state.folders.are_most_in(seen.incarnation);
        }
        self.folder().succession != Some(Succession::AfterLoss)
            || !self.state.folders.is_left_out(slot, seen, self.state.replica.last().index)
    }

    /// A closed copy has its original's ports, and tools outlive it. One that had learnt of a change that only the copy
    /// has would prove to the original that it has lost something.
    pub fn hides_position_from(&self, caller: &Caller) -> bool {
        let catalog = &self.state.catalog;
        let role = || Some(catalog.sessions.get(caller.session?)?.node.role);
        catalog.incarnations.may_be_behind() && role().is_none_or(|role| role == Role::Tool)
    }

    /// Whether `seen` is of a history that the operator has given up.
    pub fn has_given_up(&self, seen: Position) -> bool {
        // A voter of the original has counted starts that the restored ones know nothing of. One late message from it
        // would have them all take their disks for old ones.
        self.state.catalog.is_restored_since(seen)
            || self.state.catalog.check_seen(seen).is_err_and(|rewound| rewound.is_given_up)
    }

    /// Takes an envelope from a voter whose catalog is at `seen`.
    pub fn receive(&mut self, seen: Position, envelope: &[u8]) {
        // Both have committed a change at that index, and not the same. Raft would overwrite one history with the other.
        if seen.index <= self.position().index
            && let Err(rewound) = self.state.catalog.check_seen(seen)
        {
            let judge = self.leadership.as_mut().filter(|_| !self.state.catalog.is_too_early_for(seen));
            return judge.into_iter().for_each(|leadership| leadership.halt(&mut self.state, rewound));
        }
        if let Ok(envelope) = postcard::from_bytes(envelope) {
            self.state.replica.receive(envelope);
            self.notice_deposal();
        }
    }

    pub fn handle(&mut self, call: Call, now_ms: i64) {
        match &mut self.leadership {
            Some(leadership) => leadership.handle(&mut self.state, call, now_ms),
            None => drop(call.responder.send(Reply::Retry(self.state.replica.leader()))),
        }
    }

    /// Whether changes are being held back until [`Voter::propose_gathered`].
    pub fn is_gathering(&self) -> bool {
        self.leadership.as_ref().is_some_and(Leadership::is_gathering)
    }

    pub fn propose_gathered(&mut self) {
        if let Some(leadership) = &mut self.leadership {
            leadership.propose_gathered(&mut self.state);
        }
    }

    pub fn disconnected(&mut self, connection: ConnectionId) {
        if let Some(leadership) = &mut self.leadership {
            leadership.disconnected(connection);
        }
    }

    /// It `overslept` before this tick by so much.
    pub fn tick(&mut self, random: u64, now_ms: i64, overslept: Duration) {
        self.state.replica.tick(random);
        let is_suspect = self.state.is_suspect(&self.settings.machine);
        self.needed.take_if(|_| !is_suspect);
        if let Some(leadership) = &self.leadership
            && leadership.should_make_way(&self.state, self.needed, now_ms)
        {
            tracing::warn!("making way, because this voter's machine is slower than the others");
            self.state.replica.make_way();
            self.needed = self.needed.map(|times| times.saturating_add(1));
        } else if self.leadership.as_ref().is_some_and(|leadership| leadership.is_out_of_reach(&self.state)) {
            tracing::warn!("making way, because processes of most machines have not reached this voter");
            self.state.replica.make_way();
        }
        self.notice_deposal();
        match &mut self.leadership {
            Some(leadership) => leadership.tick(&mut self.state, now_ms, overslept),
            None => {
                self.needed = self.needed.or(is_suspect.then_some(0));
                self.state.replica.set_reluctant(is_suspect);
            }
        }
    }

    /// Makes way, if it leads, because it is about to stop.
    pub fn resign(&mut self) {
        if self.leadership.is_some() {
            self.state.replica.make_way();
            self.notice_deposal();
        }
    }

    pub fn membership(&self) -> &Membership {
        &self.state.catalog.plan.membership
    }

    pub fn written(&mut self) {
        self.state.replica.written();
    }

    /// What must be done before the voter takes part: reading the snapshot in its journal, if there is one.
    pub fn first_work(&mut self) -> Result<Vec<Work>, WrongVersion> {
        self.take_events()?;
        Ok(self.take_work())
    }

    pub fn has_work(&self) -> bool {
        !self.state.work.is_empty()
    }

    pub fn take_work(&mut self) -> Vec<Work> {
        std::mem::take(&mut self.state.work)
    }

    pub fn saved(&mut self, snapshot: Snapshot) {
        self.is_saving = false;
        self.state.replica.compact(snapshot);
    }

    pub fn restored(&mut self, id: LogId, replay: Replay, catalog: Catalog) {
        (self.state.applied, self.applied_term, self.replay, self.is_restoring) = (id.index, id.term, replay, false);
        self.state.work.push(Work::Free(Arc::new(std::mem::replace(&mut self.state.catalog, catalog))));
    }

    /// Passes on the answer to a long query. If the term in which it was asked is over, the caller asks again.
    pub fn answered(&mut self, term: u64, stake: Stake, responder: Responder, position: Position, outcome: Outcome) {
        if let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.term == term) {
            leadership.tell(stake, responder, position, outcome);
        }
    }

    pub fn rewrite_journal(&mut self) {
        self.state.replica.rewrite_journal();
    }

    pub fn position(&self) -> Position {
        self.state.position()
    }

    pub fn version(&self) -> ClusterVersion {
        self.state.catalog.plan.version
    }

    /// Acts on all inputs so far, and says what to send and what to write. After an error the voter must stop.
    pub fn settle(&mut self, now_ms: i64) -> Result<Output, WrongVersion> {
        self.apply_events()?;
        if let Some(leadership) = &mut self.leadership {
            // A lone voter confirms a read at once.
            if leadership.begin_read(&mut self.state) {
                self.apply_events()?;
            }
        } else if let Some(term) = self.state.replica.leading().filter(|_| !self.is_restoring) {
            tracing::info!(term, "leading the voters");
            self.leadership = Some(Leadership::new(term, &mut self.state, &self.settings, now_ms));
            self.apply_events()?;
        }
        if let Some(leadership) = &mut self.leadership {
            leadership.answer(&mut self.state);
        }
        if self.folder().succession.is_some() && self.state.has_timeline_with(self.settings.slot) {
            self.state.folders.reports[self.settings.slot].succession = None;
        }
        let State { replica, catalog, applied, work, .. } = &mut self.state;
        let is_due = replica.is_worth_compacting(self.settings.compact_after_bytes);
        if !self.is_saving && !self.is_restoring && self.replay.wants_snapshot(is_due) {
            self.is_saving = true;
            work.push(Work::Save(LogId { term: self.applied_term, index: *applied }, Box::new(catalog.clone())));
        }
        Ok((replica.take_envelopes(), replica.take_write()))
    }

    pub fn status(&self) -> VoterStatus {
        let State { replica, applied, .. } = &self.state;
        VoterStatus {
            is_leader: self.leadership.is_some(),
            awaits_stores: self.leadership.as_ref().is_some_and(Leadership::awaits_stores),
            is_gated: !replica.gate().is_open(),
            is_catching_up: !replica.gate().is_caught_up() || self.is_restoring,
            has_gone_back: replica.has_gone_back(),
            term: replica.term(),
            applied: *applied,
            is_alone: self.settings.voters.len() == 1,
        }
    }

    fn notice_deposal(&mut self) {
        if self.leadership.take_if(|leadership| self.state.replica.leading() != Some(leadership.term)).is_some() {
            tracing::info!("no longer leading");
        }
    }

    fn apply_events(&mut self) -> Result<(), WrongVersion> {
        self.state.replica.settle();
        self.take_events()
    }

    fn take_events(&mut self) -> Result<(), WrongVersion> {
        while (!self.is_restoring || planted("voter-applies-while-restoring"))
            && let Some(event) = self.state.replica.take_event()
        {
            match event {
                Event::Restore(snapshot) => {
                    replay::check_snapshot(&snapshot.data)?;
                    self.is_restoring = true;
                    self.state.work.push(Work::Restore(snapshot));
                }
                Event::Apply(id, entry) => {
                    self.apply(id, &entry);
                    replay::check_not_behind(self.version())?;
                }
                Event::ReadConfirmed { round, index } => {
                    self.leadership.iter_mut().for_each(|leadership| leadership.read_confirmed(round, index));
                }
            }
        }
        self.replay.refresh(&mut self.state.catalog);
        Ok(())
    }

    fn apply(&mut self, id: LogId, entry: &[u8]) {
        assert_eq!(id.index, self.state.applied + 1, "entries are applied in order");
        (self.state.applied, self.applied_term) = (id.index, id.term);
        let Some(Entry { stamp_ms, running_ms, change }) = self.replay.read(&mut self.state.catalog, id.index, entry)
        else {
            return;
        };
        self.state.catalog.pass_time_to(running_ms);
        let stake = Stake::of_change(&change);
        let outcome = self.state.catalog.apply(id.index, stamp_ms, change);
        if let Some(leadership) = &mut self.leadership {
            leadership.applied(id, self.state.position(), outcome, stake);
        }
    }
}

impl State {
    pub fn position(&self) -> Position {
        self.catalog.history.timelines.latest()
    }

    /// Whether `machine` is in quarantine.
    pub fn is_suspect(&self, machine: &str) -> bool {
        self.catalog.health.suspect(machine).is_some()
    }

    /// The newest run of each voter that this one has heard of.
    pub fn runs(&self) -> VoterRuns {
        let incarnations = &self.replica.gate().memory().incarnations;
        VoterRuns(incarnations.iter().map(|incarnation| incarnation.nonce.wrapping_add(incarnation.count)).collect())
    }

    /// Whether the present timeline began with the newest run of that voter.
    fn has_timeline_with(&self, slot: usize) -> bool {
        self.replica.gate().is_open() && self.catalog.history.timelines.runs().0.get(slot) == self.runs().0.get(slot)
    }

    /// The incarnation that the operator has asked for, until it has begun.
    pub fn succession(&self) -> Option<Succession> {
        let told = self.folders.succession(|| self.runs(), self.catalog.history.timelines.runs());
        told.filter(|_| !self.folders.are_spent_on(self.catalog.incarnations.number()))
    }

    /// Proposes an encoded change, stamped with the leader's wall clock and with the time that the cluster has run.
    pub fn propose(&mut self, change: &[u8], now_ms: i64) -> Option<LogId> {
        self.replica.propose(replay::entry(now_ms, self.running_ms, change))
    }
}
