//! Where the messages of Weir's programs go, and in what form.
//!
//! [`main`](crate::main) sets this up. `WEIR_LOG` chooses the messages, as in `debug` or `info,weir_store=debug`.
//! With `WEIR_LOG_FORMAT=json` each is one line of JSON, which also says what machine and process it is from.
//! The processes of a cluster never wait long for standard error, which may lead to a disk that is stuck.

mod queue;

use std::fmt;
use std::io::{IsTerminal, Write, stderr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use tracing::{Event, Level, Metadata, Subscriber};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::{self, Writer};
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields, MakeWriter};
use tracing_subscriber::registry::LookupSpan;

use self::queue::Queue;

/// The variable in which a machine tells a process its name, like `worker-3`.
pub const NODE_VARIABLE: &str = "WEIR_NODE";
/// With `json`, a collector can read each message without a pattern. No gain or cost was measured. It is off because
/// people read text more easily. Turn it on where logs are collected. No journal entry weighs it;
/// `journal/monitoring.md` is the nearest.
const FORMAT_VARIABLE: &str = "WEIR_LOG_FORMAT";

static IS_JSON: AtomicBool = AtomicBool::new(false);
static QUEUE: OnceLock<Arc<Queue>> = OnceLock::new();

/// Sends this process's messages to standard error. One that is no part of a `machine` tells only of errors.
///
/// # Panics
///
/// If it is called twice.
pub fn start(machine: Option<&str>) {
    let level = if machine.is_some() { "info" } else { "error" };
    let filter = EnvFilter::try_from_env("WEIR_LOG").unwrap_or_else(|_| level.into());
    if let Some(queue) = machine.and_then(|_| Queue::start(stderr()).ok()) {
        _ = QUEUE.set(queue);
        let tell_of_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            flush();
            tell_of_panic(panic);
        }));
    }
    // A full disk must not stop a process merely because it cannot complain.
    let messages = tracing_subscriber::fmt().with_env_filter(filter).with_writer(Messages).log_internal_errors(false);
    match (machine, std::env::var(FORMAT_VARIABLE).as_deref()) {
        (Some(machine), Ok("json")) => {
            messages.with_ansi(false).event_format(JsonLines::of(machine)).init();
            IS_JSON.store(true, Ordering::Relaxed);
            std::panic::set_hook(Box::new(|panic| tracing::error!("{panic}")));
        }
        (_, format) => {
            messages.with_ansi(stderr().is_terminal()).init();
            if format.is_ok_and(|format| !["", "text", "json"].contains(&format)) {
                tracing::error!("{FORMAT_VARIABLE} must be `text` or `json`, and is taken for `text`");
            }
        }
    }
}

/// Says why this process is about to end.
pub fn tell_of_failure(error: &anyhow::Error) {
    flush();
    match IS_JSON.load(Ordering::Relaxed) {
        true => tracing::error!("{error:#}"),
        // `eprintln!` would panic if the log lies on the full disk that is the cause.
        false => _ = writeln!(stderr(), "error: {error:#}"),
    }
}

/// Waits until all messages so far are written, unless standard error is stuck. Call it before the process ends.
pub fn flush() {
    QUEUE.get().inspect(|queue| queue.flush());
}

struct Messages;

/// Takes one whole message in each write.
struct Message {
    /// An error may be the last words of its process.
    is_error: bool,
}

impl MakeWriter<'_> for Messages {
    type Writer = Message;

    fn make_writer(&self) -> Message {
        Message { is_error: false }
    }

    fn make_writer_for(&self, metadata: &Metadata<'_>) -> Message {
        Message { is_error: *metadata.level() == Level::ERROR }
    }
}

impl Write for Message {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        match QUEUE.get() {
            Some(queue) => queue.push(line),
            None => stderr().write_all(line)?,
        }
        if self.is_error {
            flush();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// The library's JSON, with the fields that are the same for the whole process put first.
struct JsonLines {
    /// An object without its closing brace.
    opening: String,
    rest: format::Format<format::Json>,
}

impl JsonLines {
    fn of(machine: &str) -> JsonLines {
        let process = std::env::var(NODE_VARIABLE).unwrap_or_else(|_| "machine".into());
        let role = process.split('-').next();
        let mut opening = serde_json::json!({ "machine": machine, "role": role, "process": process }).to_string();
        opening.pop();
        let rest = format::format().json().flatten_event(true).with_current_span(false).with_span_list(false);
        JsonLines { opening, rest }
    }
}

impl<S, N> FormatEvent<S, N> for JsonLines
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(&self, context: &FmtContext<'_, S, N>, mut out: Writer<'_>, event: &Event<'_>) -> fmt::Result {
        let mut line = String::new();
        self.rest.format_event(context, Writer::new(&mut line), event)?;
        write!(out, "{},{}", self.opening, line.strip_prefix('{').ok_or(fmt::Error)?)
    }
}
