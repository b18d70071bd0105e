//! A report as a table, and its addresses as JSON.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serializer;
use weir_runtime::Address;

use weir_catalog::log::Duplicates;

use super::Status;
use crate::{Process, overview::show_duration};

impl fmt::Display for Status {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{}", self.health.sentence)?;
        self.health.advice.iter().try_for_each(|advice| writeln!(out, "{advice}"))?;
        self.jobs
            .iter()
            .try_for_each(|job| writeln!(out, "Job {}, at epoch {}: {}", job.name, job.epoch, job.sentence))?;
        if !self.processes.is_empty() {
            writeln!(out, "\n{:<10} {:<12} {:>8}  {:<7} FOLDER", "MACHINE", "ROLE", "PID", "")?;
        }
        for Process { machine, role, pid, dir, leader, paused, .. } in &self.processes {
            let note = [(*paused, "paused"), (*leader, "leader")].into_iter().find(|note| note.0).unwrap_or_default().1;
            writeln!(out, "{machine:<10} {role:<12} {pid:>8}  {note:<7} {}", dir.display())?;
        }
        let known = |number: Option<u64>| number.map_or("unknown".to_owned(), |number| number.to_string());
        writeln!(out, "\nkafka           {}", joined(&self.kafka))?;
        writeln!(out, "ledger          {}", joined(&self.ledger))?;
        writeln!(out, "console         {}", self.console)?;
        writeln!(out, "epoch           {}", known(self.epoch))?;
        if let Some(watermark_ms) = self.job.as_ref().and_then(|job| job.watermark_ms) {
            writeln!(out, "watermark       {}", show_time(watermark_ms))?;
        }
        self.backup_ms.iter().try_for_each(|time| writeln!(out, "backed up to    {}", show_time(*time)))?;
        if self.awaits_take_over {
            writeln!(out, "bucket          keeps the former incarnation's objects until `weir take-over`")?;
        }
        self.refusals.iter().try_for_each(|it| writeln!(out, "refused         {}", super::input::describe(it)))?;
        for (topic, Duplicates { refused, let_through }) in &self.duplicates {
            writeln!(out, "duplicates      batches for `{topic}`: {refused} refused, {let_through} let through")?;
        }
        if let Some(bytes) = self.outlook.input_room_bytes {
            let lasts = self.outlook.input_room_seconds.filter(|&seconds| seconds > 0).map(Duration::from_secs);
            let lasts = lasts.map(|time| format!(", for about {}", show_duration(time))).unwrap_or_default();
            writeln!(out, "room for input  {:.1} GB{lasts}", bytes as f64 / 1e9)?;
        }
        writeln!(out, "missing copies  {}", known(self.missing_copies))?;
        writeln!(out, "catching up     {}", self.catching_up)?;
        self.survives.iter().try_for_each(|survival| writeln!(out, "survives        {survival}"))?;
        match self.unstarted_machines() {
            [] if self.is_whole() => write!(out, "\nThe cluster is whole.")?,
            [] => write!(out, "\nThe cluster is not whole.")?,
            names => write!(out, "\nThe cluster is not whole: {} never started.", names.join(", "))?,
        }
        for job in &self.exposed_jobs {
            write!(out, "\nOne more loss could take the last coordinator or worker of the job `{job}`.")?;
        }
        self.problems.iter().try_for_each(|problem| write!(out, "\n{problem}"))
    }
}

/// A job's times may be any number, and only some have a date.
fn show_time(time_ms: i64) -> String {
    const YEAR_10000_MS: i64 = 253_402_300_800_000;
    if !(0..YEAR_10000_MS).contains(&time_ms) {
        return format!("{time_ms} ms");
    }
    format!("{time_ms} ms, {}", humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms as u64)))
}

fn joined(addresses: &[Address]) -> String {
    addresses.iter().map(Address::to_string).collect::<Vec<_>>().join(",")
}

pub(super) fn as_one_string<S: Serializer>(addresses: &[Address], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&joined(addresses))
}

pub(super) fn as_strings<S: Serializer>(addresses: &[Address], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(addresses.iter().map(Address::to_string))
}

#[cfg(test)]
mod tests {
    use weir_engine::report::JobReport;

    use super::*;

    fn watermark_line(watermark_ms: Option<i64>) -> Option<String> {
        let status = Status { job: Some(JobReport { watermark_ms, ..JobReport::default() }), ..Status::default() };
        status.to_string().lines().find_map(|line| Some(line.strip_prefix("watermark")?.trim().to_owned()))
    }

    #[test]
    fn the_watermark_is_shown_if_the_job_has_one() {
        assert_eq!(watermark_line(None), None);
        assert_eq!(watermark_line(Some(86_401_500)).unwrap(), "86401500 ms, 1970-01-02T00:00:01.500Z");
        assert_eq!(watermark_line(Some(-5)).unwrap(), "-5 ms");
        assert_eq!(watermark_line(Some(1 << 60)).unwrap(), "1152921504606846976 ms");
    }
}
