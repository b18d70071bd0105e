//! The one check of a right by name, and the record that it leaves in the process's log.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::net::IpAddr;

use crate::rights::LONGEST_NAME;
use crate::{Caller, Right, Rights};

/// A connection that uses more names has them logged again.
const MOST_NAMES: usize = 1000;
/// After so many on one connection, a refusal is logged only when their count has doubled. A client that retries in a loop
/// would otherwise push all else out of the log.
const MOST_REFUSALS: u64 = 1024;

/// A caller on one connection. The cluster's own machines leave no record.
#[derive(Debug)]
pub struct Visitor {
    caller: Caller,
    from: String,
    used: RefCell<[BTreeSet<String>; 3]>,
    refusals: Cell<u64>,
}

impl Visitor {
    /// Logs that `caller` has come.
    pub fn arrive(caller: Caller, from: Option<IpAddr>) -> Visitor {
        let from = from.map_or_else(|| "unknown".into(), |address| address.to_string());
        if let Caller::User(_, login) = &caller {
            tracing::info!(target: "access", user = login.name(), from, "a user has logged in");
        }
        Visitor { caller, from, used: RefCell::default(), refusals: Cell::new(0) }
    }

    /// What it may do now.
    pub fn rights(&self) -> Rights {
        self.caller.rights().unwrap_or_default()
    }

    /// Lets it use `right` on the topic or table `name`, or says why not.
    pub fn admit(&self, right: Right, name: &str) -> Result<(), String> {
        let Caller::User(_, login) = &self.caller else { return Ok(()) };
        let shown = &name[..name.floor_char_boundary(LONGEST_NAME)];
        if !self.rights().allow_on(right, name) {
            self.note_refusal(&format!("{right}:{shown}"));
            return Err(format!("this user lacks the right to {right} `{shown}`; see `weir user list`"));
        }
        let used = &mut self.used.borrow_mut()[right as usize];
        if !used.contains(shown) {
            if used.len() == MOST_NAMES {
                used.clear();
            }
            used.insert(shown.to_owned());
            tracing::info!(target: "access", user = login.name(), from = self.from, %right, name = shown, "a user uses a right");
        }
        Ok(())
    }

    /// Logs that it has been refused what it has `asked` for.
    pub fn note_refusal(&self, asked: &str) {
        let count = self.refusals.get() + 1;
        self.refusals.set(count);
        if let Caller::User(_, login) = &self.caller
            && (count <= MOST_REFUSALS || count.is_power_of_two())
        {
            let asked = &asked[..asked.floor_char_boundary(2 * LONGEST_NAME)];
            tracing::warn!(target: "access", user = login.name(), from = self.from, asked, count, "a user is refused");
        }
    }
}
