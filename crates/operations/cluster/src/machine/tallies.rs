//! How the broker and the ledger node give their metrics, and their trouble with the bucket, to the supervisor.
//!
//! Each keeps a page of them in a file of the supervisor's memory. So a scrape waits for no process, and needs no disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use prometheus_client::encoding::text::encode_registry;
use prometheus_client::registry::Registry;
use rustix::fs::{MemfdFlags, memfd_create};
use weir_store::Store;

use crate::Role;

/// Tells a process where its page is.
pub(super) const VARIABLE: &str = "WEIR_METRICS_PAGE";
/// Begins the line of a page that is no metric.
const BUCKET_PROBLEM: &str = "# BUCKET ";
const WRITE_INTERVAL: Duration = Duration::from_secs(1);
const MOST_READS: usize = 4;

/// The supervisor's pages.
pub(super) struct Tallies(BTreeMap<Role, File>);

impl Tallies {
    pub fn new() -> io::Result<Tallies> {
        let page = |role| Ok((role, File::from(memfd_create("metrics", MemfdFlags::CLOEXEC)?)));
        [Role::Log, Role::Ledger].into_iter().map(page).collect::<io::Result<_>>().map(Tallies)
    }

    /// Where the process of `role` finds its page, if it has one.
    pub fn path(&self, role: Role) -> Option<String> {
        self.0.get(&role).map(|page| format!("/proc/{}/fd/{}", std::process::id(), page.as_raw_fd()))
    }

    /// Forgets the figures of a process that has ended.
    pub fn clear(&self, role: Role) {
        self.0.get(&role).into_iter().for_each(|page| _ = page.set_len(0));
    }

    /// All pages, in Prometheus's text format.
    pub fn read(&self) -> String {
        self.pages().split_inclusive('\n').filter(|line| !line.starts_with(BUCKET_PROBLEM)).collect()
    }

    /// Why some process's requests to the bucket fail, if they do.
    pub fn bucket_problem(&self) -> Option<String> {
        self.pages().lines().find_map(|line| Some(line.strip_prefix(BUCKET_PROBLEM)?.to_owned()))
    }

    fn pages(&self) -> String {
        // A page that reads the same twice was not being written.
        let settled = |path: String| {
            let read = || fs::read_to_string(&path).ok();
            (0..MOST_READS).find_map(|_| read().filter(|page| read().as_ref() == Some(page)))
        };
        let pages = self.0.keys().filter_map(|&role| settled(self.path(role)?));
        pages.map(|page| page.trim_end_matches('\0').to_owned()).collect()
    }
}

/// Keeps this process's page up to date with `registry` and `store`. It returns if the process has none.
pub async fn publish_metrics(registry: Registry, store: Store) {
    let Some(Ok(file)) = std::env::var_os(VARIABLE).map(|path| File::options().write(true).open(path)) else { return };
    let mut written = String::new();
    loop {
        let mut page = page_of(&registry);
        page.extend(store.bucket_problem().map(|problem| format!("{BUCKET_PROBLEM}{}\n", problem.replace('\n', " "))));
        // One write replaces all of the last page.
        page.extend(std::iter::repeat_n('\0', written.len().saturating_sub(page.len())));
        if page != written && file.write_all_at(page.as_bytes(), 0).is_ok() {
            written = page;
        }
        tokio::time::sleep(WRITE_INTERVAL).await;
    }
}

/// The library writes OpenMetrics, which describes a counter by another name than its samples have.
fn page_of(registry: &Registry) -> String {
    let mut page = String::new();
    encode_registry(&mut page, registry).expect("a string takes any text");
    let counters = page.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    counters.fold(page.clone(), |page, name| page.replace(&format!(" {name} "), &format!(" {name}_total ")))
}
