//! Values that are nested so deeply that the stack matters.
//!
//! Serde calls itself for each level, and reading a level may take a hundred times the stack that writing it does. So a
//! writer refuses to go beyond a limit, and a reader goes on in a new stack: whatever was written can be read, in any build.

use corosensei::stack::DefaultStack;

/// Half of what a main thread or an operator has. A value that is written in this can also be dropped.
const WRITING_BYTES: usize = 4 << 20;
/// What a reader takes of its caller's stack.
const READING_BYTES: usize = 512 << 10;
/// A reader takes half of each new stack. The rest is for a type's own code.
const NEW_STACK_BYTES: usize = 16 << 20;

/// The address down to which the stack may grow.
#[derive(Clone, Copy, Default)]
pub struct StackLimit(usize);

impl StackLimit {
    /// For a writer that begins here. It fails once this is reached.
    #[inline(always)]
    pub fn for_writing() -> StackLimit {
        StackLimit(here().saturating_sub(WRITING_BYTES))
    }

    /// For a reader that begins here. It goes on [in a new stack](StackLimit::in_new_stack) once this is reached.
    #[inline(always)]
    pub fn for_reading() -> StackLimit {
        StackLimit(here().saturating_sub(READING_BYTES))
    }

    /// Whether the caller lies beyond it.
    #[inline(always)]
    pub fn is_reached(self) -> bool {
        here() < self.0
    }

    /// Runs `read` in a stack of its own, and gives it that one's limit.
    #[cold]
    #[inline(never)]
    pub fn in_new_stack<T>(read: impl FnOnce(StackLimit) -> T) -> T {
        let (mut read, mut value) = (Some(read), None);
        switch(&mut |limit| value = read.take().map(|read| read(limit)));
        value.expect("it has run")
    }
}

fn switch(run: &mut dyn FnMut(StackLimit)) {
    let stack = DefaultStack::new(NEW_STACK_BYTES).expect("there is no memory to read a deeply nested value in");
    corosensei::on_stack(stack, || run(StackLimit(here() - NEW_STACK_BYTES / 2)));
}

#[inline(always)]
fn here() -> usize {
    let marker = std::mem::MaybeUninit::<u8>::uninit();
    marker.as_ptr().addr()
}
