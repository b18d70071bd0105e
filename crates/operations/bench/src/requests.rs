//! The HTTP requests that a cluster's processes send to its bucket, from [their list](weir::BUCKET_REQUESTS_VARIABLE).

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};

/// Some requests. A share of work that was put off makes fractions.
#[derive(Clone, Debug, Default)]
pub(crate) struct Requests {
    /// How many, by the role that sent them and their kind.
    pub counts: BTreeMap<(String, String), f64>,
    /// The size of all that workers have uploaded.
    pub workers_bytes: u64,
    /// The same for ledger nodes.
    pub merged_bytes: u64,
    /// How often workers have read an object that no process of the cluster wrote, and so the import did.
    pub history_reads: u64,
}

impl Requests {
    pub fn since(&self, earlier: &Requests) -> Requests {
        let counts =
            self.counts.iter().map(|(key, count)| (key.clone(), count - earlier.counts.get(key).unwrap_or(&0.0)));
        Requests {
            counts: counts.collect(),
            workers_bytes: self.workers_bytes - earlier.workers_bytes,
            merged_bytes: self.merged_bytes - earlier.merged_bytes,
            history_reads: self.history_reads - earlier.history_reads,
        }
    }

    /// The kinds that `role` has sent, each with its count.
    pub fn of(&self, role: &str) -> impl Iterator<Item = (&str, f64)> {
        self.counts.iter().filter(move |((own, _), _)| own == role).map(|((_, kind), &count)| (&**kind, count))
    }

    pub fn by_kind(&self) -> BTreeMap<&str, f64> {
        let mut totals = BTreeMap::new();
        self.counts.iter().for_each(|((_, kind), count)| *totals.entry(&**kind).or_default() += count);
        totals
    }

    pub fn add(&mut self, role: &str, kind: &str, count: f64) {
        *self.counts.entry((role.to_owned(), kind.to_owned())).or_default() += count;
    }
}

/// Follows the list. It outlives the processes, so the requests of one that has died count in full.
pub(crate) struct RequestMeter {
    list: File,
    /// The start of a line that is still being written.
    unread: String,
    /// The paths of all uploads.
    uploaded: BTreeSet<String>,
    totals: Requests,
}

impl RequestMeter {
    /// The list need not exist yet.
    pub fn new(path: &Path) -> Result<RequestMeter> {
        let list = File::options().read(true).append(true).create(true).open(path)?;
        Ok(RequestMeter { list, unread: String::new(), uploaded: BTreeSet::new(), totals: Requests::default() })
    }

    /// All since the cluster began.
    pub fn sample(&mut self) -> Result<Requests> {
        self.list.read_to_string(&mut self.unread)?;
        let whole = self.unread.rfind('\n').map_or(0, |end| end + 1);
        for line in String::from_iter(self.unread.drain(..whole)).lines() {
            self.note(line).with_context(|| format!("{line:?} is in the list of the bucket's requests"))?;
        }
        Ok(self.totals.clone())
    }

    fn note(&mut self, line: &str) -> Option<()> {
        let [process, kind, bytes, path] = Vec::from_iter(line.split(' '))[..] else { return None };
        let role = process.split('-').next()?;
        self.totals.add(role, kind, 1.0);
        match (role, kind) {
            ("worker", "PUT") => self.totals.workers_bytes += bytes.parse::<u64>().ok()?,
            ("ledger", "PUT") => self.totals.merged_bytes += bytes.parse::<u64>().ok()?,
            ("worker", "GET") => self.totals.history_reads += u64::from(!self.uploaded.contains(path)),
            _ => {}
        }
        self.uploaded.extend((kind == "PUT").then(|| path.to_owned()));
        Some(())
    }
}

#[test]
fn a_line_counts_once_it_is_whole_and_only_what_was_imported_is_history() {
    use std::io::Write;
    let mut list = tempfile::NamedTempFile::new().unwrap();
    let mut meter = RequestMeter::new(list.path()).unwrap();
    write!(list, "worker-0 PUT 70 /b/new\nlog PUT 900 /b/log\nworker-1 GET 0 /b/new\nworker-1 GET 0 /b/ol").unwrap();
    let first = meter.sample().unwrap();
    assert_eq!(
        (first.by_kind(), first.workers_bytes, first.history_reads),
        ([("GET", 1.0), ("PUT", 2.0)].into(), 70, 0)
    );
    writeln!(list, "d").unwrap();
    let rest = meter.sample().unwrap().since(&first);
    assert_eq!((Vec::from_iter(rest.of("worker")), rest.history_reads), (vec![("GET", 1.0), ("PUT", 0.0)], 1));
}
