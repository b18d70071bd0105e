//! Values that are lent out while their pages stay in the store. No page can come into a table that is borrowed.

use std::cell::{OnceCell, Ref, RefCell};
use std::task::Poll;

use futures::FutureExt;
use weir_state::Key;

use super::Values;
use crate::Data;

/// Room for as many copies as are in use at once. Each link has twice the room of the one before.
pub(crate) struct Copies<V> {
    places: Box<[RefCell<Option<V>>]>,
    more: OnceCell<Box<Copies<V>>>,
}

impl<V: Data> Copies<V> {
    pub fn with_room(count: usize) -> Copies<V> {
        Copies { places: (0..count).map(|_| RefCell::new(None)).collect(), more: OnceCell::new() }
    }

    /// Waits for a copy of the value of `key`, whose page is not in memory.
    #[cold]
    pub fn read<K: Key>(&self, values: &Values<K, V>, key: &K) -> Option<Ref<'_, V>> {
        let mut reading = values.table.borrow().read_copy(key);
        let value = values.context.wait_for(|| (&mut reading).now_or_never().map_or(Poll::Pending, Poll::Ready));
        let place = self.free_place();
        place.replace(value);
        Ref::filter_map(place.borrow(), Option::as_ref).ok()
    }

    fn free_place(&self) -> &RefCell<Option<V>> {
        let more = || self.more.get_or_init(|| Box::new(Copies::with_room(2 * self.places.len())));
        self.places.iter().find(|place| place.try_borrow_mut().is_ok()).unwrap_or_else(|| more().free_place())
    }
}
