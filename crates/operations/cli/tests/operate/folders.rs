//! An operator who is careless with machines' folders is refused, and loses nothing.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use weir_clients::block_on;
use weir_cluster::{Layout, LocalCluster, Role};
use weir_kafka::{Client, Position, Producer, ProducerSettings, TopicPartition};

use crate::command::{WEIR, fail, succeed};
use crate::operate::http::one_machine;
use crate::operate::strangers::everything_in;

/// A cluster that has run, and is down.
fn used_cluster() -> LocalCluster {
    let cluster = LocalCluster::temporary(WEIR, &Layout { machines: 3, workers: 1, ..Layout::default() }).unwrap();
    cluster.down().unwrap();
    cluster
}

/// `weir ARGUMENTS` must end, say `message`, and leave every file of the cluster as it was.
fn assert_refused(cluster: &LocalCluster, arguments: &str, message: &str) {
    let files = || -> BTreeMap<PathBuf, _> {
        everything_in(cluster.dir()).into_iter().map(|path| (path.clone(), fs::read(path).ok())).collect()
    };
    let before = files();
    let mut command = Command::new(WEIR);
    command.args(arguments.split(' ')).arg("--config").arg(LocalCluster::config_path(cluster.dir()));
    let mut child = command.current_dir(cluster.dir()).stderr(Stdio::piped()).spawn().unwrap();
    let began = Instant::now();
    while child.try_wait().unwrap().is_none() && began.elapsed() < Duration::from_secs(20) {
        std::thread::sleep(Duration::from_millis(20));
    }
    child.kill().unwrap();
    let error = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(error.contains(message), "weir {arguments}: {error}");
    assert!(files() == before, "weir {arguments} has changed files");
}

fn assert_m1_refuses(cluster: &LocalCluster, message: &str) {
    for command in ["machine", "format"] {
        assert_refused(cluster, &format!("{command} --name m1 --dir m1"), message);
    }
}

fn swap(one: &Path, other: &Path) {
    let aside = one.with_extension("aside");
    [(one, &*aside), (other, one), (&*aside, other)].into_iter().for_each(|(from, to)| fs::rename(from, to).unwrap());
}

#[test]
fn a_folder_with_data_and_without_a_note_of_its_format_is_not_taken_for_a_new_one() {
    let cluster = used_cluster();
    for names in [&["format", "owner"][..], &["format"]] {
        let paths = names.iter().map(|name| cluster.dir().join("m1").join(name));
        let notes: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        notes.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
        assert_m1_refuses(&cluster, "holds data, but");
        notes.iter().for_each(|(note, path)| fs::write(path, vec![0; note.len()]).unwrap());
        assert_m1_refuses(&cluster, "holds data, but");
        notes.iter().for_each(|(note, path)| fs::write(path, note).unwrap());
    }
    // A damaged journal in a folder with its notes is no reason to stop: the voter catches up from the others.
    fs::write(cluster.dir().join("m1/meta/voter.journal"), "damage").unwrap();
    cluster.up().unwrap();
    cluster.wait_until_whole(Duration::from_secs(120)).unwrap();
}

#[test]
fn folders_that_were_swapped_are_refused() {
    let (cluster, other) = (used_cluster(), used_cluster());
    for (own, foreign, message) in [
        ("m1", cluster.dir().join("m2"), "belongs to machine m2"),
        ("m1", other.dir().join("m1"), "belongs to machine m1 of cluster"),
        ("m1/store", cluster.dir().join("m2/store"), "belongs to machine m2"),
        ("m1/store", other.dir().join("m1/store"), "belongs to machine m1 of cluster"),
    ] {
        swap(&cluster.dir().join(own), &foreign);
        assert_m1_refuses(&cluster, message);
        swap(&cluster.dir().join(own), &foreign);
    }
    // A plain copy has no extended attributes.
    let (own, copy) = (cluster.dir().join("m1/store"), cluster.dir().join("copy"));
    assert!(Command::new("cp").arg("-r").arg(cluster.dir().join("m2/store")).arg(&copy).status().unwrap().success());
    swap(&own, &copy);
    assert_m1_refuses(&cluster, "belongs to another machine");
    swap(&own, &copy);

    swap(&cluster.dir().join("m1"), &cluster.dir().join("m2"));
    fs::remove_file(cluster.dir().join("m1/owner")).unwrap();
    assert_m1_refuses(&cluster, "belongs to machine m2");
}

