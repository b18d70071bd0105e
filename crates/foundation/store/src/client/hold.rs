use std::fmt;
use std::rc::Rc;

use weir_catalog::extents::{DropHold, ExtentId};
use weir_meta::{Meta, Urgency};
use weir_runtime::Host;

/// Keeps an extent that this process wrote alive, until the last clone is dropped or the session ends.
///
/// Keep it until the command that references the extent has been answered.
#[derive(Clone)]
pub struct Hold(Rc<Held>);

struct Held {
    host: Host,
    meta: Meta,
    extent: ExtentId,
}

impl Hold {
    pub(crate) fn new(host: Host, meta: Meta, extent: ExtentId) -> Hold {
        Hold(Rc::new(Held { host, meta, extent }))
    }

    /// What is held.
    pub fn extent(&self) -> ExtentId {
        self.0.extent
    }
}

impl fmt::Debug for Hold {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a hold on {}", self.extent())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let (meta, extent) = (self.meta.clone(), self.extent);
        self.host.spawn(async move { meta.execute_with(Urgency::CanWait, DropHold(vec![extent])).await }).detach();
    }
}
