//! The figures of one scrape. What is unknown is left out, and never shown as 0.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, Default)]
pub(super) struct Sheet(Vec<Metric>);

#[derive(Clone, Debug)]
pub(super) struct Metric {
    name: &'static str,
    help: &'static str,
    samples: Vec<(Vec<(&'static str, String)>, f64)>,
}

impl Sheet {
    /// Adds a counter if `name` ends in `_total`, and otherwise a gauge.
    pub fn metric(&mut self, name: &'static str, help: &'static str) -> &mut Metric {
        self.0.push_mut(Metric { name, help, samples: Vec::new() })
    }

    pub fn append(&mut self, Sheet(metrics): Sheet) {
        self.0.extend(metrics);
    }

    pub fn into_text(self) -> String {
        let (mut registry, mut page) = (Registry::default(), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).expect("a string takes any text");
        page
    }
}

impl Metric {
    /// Gives it its only value, if that is known.
    pub fn set(&mut self, value: impl Into<Option<f64>>) {
        self.samples.extend(value.into().map(|value| (Vec::new(), value)));
    }

    /// Gives it a value for each name that `label` may have.
    pub fn by<Name: AsRef<str>>(&mut self, label: &'static str, values: impl IntoIterator<Item = (Name, f64)>) {
        values.into_iter().for_each(|(name, value)| self.add(&[(label, name.as_ref())], value));
    }

    /// Labels may come from the job's input, and the library does not escape them.
    pub fn add(&mut self, labels: &[(&'static str, &str)], value: f64) {
        let escape = |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        self.samples.push((labels.iter().map(|&(label, text)| (label, escape(text))).collect(), value));
    }
}

impl Collector for Sheet {
    /// Counters are written like gauges. Otherwise their samples get a suffix that `promtool` does not expect.
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for Metric { name, help, samples } in self.0.iter().filter(|metric| !metric.samples.is_empty()) {
            let kind = if name.ends_with("_total") { MetricType::Counter } else { MetricType::Gauge };
            let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
            for (labels, value) in samples {
                match labels.is_empty() {
                    true => metric.encode_gauge(value)?,
                    false => metric.encode_family(labels)?.encode_gauge(value)?,
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_cannot_forge_a_sample_and_the_unknown_is_left_out() {
        let mut sheet = Sheet::default();
        sheet.metric("unknown", "Nothing.").set(None);
        sheet.metric("seen_total", "Help.").by("label", [("a\\\"} 1\nweir_quorum 1", 2.0)]);
        let sample = r#"seen_total{label="a\\\"} 1\nweir_quorum 1"} 2.0"#;
        assert_eq!(sheet.into_text(), format!("# HELP seen_total Help.\n# TYPE seen_total counter\n{sample}\n# EOF\n"));
    }
}
