//! Gives a new view the rows of its sink, or a new sink those of its view, where the topic may no longer have them all.
//!
//! Both keep a row in the same bucket, so each worker copies its own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::Result;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use weir_engine::{BatchOutput, Maps};

use crate::catch_up::CatchUp;
use crate::publish::hold_back_all_of;

pub(crate) struct Copying {
    pub catch_up: Rc<CatchUp>,
    /// That of each output, by its part.
    states: RefCell<BTreeMap<usize, Maps<u16>>>,
    /// Is there once the copying has begun, and is ready when that is over.
    end: RefCell<Option<Shared<oneshot::Receiver<()>>>>,
}

impl Copying {
    pub fn new(catch_up: &Rc<CatchUp>) -> Copying {
        Copying { catch_up: catch_up.clone(), states: RefCell::default(), end: RefCell::default() }
    }

    pub fn add(&self, part: usize, state: Maps<u16>) -> Maps<u16> {
        self.states.borrow_mut().insert(part, state.alias());
        state
    }

    /// Each output calls this before it touches its state. The first makes all copies, and the others wait for that.
    pub fn complete<T>(&self, output: &BatchOutput<T>) -> Result<()> {
        let end = self.end.borrow().clone();
        if let Some(end) = end {
            if end.clone().now_or_never().is_none() {
                output.wait(end)?;
            }
            return Ok(());
        }
        let ((ending, end), states) = (oneshot::channel(), self.states.take());
        self.end.replace(Some(end.shared()));
        for (&part, state) in &states {
            if let Some(original) = self.catch_up.duty(part).copies {
                hold_back_all_of(states[&original].alias(), state.alias())?;
            }
        }
        _ = ending.send(());
        Ok(())
    }
}
