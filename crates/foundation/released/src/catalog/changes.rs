use std::collections::BTreeMap;

use crate::catalog::Address;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::health::Verdict;
use crate::catalog::intents::Intent;
use crate::catalog::sessions::{NodeId, Session, SessionId};
use crate::catalog::timelines::{Timelines, VoterRuns};
use crate::catalog::{AnyCommand, Catalog, Command, Context, Event};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every change is a submission")]
pub enum Change {
    Register(Registration),
    Submit(Submission),
    MarkDown(SessionId),
    MarkUp(SessionId),
    End(SessionId),
    Judge(Vec<(String, Option<Verdict>)>),
    Tick,
    Halt(Rewound),
    BeginTimeline(VoterRuns),
    Resume,
    SubmitFor(Intent, Submission),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    pub node: NodeId,
    pub zone: String,
    pub address: Option<Address>,
    pub nonce: u64,
    pub replaces: Option<SessionId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub session: SessionId,
    pub sequence: u64,
    pub settled_below: u64,
    pub command: AnyCommand,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Registered(SessionId),
    Occupied(SessionId),
    Replied(Bytes),
    Done,
    SessionEnded,
    Halted(Rewound),
    Overtaken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the cluster's metadata has gone backwards: a process knew of change or copy {seen}, and the voters later had only {found}. \
     Several voters must have returned with old disks at once. The cluster has stopped rather than give wrong \
     answers. Stop it, and put back the voters' newest folders"
)]
pub struct Rewound {
    pub seen: u64,
    pub found: u64,
}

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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub timelines: Timelines,
    pub first_stamp_ms: Option<i64>,
    pub running_ms: u64,
    pub halted: Option<Rewound>,
    pub doubter: Option<(String, u64)>,
    pub senders: BTreeMap<SessionId, Sender>,
    pub last_intent: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sender {
    pub nonce: u64,
    pub settled_below: u64,
    pub replies: BTreeMap<u64, Bytes>,
}

impl Catalog {
    pub fn pass_time_to(&mut self, running_ms: u64) {
        self.history.running_ms = self.history.running_ms.max(running_ms);
    }

    pub fn apply(&mut self, index: u64, stamp_ms: i64, change: Change) -> Outcome {
        if let Some(rewound) = self.history.halted.filter(|_| !matches!(change, Change::Resume)) {
            return Outcome::Halted(rewound);
        }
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
            Change::Tick => self.announce(Event::Tick, &context),
            Change::BeginTimeline(runs) => self.begin_timeline(runs),
            Change::Resume => (self.history.halted, self.history.doubter) = (None, None),
            Change::Halt(rewound) => {
                self.history.halted = Some(rewound);
                return Outcome::Halted(rewound);
            }
        }
        Outcome::Done
    }

    fn begin_timeline(&mut self, runs: VoterRuns) {
        self.history.timelines.begin(runs);
        let step = self.history.timelines.latest().timeline as u32;
        self.extents.skip_ids(step);
        self.sessions.newest.0 += u64::from(step);
    }

    fn register(&mut self, registration: Registration, context: Context) -> Outcome {
        let Registration { node, zone, address, nonce, replaces } = registration;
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
        self.history.senders.insert(id, Sender { nonce, ..Sender::default() });
        self.announce(Event::SessionStarted(id), &Context { session: id, ..context });
        Outcome::Registered(id)
    }

    fn twin_of(&self, machine: &str, host: &str) -> Option<SessionId> {
        let up = self.sessions.iter().filter(|it| it.is_up && it.node.machine == machine);
        let hosts = Vec::from_iter(up.filter_map(|it| Some((it.id, &it.address.as_ref()?.host))));
        hosts.first().filter(|_| hosts.iter().all(|(_, taken)| *taken != host)).map(|(id, _)| *id)
    }

    fn submit(&mut self, submission: Submission, intent: Option<Intent>, context: Context) -> Outcome {
        let Submission { session, sequence, settled_below, command } = submission;
        let Some(sender) = self.history.senders.get_mut(&session) else { return Outcome::SessionEnded };
        sender.settled_below = sender.settled_below.max(settled_below);
        sender.replies.retain(|&kept, _| kept >= settled_below);
        if sequence < sender.settled_below {
            return Outcome::Done;
        }
        if let Some(reply) = sender.replies.get(&sequence) {
            return Outcome::Replied(reply.clone());
        }
        match intent {
            Some(intent) if !intent.may_follow(self.history.last_intent) => return Outcome::Overtaken,
            Some(intent) => self.history.last_intent = intent.id,
            None => {}
        }
        command.apply(self, &Context { session, ..context });
        // Nobody is left to ask for it.
        let reply = Bytes::new();
        self.history.senders.entry(session).or_default().replies.insert(sequence, reply.clone());
        Outcome::Replied(reply)
    }

    fn mark(&mut self, is_up: bool, context: Context) {
        let id = context.session;
        let Some(session) = self.sessions.open.get_mut(&id).filter(|session| session.is_up != is_up) else { return };
        session.is_up = is_up;
        self.announce(if is_up { Event::SessionUp(id) } else { Event::SessionDown(id) }, &context);
    }

    fn end(&mut self, context: Context) {
        let id = context.session;
        let Some(session) = self.sessions.open.get_mut(&id) else { return };
        session.is_up = false;
        self.announce(Event::SessionEnded(id), &context);
        self.sessions.open.remove(&id);
        self.history.senders.remove(&id);
    }
}
