//! Reads objects straight from a block of columns, without their text.

use std::{ops::Range, rc::Rc};

use crate::{Block, Malformed, Printer, Shape};
use serde::de::DeserializeOwned;

use super::layout::{Member, Node, members_of};
use super::tokens;

/// Templates of so many bytes in all are remembered.
const REMEMBERED_BYTES: usize = 16 << 10;

/// A block, and what each of its templates means.
#[derive(Clone)]
pub struct Objects(Rc<Inner>);

struct Inner {
    block: Block,
    layouts: Vec<Option<Rc<[Member]>>>,
}

impl Objects {
    /// The block that has them.
    #[inline]
    pub fn block(&self) -> &Block {
        &self.0.block
    }

    /// Gives `read` the index of each record of `indexes`, and what [`object`](super::object) makes of its value.
    #[inline]
    pub fn each<T: DeserializeOwned>(
        &self,
        indexes: Range<usize>,
        printer: &mut Printer,
        mut read: impl FnMut(usize, Option<T>),
    ) -> Result<(), Malformed> {
        for index in indexes {
            match self.accept(index) {
                Some(object) => read(index, Some(object)),
                None => read(index, self.parse(index, printer)?),
            }
        }
        Ok(())
    }

    /// The members of the objects of a shape, if that is known: each name, and its slot unless its value is nested.
    pub fn members(&self, shape_number: usize) -> Option<impl Iterator<Item = (&str, Option<usize>)>> {
        let slot = |value: &Node| if let Node::Slot(slot) = value { Some(*slot) } else { None };
        Some(self.0.layouts[shape_number].as_ref()?.iter().map(move |member| (&*member.name, slot(&member.value))))
    }

    /// The record's object, unless its text has to be judged.
    #[inline(always)]
    pub fn accept<T: DeserializeOwned>(&self, index: usize) -> Option<T> {
        let row = self.block().row(index);
        tokens::object(self.0.layouts[row.shape_number()].as_ref()?, row)
    }

    #[cold]
    fn parse<T: DeserializeOwned>(&self, index: usize, printer: &mut Printer) -> Result<Option<T>, Malformed> {
        Ok(printer.print(self.block().row(index))?.value.and_then(super::from_text))
    }
}

/// Remembers what recent templates mean, since most blocks of a topic have the same few.
#[derive(Default)]
pub struct Layouts {
    known: Vec<Known>,
    bytes: usize,
}

struct Known {
    literals: Vec<Box<[u8]>>,
    members: Option<Rc<[Member]>>,
}

impl Layouts {
    /// Makes the values of `block` readable as objects.
    pub fn objects_in(&mut self, block: Block) -> Objects {
        Objects(Rc::new(Inner { layouts: block.shapes().iter().map(|shape| self.of(shape)).collect(), block }))
    }

    fn of(&mut self, shape: &Shape) -> Option<Rc<[Member]>> {
        let is_same = |known: &&Known| known.literals.iter().map(|literal| &**literal).eq(shape.literals());
        if let Some(known) = self.known.iter().find(is_same) {
            return known.members.clone();
        } else if self.bytes > REMEMBERED_BYTES {
            *self = Layouts::default();
        }
        let members = members_of(shape).map(Rc::from);
        self.bytes += shape.literals().map(|literal| size_of::<Box<[u8]>>() + literal.len()).sum::<usize>();
        self.known.push(Known { literals: shape.literals().map(Box::from).collect(), members: members.clone() });
        members
    }
}
