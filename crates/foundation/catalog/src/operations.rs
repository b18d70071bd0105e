use serde::de::{DeserializeOwned, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_runtime::Sampler;
use weir_runtime::tagged::encode;
use weir_runtime::version::ClusterVersion;

use crate::envelope::{ENVELOPE, Numbered, deserialize_numbered};
use crate::jobs::JobId;
use crate::sessions::SessionId;
use crate::{
    Catalog, backups, changes, counter, extents, health, incarnations, intents, job, jobs, ledger, log, pieces, plan,
    references, sessions, settings, versions,
};

/// A change to the catalog. One that concerns a job implements [`JobCommand`] instead.
pub trait Command: Into<AnyCommand> {
    /// What the sender is told. A command that can be refused has a `Result` here, and then changes nothing.
    type Reply: Serialize + DeserializeOwned;

    /// Makes the change. It must be deterministic, and must not panic whatever the command holds, since
    /// every voter would meet the same panic again after each restart.
    fn apply(self, catalog: &mut Catalog, context: &Context) -> Self::Reply;

    /// Makes the change that it stands for in the [envelope](crate::InJob) of a job that exists.
    fn apply_in(self, _job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply {
        self.apply(catalog, context)
    }
}

/// A change to one job. As a bare [`Command`] it changes the first job.
pub trait JobCommand: Into<AnyCommand> {
    /// As in [`Command`].
    type Reply: Serialize + DeserializeOwned;

    /// Changes the job `job_id`, which exists, under the rules of [`Command::apply`].
    fn apply_to(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Self::Reply;
}

impl<C: JobCommand> Command for C {
    type Reply = C::Reply;

    fn apply(self, catalog: &mut Catalog, context: &Context) -> C::Reply {
        self.apply_to(JobId::FIRST, catalog, context)
    }

    fn apply_in(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> C::Reply {
        self.apply_to(job_id, catalog, context)
    }
}

/// A question to the catalog. One that concerns a job implements [`JobQuery`] instead.
pub trait Query: Into<AnyQuery> {
    /// The answer.
    type Reply: Serialize + DeserializeOwned;

    /// Answers it.
    fn answer(&self, catalog: &Catalog) -> Self::Reply;

    /// Answers it in the [envelope](crate::InJob) of a job that exists.
    fn answer_in(&self, _job_id: JobId, catalog: &Catalog) -> Self::Reply {
        self.answer(catalog)
    }

    /// Whether the time that the answer takes grows with the extents or the epochs. The voters' leader then leaves it to
    /// another thread. Such a query is not for watching.
    fn is_long(&self, _: &Catalog) -> bool {
        false
    }
}

/// A question about one job. As a bare [`Query`] it is about the first job.
pub trait JobQuery: Into<AnyQuery> {
    /// The answer.
    type Reply: Serialize + DeserializeOwned;

    /// Answers it for the job `job_id`, which exists.
    fn answer_for(&self, job_id: JobId, catalog: &Catalog) -> Self::Reply;

    /// As in [`Query`].
    fn is_long(&self, _: &Catalog) -> bool {
        false
    }
}

impl<Q: JobQuery> Query for Q {
    type Reply = Q::Reply;

    fn answer(&self, catalog: &Catalog) -> Q::Reply {
        self.answer_for(JobId::FIRST, catalog)
    }

    fn answer_in(&self, job_id: JobId, catalog: &Catalog) -> Q::Reply {
        self.answer_for(job_id, catalog)
    }

    fn is_long(&self, catalog: &Catalog) -> bool {
        JobQuery::is_long(self, catalog)
    }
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
    ($(#[$doc:meta])* $any:ident { $($module:ident::$name:ident = $number:literal $(since $version:literal)?,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug)]
        #[allow(missing_docs, clippy::large_enum_variant)]
        #[repr(u16)]
        pub enum $any {
            $($name($module::$name) = $number,)*
        }

        $(const _: () = assert!($number != ENVELOPE);)*

        impl Numbered for $any {
            fn since(&self) -> ClusterVersion {
                match self {
                    $($any::$name(_) => ClusterVersion::FIRST $(.max(ClusterVersion($version)))?,)*
                }
            }

            fn read<'de, Parts: SeqAccess<'de>>(number: u16, parts: &mut Parts) -> Result<Option<$any>, Parts::Error> {
                match number {
                    $($number => Ok(parts.next_element()?.map($any::$name)),)*
                    _ => Ok(None),
                }
            }
        }

        impl Serialize for $any {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match self {
                    $($any::$name(operation) => <(u16, _)>::serialize(&($number, operation), serializer),)*
                }
            }
        }

        impl<'de> Deserialize<'de> for $any {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<$any, D::Error> {
                deserialize_numbered(deserializer)
            }
        }

        $(impl From<$module::$name> for $any {
            fn from(operation: $module::$name) -> $any {
                $any::$name(operation)
            }
        })*
    };
}

macro_rules! commands {
    ($($module:ident::$name:ident = $number:literal $(since $version:literal)?,)*) => {
        one_of! {
            /// Any [`Command`], as it is sent and logged.
            AnyCommand { $($module::$name = $number $(since $version)?,)* }
        }

        impl AnyCommand {
            fn show_formats(sampler: &mut impl Sampler) {
                $(sampler.tagged::<$module::$name>(concat!("command ", $number));
                sampler.tagged::<<$module::$name as Command>::Reply>(concat!("reply to command ", $number));)*
            }

            /// Applies the command, and encodes its reply.
            pub(crate) fn apply_in(self, job_id: JobId, catalog: &mut Catalog, context: &Context) -> Vec<u8> {
                match self {
                    $(AnyCommand::$name(command) => encode(&command.apply_in(job_id, catalog, context)),)*
                }
            }
        }
    };
}

macro_rules! queries {
    ($($module:ident::$name:ident = $number:literal $(since $version:literal)?,)*) => {
        one_of! {
            /// Any [`Query`], as it is sent.
            AnyQuery { $($module::$name = $number $(since $version)?,)* }
        }

        impl AnyQuery {
            fn show_formats(sampler: &mut impl Sampler) {
                $(sampler.tagged::<$module::$name>(concat!("query ", $number));
                sampler.tagged::<<$module::$name as Query>::Reply>(concat!("reply to query ", $number));)*
            }

            /// See [`Query::is_long`].
            pub fn is_long(&self, catalog: &Catalog) -> bool {
                match self {
                    $(AnyQuery::$name(query) => Query::is_long(query, catalog),)*
                }
            }

            /// Encodes the answer.
            pub(crate) fn answer_in(&self, job_id: JobId, catalog: &Catalog) -> Vec<u8> {
                match self {
                    $(AnyQuery::$name(query) => encode(&query.answer_in(job_id, catalog)),)*
                }
            }
        }
    };
}

/// Names all of the catalog that is stored or sent.
pub fn show_formats(sampler: &mut impl Sampler) {
    pieces::show_formats(sampler);
    sampler.tagged::<changes::Change>("entry of the voters' log");
    sampler.packed::<ledger::EpochDescription>("digest of an epoch's description 1");
    sampler.packed::<ledger::TableSchema>("digest of a table's schema 1");
    AnyCommand::show_formats(sampler);
    AnyQuery::show_formats(sampler);
}

// A number that has been released is never given to another. What is new after cluster version 1 says `since` which.
commands! {
    changes::Doubt = 0,
    // Extents.
    extents::AllocateExtent = 1,
    extents::ConfirmSpan = 2,
    extents::DropHold = 3,
    extents::JoinAsStore = 4,
    extents::StoreReady = 5,
    extents::GiveUpOnStore = 6,
    extents::ReportDamage = 7,
    extents::ClaimRepairs = 8,
    extents::FinishRepair = 9,
    extents::AbandonRepair = 10,
    extents::ClaimMoves = 11,
    extents::ReportRoom = 260,
    extents::VerifyCopies = 920 since 3,
    extents::ClaimRepairsWithin = 1220 since 4,

    // The log.
    log::AddPartitions = 12,
    log::Append = 13,
    log::CommitOffsets = 14,
    log::CreateTopic = 15,
    log::ConfigureTopic = 200,
    log::DeleteTopic = 201,
    log::UndeleteTopic = 800 since 3,
    log::PurgeTopic = 801 since 3,
    log::DeleteRecords = 202,
    log::ChangeTopic = 400 since 2,
    log::Rewrite = 203,
    log::Recode = 220,
    log::GrowDictionaries = 900 since 3,
    log::FenceOutput = 204,
    log::PrepareOutput = 205,
    log::CommitOutput = 206,
    log::AbortOutput = 207,
    log::DeleteGroup = 16,
    log::SubscribeHold = 550 since 2,
    log::StoreRoster = 252 since 3,
    log::AskOfHold = 253 since 3,
    log::NarrowJobHold = 17,
    log::NewProducer = 18,
    log::VouchForTime = 530 since 2,
    log::SpreadLeaders = 19,
    log::PauseRelaying = 880 since 3,
    log::PlaceReaders = 881 since 3,
    log::Advertise = 882 since 3,
    log::DeclareInputs = 70,
    log::KeepOrder = 470 since 2,
    log::CountRefusals = 71,
    log::CountDuplicates = 240 since 3,
    log::MergeSequences = 60,
    log::TakeLogTime = 480 since 2,

    // The ledger.
    ledger::Declare = 20,
    ledger::Prepare = 21,
    ledger::Fence = 22,
    ledger::Abort = 23,
    ledger::Commit = 24,
    ledger::CommitMore = 25,
    ledger::SkipEpochs = 26,
    ledger::Pin = 27,
    ledger::Unpin = 28,
    ledger::Claim = 29,
    ledger::Abandon = 30,
    ledger::InstallMerge = 31,
    ledger::InstallArchive = 32,
    ledger::KeepEpoch = 110,
    ledger::DropEpoch = 111,
    ledger::KeepTables = 1080 since 3,
    ledger::Retain = 1081 since 3,
    ledger::StopFloor = 1082 since 3,
    ledger::ClaimRun = 1083 since 3,
    ledger::InstallTrimmed = 1084 since 3,

    // The job.
    job::ClaimJob = 33,
    job::BeginGeneration = 34,
    job::CompleteCheckpoint = 35,
    job::BeginImport = 36,
    job::ImportCheckpoint = 37,
    job::StagePart = 38,
    job::DiscardParts = 39,
    job::OfferFirstProgram = 40,
    job::Upgrade = 41,
    job::EndReserve = 261 since 3,
    job::SwitchStaged = 824 since 3,
    job::CancelStaged = 825 since 3,
    job::OpenSinks = 42,
    job::CloseSinks = 43,
    job::TakeSavepoint = 44,
    job::KeepLatestCheckpoint = 580 since 2,
    job::DeleteSavepoint = 45,
    job::WriteDiary = 46,
    job::MarkIdle = 72,
    job::SkipLost = 821 since 3,
    job::NoteLost = 822 since 3,

    // Added jobs.
    jobs::DraftJob = 1100 since 3,
    jobs::ChangeJob = 1101 since 3,
    jobs::RemoveJob = 1102 since 3,
    log::AllowRepeats = 1260 since 4,

    // Objects.
    extents::AllocateObject = 47,
    extents::NameObject = 840 since 3,
    extents::ClaimObjects = 48,
    extents::TakeOverObjects = 310,
    extents::NoteUpload = 230,
    extents::FinishOffload = 231,
    extents::ReserveOffload = 901 since 3,
    extents::OfferObject = 902 since 3,
    extents::PauseOffloads = 232,
    extents::ReportObject = 311,
    extents::AskForReadback = 841 since 3,
    extents::FinishReadback = 842 since 3,

    // The plan.
    plan::ChangePlan = 49,
    plan::Enact = 50,
    plan::Restarted = 51,
    plan::TookOver = 290,
    settings::Found = 52,
    settings::ChangeSettings = 53,

    // Progress.
    health::Quarantine = 54,
    job::GiveWay = 56,

    // Incarnations.
    incarnations::ReportSystem = 660 since 2,

    // Backups.
    backups::SpareExtents = 190,
    backups::CloseCluster = 191,
    backups::ReopenCluster = 192,
    backups::NoteBackup = 193,
    backups::AnnouncePoint = 194,

    // Tests.
    versions::Rehearse = 59 since 1000,
    counter::Increment = 57,
}

queries! {
    // Sessions.
    sessions::ListSessions = 0,
    health::ListSuspects = 1,
    health::ListProbers = 2,

    // Extents.
    extents::Locate = 3,
    extents::Census = 4,
    extents::UnfitStores = 5,
    extents::ListCopies = 6,
    extents::NewsFor = 7,
    extents::DutiesSince = 8,
    extents::DutiesFrom = 180,
    extents::CanRepair = 9,
    extents::CanRepairWithin = 1220 since 4,
    extents::CanMove = 10,
    extents::InputLimit = 260,
    extents::ReadRoom = 261,
    references::Miscounted = 11,

    // The log.
    log::CommittedOffsets = 12,
    log::AwaitsMembers = 720 since 2,
    log::ListGroups = 200,
    log::ListRosters = 252 since 3,
    log::ReadRosters = 253 since 3,
    log::CheckTopicChanges = 550 since 2,
    log::ListTrash = 802 since 3,
    log::TrashedOffsets = 1200 since 4,
    log::PartitionSizes = 201,
    log::DueRewrites = 202,
    log::CountCompactions = 480 since 2,
    log::CompactedEnds = 820 since 3,
    log::ExpiredPeaks = 270 since 3,
    log::DueRecodings = 220,
    log::ReadDictionaries = 900 since 3,
    log::MeasureLog = 221,
    log::ReadLogPolicy = 203,
    log::CanOutput = 204,
    log::PendingOutput = 205,
    log::OutputPages = 206,
    log::FindRecords = 13,
    log::Glance = 14,
    log::LayoutVersion = 15,
    log::Survey = 16,
    log::IsServing = 880 since 3,
    log::ListRefusals = 70,
    log::ListDuplicates = 240 since 3,
    log::ReadClockErrors = 250,
    log::ReadVouchedTime = 530 since 2,
    log::LatestStamp = 470 since 2,
    log::ReadChronicles = 471 since 2,
    log::ReadSequences = 60,
    log::DueMerges = 61,
    log::FormerPartitions = 560 since 2,
    log::IsCommitted = 640 since 2,
    log::DueCopies = 641 since 2,

    // The ledger.
    ledger::Head = 17,
    ledger::ListPrepared = 18,
    ledger::SurveyWaiting = 19,
    ledger::ReadView = 20,
    ledger::CountRuns = 21,
    ledger::Claims = 22,
    ledger::CanDeclare = 23,
    ledger::ListNamedEpochs = 110,
    ledger::CanRetain = 1080 since 3,
    ledger::ListFloors = 1081 since 3,
    ledger::MeasureTables = 1082 since 3,

    // The job.
    job::CurrentCoordinator = 24,
    job::JobState = 25,
    job::ImportState = 26,
    job::JobRelease = 27,
    job::ReadStaging = 826 since 3,
    job::ReadLostRecords = 823 since 3,
    job::ExcusedSources = 903 since 3,
    job::SinksToClose = 28,
    job::LastOpened = 29,
    job::LatestCheckpoint = 30,
    job::ListSavepoints = 31,
    job::CheckpointWanted = 32,
    job::ReadDiary = 33,
    job::FoundedAt = 34,
    job::IdleMarksOf = 71,
    job::RunningTime = 35,

    // Added jobs.
    jobs::ListJobs = 1100 since 3,
    jobs::ListAddedPrograms = 1101 since 3,
    job::CurrentRelease = 1102 since 3,
    log::ReadHeldInputs = 1103 since 4,
    jobs::CanRead = 1260 since 4,

    // Objects.
    extents::DeadObjects = 36,
    extents::DeletableObjects = 310,
    extents::LastObject = 37,
    extents::ClaimedObjects = 38,
    extents::ForeignObjects = 39,
    extents::ReadTenancy = 700 since 2,
    extents::DueOffloads = 231,
    extents::DueOffers = 901 since 3,
    extents::IsOfferTaken = 902 since 3,
    extents::ListOffloaded = 232,
    extents::LossOf = 311,
    extents::ListLedgerObjects = 840 since 3,
    extents::DueReadbacks = 841 since 3,
    extents::IsReadBack = 842 since 3,

    // The plan.
    plan::ReadPlan = 40,
    plan::PlanRevision = 41,
    plan::AssignmentOf = 42,
    plan::PlanNews = 43,
    versions::ListBuilds = 59,
    settings::ReadSettings = 44,
    settings::SettingsVersion = 230,
    extents::LoadOf = 45,

    // Tests.
    counter::Count = 46,

    // Operators.
    intents::LastIntent = 47,

    // Incarnations.
    incarnations::IncarnationNumber = 843 since 3,
    incarnations::ListGaps = 81,
    incarnations::IsSystemHeard = 660 since 2,
    incarnations::IsSystemAwaited = 705 since 2,
    incarnations::ListSystems = 280 since 3,

    // Backups.
    backups::ReadClosure = 191,
    backups::NewestBackup = 192,
}
