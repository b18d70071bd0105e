//! The simulator's side of [`weir_runtime::faults`].

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_runtime::faults::Observer;

use crate::Process;
use crate::executor::Died;
use crate::world::World;

/// How often each named place was passed.
pub type Counts = BTreeMap<&'static str, u64>;

pub(crate) type Hook = Rc<dyn Fn(&'static str, &Process)>;
pub(crate) type FactHook = Rc<dyn Fn(&dyn Any)>;

#[derive(Default)]
pub(crate) struct Probes {
    pub(crate) planted: RefCell<Vec<String>>,
    pub(crate) reached: RefCell<Counts>,
    pub(crate) crash_points: RefCell<Counts>,
    pub(crate) hooks: RefCell<Vec<Hook>>,
    pub(crate) fact_hooks: RefCell<Vec<FactHook>>,
}

impl Probes {
    pub(crate) fn forget_hooks(&self) {
        self.hooks.take();
        self.fact_hooks.take();
    }
}

impl Observer for World {
    fn is_planted(&self, name: &'static str) -> bool {
        self.probes.planted.borrow().iter().any(|planted| planted == name)
    }

    fn reached(&self, name: &'static str) {
        tracing::debug!("reached {name}");
        *self.probes.reached.borrow_mut().entry(name).or_default() += 1;
    }

    fn see(&self, fact: &dyn Any) {
        self.probes.fact_hooks.borrow().iter().for_each(|hook| hook(fact));
    }

    fn versions(&self) -> Option<weir_runtime::version::Versions> {
        self.build.get().or(Some(self.executor.current()?.versions))
    }

    fn crash_point(&self, name: &'static str) {
        let Some(life) = self.executor.current().filter(|life| life.is_alive()) else { return };
        *self.probes.crash_points.borrow_mut().entry(name).or_default() += 1;
        // The story runs on the first machine, and must live to judge the outcome.
        if life.process.machine.number == 0 {
            return;
        }
        let hooks = self.probes.hooks.borrow().clone();
        hooks.iter().for_each(|hook| hook(name, &life.handle()));
        if !life.is_alive() {
            tracing::info!("died at {name}");
            std::panic::resume_unwind(Box::new(Died));
        }
    }
}
