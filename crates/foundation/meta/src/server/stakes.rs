//! What is at stake in a reply, which decides how long it waits for [witnesses](super::witnesses).

use weir_catalog::changes::Change;
use weir_catalog::{AnyCommand, AnyQuery};

/// Of those that wait at all, each waits for all that the ones before it wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stake {
    /// A step of a write. Its bytes count only once a later command names them, and that one's witnesses cover them.
    Step,
    /// The cluster's own housekeeping, and its status. These must go on while the stores do not.
    Housekeeping,
    /// It may tell of a promise.
    Telling,
    /// Somebody outside will rely on it: a record, an offset, an epoch, or a change that the operator has asked for.
    Promise,
    /// A promise to all but its sender, who does nothing with it but send another. That one's witnesses cover both.
    Prelude,
}

impl Stake {
    /// Whether the reply waits for witnesses.
    pub fn waits(self) -> bool {
        !matches!(self, Stake::Step | Stake::Prelude)
    }

    pub fn of_change(change: &Change) -> Stake {
        use AnyCommand::*;
        let (Change::Submit(submission) | Change::SubmitFor(_, submission)) = change else {
            return Stake::Housekeeping;
        };
        // No wildcard, so that a new command must be given its place.
        match submission.command.1 {
            CompleteCheckpoint(ref decision) if decision.is_committed_here => Stake::Prelude,
            AllocateExtent(_) | ConfirmSpan(_) | DropHold(_) | Prepare(_) => Stake::Step,
            Doubt(_) | JoinAsStore(_) | StoreReady(_) | GiveUpOnStore(_) | ReportDamage(_) | ClaimRepairs(_)
            | FinishRepair(_) | AbandonRepair(_) | ClaimMoves(_) | NarrowJobHold(_) | SpreadLeaders(_) | Declare(_)
            | Fence(_) | Abort(_) | Pin(_) | Unpin(_) | Claim(_) | Abandon(_) | InstallMerge(_) | ClaimRun(_)
            | InstallTrimmed(_) | InstallArchive(_) | ClaimJob(_) | OfferFirstProgram(_) | WriteDiary(_)
            | AllocateObject(_) | ClaimObjects(_) | Enact(_) | Restarted(_) | Quarantine(_) | GiveWay(_)
            | OpenSinks(_) | CloseSinks(_) => Stake::Housekeeping,
            DeclareInputs(_) | CountRefusals(_) | MergeSequences(_) | Rewrite(_) | Recode(_) => Stake::Housekeeping,
            GrowDictionaries(_) | ReserveOffload(_) | OfferObject(_) => Stake::Housekeeping,
            MarkIdle(_) | ConfigureTopic(_) | DeleteTopic(_) | DeleteRecords(_) | ChangeTopic(_) => Stake::Promise,
            UndeleteTopic(_) | PurgeTopic(_) => Stake::Promise,
            DraftJob(_) | ChangeJob(_) | RemoveJob(_) => Stake::Promise,
            AllowRepeats(_) => Stake::Step,
            SpareExtents(_) | NoteBackup(_) | AnnouncePoint(_) | ReportSystem(_) => Stake::Housekeeping,
            ReportRoom(_) | KeepOrder(_) | VouchForTime(_) | CountDuplicates(_) => Stake::Housekeeping,
            PauseRelaying(_) | PlaceReaders(_) | Advertise(_) => Stake::Housekeeping,
            VerifyCopies(_) | ClaimRepairsWithin(_) => Stake::Housekeeping,
            TakeLogTime(_) => Stake::Step,
            CloseCluster(_) | ReopenCluster(_) => Stake::Promise,
            FenceOutput(_) | PrepareOutput(_) | AbortOutput(_) => Stake::Housekeeping,
            NoteUpload(_) | FinishOffload(_) | PauseOffloads(_) | ReportObject(_) => Stake::Housekeeping,
            NameObject(_) | AskForReadback(_) | FinishReadback(_) => Stake::Housekeeping,
            CommitOutput(_) => Stake::Promise,
            TookOver(_) | TakeOverObjects(_) => Stake::Promise,
            // It gives the checkpoint whose transactions the coordinator will commit.
            BeginGeneration(_) => Stake::Telling,
            AddPartitions(_)
            | Append(_)
            | CommitOffsets(_)
            | CreateTopic(_)
            | DeleteGroup(_)
            | SubscribeHold(_)
            | AskOfHold(_)
            | StoreRoster(_)
            | NewProducer(_)
            | Commit(_)
            | CommitMore(_)
            | SkipEpochs(_)
            | CompleteCheckpoint(_)
            | BeginImport(_)
            | ImportCheckpoint(_)
            | StagePart(_)
            | DiscardParts(_)
            | Upgrade(_)
            | EndReserve(_)
            | SwitchStaged(_)
            | CancelStaged(_)
            | SkipLost(_)
            | NoteLost(_)
            | TakeSavepoint(_)
            | KeepLatestCheckpoint(_)
            | DeleteSavepoint(_)
            | KeepEpoch(_)
            | KeepTables(_)
            | Retain(_)
            | StopFloor(_)
            | DropEpoch(_)
            | ChangePlan(_)
            | Found(_)
            | ChangeSettings(_)
            | Rehearse(_)
            | Increment(_) => Stake::Promise,
        }
    }

    pub fn of_query(query: &AnyQuery, has_session: bool) -> Stake {
        use AnyQuery::*;
        match query {
            // It only asks whether the layout has changed.
            Glance(glance) if glance.0.is_empty() => Stake::Housekeeping,
            CommittedOffsets(_) | FindRecords(_) | Glance(_) | ReadView(_) | LatestCheckpoint(_)
            | ListSavepoints(_) | ListNamedEpochs(_) | DeadObjects(_) | Count(_) => Stake::Telling,
            ListGroups(_) | DeletableObjects(_) => Stake::Telling,
            // Those who only look on, as the status does, ask these without a session.
            Survey(_) | Head(_) | JobState(_) if has_session => Stake::Telling,
            _ => Stake::Housekeeping,
        }
    }
}
