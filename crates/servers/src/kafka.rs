//! Apache Kafka, from its Maven artifacts.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;
use weir_runtime::Address;

/// One Apache Kafka broker on loopback, until it is dropped.
pub struct Broker {
    /// Where clients reach it.
    pub address: Address,
    process: Child,
    _folder: TempDir,
}

impl Broker {
    /// Starts one. It answers a few seconds later.
    pub fn start() -> Broker {
        let folder = tempfile::tempdir().unwrap();
        let class_path = fetch(folder.path());
        let [port, controller] =
            [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()).map(|free| free.local_addr().unwrap().port());
        let settings = format!(
            "process.roles=broker,controller
             node.id=1
             controller.quorum.voters=1@127.0.0.1:{controller}
             controller.listener.names=CONTROLLER
             listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{controller}
             log.dirs=data
             offsets.topic.replication.factor=1
             offsets.topic.num.partitions=1
             transaction.state.log.replication.factor=1
             transaction.state.log.min.isr=1
             transaction.state.log.num.partitions=1"
        );
        std::fs::write(folder.path().join("settings"), settings).unwrap();
        let java = |arguments: &str| {
            let mut command = Command::new("java");
            command.current_dir(&folder).args(["-Xmx1g", "-cp", &class_path]).args(arguments.split(' '));
            command.stdout(Stdio::null()).spawn().unwrap()
        };
        assert!(java("kafka.tools.StorageTool format -t AAAAAAAAAAAAAAAAAAAAQQ -c settings").wait().unwrap().success());
        Broker { address: Address::new("127.0.0.1", port), process: java("kafka.Kafka settings"), _folder: folder }
    }
}

impl Drop for Broker {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Gives the class path of the broker's jars.
fn fetch(folder: &Path) -> String {
    let (pom, list) = (concat!(env!("CARGO_MANIFEST_DIR"), "/pom.xml"), folder.join("class-path"));
    let mut maven = Command::new("mvn");
    maven.args(["--batch-mode", "--quiet", "--file", pom, "dependency:build-classpath"]);
    let status = maven.arg(format!("-Dmdep.outputFile={}", list.display())).status();
    assert!(status.expect("this needs Maven: run scripts/install-test-tools").success());
    std::fs::read_to_string(list).unwrap()
}
