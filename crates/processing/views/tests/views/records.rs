//! A `Runner` that takes records as they are sent, and shows its views as text.

use std::collections::BTreeMap;

use datafusion::arrow::array::AsArray;
use weir_views::{Changes, Plan, Role, Runner};

pub type Row = Vec<Option<String>>;

pub struct Job {
    pub runner: Runner,
    /// For each source.
    rows: BTreeMap<String, Vec<(Vec<u8>, i64)>>,
    views: BTreeMap<String, View>,
}

/// What a view's changes add up to.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct View(BTreeMap<Row, i64>);

impl View {
    pub fn change(&mut self, Changes { columns, weights }: &Changes) -> &mut Self {
        let texts = Vec::from_iter(columns.iter().map(|column| weir_dialect::to_text(column).unwrap()));
        let texts = Vec::from_iter(texts.iter().map(|column| Vec::from_iter(column.as_string::<i32>())));
        for (row, weight) in weights.iter().enumerate() {
            *self.0.entry(texts.iter().map(|column| column[row].map(str::to_owned)).collect()).or_default() += weight;
        }
        self.0.retain(|_, copies| *copies != 0);
        self
    }

    pub fn rows(&self) -> Vec<Row> {
        let copies =
            |(row, copies): (&Row, &i64)| vec![row.clone(); (*copies).try_into().expect("a row is deleted twice")];
        self.0.iter().flat_map(copies).collect()
    }

    /// Its rows, with a comma after each but the last.
    pub fn text(&self) -> String {
        let line = |row: Row| Vec::from_iter(row.into_iter().map(|it| it.unwrap_or("NULL".into()))).join(" ");
        Vec::from_iter(self.rows().into_iter().map(line)).join(", ")
    }
}

impl Job {
    pub fn new(plan: Plan) -> Self {
        Self { runner: Runner::new(plan), rows: BTreeMap::new(), views: BTreeMap::new() }
    }

    pub fn send(&mut self, source: &str, records: impl IntoIterator<Item = (String, Option<String>)>) {
        let node = self.runner.plan().nodes.iter().find(|node| node.owner == source).unwrap();
        let Role::Source(declared) = node.role() else { panic!("{source} is no source") };
        let (mut decoder, rows) = (declared.decoder(), self.rows.entry(source.into()).or_default());
        for (key, value) in records {
            let decoded = decoder.record(Some(key.as_bytes()), value.as_ref().map(String::as_bytes)).unwrap();
            rows.push((decoded.row.into(), decoded.weight));
        }
    }

    pub fn put(&mut self, source: &str, values: impl IntoIterator<Item = impl Into<String>>) {
        self.send(source, values.into_iter().map(|value| (String::new(), Some(value.into()))));
    }

    pub fn run_epoch(&mut self) -> &BTreeMap<String, View> {
        let records = std::mem::take(&mut self.rows).into_iter().map(|(source, rows)| {
            let types = &self.runner.plan().nodes.iter().find(|node| node.owner == source).unwrap().types;
            (source, Changes::from_rows(rows.iter().map(|(row, weight)| (&row[..], *weight)), types))
        });
        for (view, changes) in self.runner.run_epoch(&records.collect()) {
            self.views.entry(view).or_default().change(&changes);
        }
        &self.views
    }
}
