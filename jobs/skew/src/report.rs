//! One line of a table for each run. Times are in seconds.

use weir_engine::report::CheckpointReport;

use crate::check::Checked;
use crate::options::{Case, Options};
use crate::run::Run;

pub const HEADING: &str = "\
| case | design | checkpoints | median | p99 | worst while settling | records/s | mean lag | worst lag \
| left in the log | workers' MB | workers' cores | snapshot MB | wrong rows |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |";

pub fn row(options: &Options, run: &Run) -> String {
    let visible_at = |checkpoint: &CheckpointReport| (checkpoint.committed_at_ms - run.began_ms) as f64 / 1e3;
    let checkpoints = &run.job.checkpoints;
    let all: Vec<_> = checkpoints.iter().map(|it| (it, &run.epochs[it.epoch.0 as usize - 1])).collect();
    let (settling, settled) =
        all.split_at(all.partition_point(|(it, _)| visible_at(it) < options.settle.as_secs_f64()));
    if options.verbose {
        all.iter().for_each(|(checkpoint, _)| eprintln!("{:?} with {:?}: {checkpoint:.2?}", run.case, run.design));
    }

    let mut times: Vec<f64> = settled.iter().map(|(checkpoint, _)| checkpoint.total.as_secs_f64()).collect();
    times.sort_by(f64::total_cmp);
    let quantile = |share: f64| times.get(((times.len() as f64 * share).ceil() as usize).saturating_sub(1));
    let (median, p99) = (*quantile(0.5).unwrap_or(&f64::NAN), *quantile(0.99).unwrap_or(&f64::NAN));
    let unfinished = run.job.straggler.as_ref().map(|straggler| straggler.waited.as_secs_f64());
    let unfinished = unfinished.filter(|waited| times.is_empty() || *waited > p99);
    let p99 = unfinished.map_or(format!("{p99:.2}"), |waited| format!("over {waited:.1}"));
    let while_settling = settling.iter().map(|(it, _)| it.total.as_secs_f64()).fold(0.0, f64::max);

    let sum =
        |figure: &dyn Fn(f64, &Checked) -> f64| settled.iter().map(|(it, epoch)| figure(visible_at(it), epoch)).sum();
    let records: f64 = sum(&|_, epoch| epoch.added.records as f64);
    let mean_lag = sum(&|at, epoch| at * epoch.added.records as f64 - epoch.added.sent_ms as f64 / 1e3) / records;
    let lags = settled.iter().filter_map(|(it, epoch)| Some(visible_at(it) - epoch.added.oldest_ms? as f64 / 1e3));
    let end_of = |part: &[(&CheckpointReport, &Checked)]| part.last().map_or(0.0, |(it, _)| visible_at(it).max(0.0));
    let throughput = records / (end_of(settled) - end_of(settling));
    let throughput = match run.case == Case::Even && run.ceiling < options.rate as f64 {
        true => format!("{throughput:.0} ({:.1}% of the ceiling)", 100.0 * throughput / run.ceiling),
        false => format!("{throughput:.0}"),
    };
    let sent = (end_of(&all) * options.rate as f64) as u64;
    let left = sent.saturating_sub(all.last().map_or(0, |(_, epoch)| epoch.covered));

    let memory = run.workers.map(|usage| (usage.memory_bytes >> 20).to_string()).join(", ");
    let cores = run.workers[2].since(run.workers[0]).cpu_seconds / (options.duration - options.settle).as_secs_f64();
    let snapshot = all.iter().map(|(it, _)| it.state_bytes).max().unwrap_or(0) as f64 / 1e6;
    let wrong_rows: usize = run.epochs.iter().map(|epoch| epoch.wrong_rows).sum();
    format!(
        "| {:?} | {:?} | {} | {median:.2} | {p99} | {while_settling:.1} | {throughput} | {mean_lag:.1} | {:.1} \
         | {left} | {memory} | {cores:.2} | {snapshot:.1} | {wrong_rows} |",
        run.case,
        run.design,
        settled.len(),
        lags.fold(0.0, f64::max),
    )
}
