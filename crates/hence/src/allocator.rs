//! mimalloc, behind a thread cache that hands out the block which the thread freed last.
//!
//! That block is still in the processor's caches. mimalloc goes through a whole page's free list before it reuses one, so
//! nearly every allocation of a busy role would be a trip to memory. See journal/the-hop-to-an-executor.md.
//!
//! **Every block of a size class has that class's full size**, whichever thread allocated it, so any thread may keep it.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
const MAX_BLOCK_BYTES: usize = 128 << 10;
const CLASSES: usize = 49;
/// What a thread may keep of each class.
const KEPT_BYTES: usize = 128 << 10;

/// Free blocks, each of which begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more bytes it may hold.
    room: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack { top: Cell::new(null_mut()), room: Cell::new(0) } }; CLASSES] };
    /// The bytes that this thread has taken from mimalloc, less those that it has given back.
    static TAKEN: Cell<isize> = const { Cell::new(0) };
}

#[inline(always)]
fn note_taken(bytes: isize) {
    TAKEN.set(TAKEN.get().wrapping_add(bytes));
}

/// The bytes that the calling thread has allocated less those that it has freed, plus a constant. Its cache keeps no count of
/// its own for this.
pub fn in_use_by_this_thread() -> isize {
    TAKEN.get() + STACKS.with(|stacks| stacks.iter().map(|stack| stack.room.get() as isize).sum::<isize>())
}

/// Gives the calling thread a cache. It is never freed, so this is for threads that last as long as the process.
pub fn cache_on_this_thread() {
    STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.room.set(KEPT_BYTES)));
}

/// There are four classes to each doubling of size, as in mimalloc, so that rounding up to one wastes no more.
#[derive(Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    bytes: usize,
}

impl Class {
    #[inline(always)]
    fn of(size: usize, align: usize) -> Option<Class> {
        if size > MAX_BLOCK_BYTES || align > ALIGN {
            return None;
        }
        if size <= 8 * ALIGN {
            return Some(Class { index: size.div_ceil(ALIGN), bytes: size.next_multiple_of(ALIGN) });
        }
        let shift = (size - 1).ilog2() as usize - 2;
        let quarters = ((size - 1) >> shift) + 1;
        Some(Class { index: 4 * shift + quarters - 16, bytes: quarters << shift })
    }

    #[inline(always)]
    fn pop(self) -> Option<*mut u8> {
        STACKS.with(|stacks| {
            let Stack { top, room } = &stacks[self.index];
            let block = Some(top.get()).filter(|block| !block.is_null())?;
            // SAFETY: `push` wrote this, and nothing else has had the block since.
            top.set(unsafe { block.cast::<*mut u8>().read() });
            room.set(room.get() + self.bytes);
            Some(block)
        })
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    /// The block is of this class, and is no longer in use.
    #[inline(always)]
    unsafe fn push(self, block: *mut u8) -> bool {
        STACKS.with(|stacks| {
            let Stack { top, room } = &stacks[self.index];
            let Some(left) = room.get().checked_sub(self.bytes) else { return false };
            room.set(left);
            // SAFETY: every class has the size and the alignment for an address.
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
            true
        })
    }
}

/// What mimalloc is asked for.
#[inline(always)]
fn padded(layout: Layout) -> Layout {
    // SAFETY: the alignment is a power of two, and no class is large.
    let of_class = |class: Class| unsafe { Layout::from_size_align_unchecked(class.bytes, ALIGN) };
    Class::of(layout.size(), layout.align()).map_or(layout, of_class)
}

pub struct Allocator;

// SAFETY: every block is mimalloc's, with the padded layout, and is either in use or on one thread's stack.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = Class::of(layout.size(), layout.align()).and_then(Class::pop);
        kept.unwrap_or_else(|| {
            note_taken(padded(layout).size() as isize);
            // SAFETY: the size is not zero.
            unsafe { MiMalloc.alloc(padded(layout)) }
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        note_taken(padded(layout).size() as isize);
        // SAFETY: the size is not zero.
        unsafe { MiMalloc.alloc_zeroed(padded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up a block that was allocated with this layout.
        unsafe {
            if !Class::of(layout.size(), layout.align()).is_some_and(|class| class.push(block)) {
                note_taken(-(padded(layout).size() as isize));
                MiMalloc.dealloc(block, padded(layout));
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller gives up a block that was allocated with this layout, and the new size makes a valid one.
        unsafe {
            match (Class::of(layout.size(), layout.align()), Class::of(size, layout.align())) {
                (None, None) => {
                    note_taken(size as isize - layout.size() as isize);
                    MiMalloc.realloc(block, layout, size)
                }
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_one_size_which_fits_all_its_blocks() {
        let mut sizes = [None; CLASSES];
        for size in 1..=MAX_BLOCK_BYTES {
            let Class { index, bytes } = Class::of(size, 1).unwrap();
            assert!((size..size + ALIGN.max(size / 4)).contains(&bytes) && bytes.is_multiple_of(ALIGN));
            assert_eq!(*sizes[index].get_or_insert(bytes), bytes);
        }
    }

    #[test]
    fn the_last_block_that_a_thread_had_room_for_is_its_next_whoever_allocated_it() {
        let blocks = [(); 3].map(|()| vec![0u8; KEPT_BYTES / 2 - 100]);
        let reuse = move || {
            cache_on_this_thread();
            let second = blocks[1].as_ptr();
            drop(blocks);
            let next = vec![1u8; KEPT_BYTES / 2];
            assert_eq!(next.as_ptr(), second);
        };
        std::thread::spawn(reuse).join().unwrap();
    }

    #[test]
    fn a_thread_knows_what_it_has_in_use_whether_or_not_its_cache_served_it() {
        cache_on_this_thread();
        let before = in_use_by_this_thread();
        for size in [64, 64, 4096, 1 << 20] {
            let mut block = std::hint::black_box(Vec::<u8>::with_capacity(size));
            assert_eq!(in_use_by_this_thread() - before, size as isize);
            block.reserve_exact(2 * size);
            assert_eq!(in_use_by_this_thread() - before, 2 * size as isize);
        }
        assert_eq!(in_use_by_this_thread(), before);
    }

    #[test]
    fn a_block_keeps_its_contents_as_it_grows_and_shrinks_through_every_class() {
        cache_on_this_thread();
        let mut numbers = Vec::new();
        let lengths = || (1..200).map(|root| root * root);
        for length in lengths().chain(lengths().rev()) {
            numbers.extend(numbers.len()..length);
            numbers.truncate(length);
            numbers.shrink_to_fit();
            assert!(numbers.iter().copied().eq(0..length));
        }
    }
}
