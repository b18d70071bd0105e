//! Telling a slow worker from its victims.
//!
//! One slow worker fills the queues of all others, and makes all of their barriers late, so neither says who it is.
//! But its victims are idle and answer at once. It is the one that works, or is frozen, while they wait. Each check
//! wants a worker to stand far out from the median, so what ails all of them accuses none.

use weir_engine::report::{BusyWorker, HotKey, Load, WorkerReport};

use super::{Finding, Overview, list, outlier, show, show_seconds};

/// A worker at full load still answers within a few helpings of 20 ms.
const SLOW_ANSWER_SECONDS: f64 = 0.15;
const UNEVEN_ANSWER_SECONDS: f64 = 0.03;
const SLOW_UPLOAD_SECONDS: f64 = 1.0;
/// How many times the others' figure is no accident.
const FAR_OUT: f64 = 4.0;
/// How many times as much as the others' a worker's records may cost, where the input is skewed.
const DEAREST_RECORDS: f64 = 10.0;
const MOSTLY_BUSY: f64 = 0.6;
const HOT_SHARE: f32 = 0.2;

const CHECK_MACHINE: &str = "Look at its machine's processor, memory and link. If that does not mend it, drain the \
                             machine: the job goes on from its last checkpoint without it.";

pub(super) fn in_one_long_step(overview: &Overview) -> Option<Finding> {
    let longest = overview.job.as_ref()?.busy.first();
    let BusyWorker { name, operator, duration } = longest.filter(|worker| worker.duration >= overview.promise / 2)?;
    let step =
        operator.as_ref().map_or("one step of its own".to_owned(), |operator| format!("one call of `{operator}`"));
    let advice = "The job waits for it, and nothing is lost. If it will never return, mend the job, run `weir upgrade`, \
                  and kill that worker's process.";
    Finding::blaming(name, format!("{name} has been in {step} for {}", show(*duration)), advice)
}

pub(super) fn stalling(overview: &Overview) -> Option<Finding> {
    let (worker, its, usual) = outlier(workers(overview), |worker| worker.load.answer_time.as_secs_f64())?;
    // Unlike distance, a lack of processor time makes some answers late and others not.
    let is_starved = its - worker.load.quickest_answer.as_secs_f64() >= UNEVEN_ANSWER_SECONDS
        && its >= FAR_OUT * FAR_OUT * usual
        && !(f64::from(worker.load.busy) >= MOSTLY_BUSY / 2.0 && has_more_to_do(overview, worker));
    (is_starved || its >= SLOW_ANSWER_SECONDS && its >= FAR_OUT * usual).then_some(())?;
    let (name, its, usual) = (&worker.name, show_seconds(its), show_seconds(usual));
    Finding::blaming(name, format!("{name} is slow: it takes {its} to answer, and the others {usual}"), CHECK_MACHINE)
}

pub(super) fn slow_to_upload(overview: &Overview) -> Option<Finding> {
    let (worker, its, usual) = outlier(workers(overview), |worker| worker.load.upload.as_secs_f64())?;
    let matters = SLOW_UPLOAD_SECONDS.max(overview.promise.as_secs_f64() / 4.0);
    (its >= matters && its >= FAR_OUT * usual).then_some(())?;
    let (name, its, usual) = (&worker.name, show_seconds(its), show_seconds(usual));
    let clause = format!("{name} is slow: it takes {its} to save its part of a checkpoint, and the others {usual}");
    Finding::blaming(name, clause, CHECK_MACHINE)
}

/// It is busy without having more to do than the others.
pub(super) fn slow_at_work(overview: &Overview) -> Option<Finding> {
    let (worker, its, usual) = busiest(overview)?;
    (its >= FAR_OUT * usual && !has_more_to_do(overview, worker)).then_some(())?;
    let clause = format!("{} is slow: {}, which its input does not explain", worker.name, compare_busy(its, usual));
    Finding::blaming(&worker.name, clause, CHECK_MACHINE)
}

