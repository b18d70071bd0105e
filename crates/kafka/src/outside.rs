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
    pub group: Option<String>,
    /// Encrypts the connections, and checks who the brokers are.
    pub tls: Option<TlsFiles>,
    /// Logs in.
    pub sasl: Option<Sasl>,
}

impl OutsideKafka {
    /// Plain connections through `broker`, and no group.
    pub fn at(broker: Address) -> OutsideKafka {
        OutsideKafka { brokers: vec![broker], group: None, tls: None, sasl: None }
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
