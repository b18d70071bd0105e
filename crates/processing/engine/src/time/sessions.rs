//! Session windows. A key holds its open sessions in order, and a record may join two of them into one.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::rc::Rc;

use super::Window;
use super::schedule::Rule;
use crate::Data;

pub(super) struct Sessions<A, Merge> {
    pub gap: i64,
    pub merge: Rc<Merge>,
    merges: PhantomData<A>,
}

/// Records with no gap between them: the times of the first and the last, and all their values merged.
#[derive(Data)]
pub(super) struct Session<A> {
    pub first: i64,
    pub last: i64,
    pub value: A,
}

impl<A> Session<A> {
    #[inline]
    pub fn absorb(&mut self, other: Session<A>, merge: impl Fn(&mut A, A)) {
        (self.first, self.last) = (self.first.min(other.first), self.last.max(other.last));
        merge(&mut self.value, other.value);
    }
}

impl<A, Merge> Sessions<A, Merge> {
    pub fn new(gap: i64, merge: Rc<Merge>) -> Sessions<A, Merge> {
        Sessions { gap, merge, merges: PhantomData }
    }

    pub fn shape(&self) -> String {
        format!("sessions with gaps of {} ms", self.gap)
    }
}

impl<A: Data, Merge: Fn(&mut A, A) + 'static> Rule for Sessions<A, Merge> {
    type Input = Session<A>;
    type Held = VecDeque<Session<A>>;
    type Output = (Window, A);

    #[inline]
    fn add(&self, open: &mut Self::Held, new: Session<A>, _: impl FnMut(i64, Self::Output)) -> i64 {
        let reach = new.last + self.gap;
        let place = open.partition_point(|session| session.last + self.gap <= new.first);
        match open.get_mut(place) {
            Some(session) if session.first < reach => session.absorb(new, &*self.merge),
            _ => open.insert(place, new),
        }
        while open.get(place + 1).is_some_and(|next| next.first < reach) {
            let next = open.remove(place + 1).expect("it was just looked at");
            open[place].absorb(next, &*self.merge);
        }
        // A session that grows keeps its early visit, which then sets a later one.
        open[place].last + self.gap
    }

    fn fire(&self, open: &mut Self::Held, watermark: i64, mut emit: impl FnMut(i64, Self::Output)) -> Option<i64> {
        if open.front()?.last + self.gap <= watermark {
            let Session { first, last, value } = open.pop_front()?;
            let window = Window { start: first, end: last + self.gap };
            emit(window.end - 1, (window, value));
        }
        Some(open.front()?.last + self.gap)
    }
}
