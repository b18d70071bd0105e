use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSchema {
    pub name: String,
    pub columns: Vec<ColumnSchema>,
    pub key_columns: usize,
    pub deletes: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSchema {
    pub name: String,
    pub kind: ColumnType,
    pub nullable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnType {
    BigInt,
    Numeric { scale: u8 },
    Double,
    Text,
    Bytes,
    Boolean,
    Timestamp,
}

impl TableSchema {
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), columns: Vec::new(), key_columns: 0, deletes: false }
    }

    #[must_use]
    pub fn column(mut self, name: impl Into<String>, kind: ColumnType) -> Self {
        self.columns.push(ColumnSchema { name: name.into(), kind, nullable: false });
        self
    }

    pub fn is_keyed(&self) -> bool {
        self.key_columns > 0
    }

    pub fn validate(&self) -> Result<(), String> {
        check_name(&self.name)?;
        if self.name.ends_with("_changes") || [EPOCHS, EPOCH_OFFSETS].contains(&self.name.as_str()) {
            return Err("the ledger uses that name itself; choose another".into());
        }
        if self.columns.is_empty() || self.key_columns > self.columns.len() {
            return Err("it needs at least one column, and all of its key".into());
        }
        if self.deletes && !self.is_keyed() {
            return Err("only a table with a key can have deletes".into());
        }
        (0..self.columns.len()).try_for_each(|position| self.validate_column(position))
    }

    fn validate_column(&self, position: usize) -> Result<(), String> {
        let ColumnSchema { name, kind, nullable } = &self.columns[position];
        check_name(name)?;
        let problem = if name == "epoch" || (self.deletes && name == "deleted") {
            "has a name that the ledger uses itself; choose another"
        } else if self.columns[..position].iter().any(|earlier| earlier.name == *name) {
            "appears twice"
        } else if matches!(kind, ColumnType::Numeric { scale } if *scale > 38) {
            "has a scale above 38"
        } else if position < self.key_columns && (*nullable || *kind == ColumnType::Double) {
            "is in the key, so it can be neither nullable nor a float"
        } else {
            return Ok(());
        };
        Err(format!("column `{name}` {problem}"))
    }

    pub fn built_in() -> [Self; 2] {
        let offsets = Self::new(EPOCH_OFFSETS)
            .column("topic", ColumnType::Text)
            .column("log_partition", ColumnType::BigInt)
            .column("next_offset", ColumnType::BigInt);
        [Self::new(EPOCHS).column("committed_at", ColumnType::Timestamp), offsets]
    }
}

pub const EPOCHS: &str = "epochs";
pub const EPOCH_OFFSETS: &str = "epoch_offsets";

const LONGEST_NAME: usize = 55;

fn check_name(name: &str) -> Result<(), String> {
    let plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if plain && name.len() <= LONGEST_NAME && name.starts_with(|first: char| first.is_ascii_lowercase()) {
        return Ok(());
    }
    Err(format!("`{name}` must be 1 to {LONGEST_NAME} small letters, digits and underscores, starting with a letter"))
}
