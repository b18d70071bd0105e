//! Lets a function that gets a record's bytes, and calls [`object`](super::object) on them, read the record's tokens.
//!
//! While a printed value is lent out, the thread knows its address. A slice with that very address and length has the
//! same bytes, since they are borrowed for all that time. Any other slice is parsed.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use serde::de::DeserializeOwned;

use super::Objects;
use crate::{Malformed, Parts, Printer};

thread_local! {
    /// The value that is lent, and the index of its record.
    static LENT: Cell<Option<(*const [u8], usize)>> = const { Cell::new(None) };
    /// The block that has that record. It is apart, since a thread's variable that has a destructor is slower to reach.
    static LENDER: RefCell<Option<Objects>> = const { RefCell::new(None) };
}

/// Ends the loan, even in a panic.
struct Loan;

impl Drop for Loan {
    fn drop(&mut self) {
        LENT.set(None);
        LENDER.take();
    }
}

impl Objects {
    /// Prints each record of `indexes`, and gives it to `read` with its index.
    #[inline]
    pub fn lend(
        &self,
        indexes: Range<usize>,
        printer: &mut Printer,
        mut read: impl FnMut(usize, Parts<'_>),
    ) -> Result<(), Malformed> {
        let _loan = Loan;
        LENDER.set(Some(self.clone()));
        for index in indexes {
            LENT.set(None);
            let parts = printer.print(self.block().row(index))?;
            LENT.set(parts.value.map(|value| (std::ptr::from_ref(value), index)));
            read(index, parts);
        }
        Ok(())
    }
}

/// The object of the record whose value is lent, if that is `value` and its tokens are enough.
#[inline(always)]
pub(super) fn object<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    let (_, index) = LENT.get().filter(|&(lent, _)| std::ptr::eq(lent, value))?;
    LENDER.with_borrow(Clone::clone)?.accept(index)
}
