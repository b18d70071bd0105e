//! Compares every type that Weir stores or sends with the samples in `samples/`, so that none changes unnoticed.
//!
//! `VERSION.txt` has a line for each type: its name, a checksum of its shape, and made-up values that have all of its fields
//! and variants. `0.txt` is of the release before cluster versions. To renew the file of a version that is not released:
//!
//!     WEIR_RENEW_SAMPLES=1 cargo test --release --workspace --test samples
//!
//! This sees types, and not what their values mean.

mod tracer;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD as BASE64;
use regex::Regex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_released::Tree;
use weir_runtime::version::ClusterVersion;
use weir_runtime::{Sampler, tagged};

/// The newest cluster version that a release has had. Its samples, and all earlier ones, never change again.
const RELEASED: u16 = 3;

/// Each type's line, by its name.
type Lines = BTreeMap<String, String>;

/// Makes today's lines, and notes what today's types would misread among `released`.
#[derive(Default)]
struct Samples {
    lines: Lines,
    released: Vec<Lines>,
    problems: Vec<String>,
}

impl Samples {
    fn note<T: DeserializeOwned>(&mut self, name: &str, encode: impl Fn(&T) -> Vec<u8>) -> String {
        let (shape, values) = tracer::trace::<T>();
        // The names of types are in neither encoding.
        let shape = format!("{shape:?}");
        let shape = Regex::new(r"(struct|enum|another) \w+").unwrap().replace_all(&shape, "$1");
        let checksum = format!("{:08x}", weir_catalog::Tokenizer::new(0).bytes(shape.as_bytes()).0 as u32);
        let mut values = Vec::from_iter(values.iter().map(|value| BASE64.encode(encode(value))));
        values.dedup();
        let line = format!("{checksum} {}", values.join(" ")).trim_end().to_owned();
        assert!(self.lines.insert(name.to_owned(), line.clone()).is_none(), "two types are called {name}");
        line
    }

    fn released_lines(&self, name: &str) -> Vec<String> {
        self.released.iter().filter_map(|lines| lines.get(name).cloned()).collect()
    }
}

impl Sampler for Samples {
    fn tagged<T: Serialize + DeserializeOwned>(&mut self, name: &str) {
        self.note::<T>(name, tagged::encode);
        for value in self.released_lines(name).iter().flat_map(|line| line.split(' ').skip(1)) {
            let bytes = BASE64.decode(value).unwrap();
            let lost = tagged::decode::<T>(&bytes).map(|read| tagged::decode::<Tree>(&bytes).unwrap().lost_in(read));
            match lost {
                Ok(lost) if lost.is_empty() => {}
                Ok(lost) => self.problems.push(format!("{name}: a released value loses {lost:?}")),
                Err(error) => self.problems.push(format!("{name}: a released value cannot be read: {error}")),
            }
        }
    }

    fn packed<T: Serialize + DeserializeOwned>(&mut self, name: &str) {
        let line = self.note::<T>(name, |value| postcard::to_stdvec(value).unwrap());
        if self.released_lines(name).iter().any(|released| *released != line) {
            self.problems
                .push(format!("{name} has changed since it was released: raise its version, and go on reading this"));
        }
    }
}

fn file(version: u16) -> PathBuf {
    format!("{}/samples/{version}.txt", env!("CARGO_MANIFEST_DIR")).into()
}

fn read(version: u16) -> Lines {
    let text = fs::read_to_string(file(version)).unwrap_or_default();
    text.lines().filter_map(|line| line.split_once(": ")).map(|(name, line)| (name.into(), line.into())).collect()
}

#[test]
fn no_format_changes_without_its_version() {
    let mut samples = Samples { released: (0..=RELEASED).map(read).collect(), ..Samples::default() };
    assert!(samples.released.iter().all(|lines| !lines.is_empty()), "the samples of a release are missing");
    weir_catalog::show_formats(&mut samples);
    weir_meta::show_formats(&mut samples);
    weir_store::show_formats(&mut samples);
    weir_log::show_formats(&mut samples);
    weir_ledger::show_formats(&mut samples);
    weir_engine::show_formats(&mut samples);
    weir_backup::show_formats(&mut samples);
    samples.packed::<weir_sqljob::SqlJob>("job in SQL 1");
    samples.packed::<weir_sqljob::Inheritance>("inheritance of a job in SQL 2");
    assert!(samples.problems.is_empty(), "{}", samples.problems.join("\n"));

    let (version, lines) = (ClusterVersion::NEWEST.0, samples.lines);
    let is_released = (0..=RELEASED).contains(&version);
    if !is_released && std::env::var_os("WEIR_RENEW_SAMPLES").is_some() {
        // With blank lines between them, git merges changes to neighbours.
        let text = Vec::from_iter(lines.iter().map(|(name, line)| format!("{name}: {line}\n"))).join("\n");
        fs::write(file(version), text).unwrap();
    }
    let stored = read(version);
    let names = lines.keys().chain(stored.keys().filter(|name| !lines.contains_key(*name)));
    let changed = Vec::from_iter(names.filter(|name| lines.get(*name) != stored.get(*name)));
    let advice = match is_released {
        true => "is released: raise ClusterVersion::NEWEST, and follow the table there",
        false => "is not released yet: run this test with WEIR_RENEW_SAMPLES=1, and commit its samples",
    };
    assert!(changed.is_empty(), "these have changed: {changed:#?}\nCluster version {version} {advice}");
}

#[test]
fn the_samples_tell_a_change_that_a_release_can_bear_from_one_that_it_cannot() {
    macro_rules! bill {
        ($name:ident { $($fields:tt)* }) => {
            #[derive(Serialize, Deserialize)]
            struct $name { $($fields)* }
        };
    }
    bill!(Released { cents: u64, note: Option<String> });
    bill!(Renamed { cents: u64, remark: Option<String> });
    bill!(Required { cents: u64, note: Option<String>, tax: u64 });
    bill!(Retyped { cents: String, note: Option<String> });
    bill!(Grown { cents: u64, note: Option<String>, #[serde(default)] tax: u64 });

    fn problems<T: Serialize + DeserializeOwned>() -> [bool; 2] {
        let mut release = Samples::default();
        release.tagged::<Released>("tagged");
        release.packed::<Released>("packed");
        let mut samples = Samples { released: vec![release.lines], ..Samples::default() };
        samples.tagged::<T>("tagged");
        samples.packed::<T>("packed");
        ["tagged", "packed"].map(|name| samples.problems.iter().any(|problem| problem.starts_with(name)))
    }
    assert_eq!(problems::<Released>(), [false, false]);
    assert_eq!(problems::<Grown>(), [false, true]);
    assert_eq!([problems::<Renamed>(), problems::<Required>(), problems::<Retyped>()], [[true, true]; 3]);
}
