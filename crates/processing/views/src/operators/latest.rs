//! Turns the records of a source with a primary key into changes. Each key has one entry: its row.
//!
//! A message is the key's new row, or nothing if that is deleted.

use weir_runtime::faults::planted;

use super::{Send, Step};
use crate::changes::Changes;
use crate::net::Distinct;
use crate::rows::Rows;

#[derive(Default)]
pub(super) struct Latest {
    keys: Distinct,
    messages: Rows,
    /// For each key, which of the messages is its last.
    last: Vec<usize>,
}

pub(super) fn send(key: &[usize], records: &Changes, send: &mut Send) {
    let keys = Rows::encode(&Vec::from_iter(key.iter().map(|&column| records.columns[column].clone())), records.len());
    for ((key, row), &weight) in keys.iter().zip(records.encode().iter()).zip(&records.weights) {
        send(key, if weight > 0 { row } else { &[] });
    }
}

impl Latest {
    pub fn receive(&mut self, key: &[u8], message: &[u8]) {
        match self.last.get_mut(self.keys.number(key)) {
            Some(_) if planted("views-first-record-of-a-key-wins") => {}
            Some(last) => *last = self.messages.len(),
            None => self.last.push(self.messages.len()),
        }
        self.messages.push(&[message]);
    }

    pub fn bytes(&self) -> usize {
        self.keys.bytes() + self.messages.bytes() + size_of_val(&self.last[..])
    }

    pub fn apply(self, step: &mut Step) {
        let mut keys = self.keys.rows.iter();
        for chunk in self.last.chunks(step.output.batch_rows) {
            let keys = Vec::from_iter(keys.by_ref().take(chunk.len()));
            for ((key, old), &last) in keys.iter().zip(step.get_each(keys.iter().copied())).zip(chunk) {
                let new = Some(self.messages.get(last)).filter(|row| !row.is_empty());
                if old.as_deref() != new {
                    step.entries.set(key, &[], new);
                    old.iter().for_each(|old| step.output.push(&[old], -1));
                    new.iter().for_each(|new| step.output.push(&[new], 1));
                }
            }
        }
    }
}

pub(super) fn restate(keys: &[Vec<u8>], step: &mut Step) {
    step.get_each(keys.iter().map(Vec::as_slice)).iter().flatten().for_each(|row| step.output.push(&[row], 1));
}
