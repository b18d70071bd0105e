use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::sessions::SessionId;
use crate::{
    Catalog, changes, counter, extents, health, intents, job, ledger, log, plan, references, sessions, settings,
};

/// A change to the catalog.
pub trait Command: Into<AnyCommand> {
    /// What the sender is told. A command that can be refused has a `Result` here, and then changes nothing.
    type Reply: Serialize + DeserializeOwned;

    /// Makes the change. It must be deterministic, and must not panic whatever the command holds, since
    /// every voter would meet the same panic again after each restart.
    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply;
}

/// A question to the catalog.
pub trait Query: Into<AnyQuery> {
    /// The answer.
    type Reply: Serialize + DeserializeOwned;

    /// Answers it.
    fn answer(&self, catalog: &Catalog) -> Self::Reply;
}

/// The circumstances of a command.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// Who sent it.
    pub session: SessionId,
    /// Its place in the order of all commands. It only grows.
    pub index: u64,
    /// Milliseconds since 1970 by the leader's clock, which may jump either way. It is only for people to read.
    pub now_ms: i64,
    /// For how long the cluster has run. It never falls, and no jump of a clock moves it, so ages go by this.
    pub running_ms: u64,
}

macro_rules! one_of {
    ($(#[$doc:meta])* $any:ident { $($module:ident::$name:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Serialize, Deserialize)]
        #[allow(missing_docs, clippy::large_enum_variant)]
        pub enum $any {
            $($name($module::$name),)*
        }

        $(impl From<$module::$name> for $any {
            fn from(operation: $module::$name) -> $any {
                $any::$name(operation)
            }
        })*
    };
}

macro_rules! commands {
    ($($module:ident::$name:ident,)*) => {
        one_of! {
            /// Any [`Command`], as it is sent and logged.
            AnyCommand { $($module::$name,)* }
        }

        impl AnyCommand {
            /// Applies the command, and encodes its reply.
            pub fn apply(self, catalog: &mut Catalog, context: &Context) -> Vec<u8> {
                match self {
                    $(AnyCommand::$name(command) => encode(&command.apply(catalog, context)),)*
                }
            }
        }
    };
}

macro_rules! queries {
    ($($module:ident::$name:ident,)*) => {
        one_of! {
            /// Any [`Query`], as it is sent.
            AnyQuery { $($module::$name,)* }
        }

        impl AnyQuery {
            /// Encodes the answer.
            pub fn answer(&self, catalog: &Catalog) -> Vec<u8> {
                match self {
                    $(AnyQuery::$name(query) => encode(&query.answer(catalog)),)*
                }
            }
        }
    };
}

fn encode(reply: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(reply).expect("a reply can always be encoded")
}

commands! {
    changes::Doubt,
    // Extents.
    extents::AllocateExtent,
    extents::ConfirmSpan,
    extents::DropHold,
    extents::JoinAsStore,
    extents::StoreReady,
    extents::GiveUpOnStore,
    extents::ReportDamage,
    extents::ClaimRepairs,
    extents::FinishRepair,
    extents::AbandonRepair,
    extents::ClaimMoves,

    // The log.
    log::AddPartitions,
    log::Append,
    log::CommitOffsets,
    log::CreateTopic,
    log::DeleteGroup,
    log::NarrowJobHold,
    log::NewProducer,
    log::SpreadLeaders,

    // The ledger.
    ledger::Declare,
    ledger::Prepare,
    ledger::Fence,
    ledger::Abort,
    ledger::Commit,
    ledger::CommitMore,
    ledger::SkipEpochs,
    ledger::Pin,
    ledger::Unpin,
    ledger::Claim,
    ledger::Abandon,
    ledger::InstallMerge,
    ledger::InstallArchive,

    // The job.
    job::ClaimJob,
    job::BeginGeneration,
    job::CompleteCheckpoint,
    job::BeginImport,
    job::ImportCheckpoint,
    job::StagePart,
    job::DiscardParts,
    job::OfferFirstProgram,
    job::Upgrade,
    job::OpenSinks,
    job::CloseSinks,
    job::TakeSavepoint,
    job::DeleteSavepoint,
    job::WriteDiary,

    // Objects.
    extents::AllocateObject,
    extents::ClaimObjects,

    // The plan.
    plan::ChangePlan,
    plan::Enact,
    plan::Restarted,
    settings::Found,
    settings::ChangeSettings,

    // Progress.
    health::LeaveOut,
    health::TakeAllBack,
    job::GiveWay,

    // Tests.
    counter::Increment,
}

queries! {
    // Sessions.
    sessions::ListSessions,
    health::ListSuspects,
    health::ListProbers,

    // Extents.
    extents::Locate,
    extents::Census,
    extents::UnfitStores,
    extents::ListCopies,
    extents::NewsFor,
    extents::DutiesSince,
    extents::CanRepair,
    extents::CanMove,
    references::Miscounted,

    // The log.
    log::CommittedOffsets,
    log::FindRecords,
    log::Glance,
    log::LayoutVersion,
    log::Survey,

    // The ledger.
    ledger::Head,
    ledger::ListPrepared,
    ledger::SurveyWaiting,
    ledger::ReadView,
    ledger::CountRuns,
    ledger::Claims,
    ledger::CanDeclare,

    // The job.
    job::CurrentCoordinator,
    job::JobState,
    job::ImportState,
    job::JobRelease,
    job::SinksToClose,
    job::LastOpened,
    job::LatestCheckpoint,
    job::ListSavepoints,
    job::CheckpointWanted,
    job::ReadDiary,
    job::FoundedAt,
    job::RunningTime,

    // Objects.
    extents::DeadObjects,
    extents::LastObject,
    extents::ClaimedObjects,
    extents::ForeignObjects,

    // The plan.
    plan::ReadPlan,
    plan::PlanRevision,
    plan::AssignmentOf,
    plan::PlanNews,
    settings::ReadSettings,
    extents::LoadOf,

    // Tests.
    counter::Count,

    // Operators.
    intents::LastIntent,
}
