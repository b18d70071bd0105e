//! What the voters' log holds, and how each command comes to be applied exactly once.
//!
//! A client numbers its commands and sends each until it has a reply, so the log may hold one many times.
//! The first is applied and its reply is kept. The others get that reply, until the client has settled it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_runtime::Address;
use weir_runtime::faults::{planted, reached};
use weir_runtime::version::{ClusterVersion, Versions, WrongVersion};

use crate::health::Verdict;
use crate::incarnations::{Folders, Reincarnation, Succession};
use crate::intents::Intent;
use crate::jobs::{JobId, NoSuchJob};
use crate::sessions::{NodeId, Session, SessionId};
use crate::timelines::{Position, Timelines, VoterRuns};
use crate::{AnyCommand, Catalog, Command, Context, Event, InJob, Numbered};

/// One entry of the voters' log.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every change is a submission")]
pub enum Change {
    /// Begins a session.
    Register(Registration),
    /// Applies a command, unless it has been applied.
    Submit(Submission),
    /// Marks a session down.
    MarkDown(SessionId),
    /// Marks a session up again.
    MarkUp(SessionId),
    /// Ends a session.
    End(SessionId),
    /// Gives each of these machines a verdict, or clears it.
    Judge(Vec<(String, Option<Verdict>)>),
    /// Lets time pass.
    Tick,
    /// Stops the catalog, because somebody has seen changes that it has lost.
    Halt(Rewound),
    /// Begins a timeline, because voters have started again.
    BeginTimeline(VoterRuns),
    /// Begins an incarnation, because the operator has said so. One that follows a loss ends a halt.
    Reincarnate(Reincarnation),
    /// Submits an operator's command, unless another has overtaken it.
    SubmitFor(Intent, Submission),
    /// Notes which folders the voters run from.
    NoteFolders(Folders),
}

impl Change {
    /// The cluster version that it is new in. Before that it must not enter the log, since some voter cannot read it.
    pub fn since(&self) -> ClusterVersion {
        match self {
            Change::Submit(submission) | Change::SubmitFor(_, submission) => submission.command.since(),
            Change::Register(registration) if registration.node.job != JobId::FIRST => ClusterVersion::THIRD,
            _ => ClusterVersion::FIRST,
        }
    }
}

/// A request for a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    /// Who asks.
    pub node: NodeId,
    /// The zone of its machine.
    pub zone: String,
    /// Where it listens.
    pub address: Option<Address>,
    /// Random for each run of the process, so that asking twice gives one session.
    pub nonce: u64,
    /// The session to end. Naming it keeps a dead process's late request from ending its successor's.
    pub replaces: Option<SessionId>,
    /// What its program runs at.
    pub build: Versions,
}

/// A command, with its place among its session's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// Who sends it.
    pub session: SessionId,
    /// Its number, which the session uses once.
    pub sequence: u64,
    /// The sender waits for no command with a lower number than this.
    pub settled_below: u64,
    /// The command, and its job.
    pub command: InJob<AnyCommand>,
}

/// What came of a [`Change`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The session is open.
    Registered(SessionId),
    /// The node has this other session, which the registration did not name. Or its machine is up elsewhere, with this one.
    Occupied(SessionId),
    /// The command's encoded reply.
    Replied(Bytes),
    /// There is nothing to tell, or nobody waits for it.
    Done,
    /// The session has ended, and nothing was applied.
    SessionEnded,
    /// The catalog has stopped, and nothing was applied.
    Halted(Rewound),
    /// Another operator's command has come since this one began. It was not applied, and never will be.
    Overtaken,
    /// The process gets no session.
    WrongVersion(WrongVersion),
    /// The cluster is [closed](crate::backups), so the command was not applied. It may be sent again.
    Closed,
    /// The envelope names a job that the cluster does not have, and nothing was applied.
    NoSuchJob(NoSuchJob),
}

/// The catalog has lost changes that it once committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub struct Rewound {
    /// The index that a client had seen, or the copy that a store holds.
    pub seen: u64,
    /// How far the voters had got.
    pub found: u64,
    /// The operator has given those changes up since. So only whoever knows of them is stopped.
    #[serde(default)]
    pub is_given_up: bool,
}

impl std::fmt::Display for Rewound {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Rewound { seen, found, is_given_up } = *self;
        if is_given_up {
            return write!(
                out,
                "this machine knows of change {seen} of a former incarnation of the cluster, which was given up, or \
                 it was restored apart from the others. The cluster goes on without it. \
                 Stop this machine, move its folder away, and start it with an empty one"
            );
        }
        write!(
            out,
            "the cluster's metadata has gone backwards: a process knew of change or copy {seen}, and the voters later \
             had only {found}. Several voters must have returned with old disks at once. The cluster has stopped rather \
             than give wrong answers. Stop it, and put back the voters' newest folders. If it was restored or founded \
             again on purpose, see `weir reincarnate --help`"
        )
    }
}

