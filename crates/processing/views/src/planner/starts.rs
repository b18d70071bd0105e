//! The options that say which of a topic's records a source has, and how to write a source down again.

use std::collections::BTreeMap;

use datafusion::arrow::temporal_conversions::timestamp_ms_to_datetime;
use weir_dialect::{Result, SqlState, TimestampTz, Type, quote_identifier};

use crate::plan::{Source, SourceColumn, Start, Watermark};

/// The values of the option `timestamps`, in microseconds.
pub(super) const TIME_UNITS: [(&str, i64); 3] = [("seconds", 1_000_000), ("milliseconds", 1000), ("microseconds", 1)];

pub(super) fn start_of(options: &BTreeMap<String, String>) -> Result<Option<Start>> {
    let start = match (options.get("start_at"), options.get("start_offsets")) {
        (None, None) => return Ok(None),
        (Some(_), Some(_)) => Err("a source has one start. Leave out \"start_at\" or \"start_offsets\""),
        (Some(time), None) => time_of(time)
            .map(Start::At)
            .ok_or("\"start_at\" is no time after 1970 with a zone. Write it like '2027-01-10T00:00:00Z'"),
        (None, Some(list)) => offsets_of(list)
            .map(Start::Offsets)
            .ok_or("cannot read \"start_offsets\". Give each partition once, with its offset, like '0:1500, 1:1200'"),
    };
    start.map(Some).map_err(|message| SqlState::NOT_SUPPORTED.error(message))
}

fn time_of(text: &str) -> Option<i64> {
    let micros = u64::try_from(TimestampTz::parse_with_zone(text).ok()?.0).ok()?;
    i64::try_from(micros.div_ceil(1000)).ok().filter(|&ms| timestamp_ms_to_datetime(ms).is_some())
}

fn offsets_of(list: &str) -> Option<BTreeMap<u32, i64>> {
    let mut offsets = BTreeMap::new();
    for pair in list.split(',') {
        let (partition, offset) = pair.split_once(':')?;
        let (partition, offset) = (partition.trim().parse().ok()?, offset.trim().parse().ok()?);
        (offset >= 0 && offsets.insert(partition, offset).is_none()).then_some(())?;
    }
    Some(offsets)
}

pub(super) fn allows(options: &BTreeMap<String, String>, option: &str) -> Result<bool> {
    match options.get(option).map(String::as_str) {
        None => Ok(false),
        Some("allow") => Ok(true),
        Some(_) => Err(SqlState::NOT_SUPPORTED.error(format!("\"{option}\" can only be 'allow'"))),
    }
}

impl Start {
    /// The name of its option, and the value.
    pub(crate) fn option(&self) -> (&'static str, String) {
        match self {
            Start::At(ms) => ("start_at", format!("{:?}Z", timestamp_ms_to_datetime(*ms).unwrap_or_default())),
            Start::Offsets(offsets) => {
                let pairs = offsets.iter().map(|(partition, offset)| format!("{partition}:{offset}"));
                ("start_offsets", Vec::from_iter(pairs).join(", "))
            }
        }
    }
}

impl Source {
    /// The statement that declares it as `name`.
    pub fn statement(&self, name: &str) -> String {
        let names = |columns: &[usize]| {
            Vec::from_iter(columns.iter().map(|&column| quote_identifier(&self.columns[column].name))).join(", ")
        };
        let key = (!self.key.is_empty()).then(|| format!("PRIMARY KEY ({})", names(&self.key)));
        let watermark = self.watermark.map(|Watermark { column, delay, .. }| {
            let (name, seconds, micros) = (names(&[column]), delay / 1_000_000, delay % 1_000_000);
            let fraction = if micros > 0 { format!(".{micros:06}") } else { String::new() };
            format!("WATERMARK FOR {name} AS {name} - INTERVAL '{seconds}{fraction} seconds'")
        });
        let columns = self.columns.iter().map(SourceColumn::declaration).chain(key).chain(watermark);
        let columns = Vec::from_iter(columns).join(", ");
        let mut options = vec![("topic", self.topic.clone())];
        if let Some(dedup) = &self.dedup {
            let horizon = format!("{} seconds", dedup.horizon.as_secs_f64());
            options.extend([("dedup_by", names(&dedup.columns)), ("dedup_for", horizon)]);
        }
        let idle_after = self.watermark.and_then(|it| it.idle_after);
        options.extend(idle_after.map(|it| ("idle_after", format!("{} seconds", it.as_secs_f64()))));
        let unit = TIME_UNITS.iter().find(|(_, micros)| Some(*micros) == self.time_unit);
        options.extend(unit.map(|(name, _)| ("timestamps", name.to_string())));
        options.extend(self.start.iter().map(Start::option));
        options.extend(self.allows_compaction.then(|| ("compacted", "allow".into())));
        let options = options.iter().map(|(name, value)| format!("{name} = '{}'", value.replace('\'', "''")));
        format!("CREATE SOURCE {} ({columns}) WITH ({});", quote_identifier(name), Vec::from_iter(options).join(", "))
    }
}

impl SourceColumn {
    fn declaration(&self) -> String {
        let kind = match (self.digits, self.length) {
            (Some((precision, scale)), _) => format!("numeric({precision}, {scale})"),
            (_, Some(length)) => format!("varchar({length})"),
            _ => Type::of(&self.kind.0).map_or("text", Type::short_name).to_owned(),
        };
        let places = self.places.map(|it| format!("({it})")).unwrap_or_default();
        let metadata = self.metadata.map(|it| format!(" METADATA FROM '{}'", it.name())).unwrap_or_default();
        format!(
            "{} {kind}{places}{metadata}{}",
            quote_identifier(&self.name),
            if self.not_null { " NOT NULL" } else { "" }
        )
    }
}
