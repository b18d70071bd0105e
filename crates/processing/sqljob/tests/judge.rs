//! Compares every epoch with the batch answer, which the tests of `weir-views` compare with PostgreSQL's.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::arrow::array::{ArrayRef, AsArray};
use weir_dialect::to_text;
use weir_ledger::{Epoch, EpochFilter, Scan, Snapshot, Value};
use weir_runtime::faults;
use weir_sql::views::read_directory;
use weir_views::{Changes, Plan, RelationKind, Role, Runner};

use crate::trial::{Trial, view};

/// How many times a view of some epoch had rows, had a failing row, and was catching up.
#[derive(Debug, Default)]
pub struct Seen {
    pub answers: usize,
    pub failures: usize,
    pub behind: BTreeMap<String, usize>,
}

/// The rows of each view that has an answer, and how many records do not fit their sources.
type Batch = (BTreeMap<String, Vec<String>>, usize);

impl Trial {
    pub async fn judge(&self) -> Seen {
        let (last, mut seen) = (self.settle().await, Seen::default());
        let (newest, mut answers) = (self.snapshot().await, BTreeMap::new());
        for epoch in (1..=last.0).map(Epoch) {
            let snapshot = newest.as_of(epoch).unwrap();
            let (views, covered) = (read_directory(&snapshot).await.unwrap().unwrap(), covered(&snapshot).await);
            let job: usize = views.iter().find_map(|it| it.name.strip_prefix("job_")?.parse().ok()).unwrap();
            let (expected, rejects) = answers.entry((job, covered)).or_insert_with_key(|(_, it)| self.batch(job, it));
            for name in views.into_iter().map(|view| view.name) {
                match view(&snapshot, &name).await {
                    Err(error) if job > 0 && error.message.contains("catching up") => {
                        *seen.behind.entry(name).or_default() += 1;
                    }
                    found => {
                        assert_eq!(found.as_ref().ok(), expected.get(&name), "{name} is wrong in {epoch}: {found:?}");
                        *(if found.is_ok() { &mut seen.answers } else { &mut seen.failures }) += 1;
                    }
                }
            }
            let listed = snapshot.rows(&Scan { projection: Some(vec![0, 1, 2]), ..Scan::of("rejects") }).await.unwrap();
            // A source that is changed judges all of its records again, even while it is staged.
            let sources = |job: usize| self.jobs.borrow()[job].0.split("VIEW").next().unwrap().to_owned();
            let may_be_staged = self.staged_after.get().is_some_and(|before| epoch > before);
            let staged = if may_be_staged { self.staged.borrow().clone() } else { Vec::new() };
            if (0..job).chain(staged).all(|other| sources(other) == sources(job)) {
                assert_eq!(listed.len(), *rejects, "rejects is wrong in {epoch}");
            }
        }
        seen
    }

    fn batch(&self, job: usize, covered: &BTreeMap<(String, i64), usize>) -> Batch {
        // No bug is planted in the judge.
        let observer = faults::observe(None);
        let (plan, sent) = (Plan::new(&self.jobs.borrow()[job].0).unwrap(), self.sent.borrow());
        let (mut input, mut rejects) = (BTreeMap::new(), 0);
        for relation in plan.relations.iter().filter(|it| matches!(it.kind, RelationKind::Source { .. })) {
            let node = &plan.nodes[relation.node];
            let node = node.inputs.first().map_or(node, |&input| &plan.nodes[input]);
            let Role::Source(source) = node.role() else { panic!("{} has no records", relation.name) };
            let (mut decoder, mut ids, mut rows) = (source.decoder(), BTreeSet::new(), Vec::new());
            let partitions = sent.iter().filter(|((topic, _), _)| *topic == source.topic);
            for (key, value) in partitions.flat_map(|(partition, records)| &records[..covered[partition]]) {
                match decoder.record(Some(key.as_bytes()), value.as_deref().map(str::as_bytes)) {
                    Ok(it) if it.id.is_none_or(|id| ids.insert(id.to_vec())) => rows.push((it.row.to_vec(), it.weight)),
                    Ok(_) => {}
                    Err(_) => rejects += 1,
                }
            }
            let rows = rows.iter().map(|(row, weight)| (&row[..], *weight));
            input.insert(relation.name.clone(), Changes::from_rows(rows, &node.types));
        }
        let (mut runner, mut views) = (Runner::new(plan), BTreeMap::new());
        for (name, rows) in runner.run_epoch(&input).into_iter().filter(|(name, _)| runner.failure(name).is_none()) {
            let copies = lines(&rows.columns).into_iter().zip(rows.weights);
            let mut rows = Vec::from_iter(copies.flat_map(|(row, copies)| vec![row; copies.try_into().unwrap()]));
            rows.sort();
            views.insert(name, rows);
        }
        faults::observe(observer);
        (views, rejects)
    }
}

/// How many records of each topic and partition the epoch covers.
pub async fn covered(snapshot: &Snapshot) -> BTreeMap<(String, i64), usize> {
    let epochs = EpochFilter { from: Some(snapshot.epoch()), through: Some(snapshot.epoch()) };
    let rows = snapshot.rows(&Scan { epochs, ..Scan::of("epoch_offsets") }).await.unwrap();
    let entry = |row: &Vec<Value>| match &row[1..] {
        [Value::String(topic), Value::Integer(partition), Value::Integer(next)] => {
            ((String::from_utf8(topic.clone()).unwrap(), *partition), *next as usize)
        }
        _ => panic!("{row:?}"),
    };
    rows.iter().map(entry).collect()
}

pub fn lines(columns: &[ArrayRef]) -> Vec<String> {
    let mut rows = vec![Vec::new(); columns[0].len()];
    for texts in columns.iter().map(|column| to_text(column).unwrap()) {
        rows.iter_mut()
            .zip(texts.as_string::<i32>())
            .for_each(|(row, text)| row.push(text.unwrap_or("NULL").to_owned()));
    }
    rows.into_iter().map(|row| row.join("|")).collect()
}
