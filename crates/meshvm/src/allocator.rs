//! The process's allocator: mimalloc, behind a small cache of freed blocks per thread.
//!
//! mimalloc reuses a freed block only after the other free blocks of its page, so most of its allocations miss the CPU
//! cache. This cache returns the block that was freed last (journal/decisions/cpu-per-stop.md).

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use libmimalloc_sys::{mi_collect, mi_free, mi_malloc};
use mimalloc::MiMalloc;

/// What `mi_malloc` guarantees, like `malloc`, for a size that is a multiple of it.
const BLOCK_ALIGNMENT: usize = 16;
const BLOCK_BYTES_MAX: usize = 16 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(BLOCK_BYTES_MAX).index + 1;
/// What a thread caches per size class. Each cached block keeps its page in use.
const CACHED_BYTES_MAX: usize = 32 << 10;
const CACHED_COUNT_MAX: usize = 63;

#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

thread_local! {
    static CACHE: BlockCache = const { BlockCache([const { BlockStack::new() }; CLASS_COUNT]) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

impl SizeClass {
    /// Rounds a positive `size` up as mimalloc does: to a multiple of 16, and to one of four sizes per power of two.
    const fn from_size(size: usize) -> Self {
        let step_log2 = ((size - 1) | 64).ilog2() as usize - 2;
        let step_count = (size - 1) >> step_log2;
        Self { index: 4 * (step_log2 - 4) + step_count, block_bytes: (step_count + 1) << step_log2 }
    }

    /// Returns `None` if blocks of `layout` are not cached.
    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= BLOCK_BYTES_MAX && layout.align() <= BLOCK_ALIGNMENT).then(|| Self::from_size(layout.size()))
    }
}

/// Owns blocks of one class from `mi_malloc`. Unlike a linked list, it never waits for a read of a cold block.
struct BlockStack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; CACHED_COUNT_MAX],
}

impl BlockStack {
    const fn new() -> Self {
        Self { length: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; CACHED_COUNT_MAX] }
    }

    fn pop_block(&self) -> Option<*mut u8> {
        self.length.set(self.length.get().checked_sub(1)?);
        Some(self.blocks[self.length.get()].get())
    }

    /// Takes ownership of `block`, or returns `false` if the stack is full.
    ///
    /// # Safety
    ///
    /// `block` must be an unused block of `class`, which must be the stack's class.
    unsafe fn push_block(&self, block: *mut u8, class: SizeClass) -> bool {
        let length = self.length.get();
        let has_capacity = length < CACHED_COUNT_MAX && length * class.block_bytes < CACHED_BYTES_MAX;
        if has_capacity {
            self.blocks[length].set(block);
            self.length.set(length + 1);
        }
        has_capacity
    }
}

struct BlockCache([BlockStack; CLASS_COUNT]);

impl BlockCache {
    fn free_blocks(&self) {
        for stack in &self.0 {
            while let Some(block) = stack.pop_block() {
                // SAFETY: the stack has given up a block from `mi_malloc`.
                unsafe { mi_free(block.cast()) }
            }
        }
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        self.free_blocks();
    }
}

struct CachingAllocator;

// SAFETY: a layout with a class always has a whole block of that class, so any such layout may reuse the block. Other
// layouts go to `MiMalloc` under the caller's own contract. Any thread may free a block of mimalloc.
unsafe impl GlobalAlloc for CachingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = SizeClass::from_layout(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let cached_block = CACHE.try_with(|cache| cache.0[class.index].pop_block()).unwrap_or(None);
        cached_block.unwrap_or_else(|| unsafe { mi_malloc(class.block_bytes) }.cast())
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let is_cached = SizeClass::from_layout(layout).is_some_and(|class| {
            CACHE.try_with(|cache| unsafe { cache.0[class.index].push_block(block, class) }).unwrap_or(false)
        });
        if !is_cached {
            unsafe { mi_free(block.cast()) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if SizeClass::from_layout(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (SizeClass::from_layout(layout), SizeClass::from_layout(new_layout)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            (class, new_class) if class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

/// Returns the free pages of the process, and those that the calling thread has cached, to the operating system.
pub(crate) fn release_free_memory() {
    CACHE.with(BlockCache::free_blocks);
    // SAFETY: `mi_collect` has no precondition, and does not move or free a block that is in use.
    unsafe { mi_collect(true) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_one_aligned_size_that_fits_its_layouts() {
        let mut class_sizes = [None; CLASS_COUNT];
        for size in 1..=BLOCK_BYTES_MAX {
            let SizeClass { index, block_bytes } = SizeClass::from_size(size);
            assert_eq!(*class_sizes[index].get_or_insert(block_bytes), block_bytes);
            assert!((size..size + BLOCK_ALIGNMENT.max(size / 4)).contains(&block_bytes), "size {size}");
            let buffers = [(); 3].map(|()| Vec::<u8>::with_capacity(size));
            assert!(buffers.iter().all(|buffer| buffer.as_ptr().addr().is_multiple_of(BLOCK_ALIGNMENT)), "size {size}");
        }
    }

    #[test]
    fn last_freed_block_is_reused_and_zeroed_and_the_cache_is_bounded() {
        release_free_memory();
        let buffer = std::hint::black_box(vec![1_u8; 1000]);
        let address = buffer.as_ptr().addr();
        drop(buffer);
        let zeroed = std::hint::black_box(vec![0_u8; 1020]);
        assert_eq!((zeroed.as_ptr().addr(), &zeroed[..]), (address, &[0; 1020][..]));

        let count_blocks = || CACHE.with(|cache| cache.0[SizeClass::from_size(1024).index].length.get());
        drop(std::thread::spawn(|| vec![vec![1_u8; 1024]; 100]).join().unwrap());
        assert_eq!(count_blocks(), CACHED_BYTES_MAX / 1024);
        release_free_memory();
        assert_eq!(count_blocks(), 0);
    }

    #[test]
    fn reallocation_keeps_the_content_within_between_and_beyond_the_classes() {
        let expected: Vec<u8> = (0..2 * BLOCK_BYTES_MAX).map(|index| (index % 251) as u8).collect();
        let mut buffer = Vec::new();
        for chunk in expected.chunks(7) {
            buffer.reserve_exact(chunk.len());
            buffer.extend_from_slice(chunk);
        }
        for length in (1..=expected.len()).rev().step_by(7) {
            buffer.truncate(length);
            buffer.shrink_to_fit();
            assert_eq!(buffer, expected[..length]);
        }
    }
}
