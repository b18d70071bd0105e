//! Adds to the history what the cluster is like once the faults and the load have stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use weir_catalog::extents::{Census, ListCopies};
use weir_catalog::ledger::ListPrepared;
use weir_clients::{Ledger, Row, Target, block_on, offsets_by_epoch};
use weir_cluster::{LocalCluster, Role};
use weir_meta::Voters;
use weir_oracle::Oracle;
use weir_runtime::Host;
use weir_store::copy_of_file;

use crate::clients::copy_log;
use crate::history::{Event, FinalEpoch, Recorder, partition};
use crate::{PATIENCE, RESUME_LIMIT};

pub(crate) fn examine(cluster: &LocalCluster, target: &Target, recorder: &Recorder) -> Result<()> {
    println!("The faults are over. Checking the log, every epoch, and what is left behind.");
    cluster.wait_until_whole(PATIENCE)?;
    block_on(async |host| {
        copy_log(&host, target, recorder).await?;
        copy_epochs(target, recorder).await?;
        if cluster.config().settings.job.is_some() {
            let sql = "SELECT account, month, readings, epoch FROM bills_changes";
            let change = |row: &Row| Ok(([row.get(0)?, row.get(1)?, row.get(2)?], row.get(3)?));
            recorder.add(Event::FinalChanges(Ledger::new(target, 0).query(sql, change).await?));
        }
        recorder.add(Event::Leftovers(leftovers(&host, cluster).await?));
        anyhow::Ok(())
    })?;
    let verdict = weir_clients::verify::verify(target, Oracle::default(), |_, _| {})?;
    let differences = (!verdict.differences.is_empty()).then(|| verdict.to_string());
    recorder.add(Event::Compared { epochs: verdict.epochs - verdict.expired_epochs, differences });
    Ok(())
}

async fn copy_epochs(target: &Target, recorder: &Recorder) -> Result<()> {
    let mut ledger = Ledger::new(target, 0);
    let epochs = "SELECT epoch, committed_at FROM epochs ORDER BY epoch";
    let epochs: Vec<(u64, String)> = ledger.query(epochs, |row| Ok((row.get(0)?, row.get(1)?))).await?;
    let mut offsets = offsets_by_epoch(&mut ledger, 0, epochs.last().map_or(0, |last| last.0)).await?;
    let posted = "SELECT epoch, sum(posted) FROM bills_changes GROUP BY epoch";
    let mut posted: BTreeMap<u64, String> =
        ledger.query(posted, |row| Ok((row.get(0)?, row.get(1)?))).await?.into_iter().collect();
    for (epoch, committed_at) in epochs {
        let offsets = offsets.remove(&epoch).unwrap_or_default().into_iter();
        let offsets = offsets.map(|((topic, number), offset)| (partition(topic.name(), number), offset)).collect();
        let posted = posted.remove(&epoch).unwrap_or_else(|| "0".to_owned());
        recorder.add(Event::FinalEpoch(FinalEpoch { epoch, committed_at, offsets, posted }));
    }
    Ok(())
}

/// Epochs go on committing, so at any moment something is in passing. Only what stays is left over.
async fn leftovers(host: &Host, cluster: &LocalCluster) -> Result<Vec<String>> {
    let voters = Voters::of(host, &cluster.config().tool());
    let look = async || host.timeout(PATIENCE, untidiness(&voters, cluster)).await.context("no voter answers")?;
    let (began, mut lasting) = (Instant::now(), look().await?);
    while !lasting.is_empty() && began.elapsed() < RESUME_LIMIT {
        host.sleep(Duration::from_millis(200)).await;
        lasting = &lasting & &look().await?;
    }
    Ok(lasting.into_iter().collect())
}

async fn untidiness(voters: &Voters, cluster: &LocalCluster) -> Result<BTreeSet<String>> {
    let prepared = voters.query(ListPrepared).await?;
    let mut found: BTreeSet<_> = prepared.iter().map(|id| format!("{id} is still pre-committed")).collect();
    if voters.query(Census).await?.missing_copies > 0 {
        found.insert("some files have too few copies".to_owned());
    }
    for machine in cluster.machines() {
        let listed = voters.query(ListCopies { machine: machine.to_owned() }).await?;
        let mut absent: BTreeSet<_> = listed.into_iter().map(|(copy, _)| copy).collect();
        let mut has_bookmark = false;
        for entry in fs::read_dir(cluster.dir().join(machine).join(Role::Store.name()))? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if !has_bookmark && weir_meta::is_bookmark(&name) {
                has_bookmark = true;
            } else if !copy_of_file(&name).is_some_and(|copy| absent.remove(&copy)) {
                found.insert(format!("{name} on {machine} is an orphan"));
            }
        }
        found.extend(absent.iter().map(|copy| format!("{copy} is listed on {machine}, but has no file")));
    }
    Ok(found)
}

/// The reports of panics in every log under `dir`.
pub(crate) fn panics(dir: &Path) -> Result<Vec<String>> {
    let mut reports = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            reports.extend(panics(&path)?);
        } else if path.extension().is_some_and(|extension| extension == "log" || extension == "old") {
            let text = String::from_utf8_lossy(&fs::read(&path)?).into_owned();
            let pairs = text.lines().zip(text.lines().skip(1)).filter(|(line, _)| line.contains("panicked at"));
            reports.extend(pairs.map(|(place, message)| format!("{}: {place} {message}", path.display())));
        }
    }
    Ok(reports)
}
