//! Which outside systems a restored cluster gets, and which of those a forerunner may still be using.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use weir::Connections;
use weir_catalog::Catalog;
use weir_catalog::log::HOLD_PREFIX;

const BUCKET: &str = "bucket";
const GROUP: &str = "group";
/// Comes between the name of the original's group in Kafka, and what tells one restored cluster from another.
const RESTORED: &str = "-restored-";

/// Those of a backup's cluster, and those that it has left to its own forerunners.
pub(crate) struct Systems<'a> {
    pub original: Connections,
    /// Those that it had moved to by the backup's newest moment.
    pub latest: Connections,
    pub catalog: &'a Catalog,
}

/// The kind of a system that a restored cluster would take.
#[derive(Clone, Copy)]
pub(crate) enum Shared {
    /// From the cluster that was backed up.
    WithOriginal(&'static str),
    /// From one that this was restored from, and that no final backup of it has closed.
    WithForerunner(&'static str),
}

impl Systems<'_> {
    /// Those of a running cluster.
    pub fn of(original: Connections, catalog: &Catalog) -> Systems<'_> {
        Systems { latest: original.clone(), original, catalog }
    }

    /// A checkpoint means something only to the systems that it was made with, so none can be added.
    pub fn replaced_by(&self, given: &Connections) -> Result<Connections> {
        fn replace<T: Clone>(name: &str, original: &Option<T>, given: &Option<T>) -> Result<Option<T>> {
            ensure!(original.is_some() || given.is_none(), "the job had no `{name}`, and a restore cannot give it one");
            Ok(given.clone().or(original.clone()))
        }
        Ok(Connections {
            kafka: replace("kafka", &self.original.kafka, &given.kafka)?,
            postgres: replace("postgres", &self.original.postgres, &given.postgres)?,
            s3: replace("s3", &self.original.s3, &given.s3)?,
        })
    }

    /// The buckets and databases of `new` that are not its alone.
    pub fn shared(&self, new: &Connections) -> Vec<Shared> {
        names(new).filter(|(kind, _)| *kind != GROUP).filter_map(|system| self.sharing(system)).collect()
    }

    /// With whom `new` would share its groups in Kafka.
    pub fn shared_group(&self, new: &Connections) -> Option<Shared> {
        self.sharing(names(new).find(|(kind, _)| *kind == GROUP)?)
    }

    /// With whom `new` would share the name of its bucket and its prefix.
    pub fn shared_bucket(&self, new: &Connections) -> Option<Shared> {
        self.sharing(names(new).find(|(kind, _)| *kind == BUCKET)?)
    }

    fn sharing(&self, (kind, name): (&'static str, String)) -> Option<Shared> {
        if self.catalog.incarnations.left_systems.contains(&name) {
            return Some(Shared::WithForerunner(kind));
        }
        self.of_original().any(|own| own == name).then_some(Shared::WithOriginal(kind))
    }

    fn of_original(&self) -> impl Iterator<Item = String> {
        names(&self.original).chain(names(&self.latest)).map(|(_, name)| name)
    }

    /// `new` with a group that only the cluster with this `mark` has. It begins alike, so the same rights cover it.
    ///
    /// A hold outlasts its reader, so only a cluster that `is_lasting` gets one.
    pub fn with_own_group(&self, mut new: Connections, mark: u64, is_lasting: bool) -> Connections {
        if let Some(kafka) = &mut new.kafka {
            // A program of 0.2.0 names its witness groups alike in every incarnation, unless it has a group to go by.
            let stem = kafka.group.as_deref().unwrap_or("weir-witness").split(RESTORED).next();
            let stem = stem.map(|stem| if is_lasting { stem } else { stem.trim_start_matches(HOLD_PREFIX) });
            kafka.group = stem.map(|stem| format!("{stem}{RESTORED}{:08x}", mark >> 32));
        }
        new
    }

    /// What a cluster with the `new` ones leaves to all of its forerunners.
    pub fn left_by(&self, new: &Connections) -> BTreeSet<String> {
        let (original, new) = (self.of_original().collect(), BTreeSet::from_iter(names(new).map(|(_, name)| name)));
        &(&self.catalog.incarnations.left_systems | &original) - &new
    }
}

/// The kind and the name of each. One server may have several addresses, so those are no part of it.
fn names(Connections { kafka, postgres, s3 }: &Connections) -> impl Iterator<Item = (&'static str, String)> {
    let all = [
        s3.as_ref().map(|s3| (BUCKET, format!("{}/{}", s3.bucket, s3.prefix.trim_matches('/')))),
        postgres.as_ref().map(|postgres| ("database", postgres.database.clone())),
        kafka.as_ref().map(|kafka| (GROUP, kafka.group.clone().unwrap_or_default())),
    ];
    all.into_iter().flatten().map(|(kind, name)| (kind, format!("{kind} {name}")))
}
