//! Tumbling and sliding windows. A key holds one value for each *pane*: a stretch that no window's edge cuts.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::rc::Rc;

use super::Window;
use super::schedule::Rule;
use crate::Data;

/// Firing several of a key's windows in one visit saves look-ups. A visit cannot be interrupted, so it is only a few.
const WINDOWS_IN_A_VISIT: usize = 8;

pub(super) struct Sliding<A, Merge> {
    size: i64,
    slide: i64,
    pub merge: Rc<Merge>,
    merges: PhantomData<A>,
}

#[derive(Data)]
pub(super) struct Held<A> {
    /// The end of the last window that has fired.
    fired: Option<i64>,
    /// By their starts, in order.
    panes: VecDeque<(i64, A)>,
}

impl<A> Default for Held<A> {
    fn default() -> Held<A> {
        Held { fired: None, panes: VecDeque::new() }
    }
}

impl<A: Clone, Merge: Fn(&mut A, A)> Sliding<A, Merge> {
    pub fn new(size: i64, slide: i64, merge: Rc<Merge>) -> Sliding<A, Merge> {
        Sliding { size, slide, merge, merges: PhantomData }
    }

    /// The greatest common divisor of the size and the slide.
    pub fn pane(&self) -> i64 {
        let (mut longer, mut shorter) = (self.size, self.slide);
        while shorter > 0 {
            (longer, shorter) = (shorter, longer % shorter);
        }
        longer
    }

    pub fn shape(&self) -> String {
        format!("windows of {} ms every {} ms", self.size, self.slide)
    }

    /// The end of the first window that has `pane` in it and has not fired.
    fn next_end(&self, pane: i64, fired: Option<i64>) -> i64 {
        let after = fired.map_or(pane, |fired| fired.max(pane));
        after + self.slide - (after - self.size).rem_euclid(self.slide)
    }

    /// Merges the panes before `end`, and gives up those that no later window has.
    fn close(&self, panes: &mut VecDeque<(i64, A)>, end: i64) -> A {
        let mut sum = None;
        let mut add = |value| match &mut sum {
            Some(sum) => (self.merge)(sum, value),
            None => sum = Some(value),
        };
        while panes.front().is_some_and(|(pane, _)| *pane < end - self.size + self.slide) {
            add(panes.pop_front().expect("it was just looked at").1);
        }
        panes.iter().take_while(|(pane, _)| *pane < end).for_each(|(_, value)| add(value.clone()));
        sum.expect("only a window with a pane is closed")
    }
}

impl<A: Data + Clone, Merge: Fn(&mut A, A) + 'static> Rule for Sliding<A, Merge> {
    type Input = (i64, A);
    type Held = Held<A>;
    type Output = (Window, A);

    #[inline]
    fn add(&self, held: &mut Held<A>, (pane, value): (i64, A), _: impl FnMut(i64, Self::Output)) -> i64 {
        let place = held.panes.partition_point(|(start, _)| *start < pane);
        match held.panes.get_mut(place) {
            Some((start, sum)) if *start == pane => {
                (self.merge)(sum, value);
                i64::MAX
            }
            _ => {
                if held.panes.capacity() == 0 {
                    // Most keys never have a second pane.
                    held.panes.reserve_exact(1);
                }
                held.panes.insert(place, (pane, value));
                self.next_end(pane, held.fired)
            }
        }
    }

    fn fire(&self, held: &mut Held<A>, watermark: i64, mut emit: impl FnMut(i64, Self::Output)) -> Option<i64> {
        let next_end = |held: &Held<A>| Some(self.next_end(held.panes.front()?.0, held.fired));
        for _ in 0..WINDOWS_IN_A_VISIT {
            let end = next_end(held)?;
            if end > watermark {
                return Some(end);
            }
            let sum = self.close(&mut held.panes, end);
            held.fired = Some(end);
            emit(end - 1, (Window { start: end - self.size, end }, sum));
        }
        next_end(held)
    }
}