/// Says that the sender's disk shows more than the catalog knows. Two machines that say so stop the cluster.
///
/// One alone may have a stray file. But every copy has twins on other machines, so a real loss has several witnesses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt(pub Rewound);

impl Command for Doubt {
    type Reply = ();

    fn apply(self, Catalog { history, sessions, .. }: &mut Catalog, context: &Context) {
        const REMEMBERED_MS: u64 = 600_000;
        let Some(machine) = sessions.get(context.session).map(|session| &session.node.machine) else { return };
        let earlier = history.doubter.replace((machine.clone(), context.running_ms));
        if earlier.is_some_and(|(other, at_ms)| other != *machine && context.running_ms - at_ms < REMEMBERED_MS) {
            history.halted = Some(self.0);
        }
    }
}

/// What the catalog remembers of changes, in order to apply each once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// Which history this is.
    pub timelines: Timelines,
    /// The time of day of the first change.
    pub(crate) first_stamp_ms: Option<i64>,
    running_ms: u64,
    halted: Option<Rewound>,
    /// The machine that last sent a [`Doubt`], and when.
    doubter: Option<(String, u64)>,
    senders: BTreeMap<SessionId, Sender>,
    pub(crate) last_intent: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sender {
    nonce: u64,
    #[serde(default)]
    build: Versions,
    settled_below: u64,
    replies: BTreeMap<u64, Bytes>,
}

impl History {
    /// The [`Context::running_ms`] of the latest change.
    pub fn running_ms(&self) -> u64 {
        self.running_ms
    }

    /// What the process with this session runs at.
    pub(crate) fn build_of(&self, session: SessionId) -> Versions {
        self.senders.get(&session).map(|sender| sender.build).unwrap_or_default()
    }

    /// Why the catalog has stopped, if it has.
    pub fn halted(&self) -> Option<Rewound> {
        self.halted
    }
}

impl Catalog {
    /// Notes for how long the cluster had run when the next change was proposed. No wall clock has a part in that.
    pub fn pass_time_to(&mut self, running_ms: u64) {
        self.history.running_ms = self.history.running_ms.max(running_ms);
    }

    /// Applies the change at `index` of the log, which the leader stamped with its wall clock.
    pub fn apply(&mut self, index: u64, stamp_ms: i64, change: Change) -> Outcome {
        if matches!(change, Change::Reincarnate(Reincarnation { succession: Succession::AfterLoss, .. })) {
            (self.history.halted, self.history.doubter) = (None, None);
        }
        if let Some(rewound) = self.history.halted {
            return Outcome::Halted(rewound);
        }
        let previous = self.history.timelines.latest();
        self.history.timelines.advance(index);
        self.history.first_stamp_ms.get_or_insert(stamp_ms);
        let context =
            Context { session: SessionId::default(), index, now_ms: stamp_ms, running_ms: self.history.running_ms };
        match change {
            Change::Register(registration) => return self.register(registration, context),
            Change::Submit(submission) => return self.submit(submission, None, context),
            Change::SubmitFor(intent, submission) => return self.submit(submission, Some(intent), context),
            Change::MarkDown(session) => self.mark(false, Context { session, ..context }),
            Change::MarkUp(session) => self.mark(true, Context { session, ..context }),
            Change::End(session) => self.end(Context { session, ..context }),
            Change::Judge(verdicts) => self.enter_verdicts(verdicts, context),
            Change::Tick => {
                self.incarnations.outside.pass_time_to(context.running_ms);
                self.announce(Event::Tick, &context);
            }
            Change::BeginTimeline(runs) => {
                if self.is_cold_start(&runs) && self.plan.version >= ClusterVersion::FOURTH {
                    let state = self.jobs.slots().flat_map(|slot| slot.job.references());
                    self.extents.spare_for_original(state, context.running_ms);
                }
                self.begin_timeline(previous, runs);
            }
            Change::Reincarnate(Reincarnation { succession, runs, folders }) => {
                self.begin_timeline(previous, runs);
                self.begin_incarnation(succession, folders, context);
            }
            Change::NoteFolders(folders) => {
                if self.plan.version >= ClusterVersion::SECOND && !self.incarnations.is_copy {
                    self.incarnations.expect_successors(&folders, &self.plan.membership);
                }
                self.incarnations.note_folders(folders, self.plan.version);
            }
            Change::Halt(rewound) => {
                self.history.halted = Some(rewound);
                return Outcome::Halted(rewound);
            }
        }
        Outcome::Done
    }

    /// Whether most voters have started again, as they have if the disks were put back or cloned.
    fn is_cold_start(&self, runs: &VoterRuns) -> bool {
        2 * runs.restarts_since(self.history.timelines.runs()) > runs.0.len()
    }

