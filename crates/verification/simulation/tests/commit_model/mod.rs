//! Every interleaving of checkpoint, decision, commit and recovery, with two coordinators alive at once.
//!
//! The durable state is the real catalog, and each step is one of its real commands. Only the coordinators and
//! the sinks are modelled. A coordinator may give up or die at any step, and the command that it had sent may
//! then land at any later time. So may any sink's `Prepare`. The next barrier may come while a checkpoint is completed.

mod durable;
mod protocol;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::protocol::{Action, Coordinator, Flaw, State};

const EXACTLY_ONCE: &str = "readers see each record up to the head's offset exactly once, in whole epochs";
const DECIDED_FIRST: &str = "only a complete checkpoint is visible, and it is never taken back";
const RECOVERABLE: &str = "a new coordinator can finish what was decided, and leaves nothing else pre-committed";
const NO_LEAK: &str = "once the newest generation runs, no older transaction is pre-committed";
const IN_TURN: &str = "a sink pre-commits an epoch once the last is visible, or the one before that if it can overlap";

/// The size of the model.
#[derive(Clone, Copy)]
struct Protocol {
    generations: u64,
    epochs: u64,
    /// Each has one transaction in each epoch, and each transaction is committed in a batch of its own.
    writers: u32,
    /// Whether the sink lets checkpoints overlap.
    overlaps: bool,
    flaw: Flaw,
}

const SMALL: Protocol = Protocol { generations: 3, epochs: 2, writers: 2, overlaps: true, flaw: Flaw::None };

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        state.actions(self, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        Some(state.clone().after(self, action))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(EXACTLY_ONCE, |model, state| state.durable.shows_each_record_once(model.writers)),
            Property::<Self>::always(DECIDED_FIRST, |_, state| state.durable.shows_only_what_is_decided()),
            Property::<Self>::always(RECOVERABLE, |model, state| state.can_be_recovered(model)),
            Property::<Self>::always(NO_LEAK, |_, state| !state.has_leaked()),
            Property::<Self>::always(IN_TURN, |model, state| state.lead() <= 1 + u64::from(model.overlaps)),
            Property::<Self>::sometimes("a sink gets that far ahead", |model, state| {
                state.lead() > model.overlaps.into()
            }),
            Property::<Self>::sometimes("the last epoch shows", |model, state| state.durable.head().0 == model.epochs),
            Property::<Self>::sometimes("both coordinators commit one epoch", |_, state| {
                state.coordinators.iter().all(Coordinator::is_committing)
            }),
        ]
    }
}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

fn check(model: Protocol) {
    let checker = model.checker().threads(threads()).spawn_bfs().join();
    println!("{} states, at most {} steps deep", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

#[test]
fn the_protocol_is_exactly_once() {
    check(Protocol { generations: 4, epochs: 3, overlaps: false, ..SMALL });
}

#[test]
fn so_it_is_when_checkpoints_overlap() {
    check(Protocol { epochs: 3, ..SMALL });
}

#[test]
fn so_it_is_with_three_batches_in_an_epoch() {
    check(Protocol { writers: 3, overlaps: false, ..SMALL });
    check(Protocol { writers: 3, generations: 2, ..SMALL });
}

#[test]
fn each_broken_variant_is_found() {
    for (flaw, property) in [
        (Flaw::AbortsBeforeFinishing, RECOVERABLE),
        (Flaw::AbortsOnUnknown, RECOVERABLE),
        (Flaw::AbortsNewerTransactions, RECOVERABLE),
        (Flaw::ReadsBeforeFencing, RECOVERABLE),
        (Flaw::CommitsBeforeDeciding, DECIDED_FIRST),
        (Flaw::LeavesOutATransaction, EXACTLY_ONCE),
        (Flaw::DecidesAhead, RECOVERABLE),
        (Flaw::ForgetsWritersAhead, RECOVERABLE),
        (Flaw::AbortsOneEpoch, NO_LEAK),
        (Flaw::OverlapsForEverySink, IN_TURN),
        (Flaw::Planted("decision-skips-fence"), RECOVERABLE),
        (Flaw::Planted("ledger-skips-fence"), NO_LEAK),
        (Flaw::Planted("ledger-shows-partial-epoch"), EXACTLY_ONCE),
    ] {
        let model = Protocol { flaw, overlaps: flaw != Flaw::OverlapsForEverySink, ..SMALL };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        let path = checker.spawn_bfs().join().discovery(property);
        let steps = path.unwrap_or_else(|| panic!("{flaw:?} was not found")).into_actions().len();
        println!("{flaw:?} is found in {steps} steps");
    }
}
