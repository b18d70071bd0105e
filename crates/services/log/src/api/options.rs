//! The settings that a topic can have, under Kafka's names.
//!
//! Ignoring one such as `retention.ms` could lose records. So a value is accepted only if Weir honours it, or if it
//! changes nothing that a client can see.

use weir_catalog::log::{LogLimits, LogPolicy};
use weir_kafka::ErrorCode;

use super::Failure;

/// What Kafka's default for `max.message.bytes` adds to a MiB.
const BATCH_OVERHEAD_BYTES: usize = 12;

pub(super) struct TopicOption {
    pub name: &'static str,
    /// That of a broker's default for it.
    pub broker_name: &'static str,
    pub default: String,
    kind: Kind,
}

enum Kind {
    Number(i64, i64),
    Ratio,
    OneOf(&'static [&'static str]),
    Policies,
}

pub(super) fn options(policy: LogPolicy, limits: LogLimits) -> Vec<TopicOption> {
    use Kind::{Number, OneOf, Policies, Ratio};
    let from = |least| Number(least, i64::MAX);
    let age_ms = i64::try_from(policy.retention.age_ms).unwrap_or(-1).to_string();
    let batch_bytes = (limits.max_record_bytes + BATCH_OVERHEAD_BYTES) as i64;
    let options = [
        ("cleanup.policy", "log.cleanup.policy", "delete", Policies),
        ("retention.ms", "log.retention.ms", &age_ms, from(-1)),
        ("retention.bytes", "log.retention.bytes", "-1", from(-1)),
        ("max.message.bytes", "message.max.bytes", &batch_bytes.to_string(), Number(0, batch_bytes)),
        ("delete.retention.ms", "log.cleaner.delete.retention.ms", "86400000", from(0)),
        ("min.compaction.lag.ms", "log.cleaner.min.compaction.lag.ms", "0", from(0)),
        ("min.cleanable.dirty.ratio", "log.cleaner.min.cleanable.ratio", "0.5", Ratio),
        ("compression.type", "compression.type", "producer", OneOf(&["producer"])),
        ("message.timestamp.type", "log.message.timestamp.type", "CreateTime", OneOf(&["CreateTime"])),
        ("message.timestamp.after.max.ms", "log.message.timestamp.after.max.ms", "3600000", OneOf(&["3600000"])),
        ("min.insync.replicas", "min.insync.replicas", "1", OneOf(&["1", "2"])),
        ("unclean.leader.election.enable", "unclean.leader.election.enable", "false", OneOf(&["false"])),
        ("segment.bytes", "log.segment.bytes", "1073741824", from(1)),
        ("segment.ms", "log.roll.ms", "604800000", from(1)),
    ];
    let option = |(name, broker_name, default, kind): (_, _, &str, _)| TopicOption {
        name,
        broker_name,
        default: default.into(),
        kind,
    };
    options.map(option).into()
}

pub(super) fn find<'a>(options: &'a [TopicOption], name: &str) -> Result<&'a TopicOption, Failure> {
    options.iter().find(|option| option.name == name).ok_or_else(|| {
        let names = Vec::from_iter(options.iter().map(|option| option.name)).join(", ");
        Failure::new(ErrorCode::InvalidConfig, format!("a topic has no setting `{name:.100}`, only {names}"))
    })
}

impl TopicOption {
    /// `value` in its plain form.
    pub fn check(&self, value: &str) -> Result<String, Failure> {
        let value = value.trim();
        let (plain, wanted) = match self.kind {
            Kind::Number(least, most) => {
                let number = value.parse().ok().filter(|number| (least..=most).contains(number));
                let limit = format!(" to {most}, which `weir set max_record_kib` raises");
                let limit = if most < i64::MAX { &limit } else { " up" };
                (number.map(|number: i64| number.to_string()), format!("a whole number from {least}{limit}"))
            }
            Kind::Ratio => {
                let ratio = value.parse().ok().filter(|ratio| (0.0..=1.0).contains(ratio));
                (ratio.map(|ratio: f32| ratio.to_string()), "from 0 to 1".into())
            }
            Kind::OneOf(values) => (values.contains(&value).then(|| value.into()), values.join(" or ")),
            Kind::Policies => {
                let mut policies = Vec::from_iter(value.split(',').map(str::trim));
                policies.sort_unstable();
                policies.dedup();
                let is_known = policies.iter().all(|policy| matches!(*policy, "compact" | "delete"));
                (is_known.then(|| policies.join(",")), "compact, delete or both".into())
            }
        };
        let message = format!("`{}` must be {wanted}, not `{value:.100}`", self.name);
        plain.ok_or_else(|| Failure::new(ErrorCode::InvalidConfig, message))
    }

    /// Kafka's number for its type.
    pub fn type_code(&self) -> i8 {
        match self.kind {
            Kind::OneOf(_) => 2,
            Kind::Number(..) => 5,
            Kind::Ratio => 6,
            Kind::Policies => 7,
        }
    }
}