    /// A history that was lost has counted on from the same numbers, and its files and processes may still be about. So
    /// the ids by which they would pass for this one's skip ahead, by a random step.
    fn begin_timeline(&mut self, previous: Position, runs: VoterRuns) {
        if self.is_cold_start(&runs) {
            self.incarnations.outside.ask_again(self.history.running_ms, self.plan.version);
        }
        self.history.timelines.begin(previous, runs);
        let step = self.history.timelines.latest().timeline as u32;
        self.extents.skip_ids(step);
        self.sessions.newest.0 += u64::from(step);
        if self.plan.version >= ClusterVersion::THIRD {
            self.jobs.skip_ids(step);
        }
    }

    fn register(&mut self, registration: Registration, context: Context) -> Outcome {
        let Registration { node, zone, address, nonce, replaces, build } = registration;
        if let Err(wrong) = self.admit(&node, build) {
            reached("older-build-is-refused");
            return Outcome::WrongVersion(wrong);
        }
        if let Err(missing) = self.jobs.check(node.job) {
            return Outcome::NoSuchJob(missing);
        }
        let is_repeat = |session: &&Session| session.node == node && self.history.senders[&session.id].nonce == nonce;
        if let Some(session) = self.sessions.iter().find(is_repeat) {
            return Outcome::Registered(session.id);
        }
        if let Some(twin) = address.as_ref().and_then(|address| self.twin_of(&node.machine, &address.host)) {
            return Outcome::Occupied(twin);
        }
        if let Some(Session { id: previous, is_up, address: taken, .. }) = self.sessions.of_node(&node) {
            // One that is up elsewhere is no earlier run of this process. Each would end the other's session for ever.
            let (previous, is_twin) = (*previous, *is_up && *taken != address);
            if replaces != Some(previous) || is_twin {
                return Outcome::Occupied(previous);
            }
            self.end(Context { session: previous, ..context });
        }
        let id = SessionId(self.sessions.newest.0 + 1);
        self.sessions.newest = id;
        let is_suspect = self.health.concern(&node);
        self.sessions.open.insert(id, Session { id, node, zone, address, is_up: true, is_suspect });
        self.history.senders.insert(id, Sender { nonce, build, ..Sender::default() });
        self.announce(Event::SessionStarted(id), &Context { session: id, ..context });
        Outcome::Registered(id)
    }

    /// A session of `machine`, if that is up only elsewhere than on `host`. It keeps the places of its processes that restart.
    fn twin_of(&self, machine: &str, host: &str) -> Option<SessionId> {
        let up = self.sessions.iter().filter(|it| it.is_up && it.node.machine == machine);
        let hosts = Vec::from_iter(up.filter_map(|it| Some((it.id, &it.address.as_ref()?.host))));
        hosts.first().filter(|_| hosts.iter().all(|(_, taken)| *taken != host)).map(|(id, _)| *id)
    }

    fn submit(&mut self, submission: Submission, intent: Option<Intent>, context: Context) -> Outcome {
        let Submission { session, sequence, settled_below, command: InJob(job_id, command) } = submission;
        let Some(sender) = self.history.senders.get_mut(&session) else { return Outcome::SessionEnded };
        sender.settled_below = sender.settled_below.max(settled_below);
        sender.replies.retain(|&kept, _| kept >= settled_below);
        if sequence < sender.settled_below {
            reached("meta-settled-command-returns");
            return Outcome::Done;
        }
        if let Some(reply) = sender.replies.get(&sequence).filter(|_| !planted("meta-applies-twice")) {
            reached("meta-command-repeated");
            return Outcome::Replied(reply.clone());
        }
        if let Err(missing) = self.jobs.check(job_id) {
            return Outcome::NoSuchJob(missing);
        }
        if self.is_closed_to(&command) {
            reached("closed-cluster-holds-command-back");
            return Outcome::Closed;
        }
        match intent {
            Some(intent) if !intent.may_follow(self.history.last_intent) => return Outcome::Overtaken,
            Some(intent) => self.history.last_intent = intent.id,
            None => {}
        }
        let reply = Bytes::from(command.apply_in(job_id, self, &Context { session, ..context }));
        self.history.senders.entry(session).or_default().replies.insert(sequence, reply.clone());
        Outcome::Replied(reply)
    }

    fn mark(&mut self, is_up: bool, context: Context) {
        let id = context.session;
        let Some(session) = self.sessions.open.get_mut(&id).filter(|session| session.is_up != is_up) else { return };
        session.is_up = is_up;
        self.announce(if is_up { Event::SessionUp(id) } else { Event::SessionDown(id) }, &context);
    }

    pub(crate) fn end(&mut self, context: Context) {
        let id = context.session;
        let Some(session) = self.sessions.open.get_mut(&id) else { return };
        session.is_up = false;
        self.announce(Event::SessionEnded(id), &context);
        self.sessions.open.remove(&id);
        self.history.senders.remove(&id);
    }
}
