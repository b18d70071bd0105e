use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};
use weir_runtime::{Address, TlsFiles};

use crate::Sasl;

/// How to reach a Kafka cluster that is not Weir's own log: the setting `kafka`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutsideKafka {
    /// Some of its brokers, each as `HOST:PORT`. At least one.
    #[serde(serialize_with = "write_brokers", deserialize_with = "read_brokers")]
    pub brokers: Vec<Address>,
    /// The consumer group under which a job shows its progress. The job never reads it back.
    ///
    /// Kafka's own tools can then show the job's lag. No gain was measured. It is off because the name must be one that
    /// nobody else uses. Turn it on if you watch lag with those tools. See `journal/outside-kafka.md`.
    pub group: Option<String>,
    /// Encrypts the connections, and checks who the brokers are.
    ///
    /// Its cost was not measured. It is off because the brokers must be set up for it. Turn it on if they are, and
    /// unless the network is trusted. See `journal/outside-kafka.md`.
    pub tls: Option<TlsFiles>,
    /// The operator's consent to do without `tls` although the brokers are on another computer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub clear_text: bool,
    /// Logs in.
    ///
    /// Its cost was not measured. It is off because it needs an account. Turn it on if the brokers demand a login. See
    /// `journal/outside-kafka.md`.
    pub sasl: Option<Sasl>,
}

impl OutsideKafka {
    /// Plain connections through `broker`, and no group.
    pub fn at(broker: Address) -> OutsideKafka {
        OutsideKafka { brokers: vec![broker], group: None, tls: None, clear_text: false, sasl: None }
    }
}

fn write_brokers<S: Serializer>(brokers: &[Address], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(brokers.iter().map(Address::to_string))
}

fn read_brokers<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Address>, D::Error> {
    let brokers = Vec::<String>::deserialize(deserializer)?;
    if brokers.is_empty() {
        return Err(D::Error::custom("name at least one broker, as HOST:PORT"));
    }
    brokers.iter().map(|broker| broker.parse().map_err(D::Error::custom)).collect()
}
