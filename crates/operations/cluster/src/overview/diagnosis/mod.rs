//! One sentence on how a cluster is: whether its output is on time, and the one likeliest cause if anything is wrong.

mod added_jobs;
mod causes;
mod evidence;
#[cfg(test)]
mod tests;
mod workers;

use std::time::Duration;

use serde::Serialize;

use super::Overview;

/// What an [`Overview`] comes to.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Diagnosis {
    /// How bad it is.
    pub level: Level,
    /// What is so, and why.
    pub sentence: String,
    /// What to do about it.
    pub advice: Option<String>,
    /// The worker or the machine that the sentence blames.
    pub suspect: Option<String>,
}

/// How bad things are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    /// Nothing is wrong, and all that could show otherwise is known.
    #[default]
    Well,
    /// Output is not late, but something needs a look.
    Warning,
    /// Output is later than promised, or has stopped.
    Critical,
}

/// Something that is wrong.
struct Finding {
    /// Goes after "because" or "but".
    clause: String,
    advice: &'static str,
    suspect: Option<String>,
}

type Check = fn(&Overview) -> Option<Finding>;

/// What stops or slows the output. A cause comes before anything that it could bring about.
const HINDRANCES: &[Check] = &[
    causes::failed_disk,
    causes::full_disk,
    causes::unsound_program,
    causes::no_coordinator,
    workers::in_one_long_step,
    causes::failing_job,
    causes::slow_machine,
    causes::repeated_failures,
    workers::stalling,
    workers::slow_to_upload,
    workers::slow_at_work,
];
/// What is harmless for as long as the output is on time.
const EXPLANATIONS: &[Check] = &[
    causes::silent_sources,
    workers::overloaded,
    causes::recent_recovery,
    causes::withheld_input,
    workers::beyond_budget,
    workers::all_slow_to_answer,
    workers::all_busy,
    causes::slow_checkpoint,
];
/// What the cluster rides out.
const WEAKNESSES: &[Check] = &[
    causes::ailing_machines,
    causes::missing_copies,
    causes::filling_disk,
    causes::running_out_of_room,
    causes::falling_behind,
    causes::other_problem,
    workers::beyond_budget,
];

impl Diagnosis {
    /// Looks at nothing but `overview`.
    pub(super) fn of(overview: &Overview) -> Diagnosis {
        if let Some(finding) = causes::unknown(overview) {
            return finding.after(Level::Critical, "It is not known whether the cluster serves, because");
        }
        if let Some(finding) = causes::no_quorum(overview) {
            return finding.after(Level::Critical, "Nothing can be written or read, because");
        }
        if let Some(finding) = causes::unavailable_files(overview) {
            return finding.after(Level::Critical, "Some data cannot be read, because");
        }
        if let Some(finding) = causes::closed(overview) {
            return finding.after(Level::Critical, "Nothing can be written, because");
        }
        if let Some(finding) = causes::no_room_for_input(overview) {
            return finding.after(Level::Critical, "Producers are refused, because");
        }
        if let Some(finding) = causes::awaited_import(overview) {
            return finding.after(Level::Warning, "The job has not started, because");
        }
        let first = |lists: &[&[Check]]| lists.concat().iter().find_map(|check| check(overview));
        // Lag falls at every commit, and the sentence must not flicker with it.
        let lag = overview.lag.max(overview.job.as_ref().map(|job| job.lag.peak));
        let promise = show(overview.promise);
        if let Some(lag) = lag.filter(|lag| *lag > overview.promise) {
            // Rounded up, or it might look no longer than the promise.
            let lag = Duration::from_secs(lag.as_secs_f64().ceil() as u64);
            let finding = first(&[HINDRANCES, EXPLANATIONS, WEAKNESSES]).unwrap_or_else(|| causes::backlog(overview));
            return (finding.and_ill_machines(overview).and_outlook(overview))
                .after(Level::Critical, &format!("Output is late ({}, promised {promise}) because", show(lag)));
        }
        if let Some(finding) = causes::failed_views(overview) {
            return finding.and_ill_machines(overview).after(Level::Critical, "Some output has stopped, because");
        }
        if overview.is_lag_in_doubt {
            let opening = "It is not known whether output is on time, because the clocks were set back, and";
            let (clause, advice) = ("nothing has committed since".into(), "The next commit tells. Check the clocks.");
            let finding = first(&[HINDRANCES, WEAKNESSES]).unwrap_or(Finding { clause, advice, suspect: None });
            return finding.and_ill_machines(overview).after(Level::Warning, opening);
        }
        let (opening, all_well) = match lag {
            Some(lag) => {
                ("Output is on time, but", format!("output is {} behind at most, of {promise} promised", show(lag)))
            }
            None => ("The cluster is up, but", "every machine is up, and no job runs".to_owned()),
        };
        match first(&[HINDRANCES, WEAKNESSES, evidence::REQUIRED]) {
            Some(finding) => finding.and_ill_machines(overview).after(Level::Warning, opening),
            None => match added_jobs::in_trouble(overview) {
                Some(finding) => finding.after(Level::Warning, "The cluster and its first job are well, but"),
                None => Diagnosis { sentence: format!("All is well: {all_well}."), ..Diagnosis::default() },
            },
        }
    }
}

