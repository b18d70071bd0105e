//! Writing out what an import has brought. It holds a job's state, and none of the rows that stood for it.

use weir_catalog::Key;

use super::{Current, Data, HeapSize, Operator, Output, Setup, Spilling, State};
use crate::dataflow::restatement::{self, Emit};

/// Given its operator's output, it makes what emits one state's entries.
pub(super) type Restate<O> = Box<dyn FnOnce(Output<O>) -> Emit>;

impl<K: Key, V: Data> State<K, V> {
    /// Calls `emit` for each key that an import has brought, before the job's first record. What it emits is committed
    /// once, with the first epoch.
    ///
    /// A new cluster's tables are empty. So an operator that keeps a row for each key needs this, or the rows of keys
    /// that never change again would be missing.
    ///
    /// ```
    /// # use weir_engine::*;
    /// struct Sum(State<String, i64>);
    ///
    /// impl Operator for Sum {
    ///     type Key = String;
    ///     type Input = i64;
    ///     type Output = i64;
    ///
    ///     fn process(&mut self, key: Current<String>, more: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
    ///         let mut sum = self.0.get_mut(key);
    ///         *sum += more;
    ///         output.emit(key, *sum);
    ///         Ok(())
    ///     }
    /// }
    ///
    /// fn sums(amounts: Keyed<String, i64>) -> Keyed<String, i64> {
    ///     amounts.process("sum", |setup: &mut Setup<Sum>| {
    ///         let sums = setup.state("sums");
    ///         sums.restate(setup, |key, sum, output| output.emit(key, *sum));
    ///         Sum(sums)
    ///     })
    /// }
    /// ```
    pub fn restate<O: Operator<Key = K>>(
        &self,
        setup: &mut Setup<O>,
        mut emit: impl FnMut(Current<'_, K>, &V, &mut Output<O>) + 'static,
    ) {
        let hot = self.0.clone();
        setup.restatements.push(Box::new(move |mut output| {
            restatement::of_table(hot, move |key, value| emit(Current::new(key), value, &mut output))
        }));
    }
}

impl<K: Key, V: Data + HeapSize> Spilling<K, V> {
    /// Like [`State::restate`]. The keys that have spilled are read once, and stay in the store.
    pub fn restate<O: Operator<Key = K>>(
        &self,
        setup: &mut Setup<O>,
        mut emit: impl FnMut(Current<'_, K>, &V, &mut Output<O>) + 'static,
    ) {
        let spill = self.spill.clone();
        setup.restatements.push(Box::new(move |mut output| {
            restatement::of_spill(spill, move |key, value| emit(Current::new(key), value, &mut output))
        }));
    }
}
