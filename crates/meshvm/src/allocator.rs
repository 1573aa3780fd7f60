//! The process's allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Returns the free pages of the process, and those that the calling thread has cached, to the operating system.
#[allow(unsafe_code)]
pub(crate) fn release_free_memory() {
    // SAFETY: `mi_collect` has no precondition, and does not move or free a block that is in use.
    unsafe { libmimalloc_sys::mi_collect(true) }
}