impl Finding {
    fn new(clause: String, advice: &'static str) -> Option<Finding> {
        Some(Finding { clause, advice, suspect: None })
    }

    fn blaming(suspect: &str, clause: String, advice: &'static str) -> Option<Finding> {
        Some(Finding { clause, advice, suspect: Some(suspect.to_owned()) })
    }

    /// The likeliest cause may be the wake of an earlier fault, and must not hide a machine that is ill now.
    fn and_ill_machines(mut self, overview: &Overview) -> Finding {
        let words =
            Vec::from_iter(self.clause.split(|letter: char| !letter.is_alphanumeric() && !"-_".contains(letter)));
        let ill = causes::names(overview, |it| (!it.is_up || !it.problems.is_empty()) && !words.contains(&&*it.name));
        if !ill.is_empty() {
            self.clause = format!("{}. Look at {} too", self.clause.trim_end_matches('.'), list(&ill));
        }
        self
    }

    /// Adds how much time is left, unless that is what was found.
    fn and_outlook(mut self, Overview { outlook, .. }: &Overview) -> Finding {
        let clauses = [outlook.of_falling_behind(), outlook.of_catching_up(), outlook.of_disks()];
        let news = Vec::from_iter(clauses.into_iter().flatten().filter(|clause| !self.clause.contains(clause)));
        if !news.is_empty() {
            self.clause = format!("{}. At this rate {}", self.clause.trim_end_matches('.'), news.join(", and "));
        }
        self
    }

    fn after(self, level: Level, opening: &str) -> Diagnosis {
        let sentence = format!("{opening} {}.", self.clause.trim_end_matches('.'));
        Diagnosis { level, sentence, advice: Some(self.advice.to_owned()), suspect: self.suspect }
    }
}

pub(crate) fn show(time: Duration) -> String {
    match time.as_secs_f64() {
        ..0.001 => "under 1 ms".to_owned(),
        ..1.0 => format!("{} ms", time.as_millis()),
        seconds @ ..9.95 if time.subsec_nanos() > 0 => format!("{seconds:.1} s"),
        seconds @ ..300.0 => format!("{seconds:.0} s"),
        seconds @ ..18_000.0 => format!("{:.0} min", seconds / 60.0),
        seconds @ ..360_000.0 => format!("{:.0} h", seconds / 3600.0),
        seconds => format!("{:.0} days", seconds / 86_400.0),
    }
}

/// Like "m1, m2, m3 and 5 more".
fn list(names: &[&str]) -> String {
    match names {
        [] => String::new(),
        [only] => (*only).to_owned(),
        [most @ .., last] if most.len() < 4 => format!("{} and {last}", most.join(", ")),
        _ => format!("{} and {} more", names[..3].join(", "), names.len() - 3),
    }
}

/// The one with the highest `measure`, that measure, and the median of all the others'.
fn outlier<T>(all: impl IntoIterator<Item = T>, measure: impl Fn(&T) -> f64) -> Option<(T, f64, f64)> {
    let mut all: Vec<_> = all.into_iter().map(|one| (measure(&one), one)).collect();
    all.sort_by(|one, other| one.0.total_cmp(&other.0));
    let (highest, one) = all.pop()?;
    Some((one, highest, all.get(all.len() / 2)?.0))
}

fn show_seconds(seconds: f64) -> String {
    show(Duration::from_secs_f64(seconds))
}
