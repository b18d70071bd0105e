//! The views of a job in SQL that have no answer, in words.

use weir_engine::report::{Stoppage, StoppedView};

pub(super) fn stopped_views(views: &[StoppedView]) -> impl Iterator<Item = String> {
    views.iter().filter_map(|StoppedView { name, cause }| match cause {
        Stoppage::Unknown => None,
        Stoppage::CatchingUp => {
            Some(format!("The view {name} is catching up from the log, and has no answer until then."))
        }
        Stoppage::Failed(error) => Some(format!("The view {name} fails: {}.", printable(error))),
        Stoppage::Staged => Some(format!("The upgrade's view {name} is catching up from the log. The old views serve until then.")),
        Stoppage::StagedAndFailed(error) => Some(format!(
            "The upgrade's view {name} fails: {}. The old views serve until that is corrected, or `weir upgrade --cancel`.",
            printable(error)
        )),
    })
}

/// An error quotes a row, which may have any characters.
pub(crate) fn printable(error: &str) -> String {
    error.replace(char::is_control, " ")
}
