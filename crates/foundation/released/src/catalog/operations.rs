use serde::{Deserialize, Serialize};

use crate::catalog::sessions::SessionId;
use crate::catalog::{Catalog, changes, counter, extents, health, job, ledger, log, plan, settings};

pub trait Command {
    type Reply;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply;
}

#[derive(Clone, Copy, Debug)]
pub struct Context {
    pub session: SessionId,
    pub index: u64,
    pub now_ms: i64,
    pub running_ms: u64,
}

macro_rules! commands {
    ($($module:ident::$name:ident,)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub enum AnyCommand {
            $($name($module::$name),)*
        }

        impl AnyCommand {
            pub fn apply(self, catalog: &mut Catalog, context: &Context) {
                match self {
                    $(AnyCommand::$name(command) => _ = command.apply(catalog, context),)*
                }
            }
        }
    };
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
