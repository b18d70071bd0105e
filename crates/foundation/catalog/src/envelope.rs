//! The envelope that says which job a command or a query is for.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_runtime::version::ClusterVersion;

use crate::jobs::{JobId, NoSuchJob};
use crate::{AnyQuery, Catalog};

/// The envelope's own number. No command and no query may have it.
pub(crate) const ENVELOPE: u16 = 229;

/// A command or a query, and the job that it is for. It is refused if the cluster does not have that job.
///
/// For the first job it has the bytes of the bare operation, so the programs of earlier releases need no envelope. An
/// envelope cannot hold another.
#[derive(Clone, Debug)]
pub struct InJob<Operation>(pub JobId, pub Operation);

/// Any command or any query: a number from the catalog's list, and then its fields.
pub trait Numbered: Serialize + DeserializeOwned {
    /// The cluster version that it is new in.
    fn since(&self) -> ClusterVersion;

    /// Reads the fields of the operation with this number. It gives `None` if this build has no such operation.
    fn read<'de, Parts: SeqAccess<'de>>(number: u16, parts: &mut Parts) -> Result<Option<Self>, Parts::Error>;
}

impl<Operation: Numbered> Numbered for InJob<Operation> {
    fn since(&self) -> ClusterVersion {
        let InJob(job, operation) = self;
        if *job == JobId::FIRST { operation.since() } else { operation.since().max(ClusterVersion::THIRD) }
    }

    fn read<'de, Parts: SeqAccess<'de>>(number: u16, parts: &mut Parts) -> Result<Option<Self>, Parts::Error> {
        if number != ENVELOPE {
            return Ok(Operation::read(number, parts)?.map(|operation| InJob(JobId::FIRST, operation)));
        }
        // `since` takes all that is for the first job to be bare, and so readable by a voter of 0.3.0.
        let contents = parts.next_element::<(JobId, Operation)>()?.filter(|(job, _)| *job != JobId::FIRST);
        Ok(contents.map(|(job, operation)| InJob(job, operation)))
    }
}

impl InJob<AnyQuery> {
    /// Encodes the answer.
    pub fn answer(&self, catalog: &Catalog) -> Result<Vec<u8>, NoSuchJob> {
        let InJob(job, query) = self;
        catalog.jobs.check(*job).map(|()| query.answer_in(*job, catalog))
    }
}

impl<Operation: Numbered> Serialize for InJob<Operation> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            InJob(JobId::FIRST, operation) => operation.serialize(serializer),
            InJob(job, operation) => (ENVELOPE, (job, operation)).serialize(serializer),
        }
    }
}

impl<'de, Operation: Numbered> Deserialize<'de> for InJob<Operation> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_numbered(deserializer)
    }
}

pub(crate) fn deserialize_numbered<'de, T: Numbered, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    struct NumberFirst<T>(PhantomData<T>);

    impl<'de, T: Numbered> Visitor<'de> for NumberFirst<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a number and its operation")
        }

        fn visit_seq<Parts: SeqAccess<'de>>(self, mut parts: Parts) -> Result<T, Parts::Error> {
            let operation = parts.next_element()?.map(|number| T::read(number, &mut parts)).transpose()?;
            operation.flatten().ok_or_else(|| Parts::Error::custom("this build has no such operation"))
        }
    }

    deserializer.deserialize_tuple(2, NumberFirst(PhantomData))
}
