//! mimalloc, behind a thread cache that hands out the block which the thread freed last.
//!
//! That block is the likeliest to be in the processor's caches. mimalloc goes through a whole page's free list before it reuses one, so
//! nearly every allocation of a busy role would be a trip to memory. See journal/the-hop-to-an-executor.md.
//!
//! The cache lists its blocks in arrays, and never reads or writes one. A list that ran through the blocks would wait for memory
//! whenever one had gone cold. See journal/waiting-for-memory-in-the-gateway.md.
//!
//! **Every block of a size class has that class's full size**, whichever thread allocated it, so any thread may keep it.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_void;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

const ALIGN: usize = 16;
const MAX_BLOCK_BYTES: usize = 128 << 10;
const CLASSES: usize = 49;
/// What a thread may keep of each class.
const KEPT_BYTES: usize = 128 << 10;
const KEPT_BLOCKS: usize = 256;

unsafe extern "C" {
    /// Its blocks are aligned to 16 if their size is. Asked for that alignment outright, mimalloc adds 15 bytes to most
    /// sizes, and so takes the next larger class.
    safe fn mi_malloc(bytes: usize) -> *mut c_void;
    safe fn mi_zalloc(bytes: usize) -> *mut c_void;
}

/// Free blocks. The first `length` of the `slots` have one each.
struct Stack {
    slots: Cell<&'static [Cell<*mut u8>]>,
    length: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack { slots: Cell::new(&[]), length: Cell::new(0) } }; CLASSES] };
    static IN_USE: Cell<isize> = const { Cell::new(0) };
}

#[inline(always)]
fn note_use(bytes: isize) {
    IN_USE.set(IN_USE.get().wrapping_add(bytes));
}

/// The bytes that the calling thread has allocated less those that it has freed.
pub fn in_use_by_this_thread() -> isize {
    IN_USE.get()
}

/// Gives the calling thread a cache. It is never freed, so this is for threads that last as long as the process.
pub fn cache_on_this_thread() {
    let classes = || std::iter::successors(Class::of(1, 1), |class| Class::of(class.bytes + 1, 1));
    let mut slots = &*vec![Cell::new(null_mut()); classes().map(Class::most_kept).sum()].leak();
    for class in classes() {
        let own = slots.split_off(..class.most_kept()).expect("they have been counted");
        STACKS.with(|stacks| {
            stacks[class.index].length.set(0);
            stacks[class.index].slots.set(own);
        });
    }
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

    fn most_kept(self) -> usize {
        (KEPT_BYTES / self.bytes).min(KEPT_BLOCKS)
    }

    #[inline(always)]
    fn pop(self) -> Option<*mut u8> {
        STACKS.with(|stacks| {
            let Stack { slots, length } = &stacks[self.index];
            let top = slots.get().get(length.get().wrapping_sub(1))?;
            length.set(length.get() - 1);
            Some(top.get())
        })
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    /// The block is of this class, and is no longer in use.
    #[inline(always)]
    unsafe fn push(self, block: *mut u8) -> bool {
        STACKS.with(|stacks| {
            let Stack { slots, length } = &stacks[self.index];
            let Some(slot) = slots.get().get(length.get()) else { return false };
            slot.set(block);
            length.set(length.get() + 1);
            true
        })
    }
}

/// Returns a layout's class, and counts so many more of its blocks as in use.
#[inline(always)]
fn count(layout: Layout, blocks: isize) -> Option<Class> {
    let class = Class::of(layout.size(), layout.align());
    note_use(blocks * class.map_or(layout.size(), |class| class.bytes) as isize);
    class
}

pub struct Allocator;

// SAFETY: every block is mimalloc's, has the size of its class if there is one, and is either in use or on one thread's stack.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match count(layout, 1) {
            Some(class) => class.pop().unwrap_or_else(|| mi_malloc(class.bytes).cast()),
            // SAFETY: the size is not zero.
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match count(layout, 1) {
            Some(class) => mi_zalloc(class.bytes).cast(),
            // SAFETY: the size is not zero.
            None => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up a block that was allocated with this layout. mimalloc goes by its address alone.
        unsafe {
            if !count(layout, -1).is_some_and(|class| class.push(block)) {
                MiMalloc.dealloc(block, layout);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller gives up a block that was allocated with this layout, and the new size makes a valid one.
        unsafe {
            match (Class::of(layout.size(), layout.align()), Class::of(size, layout.align())) {
                (None, None) => {
                    note_use(size as isize - layout.size() as isize);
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
    fn a_block_is_aligned_and_takes_no_more_than_its_class() {
        unsafe extern "C" {
            fn mi_usable_size(block: *const u8) -> usize;
        }
        for size in (1..MAX_BLOCK_BYTES).step_by(13) {
            for block in [Vec::with_capacity(size), vec![0u8; size]] {
                assert!(block.as_ptr().addr().is_multiple_of(ALIGN));
                // SAFETY: the block is mimalloc's.
                assert_eq!(unsafe { mi_usable_size(block.as_ptr()) }, Class::of(size, 1).unwrap().bytes);
            }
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
