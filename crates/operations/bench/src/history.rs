//! Imports the made-up history of `docs/billing.md`.

use anyhow::Result;
use weir::import::{Import, Options};
use weir_billing::history::{PastInterval, import_meters};
use weir_cluster::Config;
use weir_oracle::History;

/// Starts the billing job of a cluster that awaits an import from the made-up `history` of `meters`.
pub fn import_history(config: &Config, history: History, meters: &[i64], options: Options) -> Result<()> {
    let of_meter =
        |meter| history.intervals(meter).map(|(start, seen, milli_wh)| PastInterval { start, seen, milli_wh });
    let fill = async |import: &Import| import_meters(import, meters, of_meter).await;
    weir::import::run(&config.import_launch(options.part), options, weir_billing::billing, fill)
}
