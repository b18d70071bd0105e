//! Apache Kafka, from its Maven artifacts.

mod certificates;
mod java;

use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use tempfile::TempDir;
use weir_runtime::Address;

pub use self::java::JavaClient;

/// Of the users `reader`, who may do anything, and `stranger`, who may do nothing.
pub const PASSWORD: &str = "open-sesame";

/// One Apache Kafka broker on loopback, until it is dropped. It keeps records for ever.
pub struct Broker {
    /// Where clients reach it without TLS or SASL.
    pub address: Address,
    /// Where they need TLS, and then PLAIN or SCRAM. Its certificate names `127.0.0.1` alone.
    pub with_sasl: Address,
    /// Where they need TLS with a certificate of their own.
    pub with_client_certificate: Address,
    process: Option<Child>,
    class_path: String,
    folder: TempDir,
}

impl Broker {
    /// Starts one, and waits until it listens.
    pub fn start() -> Broker {
        Broker::start_with("")
    }

    /// The same, with `more` lines in its settings.
    pub fn start_with(more: &str) -> Broker {
        let folder = tempfile::tempdir().unwrap();
        let free = [(); 4].map(|()| crate::reserved_address());
        let [address, with_sasl, with_client_certificate, controller] =
            free.map(|free| Address::new("127.0.0.1", free.port()));
        let class_path = fetch(folder.path());
        let mut broker = Broker { address, with_sasl, with_client_certificate, process: None, class_path, folder };
        certificates::issue(broker.folder.path());
        std::fs::write(broker.file("password"), format!("{PASSWORD}\n")).unwrap();
        std::fs::write(broker.file("settings"), broker.settings(&controller) + "\n" + more).unwrap();

        let mut format = broker.java("kafka.tools.StorageTool format -t AAAAAAAAAAAAAAAAAAAAQQ -c settings");
        for (bits, user) in [(256, "reader"), (512, "reader"), (512, "stranger")] {
            format.args(["--add-scram", &format!("SCRAM-SHA-{bits}=[name={user},password={PASSWORD}]")]);
        }
        assert!(format.status().unwrap().success());
        broker.resume();
        broker
    }

    /// One of `password`, `ca.pem`, `client.pem`, `client.key`, and `other-ca.pem`, which has signed nothing.
    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Apache Kafka's own clients, connected to this broker.
    pub fn java_client(&self) -> JavaClient {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/src/kafka/Client.java");
        JavaClient::start(self.java("-XX:TieredStopAtLevel=1").args([source, &self.address.to_string()]))
    }

    /// Ends it as a crash would.
    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }

    /// Starts it again after [`Broker::kill`], and waits until it listens.
    pub fn resume(&mut self) {
        let mut command = self.java("kafka.Kafka settings");
        let process = self.process.insert(command.spawn().unwrap());
        while TcpStream::connect(self.address.to_string()).is_err() {
            assert!(process.try_wait().unwrap().is_none(), "Apache Kafka did not start");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn java(&self, arguments: &str) -> Command {
        let mut command = Command::new("java");
        command.current_dir(&self.folder).args(["-Xmx1g", "-cp", &self.class_path]).args(arguments.split(' '));
        command.stdout(Stdio::null());
        command
    }

    fn settings(&self, controller: &Address) -> String {
        let Broker { address, with_sasl, with_client_certificate, .. } = self;
        let modules = "org.apache.kafka.common.security";
        format!(
            r#"process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@{controller}
            controller.listener.names=CONTROLLER
            listeners=PLAINTEXT://{address},SASL_SSL://{with_sasl},SSL://{with_client_certificate},CONTROLLER://{controller}
            listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,SSL:SSL,CONTROLLER:PLAINTEXT
            broker.session.timeout.ms=4000
            broker.heartbeat.interval.ms=500
            log.dirs=data
            log.retention.ms=-1
            log.cleaner.backoff.ms=200
            log.cleaner.dedupe.buffer.size=4000000
            auto.create.topics.enable=false
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            ssl.keystore.type=PEM
            ssl.keystore.location=broker.pem
            ssl.truststore.type=PEM
            ssl.truststore.location=ca.pem
            listener.name.ssl.ssl.client.auth=required
            sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512
            listener.name.sasl_ssl.plain.sasl.jaas.config={modules}.plain.PlainLoginModule required user_reader="{PASSWORD}";
            listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config={modules}.scram.ScramLoginModule required;
            listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config={modules}.scram.ScramLoginModule required;
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            super.users=User:ANONYMOUS;User:reader;User:CN=client"#
        )
    }
}

impl Drop for Broker {
    fn drop(&mut self) {
        self.kill();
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
