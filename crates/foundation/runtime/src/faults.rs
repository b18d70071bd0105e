//! Named places in the code, through which tests plant bugs, cause crashes, and see what they reached.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;

use crate::version::Versions;

/// Whether a test has planted the bug `name`, to show that it would be caught. Never true in a normal build.
pub fn planted(name: &'static str) -> bool {
    observer().is_some_and(|observer| observer.is_planted(name))
}

/// Notes that the rare state `name` was reached, so that a test campaign can tell what it covered.
pub fn reached(name: &'static str) {
    if let Some(observer) = observer() {
        observer.reached(name);
    }
}

/// A place where a test may kill the process. There is one on each side of every durable write.
pub fn crash_point(name: &'static str) {
    if let Some(observer) = observer() {
        observer.crash_point(name);
    }
}

/// Shows a test a fact that it can check against what only it can see, such as the disks. A normal build never makes it.
pub fn show<Fact: Any>(fact: impl FnOnce() -> Fact) {
    if let Some(observer) = observer() {
        observer.see(&fact());
    }
}

/// Those of the simulated process that is running, if there is one.
pub(crate) fn versions() -> Option<Versions> {
    observer()?.versions()
}

/// The test's side of this module.
pub trait Observer {
    /// Answers [`planted`].
    fn is_planted(&self, name: &'static str) -> bool;
    /// Hears [`reached`].
    fn reached(&self, name: &'static str);
    /// Hears [`crash_point`], and does not return if the process is to die there.
    fn crash_point(&self, name: &'static str);
    /// Hears [`show`].
    fn see(&self, _fact: &dyn Any) {}
    /// Answers [`Versions::own`].
    fn versions(&self) -> Option<Versions> {
        None
    }
}

/// Sets this thread's observer, and returns the one before.
pub fn observe(observer: Option<Rc<dyn Observer>>) -> Option<Rc<dyn Observer>> {
    OBSERVER.replace(observer)
}

thread_local! {
    // Not part of the host, because pure state machines have no host.
    static OBSERVER: RefCell<Option<Rc<dyn Observer>>> = const { RefCell::new(None) };
}

fn observer() -> Option<Rc<dyn Observer>> {
    OBSERVER.with_borrow(Clone::clone)
}
