//! Clients' changes to topics, and which of them would [undo a later one](super::lateness).
//!
//! Not every change by another connection counts. Several clients do not send a request again, and it is plain use that one
//! of them changes or deletes a topic that another has made.

use serde::{Deserialize, Serialize};

use super::lateness::{Late, Subject};
use super::{
    AddPartitions, ConfigureTopic, CreateTopic, DeleteRecords, DeleteTopic, Layout, Log, Origin, TopicRefusal,
};
use crate::{Catalog, Command, Context, Query};

/// What a client wants done to a topic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TopicChange {
    /// Creates it.
    Create(CreateTopic),
    /// Gives it more partitions.
    Grow(AddPartitions),
    /// Changes its settings.
    Configure(ConfigureTopic),
    /// Deletes the one of this name.
    Delete(String),
    /// Deletes records before an offset that the client has named.
    Trim(DeleteRecords),
    /// Deletes all records that the broker found when it got the request.
    Empty(DeleteRecords),
}

/// Makes a client's change, unless it was held up. If it deletes records, it replies with the partition's new start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeTopic {
    /// Who asks.
    pub origin: Origin,
    /// Names a client that sends each change of settings by any of its connections, and none a second time. Its own
    /// earlier changes cannot count against those, or it would fail in plain use.
    pub client: Option<u64>,
    /// What for.
    pub change: TopicChange,
}

/// How a change bears on those before and after it.
#[derive(Default)]
struct Bearing<'a> {
    /// It would undo the last writes to these.
    undoes: Vec<Subject<'a>>,
    /// It has the last word on these, even if it finds nothing to change.
    settles: Vec<Subject<'a>>,
}

impl TopicChange {
    /// A deletion is undone by whatever was meant for the deleted topic, and lands on a later one of its `name`.
    fn bearing<'a>(&'a self, log: &Log, name: &'a str) -> Bearing<'a> {
        let (topic, deletion) = (log.layout.topics.get(name), Subject::Deletion(name));
        let Bearing { mut undoes, mut settles } = Bearing::default();
        let has_effect = match (self, topic) {
            (TopicChange::Create(create), _) => topic.is_none() && !create.is_trial,
            (TopicChange::Delete(_), _) => {
                settles.push(deletion);
                topic.is_some()
            }
            (_, None) | (TopicChange::Configure(ConfigureTopic { is_trial: true, .. }), _) => false,
            (TopicChange::Grow(grow), Some(topic)) => grow.partitions > topic.partitions && !grow.is_trial,
            (TopicChange::Configure(configure), Some(topic)) => {
                for (setting, value) in &configure.changes {
                    let subject = Subject::Setting(topic.first(), setting);
                    settles.push(subject);
                    undoes.extend((topic.config.0.get(setting) != value.as_ref()).then_some(subject));
                }
                !undoes.is_empty()
            }
            (TopicChange::Trim(records) | TopicChange::Empty(records), Some(_)) => {
                let start = Subject::Start(records.partition);
                settles.push(start);
                undoes.extend(matches!(self, TopicChange::Empty(_)).then_some(start));
                log.partitions.get(records.partition.0 as usize).is_some_and(|it| records.before > it.bounds.earliest())
            }
        };
        undoes.push(deletion);
        Bearing { undoes: if has_effect { undoes } else { Vec::new() }, settles }
    }

    fn topic_name<'a>(&'a self, layout: &'a Layout) -> Option<&'a str> {
        match self {
            TopicChange::Create(CreateTopic { name, .. })
            | TopicChange::Grow(AddPartitions { name, .. })
            | TopicChange::Configure(ConfigureTopic { name, .. })
            | TopicChange::Delete(name) => Some(name),
            TopicChange::Trim(records) | TopicChange::Empty(records) => Some(layout.name_of(records.partition)?.0),
        }
    }

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Result<Option<i64>, TopicRefusal> {
        match self {
            TopicChange::Create(command) => command.apply(catalog, context)?,
            TopicChange::Grow(command) => command.apply(catalog, context)?,
            TopicChange::Configure(command) => command.apply(catalog, context)?,
            TopicChange::Delete(name) => {
                let first = catalog.log.layout.topics.get(&name).ok_or(TopicRefusal::Unknown)?.first();
                DeleteTopic { first }.apply(catalog, context)?;
            }
            TopicChange::Trim(command) | TopicChange::Empty(command) => {
                return command.apply(catalog, context).map(Some);
            }
        }
        Ok(None)
    }
}

impl ChangeTopic {
    /// Gives the topic's name, if there is one.
    fn check<'a>(&'a self, log: &'a Log) -> Result<Option<&'a str>, Late> {
        let ChangeTopic { origin, client, change } = self;
        let Some(name) = change.topic_name(&log.layout) else { return Ok(None) };
        let mut undoes = change.bearing(log, name).undoes;
        if let (TopicChange::Configure(_), Some(client)) = (change, *client) {
            undoes.retain(|&subject| !log.topic_writes.is_by(subject, client));
        }
        // Jobs ask for topics and partitions on a new connection each time. That destroys nothing, so it needs no date.
        let only_adds = matches!(change, TopicChange::Create(_) | TopicChange::Grow(_));
        for last in undoes.into_iter().map(|subject| log.topic_writes.get(subject)) {
            if only_adds { origin.check_newer_than(last) } else { origin.check_may_undo(last) }?;
        }
        Ok(Some(name))
    }
}

impl Command for ChangeTopic {
    type Reply = Result<Result<Option<i64>, TopicRefusal>, Late>;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        catalog.log.check_broker_stayed(&self.origin, context.session)?;
        let Some(name) = self.check(&catalog.log)?.map(str::to_owned) else { return Ok(Err(TopicRefusal::Unknown)) };
        let ChangeTopic { origin, client, change } = self;
        let settles = change.bearing(&catalog.log, &name).settles;
        let outcome = change.clone().apply(catalog, context);
        let Log { topic_writes, layout, .. } = &mut catalog.log;
        // To hear that there is no such topic is as good as to have deleted it.
        if matches!(outcome, Ok(_) | Err(TopicRefusal::Unknown)) {
            settles.into_iter().for_each(|subject| topic_writes.note(subject, &origin, client, context.index));
        }
        if let (TopicChange::Create(CreateTopic { is_trial: false, .. }), Ok(_)) = (&change, outcome) {
            let deletions = layout.last_remaking.into_iter().chain(topic_writes.get(Subject::Deletion(&name)).copied());
            layout.last_remaking = deletions.max_by_key(|deletion| deletion.index);
        }
        Ok(outcome)
    }
}

/// Asks whether any of these would now be refused as held up, so that a request need not be left half done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckTopicChanges(pub Vec<ChangeTopic>);

impl Query for CheckTopicChanges {
    type Reply = Result<(), Late>;

    fn answer(&self, catalog: &Catalog) -> Self::Reply {
        self.0.iter().try_for_each(|change| change.check(&catalog.log).map(drop))
    }
}
