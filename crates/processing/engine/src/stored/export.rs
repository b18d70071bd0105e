//! Taking a savepoint's state out of its cluster.
//!
//! Saved state is ordered by tokens, which differ in every cluster. So it leaves as plain entries, and an import
//! deals them out again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use weir_catalog::job::Epoch;
use weir_runtime::Host;

use super::{Entry, Program, read_savepoint};
use crate::checkpoint::{Fingerprints, FormerSources, Identities, Manifest};
use crate::dataflow::scan_adding_fields;
use crate::layout::Layout;
use crate::time::Position;
use crate::{Environment, Job, Offsets};

/// For how long a source may leave open where it ends. State can be exported while its input is down.
const SOURCE_PATIENCE: Duration = Duration::from_secs(30);

/// A savepoint that is being read whole.
pub struct Export {
    host: Host,
    program: Program,
    manifest: Manifest,
}

/// All of a savepoint but its entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// The savepoint's epoch, in the cluster that took it.
    pub epoch: Epoch,
    /// The state holds the effect of every record before these, and of no other.
    pub offsets: Offsets,
    pub(crate) fingerprints: Fingerprints,
    pub(crate) identities: Identities,
    pub(crate) former_sources: FormerSources,
    pub(crate) layout: Layout,
    pub(crate) clock: Position,
    /// The [shortfalls](Export::shortfalls) at the end of the export. `None` if nobody looked, as before format 8.
    // An export's checksum covers this as JSON.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incomplete: Option<BTreeMap<String, String>>,
}

impl Export {
    /// Opens the savepoint `name`, all of which `job` must be able to read.
    pub async fn open(environment: &Environment, job: &Job, name: &str) -> Result<Export> {
        super::refuse_copy(&environment.meta).await?;
        let (program, manifest) = (Program::new(environment, job)?, read_savepoint(environment, name).await?);
        manifest.layout.states.keys().try_for_each(|name| program.check_reads(&manifest, name))?;
        Ok(Export { host: environment.host.clone(), program, manifest })
    }

    /// What an import must know beside the entries.
    pub fn origin(&self) -> Origin {
        let Manifest { epoch, offsets, fingerprints, identities, former_sources, mut layout, clock, .. } =
            self.manifest.clone();
        // The entries of a state whose values have gained fields come as this program saves them.
        for (name, state) in &mut layout.states {
            if !self.program.added_fields(&self.manifest, name).is_empty() {
                *state = self.program.layout.states[name].clone();
            }
        }
        Origin { epoch, offsets, fingerprints, identities, former_sources, layout, clock, incomplete: None }
    }

    /// Fails unless it has counted every record that its sources have now.
    pub async fn check_complete(&self) -> Result<()> {
        self.shortfalls().await.into_values().next().map_or(Ok(()), |shortfall| Err(anyhow::Error::msg(shortfall)))
    }

    /// The sources that have records which it has not counted, or that cannot tell. Each comes with the reason.
    pub async fn shortfalls(&self) -> BTreeMap<String, String> {
        let Manifest { offsets, layout, .. } = &self.manifest;
        let judged = BTreeSet::from_iter(offsets.keys().chain(&layout.sources)).into_iter().map(async |name| {
            let outcome = self.host.timeout(SOURCE_PATIENCE, self.check_end(name)).await;
            let outcome = outcome.with_context(|| format!("the source `{name}` does not say where it ends"));
            outcome.flatten().err().map(|shortfall| (name.clone(), format!("{shortfall:#}")))
        });
        join_all(judged).await.into_iter().flatten().collect()
    }

    async fn check_end(&self, name: &str) -> Result<()> {
        let unknown = || format!("cannot tell where the source `{name}` ends");
        let source = self.program.dataflow.outline.sources.get(name).with_context(unknown)?;
        let identity = source.identity().await.with_context(unknown)?;
        self.manifest.check_source(name, identity.as_ref())?;
        let mut counted = match self.manifest.offsets.get(name).or(self.manifest.former_offsets(name, &identity)) {
            Some(counted) => counted.clone(),
            // An import notes no offsets for a new input, of which it has counted nothing.
            None => source.start().await.with_context(unknown)?,
        };
        counted.extend(source.surely_added(&counted).await.with_context(unknown)?);
        let ends = source.ends(&counted).await.with_context(unknown)?;
        for (partition, &offset) in &counted {
            let end = *ends.get(partition).with_context(unknown)?;
            ensure!(
                offset == end,
                "the savepoint has counted partition {partition} of `{name}` up to offset {offset}, and it ends at {end}. \
                 Stop the producers, let the job catch up, and take another"
            );
        }
        Ok(())
    }

    /// The names of its states.
    pub fn states(&self) -> impl Iterator<Item = &str> {
        self.manifest.layout.states.keys().map(String::as_str)
    }

    /// Visits every entry of one of its [states](Export::states), with one worker's share in memory at most.
    pub async fn for_each(&self, state: &str, mut visit: impl FnMut(Entry<'_>) -> Result<()>) -> Result<()> {
        let added = self.program.added_fields(&self.manifest, state);
        let contents = self.program.dataflow.states[state].contents();
        for part in self.manifest.state.iter().filter(|part| part.name == state) {
            let descriptions = std::slice::from_ref(&part.description);
            // Entries pass through this program's types, and yet the export says that the other one saved them.
            if self.manifest.layout.program != self.program.layout.program {
                added.without_during(contents.check_saved(descriptions)).await?;
            }
            scan_adding_fields(contents, (descriptions, &added), part.tokens, &mut visit).await?;
        }
        Ok(())
    }
}
