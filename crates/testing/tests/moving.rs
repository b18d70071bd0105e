//! Taking a job's state to another cluster, which reads new input.

use weir::import::{Consent, Import};
use weir::{Job, Pipeline};
use weir_engine::import::{build_share, publish};
use weir_engine::stored::{Entry, Export, Origin};
use weir_testing::TestCluster;

/// Each entry comes with the name of its state.
pub type Exported = (Origin, Vec<(String, Vec<u8>)>);

pub async fn export(cluster: &TestCluster, job: impl Fn(&Pipeline) + 'static) -> Exported {
    cluster.take_savepoint("moving").await.unwrap();
    let (export, mut entries) = (Export::open(&cluster.tool(), &Job::new(job), "moving").await.unwrap(), Vec::new());
    for state in export.states() {
        let keep = |entry: Entry<'_>| {
            entries.push((state.to_owned(), postcard::to_stdvec(&entry)?));
            Ok(())
        };
        export.for_each(state, keep).await.unwrap();
    }
    (export.origin(), entries)
}

pub async fn import(cluster: &TestCluster, job: fn(&Pipeline), (origin, entries): &Exported) {
    let fill = async |import: &Import| {
        let consent = Consent { is_new_input: true, allows_incomplete: true, ..Consent::default() };
        import.carry_on_from(origin, consent).await?;
        for entries in entries.chunks(100) {
            entries.iter().try_for_each(|(state, entry)| import.load(state, postcard::from_bytes(entry)?))?;
            import.advance(0.0).await;
        }
        Ok(())
    };
    let (share, _holds) = build_share(&cluster.tool(), &Job::new(job), (0, 1), |_| (), fill).await.unwrap();
    publish(&cluster.tool(), [share]).await.unwrap();
}
