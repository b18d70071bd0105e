//! Finding fields with `serde(skip)`. Serde says nothing of them, but the memory of their type may.

use std::alloc::Layout;

use super::ENUM;
use super::tracer::{Node, short_name};

/// What the compiler tells of a type.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Memory {
    layout: Layout,
    /// Whether some bits are no value of it, as with a `bool` or an enum. Padding never counts.
    has_niche: bool,
}

impl Memory {
    pub fn of<T>() -> Memory {
        Memory { layout: Layout::new::<T>(), has_niche: size_of::<Option<T>>() == size_of::<T>() }
    }

    /// Whether it is that of a number so wide that no two are the same by chance.
    pub fn is_like_a_number(self) -> bool {
        self.layout.size() == self.layout.align() && self.layout.size() >= 4 && !self.has_niche
    }
}

impl Node {
    /// The names of the derived types that hold more than they read.
    pub fn skipping_structs(&self) -> Vec<&'static str> {
        let own = self.composed.filter(|_| self.has_unread_fields() == Some(true)).map(short_name);
        own.into_iter().chain(self.parts.iter().flat_map(|(_, part)| part.skipping_structs())).collect()
    }

    fn has_unread_fields(&self) -> Option<bool> {
        let Memory { layout: whole, has_niche } = self.composed_memory?;
        if self.kind.starts_with(ENUM) {
            // A tag takes no more than the alignment.
            let most = |variant: &Node| {
                let fields = variant.wanted_memory.map(|only| vec![only]).or_else(|| variant.fields())?;
                Some(whole.align() + sizes(&fields, whole)[1])
            };
            let sizes: Vec<_> = self.real_parts().map(most).collect::<Option<_>>()?;
            // Without any field that is read, it is a skipped variant that takes the room.
            return sizes.into_iter().max().map(|most| whole.size() > most && most > whole.align());
        }
        let fields = self.fields().filter(|_| self.kind.starts_with("struct"))?;
        Some(!sizes(&fields, whole).contains(&whole.size()) || has_niche && !fields.iter().any(|it| it.has_niche))
    }

    /// `None` unless all were reached.
    fn fields(&self) -> Option<Vec<Memory>> {
        self.real_parts().map(|part| part.wanted_memory).collect::<Option<_>>().filter(|_| !self.kind.is_empty())
    }

    fn real_parts(&self) -> impl Iterator<Item = &Node> {
        self.parts.iter().map(|(_, part)| part).filter(|part| part.wanted_memory.is_some() || !part.is_spare)
    }
}

/// What `fields` take within a `whole`, as Rust and as C would lay them out.
fn sizes(fields: &[Memory], whole: Layout) -> [usize; 2] {
    let add = |[as_rust, as_c]: [usize; 2], Memory { layout, .. }: &Memory| {
        [as_rust, as_c.next_multiple_of(layout.align().min(whole.align()))].map(|start| start + layout.size())
    };
    fields.iter().fold([0; 2], add).map(|size| size.next_multiple_of(whole.align()))
}
