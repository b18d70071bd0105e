//! The standard library's types that hold other [`Data`].
//!
//! `Cell`, `RefCell` and the locks are left out. Behind an `Rc` or an `Arc`, what was shared would come back as separate copies.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, LinkedList, VecDeque};
use std::fmt::{self, Formatter};
use std::hash::{BuildHasher, Hash};
use std::marker::PhantomData;
use std::num::{Saturating, Wrapping};
use std::ops::{Bound, Range};
use std::rc::Rc;
use std::sync::Arc;

use serde::de::{Error, MapAccess, SeqAccess, VariantAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::derived::{Fields, Variants, no_such_part, read_enum, read_field, read_newtype_variant, read_struct};
use super::{Data, Own, Read, Written};
use crate::Unfit;
use crate::schema::{Describer, Part, Schema};

/// Damaged bytes cannot make a reader reserve more than this.
const MOST_RESERVED_BYTES: usize = 1 << 20;

/// What was saved had none, so this is another program's idea of equality, and it would lose entries.
const MERGED: &str = "two keys of a map or a set are now equal";

/// Defines the four functions of [`Data`] by their bodies.
macro_rules! functions {
    ($types:ident => $describe:expr; $this:ident, $out:ident => $write:expr, $verify:expr; $input:ident => $read:expr) => {
        fn describe_data($types: &mut Describer) -> Schema {
            $describe
        }

        #[inline]
        fn write_data<S: Serializer>($this: &Self, $out: S) -> Result<S::Ok, S::Error> {
            $write
        }

        #[inline]
        fn read_data<'de, D: Deserializer<'de>>($input: D) -> Result<Self, D::Error> {
            $read
        }

        #[inline]
        fn verify_data($this: &Self) -> Result<(), Unfit> {
            $verify
        }
    };
}

fn part<T: Data>(name: impl ToString, types: &mut Describer) -> Part {
    Part::new(&name.to_string(), T::describe_data(types))
}

macro_rules! wrappers {
    ($this:ident; $($type:ident: $wrap:expr, $inner:expr;)*) => {$(
        impl<T: Data> Data for $type<T> {
            functions! {
                types => T::describe_data(types);
                $this, out => T::write_data($inner, out), T::verify_data($inner);
                input => T::read_data(input).map($wrap)
            }
        }
    )*};
}

wrappers! { this;
    Box: Box::new, this;
    Rc: Rc::new, this;
    Arc: Arc::new, this;
    Reverse: Reverse, &this.0;
    Wrapping: Wrapping, &this.0;
    Saturating: Saturating, &this.0;
}

impl<T: Data> Data for Option<T> {
    functions! {
        types => Schema::new("option", [part::<T>("", types)]);
        this, out => this.as_ref().map(Written::of).serialize(out), this.iter().try_for_each(T::verify_data);
        input => Option::<Read<T>>::deserialize(input).map(|read| read.map(Read::value))
    }
}

impl<T: Data, E: Data> Data for Result<T, E> {
    functions! {
        types => types.named::<Self>("Result", |types| {
            Schema::new("enum Result", [part::<T>("Ok", types), part::<E>("Err", types)])
        });
        this, out => this.as_ref().map(Written::of).map_err(Written::of).serialize(out),
            this.as_ref().map_or_else(E::verify_data, T::verify_data);
        input => read_enum(input)
    }
}

impl<T: Data, E: Data> Variants for Result<T, E> {
    const NAMES: &'static [&'static str] = &["Ok", "Err"];

    #[inline]
    fn from_variant<'de, A: VariantAccess<'de>>(number: u32, access: A) -> Result<Self, A::Error> {
        match number {
            0 => read_newtype_variant::<T, Own, _>(access).map(Ok),
            1 => read_newtype_variant::<E, Own, _>(access).map(Err),
            _ => no_such_part(),
        }
    }
}

impl<T: Data> Data for Bound<T> {
    functions! {
        types => types.named::<Self>("Bound", |types| {
            let variants = [part::<()>("Unbounded", types), part::<T>("Included", types), part::<T>("Excluded", types)];
            Schema::new("enum Bound", variants)
        });
        this, out => this.as_ref().map(Written::of).serialize(out), match this {
            Bound::Included(end) | Bound::Excluded(end) => T::verify_data(end),
            Bound::Unbounded => Ok(()),
        };
        input => Bound::<Read<T>>::deserialize(input).map(|read| read.map(Read::value))
    }
}

impl<T: Data> Data for Range<T> {
    functions! {
        types => types.named::<Self>("Range", |types| {
            Schema::new("struct Range", [part::<T>("start", types), part::<T>("end", types)])
        });
        this, out => (Written::of(&this.start)..Written::of(&this.end)).serialize(out),
            T::verify_data(&this.start).and_then(|()| T::verify_data(&this.end));
        input => Range::<Read<T>>::deserialize(input).map(|read| read.start.value()..read.end.value())
    }
}

macro_rules! tuples {
    ($(($($place:tt $type:ident)*))*) => {$(
        impl<$($type: Data),*> Data for ($($type,)*) {
            functions! {
                types => Schema::new("tuple", [$(part::<$type>($place, types)),*]);
                this, out => {
                    let mut fields = out.serialize_tuple([$($place),*].len())?;
                    $(fields.serialize_element(&Written::of(&this.$place))?;)*
                    fields.end()
                }, {
                    $($type::verify_data(&this.$place)?;)*
                    Ok(())
                };
                input => read_struct(input, "")
            }
        }

        impl<$($type: Data),*> Fields<0> for ($($type,)*) {
            const NAMES: &'static [&'static str] = &[$(stringify!($place)),*];
            const HAS_NAMES: bool = false;

            #[inline]
            fn from_fields<'de, Access: SeqAccess<'de>>(mut fields: Access) -> Result<Self, Access::Error> {
                Ok(($(read_field::<$type, Own, _>(&mut fields)?,)*))
            }
        }
    )*};
}

