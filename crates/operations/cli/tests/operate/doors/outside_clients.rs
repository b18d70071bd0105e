//! kcat, the Java client, psql and pgjdbc, set up as docs/security.md says. `scripts/install-test-tools` installs them.

use std::process::Command;

use super::Secured;
use crate::jars;

#[test]
fn kcat_and_psql_work_with_the_right_password_and_say_what_is_wrong_without() {
    let cluster = Secured::start(0);
    let (authority, node) = (cluster.authority_file().display().to_string(), &cluster.0.ledger()[0]);
    let kcat = |user: &str, owner: &str, arguments: &str| {
        let settings = format!(
            "kcat -b {} -X security.protocol=SASL_SSL -X ssl.ca.location={authority} -X sasl.mechanism=SCRAM-SHA-256 \
             -X sasl.username={user} -X sasl.password={} {arguments}",
            cluster.0.kafka()[0],
            cluster.password(owner),
        );
        run(&cluster, settings.split(' '))
    };
    std::fs::write(cluster.0.dir().join("lines"), "one\ntwo\n").unwrap();
    let (produce, consume) = ("-P -t readings -p 0 -l lines", "-C -t readings -p 0 -e -q");
    kcat("producer", "producer", &format!("-X enable.idempotence=true {produce}")).unwrap();
    assert!(kcat("reader", "reader", produce).unwrap_err().contains("Topic authorization failed"));
    assert!(kcat("producer", "producer", consume).unwrap_err().contains("Topic authorization failed"));
    assert!(kcat("reader", "admin", "-L -m 1").unwrap_err().contains("wrong user or password"));
    assert_eq!(kcat("reader", "reader", consume).unwrap(), "one\ntwo\n");
    assert_eq!(
        kcat("reader", "reader", "-G group -X auto.offset.reset=earliest -e -q readings").unwrap(),
        "one\ntwo\n"
    );

    let psql = |user: &str, owner: &str, mode: &str| {
        let url = format!(
            "postgresql://{user}:{}@{node}/weir?sslmode={mode}&sslrootcert={authority}",
            cluster.password(owner)
        );
        run(&cluster, ["psql", &url, "-XAt", "-c", "SELECT 6 * 7"])
    };
    assert_eq!(psql("reader", "reader", "verify-full").unwrap(), "42\n");
    assert!(psql("reader", "reader", "disable").unwrap_err().contains("this cluster needs TLS"));
    assert!(psql("reader", "admin", "verify-full").unwrap_err().contains("wrong user or password"));
    assert!(psql("producer", "producer", "verify-full").unwrap_err().contains("lacks the right to read"));
}

#[test]
fn java_produces_consumes_and_queries_with_the_right_passwords() {
    let cluster = Secured::start(0);
    let jars = format!("{}:{}", jars::kafka_client().display(), jars::pgjdbc().display());
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operate/doors/SecuredClients.java");
    let (broker, node) = (cluster.0.kafka()[0].to_string(), cluster.0.ledger()[0].to_string());
    let java = ["java", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", &jars, program, &broker, &node];
    run(&cluster, java).unwrap_or_else(|complaints| panic!("{complaints}"));
}

/// What the command printed, or else what it complained of.
pub fn run<'a>(cluster: &Secured, command: impl IntoIterator<Item = &'a str>) -> Result<String, String> {
    let output = Command::new("timeout").arg("200").args(command).current_dir(cluster.0.dir()).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}
