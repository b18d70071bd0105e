use std::time::Duration;

use weir_runtime::Moment;

use crate::protocol::StageTimes;

/// Far below any limit on a worker's silence, and far above what a full batch takes through quick operators.
const LONGEST_HELPING: Duration = Duration::from_millis(20);

/// How many records one stage is given at a time.
///
/// A helping cannot be interrupted. A large one would let a slow operator hold the thread until the worker is
/// taken for dead, and would put far more in front of a barrier than a slow receiver has given credit for.
#[derive(Clone, Debug)]
pub(super) struct Pace {
    records: usize,
    most_records: usize,
    /// The size and duration of a helping whose effect on the queues has not been seen yet.
    last: Option<(usize, Duration)>,
    /// For how much longer it gives way to later stages, if they have work.
    giving_way: Duration,
    /// The time spent on helpings since this was last set to zero.
    pub busy: Duration,
    times: StageTimes,
    held_back_since: Option<Moment>,
}

impl Pace {
    /// Starts at one record, since nothing is known of the operators' speed.
    pub fn new(most_records: usize) -> Pace {
        let (last, giving_way, busy, times, held_back_since) = Default::default();
        Pace { records: 1, most_records, last, giving_way, busy, times, held_back_since }
    }

    /// The size of the next helping, given whether the last has left room for another.
    pub fn next_helping(&mut self, has_room: bool) -> usize {
        if let Some((served, took)) = self.last.take() {
            let for_room = if has_room { self.records.max(2 * served) } else { self.records.min(served) / 2 };
            let for_time = served as f64 * LONGEST_HELPING.div_duration_f64(took);
            self.records = for_room.min(for_time as usize).clamp(1, self.most_records);
        }
        self.records
    }

    /// Whether it may be served, now that later stages have worked for `later_work`, if at all.
    ///
    /// They get as long as its last helping took. With one helping each in turn, a stage whose helpings are long
    /// would starve those after it, and a slow sender would be a slow receiver too.
    pub fn has_turn(&mut self, later_work: Option<Duration>) -> bool {
        self.giving_way = later_work.map_or(Duration::ZERO, |took| self.giving_way.saturating_sub(took));
        self.giving_way.is_zero()
    }

    /// Notes whether there is room for the stage's output. The clock is read only when that changes.
    pub fn note_room(&mut self, has_room: bool, now: impl FnOnce() -> Moment) {
        match (has_room, self.held_back_since) {
            (true, Some(_)) => (self.times, self.held_back_since) = (self.times(now()), None),
            (false, None) => self.held_back_since = Some(now()),
            _ => {}
        }
    }

    pub fn times(&self, now: Moment) -> StageTimes {
        StageTimes { held_back: self.times.held_back + (now - self.held_back_since.unwrap_or(now)), ..self.times }
    }

    pub fn served(&mut self, records: usize, took: Duration) {
        self.giving_way = took;
        self.busy += took;
        self.times.busy += took;
        if records > 0 {
            self.last = Some((records, took));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle(pace: &mut Pace, each: Duration, room: usize) -> usize {
        let mut helping = pace.next_helping(true);
        for _ in 0..20 {
            pace.served(helping, each * helping as u32);
            helping = pace.next_helping(helping < room);
        }
        helping
    }

    #[test]
    fn a_stage_gives_way_for_as_long_as_it_took_but_only_to_work() {
        let (mut pace, millisecond) = (Pace::new(512), Duration::from_millis(1));
        pace.served(1, 3 * millisecond);
        assert_eq!([(); 3].map(|()| pace.has_turn(Some(millisecond))), [false, false, true]);
        pace.served(1, 3 * millisecond);
        assert!(pace.has_turn(None));
    }

    #[test]
    fn helpings_follow_the_speed_of_the_operators_and_the_room_behind_them() {
        let mut pace = Pace::new(512);
        assert_eq!(pace.next_helping(true), 1);
        assert_eq!(settle(&mut pace, Duration::ZERO, usize::MAX), 512);
        assert_eq!(settle(&mut pace, Duration::from_millis(2), usize::MAX), 10);
        assert_eq!(settle(&mut pace, Duration::from_secs(1), usize::MAX), 1);
        assert_eq!(settle(&mut pace, Duration::from_micros(1), usize::MAX), 512);
        assert!(settle(&mut pace, Duration::from_micros(1), 30) <= 32);
    }
}
