//! The billing job, which also announces each change of a bill in the topic `bills`, as `[account, month, readings]`.
//! `weir chaos --job` checks that a consumer gets each once, in the order of their epochs.

use std::marker::PhantomData;
use std::process::ExitCode;

use weir::topics::{Message, Topics};
use weir::{Current, Emitter, Interrupt, Key, Operator, Output, Pipeline};

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

fn main() -> ExitCode {
    weir::main(billing_announced)
}

fn billing_announced(pipeline: &Pipeline) {
    let copies = pipeline.side_output();
    weir_billing::billing_with(pipeline, |bills| {
        bills.process("copy", |setup| Tee(setup.emitter(&copies), PhantomData))
    });
    copies
        .into_stream()
        .map(|bill| (bill.account.0, i64::from(bill.month), bill.total.usage.readings))
        .write_to(Topics::new(pipeline).topic("bills", |change: &(i64, _, _)| Message::json(change.0, change)));
}

/// Passes each value on, and also to a side output.
struct Tee<K, V>(Emitter<V>, PhantomData<K>);

impl<K: Key, V: Clone + 'static> Operator for Tee<K, V> {
    type Key = K;
    type Input = V;
    type Output = V;

    fn process(&mut self, key: Current<K>, value: &V, output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.emit(value.clone());
        output.emit(key, value.clone());
        Ok(())
    }
}
