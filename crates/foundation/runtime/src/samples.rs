//! How each crate names the types that it stores or sends, for the test that compares them with stored samples.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Is shown every type whose encoding another build may meet.
pub trait Sampler {
    /// `T` is [tagged](crate::tagged), so it can gain fields and variants in a new cluster version.
    fn tagged<T: Serialize + DeserializeOwned>(&mut self, name: &str);
    /// `T` is in postcard's encoding, so any change needs another `name`, which ends with the version of its format.
    fn packed<T: Serialize + DeserializeOwned>(&mut self, name: &str);

    /// The heads of a service's messages.
    fn service<S: crate::rpc::Service>(&mut self, name: &str) {
        self.tagged::<S::Request>(&format!("request to {name}"));
        self.tagged::<S::Reply>(&format!("reply of {name}"));
    }
}
