//! Hot state with an index in memory, which is not saved, since a restore can build it again.

use std::ops::Range;
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;
use weir_runtime::Host;

use super::{Contents, Saved, Snapshot};

/// A few milliseconds' worth, so that polls are answered.
const ENTRIES_AT_A_TIME: usize = 8192;

pub(crate) trait Indexed: 'static {
    fn state(&self) -> &dyn Saved;

    /// Adds the restored entries at `places` to the index, and says whether there are more.
    fn index(&self, places: Range<usize>) -> bool;
}

pub(crate) struct WithIndex(pub Rc<dyn Indexed>, pub Host);

#[async_trait(?Send)]
impl Saved for WithIndex {
    fn contents(&self) -> &dyn Contents {
        self.0.state().contents()
    }

    async fn restore(&self, descriptions: Vec<Bytes>, memory: usize) -> anyhow::Result<()> {
        self.0.state().restore(descriptions, memory).await?;
        let mut start = 0;
        while self.0.index(start..start + ENTRIES_AT_A_TIME) {
            start += ENTRIES_AT_A_TIME;
            self.1.yield_now().await;
        }
        Ok(())
    }

    fn freeze(&self) {
        self.0.state().freeze();
    }

    fn encode_some(&self) -> bool {
        self.0.state().encode_some()
    }

    fn snapshot(&self, bytes: &mut Vec<Bytes>) -> Option<Snapshot> {
        self.0.state().snapshot(bytes)
    }
}
