//! Hot state with an index in memory, which is not saved, since a restore can build it again.

use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;

use super::{Contents, Saved, Snapshot};

pub(crate) trait Indexed: 'static {
    fn state(&self) -> &dyn Saved;

    /// Adds the restored entries to the index.
    fn index(&self);
}

pub(crate) struct WithIndex(pub Rc<dyn Indexed>);

#[async_trait(?Send)]
impl Saved for WithIndex {
    fn contents(&self) -> &dyn Contents {
        self.0.state().contents()
    }

    async fn restore(&self, descriptions: Vec<Bytes>, memory: usize) -> anyhow::Result<()> {
        self.0.state().restore(descriptions, memory).await?;
        self.0.index();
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