/// Implements tuples of these types, and of each of their beginnings.
macro_rules! tuples_up_to {
    (($($before:tt)*)) => {};
    (($($before:tt)*) $place:tt $type:ident $($rest:tt)*) => {
        tuples!(($($before)* $place $type));
        tuples_up_to!(($($before)* $place $type) $($rest)*);
    };
}

tuples_up_to!(() 0 T0 1 T1 2 T2 3 T3 4 T4 5 T5 6 T6 7 T7 8 T8 9 T9 10 T10 11 T11 12 T12 13 T13 14 T14 15 T15);

impl<T: Data, const LENGTH: usize> Data for [T; LENGTH] {
    functions! {
        types => Schema::new("tuple", (0..LENGTH).map(|place| part::<T>(place, types)));
        this, out => {
            let mut items = out.serialize_tuple(LENGTH)?;
            this.iter().try_for_each(|item| items.serialize_element(&Written::of(item)))?;
            items.end()
        }, this.iter().try_for_each(T::verify_data);
        input => read_struct(input, "")
    }
}

impl<T: Data, const LENGTH: usize> Fields<0> for [T; LENGTH] {
    const NAMES: &'static [&'static str] = &[""; LENGTH];
    const HAS_NAMES: bool = false;

    #[inline]
    fn from_fields<'de, A: SeqAccess<'de>>(mut fields: A) -> Result<Self, A::Error> {
        let mut items = [const { None }; LENGTH];
        for item in &mut items {
            *item = Some(read_field::<T, Own, _>(&mut fields)?);
        }
        Ok(items.map(|item| item.expect("each was read")))
    }
}

/// They are all saved alike. Their kinds differ, since a set would lose a list's repeats, and a heap its order.
macro_rules! lists {
    ($($kind:literal: [$($generics:tt)*] $type:ty, $from_vector:expr;)*) => {$(
        impl<$($generics)*> Data for $type {
            functions! {
                types => Schema::new($kind, [part::<T>("element", types)]);
                this, out => T::write_data_list(this.iter(), out), this.iter().try_for_each(T::verify_data);
                input => input.deserialize_seq(Items::<T>(PhantomData)).and_then(|items| {
                    let (count, all): (usize, Self) = (items.len(), $from_vector(items));
                    if all.len() == count { Ok(all) } else { Err(Error::custom(MERGED)) }
                })
            }
        }
    )*};
}

lists! {
    "list": [T: Data] Vec<T>, std::convert::identity;
    "list": [T: Data] Box<[T]>, Self::from;
    "list": [T: Data] Rc<[T]>, Self::from;
    "list": [T: Data] Arc<[T]>, Self::from;
    "list": [T: Data] VecDeque<T>, Self::from;
    "list": [T: Data] LinkedList<T>, Self::from_iter;
    "set": [T: Data + Ord] BTreeSet<T>, Self::from_iter;
    "set": [T: Data + Eq + Hash, H: BuildHasher + Default + 'static] HashSet<T, H>, Self::from_iter;
    // Pushing them moves none, so equal ones leave in the order in which they would have.
    "heap": [T: Data + Ord] BinaryHeap<T>, |items: Vec<T>| items.into_iter().fold(Self::new(), pushed);
}

fn pushed<T: Ord>(mut heap: BinaryHeap<T>, item: T) -> BinaryHeap<T> {
    heap.push(item);
    heap
}

struct Items<T>(PhantomData<T>);

impl<'de, T: Data> Visitor<'de> for Items<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
        let mut all = Vec::with_capacity(room_for::<T>(items.size_hint()));
        while let Some(item) = items.next_element::<Read<T>>()? {
            all.push(item.value());
        }
        Ok(all)
    }
}

#[inline]
fn room_for<T>(count: Option<usize>) -> usize {
    count.unwrap_or(0).min(MOST_RESERVED_BYTES / size_of::<T>().max(1))
}

macro_rules! maps {
    ($([$($generics:tt)*] $type:ty, |$room:pat_param| $empty:expr;)*) => {$(
        impl<$($generics)*> Data for $type {
            functions! {
                types => Schema::new("map", [part::<K>("key", types), part::<V>("value", types)]);
                this, out => out.collect_map(this.iter().map(|(key, value)| (Written::of(key), Written::of(value)))),
                    this.iter().try_for_each(|(key, value)| K::verify_data(key).and_then(|()| V::verify_data(value)));
                input => input.deserialize_map(Entries::<Self>(PhantomData))
            }
        }

        impl<'de, $($generics)*> Visitor<'de> for Entries<$type> {
            type Value = $type;

            fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
                formatter.write_str("a map")
            }

            #[inline]
            fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<$type, A::Error> {
                let $room = room_for::<(K, V)>(entries.size_hint());
                let mut map = $empty;
                while let Some((key, value)) = entries.next_entry::<Read<K>, Read<V>>()? {
                    if map.insert(key.value(), value.value()).is_some() {
                        return Err(Error::custom(MERGED));
                    }
                }
                Ok(map)
            }
        }
    )*};
}

struct Entries<Map>(PhantomData<Map>);

maps! {
    [K: Data + Ord, V: Data] BTreeMap<K, V>, |_| BTreeMap::new();
    [K: Data + Eq + Hash, V: Data, H: BuildHasher + Default + 'static] HashMap<K, V, H>,
        |room| HashMap::with_capacity_and_hasher(room, H::default());
}