#[test]
fn a_command_for_a_copy_of_a_folder_leaves_the_original_alone() {
    let (cluster, root) = (LocalCluster::temporary(WEIR, &one_machine(false)).unwrap(), tempfile::tempdir().unwrap());
    let copy = root.path().join("copy");
    fs::create_dir(&copy).unwrap();
    fs::copy(LocalCluster::config_path(cluster.dir()), LocalCluster::config_path(&copy)).unwrap();
    let settings = succeed(cluster.dir(), "settings --dir .");

    for command in ["set retention 1s", "restart --cancel", "load --seconds 1", "up"] {
        fail(&root, &format!("{command} --dir copy"), "the same cluster runs from another folder");
    }
    fail(&root, "status --dir copy", "the same cluster runs from another folder");
    // The file alone names the original. Among copies of the machines' folders, it stands for those.
    assert_eq!(succeed(&root, "settings --config copy/cluster.toml"), settings);
    fs::create_dir(copy.join("m1")).unwrap();
    fs::copy(cluster.dir().join("m1/owner"), copy.join("m1/owner")).unwrap();
    for command in ["set retention 1s", "load --seconds 1", "import --discard-parts", "measure", "status"] {
        fail(&root, &format!("{command} --config copy/cluster.toml"), "the same cluster runs from another folder");
    }
    cluster.pause("m1").unwrap();
    fail(&root, "load --seconds 1 --patience 1s --dir copy", "the port of m1 is taken, and silent");
    cluster.resume("m1").unwrap();
    assert!(succeed(&root, "down --dir copy").contains("still runs from another folder"));
    assert_eq!(succeed(cluster.dir(), "settings --dir ."), settings);
}

#[test]
fn a_file_beside_the_folder_of_a_machine_that_was_started_by_hand_is_no_copy() {
    let (cluster, disk) = (LocalCluster::temporary(WEIR, &one_machine(false)).unwrap(), tempfile::tempdir().unwrap());
    cluster.down().unwrap();
    fs::rename(cluster.dir().join("m1"), disk.path().join("m1")).unwrap();
    std::os::unix::fs::symlink(disk.path().join("m1"), cluster.dir().join("m1")).unwrap();
    // Its input ends with the test.
    let mut machine = Command::new(WEIR);
    machine.args(["machine", "--config=cluster.toml", "--name=m1", "--dir=m1", "--until-input-ends"]);
    let mut machine = machine.current_dir(cluster.dir()).stdin(Stdio::piped()).spawn().unwrap();
    crate::operate::upgrade::wait_until(|| weir_cluster::Status::of(cluster.config()).problems.is_empty());
    succeed(cluster.dir(), "settings --config cluster.toml");

    // A copy that is made of hard links shares its lock.
    let copy = disk.path().join("copy");
    fs::create_dir_all(copy.join("m1")).unwrap();
    for name in ["cluster.toml", "m1/owner", "m1/lock"] {
        fs::hard_link(cluster.dir().join(name), copy.join(name)).unwrap();
    }
    fail(&copy, "settings --config cluster.toml", "the same cluster runs from another folder");
    drop(machine.stdin.take());
    machine.wait().unwrap();
}

