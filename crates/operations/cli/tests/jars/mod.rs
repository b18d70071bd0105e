//! Java's clients, which are fetched when a test first needs them.

#![allow(dead_code, reason = "most test programs need only one of them")]

use std::path::{Path, PathBuf};
use std::process::Command;

const PGJDBC_VERSION: &str = "42.7.15";

/// The auditor's jar holds Apache Kafka's client and its codecs.
pub fn kafka_client() -> PathBuf {
    run(Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../checks/audit/audit")).arg("jar")).trim().into()
}

pub fn pgjdbc() -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR"));
    // Test programs run side by side, and none must see half of the jar.
    let turn = std::fs::File::create(folder.join("pgjdbc.lock")).unwrap();
    turn.lock().unwrap();
    let jar = folder.join(format!("postgresql-{PGJDBC_VERSION}.jar"));
    if !jar.exists() {
        let artifact = format!("-Dartifact=org.postgresql:postgresql:{PGJDBC_VERSION}");
        let arguments = ["-B", "-q", "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy", &artifact];
        run(Command::new("mvn").args(arguments).arg(format!("-DoutputDirectory={}", folder.display())));
    }
    jar
}

/// What an outside tool prints. It must succeed.
#[track_caller]
pub fn run(command: &mut Command) -> String {
    let output =
        command.output().unwrap_or_else(|error| panic!("{command:?}: {error}; run scripts/install-test-tools"));
    let [printed, complaints] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?}:\n{printed}{complaints}");
    printed.into_owned()
}
