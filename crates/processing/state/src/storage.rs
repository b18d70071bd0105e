//! Where state is durable.

use std::any::Any;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use weir_catalog::Tokenizer;
use weir_catalog::extents::Span;
use weir_runtime::Host;
use weir_store::{Appender, AppenderOptions, Haste, Store, Written};

/// An extent is freed only whole, so smaller ones keep less that is dead.
pub(crate) const RUNS: AppenderOptions = AppenderOptions { roll_bytes: 64 << 20, roll_age: Duration::from_secs(600) };

/// All that state needs of the world around it. Clones are cheap.
#[derive(Clone)]
pub struct Storage {
    pub(crate) host: Host,
    pub(crate) files: Rc<dyn Files>,
    pub(crate) tokenizer: Tokenizer,
}

impl Storage {
    /// State in `files`, which in a cluster is its [`Depot`](crate::Depot), with keys placed by `tokenizer`.
    pub fn new(host: Host, files: impl Files + 'static, tokenizer: Tokenizer) -> Storage {
        Storage { host, files: Rc::new(files), tokenizer }
    }
}

/// Durable, immutable bytes. Tests and benchmarks stand in for the store through this.
#[async_trait(?Send)]
pub trait Files {
    /// The bytes of each span, in order.
    async fn read_many(&self, spans: &[Span]) -> Result<Vec<Bytes>, StateError>;

    /// A writer whose extents hold nobody else's bytes.
    fn writer(&self, haste: Haste) -> Box<dyn FileWriter>;
}

/// Appends to extents.
#[async_trait(?Send)]
pub trait FileWriter {
    /// Makes `parts` durable as one span from the start of a block, however long that takes.
    async fn write(&self, parts: &[Bytes]) -> (Span, Holds);

    /// How many parts of a run are worth one write, which costs a sync and a command.
    fn parts_per_write(&self) -> usize {
        8
    }
}

#[async_trait(?Send)]
impl Files for Store {
    async fn read_many(&self, spans: &[Span]) -> Result<Vec<Bytes>, StateError> {
        Store::read_many(self, spans).await.map_err(|error| StateError::Unreadable(error.to_string()))
    }

    fn writer(&self, haste: Haste) -> Box<dyn FileWriter> {
        let appender = self.appender(RUNS);
        Box::new(if haste == Haste::Background { appender.yielding() } else { appender })
    }
}

#[async_trait(?Send)]
impl FileWriter for Appender {
    async fn write(&self, parts: &[Bytes]) -> (Span, Holds) {
        let Written { span, hold } = self.write_parts(parts).await;
        (span, Holds::of(hold))
    }
}

/// Keeps bytes alive that no checkpoint references yet, until the last clone is dropped.
#[derive(Clone, Default)]
pub struct Holds(Vec<Rc<dyn Any>>);

impl Holds {
    /// Holds whatever `guard` does.
    pub fn of(guard: impl Any) -> Holds {
        Holds(vec![Rc::new(guard)])
    }

    /// Also holds what `other` does.
    pub fn add(&mut self, other: &Holds) {
        self.0.extend(other.0.iter().cloned());
    }
}

/// Why state cannot be restored, or kept.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StateError {
    /// The store no longer has the bytes, or every copy is damaged.
    #[error("saved state cannot be read: {0}")]
    Unreadable(String),
    /// The bytes are in a bucket, and the job has none.
    #[error(
        "saved state lies in a bucket, and cannot move back to the stores. Nothing was changed. \
         Keep the setting `s3`"
    )]
    NoBucket,
    /// The keys of this type do not have the tokens that they were saved under.
    #[error(
        "`Key::token` has changed for saved keys of {0}. Nothing was changed. Run the build of the job that saved them"
    )]
    KeysMoved(&'static str),
    /// A type's own code makes something else of what was saved.
    #[error(
        "saved values of {0} are not read as they were before, so that type has changed inside. Nothing was changed. \
         Run the build of the job that saved them"
    )]
    TypeChanged(&'static str),
    /// One value takes more memory than a worker has for all.
    #[error(
        "the value of the key {key} takes about {} MiB, and a worker has {} MiB for all of its state. Nothing is lost. \
         Raise `worker_memory_mib`, or keep less under one key",
        bytes.div_ceil(1 << 20),
        limit >> 20
    )]
    TooLarge {
        /// The key, as `Debug` writes it.
        key: String,
        /// What the value takes.
        bytes: usize,
        /// What it may.
        limit: usize,
    },
    /// The bytes are intact, but were written for other types.
    #[error(
        "saved state does not decode as {type_name} ({cause}). Nothing was changed. Run the build of the job that saved it"
    )]
    WrongType {
        /// The type that this build expects.
        type_name: &'static str,
        /// What the decoder said.
        cause: crate::EncodingError,
    },
}
