//! What goes wrong for a new user.

use std::fs;

use crate::command::{fail, succeed};

const CHECKOUT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

#[test]
fn a_bad_name_or_place_is_refused_and_nothing_is_made() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["7up", "my.job", "café", ".", &"a".repeat(65)] {
        fail(&folder, &format!("new {name}"), "start with a letter");
    }
    fail(&folder, "new deps", "Cargo uses it");
    for name in ["weir", "weir-engine", "serde"] {
        fail(&folder, &format!("new {name}"), "Weir has a crate of that name");
    }
    fail(&folder, "new missing/bank", "cannot make the folder missing/bank");
    fail(&folder, "new bank --weir .", "Give the folder of its checkout with --weir PATH");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

    succeed(&folder, "new bank");
    let edited = folder.path().join("bank/src/main.rs");
    fs::write(&edited, "mine").unwrap();
    fail(&folder, "new bank", "bank exists already");
    assert_eq!(fs::read_to_string(edited).unwrap(), "mine");
}

#[test]
fn a_job_depends_on_the_source_that_it_is_given() {
    let folder = tempfile::tempdir().unwrap();
    let moved = folder.path().canonicalize().unwrap().join("moved");
    fs::create_dir_all(moved.join("crates/weir")).unwrap();
    for file in ["Cargo.toml", "Cargo.lock", "crates/weir/Cargo.toml"] {
        fs::copy(format!("{CHECKOUT}/{file}"), moved.join(file)).unwrap();
    }
    succeed(&folder, "new moved/my-job --weir moved");
    let manifest = fs::read_to_string(moved.join("my-job/Cargo.toml")).unwrap();
    assert!(manifest.contains(r#"name = "my-job""#), "{manifest}");
    assert!(manifest.contains(&format!(r#"weir = {{ path = "{}/crates/weir" }}"#, moved.display())), "{manifest}");

    fs::create_dir(moved.join("jobs")).unwrap();
    fail(&folder, "new moved/jobs/my-job --weir moved", "Weir's own build takes in all of jobs/");
}

#[test]
fn a_program_of_another_build_starts_no_cluster() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("job"), "#!/bin/sh\necho weir-job 0123\n").unwrap();
    fail(&folder, "up --dir data --job job", "is a script");

    crate::compiled::compile(&folder.path().join("old-job"), r#"println!("weir-job 0123");"#);
    fs::write(folder.path().join("job"), fs::read(folder.path().join("old-job")).unwrap()).unwrap();
    fail(&folder, "up --dir data --job job", "build the job, and give its program's path");
    let complaint = "was built for an earlier release of Weir, and Weir speaks cluster versions";
    fail(&folder, "up --dir data --job old-job", complaint);
    assert!(!folder.path().join("data").exists());
}
