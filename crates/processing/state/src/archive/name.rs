//! The names of a map's entries, as bytes that sort as the names do.

/// What the entries of an ordered map are sorted by: an integer, a `bool`, a string, bytes, or a tuple of up to four of those.
///
/// Saved state depends on how these are written, so no other type can be one.
pub trait Name: Ord + Data + sealed::Sortable + 'static {}

impl<T: Ord + Data + sealed::Sortable + 'static> Name for T {}

pub(super) mod sealed {
    pub trait Sortable: Sized {
        /// Appends bytes that sort as `self` does. Only if they are the last may they be the beginning of another value's.
        fn write_sortable(&self, is_last: bool, out: &mut Vec<u8>);

        fn take_sortable(bytes: &mut &[u8], is_last: bool) -> Option<Self>;
    }
}

use crate::Data;
use sealed::Sortable;

macro_rules! integers {
    ($($integer:ty),*) => {$(
        impl Sortable for $integer {
            #[inline]
            fn write_sortable(&self, _: bool, out: &mut Vec<u8>) {
                out.extend_from_slice(&(self ^ <$integer>::MIN).to_be_bytes());
            }

            #[inline]
            fn take_sortable(bytes: &mut &[u8], _: bool) -> Option<Self> {
                Some(<$integer>::from_be_bytes(*bytes.split_off(..size_of::<Self>())?.first_chunk()?) ^ <$integer>::MIN)
            }
        }
    )*};
}

integers!(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);

impl Sortable for bool {
    fn write_sortable(&self, _: bool, out: &mut Vec<u8>) {
        out.push((*self).into());
    }

    fn take_sortable(bytes: &mut &[u8], _: bool) -> Option<bool> {
        Some(*bytes.split_off_first()? != 0)
    }
}

/// Unless they are the last, bytes end in two zeros, and a zero among them is followed by this.
const ESCAPED: u8 = 0xff;

fn write_bytes(bytes: &[u8], is_last: bool, out: &mut Vec<u8>) {
    if is_last {
        return out.extend_from_slice(bytes);
    }
    for piece in bytes.split_inclusive(|&byte| byte == 0) {
        out.extend_from_slice(piece);
        out.extend(piece.ends_with(&[0]).then_some(ESCAPED));
    }
    out.extend([0, 0]);
}

impl Sortable for Vec<u8> {
    fn write_sortable(&self, is_last: bool, out: &mut Vec<u8>) {
        write_bytes(self, is_last, out);
    }

    fn take_sortable(bytes: &mut &[u8], is_last: bool) -> Option<Vec<u8>> {
        if is_last {
            return Some(std::mem::take(bytes).to_vec());
        }
        let mut taken = Vec::new();
        loop {
            let byte = *bytes.split_off_first()?;
            if byte == 0 && *bytes.split_off_first()? != ESCAPED {
                return Some(taken);
            }
            taken.push(byte);
        }
    }
}

impl Sortable for String {
    fn write_sortable(&self, is_last: bool, out: &mut Vec<u8>) {
        write_bytes(self.as_bytes(), is_last, out);
    }

    fn take_sortable(bytes: &mut &[u8], is_last: bool) -> Option<String> {
        String::from_utf8(Vec::take_sortable(bytes, is_last)?).ok()
    }
}

macro_rules! tuples {
    ($(($($part:ident $place:tt),*; $last:tt))*) => {$(
        impl<$($part: Sortable,)* Last: Sortable> Sortable for ($($part,)* Last) {
            #[inline]
            fn write_sortable(&self, is_last: bool, out: &mut Vec<u8>) {
                $(self.$place.write_sortable(false, out);)*
                self.$last.write_sortable(is_last, out);
            }

            #[inline]
            fn take_sortable(bytes: &mut &[u8], is_last: bool) -> Option<Self> {
                Some(($($part::take_sortable(bytes, false)?,)* Last::take_sortable(bytes, is_last)?))
            }
        }
    )*};
}

tuples!((A 0; 1) (A 0, B 1; 2) (A 0, B 1, C 2; 3));

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_sort_as_their_bytes_do_and_come_back() {
        let strings =
            [&[][..], &[0], &[0, 0], &[0, 1], &[0, 255], &[1], &[1, 0], &[255], &[255, 255]].map(<[u8]>::to_vec);
        let mut last = None;
        for first in &strings {
            for number in [i64::MIN, -1, 0, 255, 256, i64::MAX] {
                for name in strings.iter().map(|third| (first.clone(), number, third.clone())) {
                    let mut bytes = Vec::new();
                    name.write_sortable(true, &mut bytes);
                    assert_eq!(Sortable::take_sortable(&mut &bytes[..], true).as_ref(), Some(&name));
                    assert!(last.replace(bytes.clone()) < Some(bytes), "{name:?}");
                }
            }
        }
    }
}
