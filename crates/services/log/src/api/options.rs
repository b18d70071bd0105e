//! The settings that a topic can have, under Kafka's names.
//!
//! Ignoring one such as `retention.ms` could lose records. But so could refusing one, since the rest of the change is
//! refused with it, and MirrorMaker only logs that. So a value is accepted unless ignoring it could change a result.

use weir_catalog::log::{LogLimits, LogPolicy, TIMESTAMP_AFTER_MAX_MS};
use weir_kafka::ErrorCode;

use super::Failure;

/// What Kafka's default for `max.message.bytes` adds to a MiB.
const BATCH_OVERHEAD_BYTES: usize = 12;
/// Every broker gets all topics' settings with each layout.
const LONGEST_TEXT: usize = 4096;

pub(super) struct TopicOption {
    pub name: &'static str,
    /// That of a broker's default for it, or nothing if Weir has no default.
    pub broker_name: &'static str,
    pub default: String,
    kind: Kind,
}

enum Kind {
    Number(i64, i64),
    Ratio,
    OneOf(&'static [&'static str]),
    Policies,
    Text,
}

pub(super) fn options(policy: LogPolicy, limits: LogLimits) -> Vec<TopicOption> {
    use Kind::{Number, OneOf, Policies, Ratio, Text};
    const BOOLEAN: Kind = OneOf(&["false", "true"]);
    const CODECS: Kind = OneOf(&["producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"]);
    let from = |least| Number(least, i64::MAX);
    let age_ms = i64::try_from(policy.retention.age_ms).unwrap_or(-1).to_string();
    let batch_bytes = (limits.max_record_bytes + BATCH_OVERHEAD_BYTES).to_string();
    let after_ms = TIMESTAMP_AFTER_MAX_MS.to_string();
    let options = [
        ("cleanup.policy", "log.cleanup.policy", "delete", Policies),
        ("retention.ms", "log.retention.ms", &age_ms, from(-1)),
        ("retention.bytes", "log.retention.bytes", "-1", from(-1)),
        // A higher limit than the cluster's, here and for timestamps, lets no more in. The producer is told.
        ("max.message.bytes", "message.max.bytes", &batch_bytes, from(0)),
        ("delete.retention.ms", "log.cleaner.delete.retention.ms", "86400000", from(0)),
        ("min.compaction.lag.ms", "log.cleaner.min.compaction.lag.ms", "0", from(0)),
        ("max.compaction.lag.ms", "log.cleaner.max.compaction.lag.ms", "9223372036854775807", from(1)),
        ("min.cleanable.dirty.ratio", "log.cleaner.min.cleanable.ratio", "0.5", Ratio),
        ("compression.type", "compression.type", "producer", CODECS),
        ("message.timestamp.type", "log.message.timestamp.type", "CreateTime", OneOf(&["CreateTime"])),
        (
            "message.timestamp.after.max.ms",
            "log.message.timestamp.after.max.ms",
            &after_ms,
            from(TIMESTAMP_AFTER_MAX_MS),
        ),
        ("min.insync.replicas", "min.insync.replicas", "1", OneOf(&["1", "2", "3"])),
        ("unclean.leader.election.enable", "unclean.leader.election.enable", "false", BOOLEAN),
        ("segment.bytes", "log.segment.bytes", "1073741824", from(1)),
        ("segment.ms", "log.roll.ms", "604800000", from(1)),
    ];
    let option = |(name, broker_name, default, kind): (_, _, &str, _)| TopicOption {
        name,
        broker_name,
        default: default.into(),
        kind,
    };
    // These tune Apache Kafka's files and replicas, or ask for no limit. Weir only keeps them, for the tools that read them back.
    let without_effect = [
        ("compression.gzip.level", Number(-1, 9)),
        ("compression.lz4.level", Number(1, 17)),
        ("compression.zstd.level", Number(-131_072, 22)),
        ("file.delete.delay.ms", from(0)),
        ("flush.messages", from(1)),
        ("flush.ms", from(0)),
        ("follower.replication.throttled.replicas", Text),
        ("index.interval.bytes", from(0)),
        ("leader.replication.throttled.replicas", Text),
        ("local.retention.bytes", from(-2)),
        ("local.retention.ms", from(-2)),
        ("message.downconversion.enable", BOOLEAN),
        ("message.format.version", Text),
        ("message.timestamp.before.max.ms", from(i64::MAX)),
        ("message.timestamp.difference.max.ms", from(i64::MAX)),
        ("preallocate", BOOLEAN),
        ("remote.log.copy.disable", BOOLEAN),
        ("remote.log.delete.on.disable", BOOLEAN),
        ("remote.storage.enable", BOOLEAN),
        ("segment.index.bytes", from(4)),
        ("segment.jitter.ms", from(0)),
    ];
    options.into_iter().chain(without_effect.map(|(name, kind)| (name, "", "", kind))).map(option).collect()
}

pub(super) fn find<'a>(options: &'a [TopicOption], name: &str) -> Result<&'a TopicOption, Failure> {
    options.iter().find(|option| option.name == name).ok_or_else(|| {
        let message = format!("a topic has no setting `{name:.100}`; docs/topics.md lists those that it has");
        Failure::new(ErrorCode::InvalidConfig, message)
    })
}

impl TopicOption {
    /// Otherwise it is shown only where it has been set.
    pub fn has_default(&self) -> bool {
        !self.broker_name.is_empty()
    }

    /// `value` in its plain form.
    pub fn check(&self, value: &str) -> Result<String, Failure> {
        let value = value.trim();
        let (plain, wanted) = match self.kind {
            Kind::Number(least, most) => {
                let number = value.parse().ok().filter(|number| (least..=most).contains(number));
                let wanted = match (least, most) {
                    (i64::MAX, _) => format!("{least}, since Weir has no such limit"),
                    (_, i64::MAX) => format!("a whole number from {least} up"),
                    _ => format!("a whole number from {least} to {most}"),
                };
                (number.map(|number: i64| number.to_string()), wanted)
            }
            Kind::Ratio => {
                let ratio = value.parse().ok().filter(|ratio| (0.0..=1.0).contains(ratio));
                (ratio.map(|ratio: f32| ratio.to_string()), "from 0 to 1".into())
            }
            Kind::OneOf(values) => {
                (values.iter().find(|it| it.eq_ignore_ascii_case(value)).map(|&it| it.into()), values.join(" or "))
            }
            Kind::Text => {
                ((value.len() <= LONGEST_TEXT).then(|| value.into()), format!("at most {LONGEST_TEXT} bytes"))
            }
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
            Kind::OneOf(_) | Kind::Text => 2,
            Kind::Number(..) => 5,
            Kind::Ratio => 6,
            Kind::Policies => 7,
        }
    }
}