#[test]
fn a_cluster_is_found_in_its_folder_when_that_has_been_renamed() {
    let root = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::create(WEIR, &root.path().join("old"), &one_machine(false)).unwrap();
    let cluster = cluster.stopping_on_drop().unwrap();
    cluster.up().unwrap();
    let processes = cluster.processes();
    fs::rename(root.path().join("old"), root.path().join("new")).unwrap();
    succeed(&root, "settings --dir new");
    succeed(&root, "down --dir new");
    assert!(!processes.iter().any(|process| process.is_running()));
}

#[test]
fn a_renamed_cluster_keeps_its_credentials_and_its_program_through_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let (old, new) = (root.path().join("old"), root.path().join("new"));
    let job = crate::operate::upgrade::layout_of(&Path::new(WEIR).with_file_name("weir-stock"));
    let layout = Layout { machines: 1, workers: 1, is_secure: true, ..crate::operate::upgrade::layout(job) };
    let cluster = LocalCluster::create(WEIR, &old, &layout).unwrap().stopping_on_drop().unwrap();
    cluster.up().unwrap();
    fs::rename(&old, &new).unwrap();
    let renamed = LocalCluster::open(WEIR, &new).unwrap().stopping_on_drop().unwrap();
    [Role::Store, Role::Worker].into_iter().for_each(|role| renamed.process("m1", role).unwrap().kill());
    crate::operate::upgrade::goes_on(&renamed);
    succeed(&root, "restart --dir new --timeout 120s");
    assert!(!old.exists());
}

#[test]
fn what_is_acknowledged_after_a_renaming_is_kept_in_the_renamed_folder() {
    let root = tempfile::tempdir().unwrap();
    let (old, new) = (root.path().join("old"), root.path().join("new"));
    let cluster = LocalCluster::create(WEIR, &old, &one_machine(false)).unwrap().stopping_on_drop().unwrap();
    cluster.up().unwrap();
    let store = cluster.process("m1", Role::Store).unwrap();
    fs::rename(&old, &new).unwrap();
    store.kill();
    block_on(async |host| {
        let client = Client::new(&host, cluster.kafka());
        let producer = Producer::new(&client, ProducerSettings::default(), &["readings"], |_| {}).await.unwrap();
        producer.send_to(producer.topic("readings").unwrap(), 0, 0, None, Some(b"kept"), 0).await;
        producer.flush().await.unwrap();
        let end = client.list_offsets(&[TopicPartition::new("readings", 0)], Position::Latest).await;
        assert_eq!(end, Ok(vec![1]));
    });
    succeed(&root, "down --dir new");
    let has_record = |path: &PathBuf| fs::read(path).is_ok_and(|bytes| bytes.windows(4).any(|it| it == b"kept"));
    assert!(!old.exists() && everything_in(&new.join("m1/store")).iter().any(has_record), "it is in the old folder");
}

#[test]
fn a_first_up_that_was_killed_does_not_block_its_folder() {
    let root = tempfile::tempdir().unwrap();
    let (dir, layout) = (root.path().join("data"), Layout { machines: 20, is_secure: true, ..Layout::default() });
    // The kill may come too late, and the folder then holds a cluster.
    while !dir.exists() || LocalCluster::exists(&dir) {
        if dir.exists() {
            succeed(&root, "down --dir data");
            fs::remove_dir_all(&dir).unwrap();
        }
        let arguments = "up --dir data --machines 20 --secure".split(' ');
        let mut up = Command::new(WEIR).args(arguments).current_dir(&root).spawn().unwrap();
        while !dir.join("m2").exists() {
            assert!(up.try_wait().unwrap().is_none(), "it has ended by itself");
            std::thread::yield_now();
        }
        up.kill().unwrap();
        up.wait().unwrap();
    }
    LocalCluster::create(WEIR, &dir, &layout).unwrap();

    // Without a draft, the folders may hold data.
    fs::remove_file(LocalCluster::config_path(&dir)).unwrap();
    fail(&root, "up --dir data", "exists, but cluster.toml does not");
}
