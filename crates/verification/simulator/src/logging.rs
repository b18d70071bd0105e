//! Prints what simulated processes log, with the virtual time and the name of the process.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use tracing::subscriber::DefaultGuard;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::world::World;

thread_local! {
    // A subscriber must be fit for threads, so it cannot own the world.
    static WORLD: RefCell<Weak<World>> = const { RefCell::new(Weak::new()) };
}

/// Logs this thread's events until the guard is dropped, if `WEIR_LOG` asks for that.
pub(crate) fn start(world: &Rc<World>) -> Option<DefaultGuard> {
    WORLD.set(Rc::downgrade(world));
    let filter = EnvFilter::try_from_env("WEIR_LOG").ok()?;
    let format = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).with_timer(WhenAndWhere);
    Some(tracing::subscriber::set_default(format.with_test_writer().finish()))
}

/// The virtual time and the running process, if this thread is in a simulation.
pub(crate) fn when_and_where() -> Option<String> {
    let world = WORLD.with_borrow(Weak::upgrade)?;
    let process = world.executor.current().map(|life| life.process.title.clone());
    Some(format!("{:11.6} {:16}", world.now().as_secs_f64(), process.unwrap_or_default()))
}

struct WhenAndWhere;

impl FormatTime for WhenAndWhere {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        writer.write_str(&when_and_where().unwrap_or_default())
    }
}
