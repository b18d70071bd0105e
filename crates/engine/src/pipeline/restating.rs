//! Writing out what an import has brought. It holds a job's state, and none of the rows that stood for it.

use std::rc::Rc;

use anyhow::Result;
use futures::future::LocalBoxFuture;
use weir_catalog::Key;

use super::{Current, Data, HeapSize, Operator, Output, Setup, Spilling, State, contain_panics};
use crate::dataflow::{Context, Hot};

/// A few milliseconds' worth, so that polls are answered.
const ENTRIES_AT_A_TIME: usize = 8192;

/// Given its operator's output, it emits one state's entries when it is awaited.
pub(super) type Restate<O> = Box<dyn FnOnce(Output<O>) -> LocalBoxFuture<'static, Result<()>>>;

impl<K: Key, V: Data> State<K, V> {
    /// Calls `emit` for each key that an import has brought, before the job's first record. What it emits is committed
    /// once, with the first epoch.
    ///
    /// A new cluster's tables are empty. So an operator that keeps a row for each key needs this, or the rows of keys
    /// that never change again would be missing. Write them from the same stage: records that change workers first
    /// wait in memory until all are emitted.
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
        let (hot, operator) = (self.0.clone(), setup.operator.clone());
        setup.restatements.push(Box::new(move |mut output| {
            Box::pin(async move {
                visit_table(&hot, &operator, |key, value| emit(Current::new(key), value, &mut output)).await
            })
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
        let (spill, operator) = (self.spill.clone(), setup.operator.clone());
        setup.restatements.push(Box::new(move |mut output| {
            Box::pin(async move {
                let mut visit = |key: &K, value: &V| emit(Current::new(key), value, &mut output);
                visit_table(&spill.hot, &operator, &mut visit).await?;
                spill.for_each_spilled(|key, value| call_as(&spill.hot.context, &operator, || visit(key, value))).await
            })
        }));
    }
}

async fn visit_table<K: Key, V>(hot: &Hot<K, V>, operator: &Rc<str>, mut visit: impl FnMut(&K, &V)) -> Result<()> {
    let count = hot.table.borrow().len();
    for start in (0..count).step_by(ENTRIES_AT_A_TIME) {
        call_as(&hot.context, operator, || {
            let table = hot.table.borrow();
            table.entries()[start..].iter().take(ENTRIES_AT_A_TIME).for_each(|(key, value)| visit(key, value));
        })?;
        hot.context.environment.host.yield_now().await;
    }
    Ok(())
}

fn call_as(context: &Context, operator: &Rc<str>, code: impl FnOnce()) -> Result<()> {
    Ok(contain_panics(context, || context.call_as(operator, code))?)
}
