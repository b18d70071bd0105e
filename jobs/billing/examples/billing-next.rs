//! A later version of the billing job, to try `weir upgrade` with. It also counts how often each bill has been revised,
//! which `weir lookup revisions ACCOUNT` shows. The bills stay the same.

use std::marker::PhantomData;
use std::process::ExitCode;

use weir::{Current, Interrupt, Key, Operator, Output, Pipeline, State};

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

fn main() -> ExitCode {
    weir::main(billing_next)
}

fn billing_next(pipeline: &Pipeline) {
    weir_billing::billing_with(pipeline, |bills| {
        bills.process("revisions", |setup| Revisions(setup.state("count"), PhantomData))
    });
}

/// Counts each key's values, and passes them on.
struct Revisions<K, V>(State<K, u64>, PhantomData<V>);

impl<K: Key, V: Clone + 'static> Operator for Revisions<K, V> {
    type Key = K;
    type Input = V;
    type Output = V;

    fn process(&mut self, key: Current<K>, bill: &V, output: &mut Output<Self>) -> Result<(), Interrupt> {
        *self.0.get_mut(key) += 1;
        output.emit(key, bill.clone());
        Ok(())
    }
}