pub(super) fn overloaded(overview: &Overview) -> Option<Finding> {
    let (worker, its, usual) = busiest(overview).filter(|(_, its, usual)| *its >= 1.5 * usual)?;
    let Some(HotKey { key, operator, share, .. }) = hot_key(overview, worker) else {
        let advice = "Look at its machine's processor. If that is sound, it has more than its share of the input: \
                      spread that over more partitions.";
        return Finding::blaming(
            &worker.name,
            format!("{} cannot keep up: {}", worker.name, compare_busy(its, usual)),
            advice,
        );
    };
    let clause =
        format!("{} cannot keep up: the key {key} is {:.0}% of what its `{operator}` gets", worker.name, share * 100.0);
    let advice = "More workers will not help with one key. Stop whatever floods it, or merge its records before the \
                  exchange with `combine_by`.";
    Finding::blaming(&worker.name, clause, advice)
}

pub(super) fn all_slow_to_answer(overview: &Overview) -> Option<Finding> {
    let (_, _, usual) = outlier(workers(overview), |worker| worker.load.answer_time.as_secs_f64())?;
    (usual >= SLOW_ANSWER_SECONDS).then_some(())?;
    let clause = format!("most workers take {} to answer the coordinator", show_seconds(usual));
    Finding::new(clause, "Look at the network, and at the load and the link of the coordinator's machine.")
}

pub(super) fn all_busy(overview: &Overview) -> Option<Finding> {
    let all = workers(overview);
    let mean = all.iter().map(|worker| f64::from(worker.load.busy)).sum::<f64>() / all.len() as f64;
    (mean >= MOSTLY_BUSY).then_some(())?;
    let clause = format!("there is more input than the workers can keep up with: they are {:.0}% busy", mean * 100.0);
    Finding::new(clause, "If the lag does not fall by itself, add workers.")
}

pub(super) fn beyond_budget(overview: &Overview) -> Option<Finding> {
    let spilling = workers(overview).iter().filter(|worker| worker.archives.spilled_bytes > 0);
    let names = Vec::from_iter(spilling.clone().map(|worker| &*worker.name));
    (!names.is_empty()).then_some(())?;
    let spilled: u64 = spilling.clone().map(|worker| worker.archives.spilled_bytes).sum();
    let reread: u64 = spilling.map(|worker| worker.archives.reread_bytes).sum();
    let clause = format!(
        "the job's state has outgrown `worker_memory_mib` on {}: {} MiB are not in memory, and the last epoch read {} MiB \
         back from the stores",
        list(&names),
        spilled.div_ceil(1 << 20),
        reread.div_ceil(1 << 20)
    );
    let advice = "Results stay exact, but the job takes more processor time and traffic. If that matters, add memory or \
                  workers, or find the producer that makes up keys: the workers' logs name the operators.";
    Finding::new(clause, advice)
}

fn workers(overview: &Overview) -> &[WorkerReport] {
    overview.job.as_ref().map_or(&[], |job| &job.workers)
}

fn busiest(overview: &Overview) -> Option<(&WorkerReport, f64, f64)> {
    outlier(workers(overview), |worker| f64::from(worker.load.busy)).filter(|(_, its, _)| *its >= MOSTLY_BUSY)
}

/// Whether it has so many more records than the others that it may well be as much busier as it is.
fn has_more_to_do(overview: &Overview, worker: &WorkerReport) -> bool {
    let usual = |measure: fn(&Load) -> f64| outlier(workers(overview), |it| measure(&it.load)).map_or(0.0, |it| it.2);
    let (usual_rate, usual_busy) = (usual(|load| load.records_per_second), usual(|load| load.busy.into()));
    let (rate, busy) = (worker.load.records_per_second, f64::from(worker.load.busy));
    let is_skewed = rate > 1.5 * usual_rate || hot_key(overview, worker).is_some();
    is_skewed && busy * usual_rate <= DEAREST_RECORDS * usual_busy * rate
}

/// One that is much of all its work, and not only of a quiet exchange.
fn hot_key<'a>(overview: &'a Overview, worker: &WorkerReport) -> Option<&'a HotKey> {
    let least_rate = worker.load.records_per_second * f64::from(HOT_SHARE) / 4.0;
    let mut own = overview.job.as_ref()?.hot_keys.iter().filter(|key| key.worker == worker.name);
    own.find(|key| key.share >= HOT_SHARE && key.records_per_second >= least_rate)
}

fn compare_busy(its: f64, usual: f64) -> String {
    format!("it is busy {:.0}% of the time and the others {:.0}%", its * 100.0, usual * 100.0)
}
