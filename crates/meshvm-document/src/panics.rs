//! Confines a panic to the request whose data has caused it. Any other panic ends a node.

use std::any::Any;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_IN_CONVERSION: Cell<bool> = const { Cell::new(false) };
}

/// Returns a panic of `convert` as an error. `convert` parses or encodes a user's data, and changes no shared state.
pub fn catch_conversion_panic<T>(convert: impl FnOnce() -> T) -> Result<T, String> {
    let was_in_conversion = IS_IN_CONVERSION.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(convert));
    IS_IN_CONVERSION.set(was_in_conversion);
    outcome.map_err(|payload| format!("the data cannot be converted: {}", get_panic_message(&*payload)))
}

/// Whether a panic of this thread would be caught by [`catch_conversion_panic`].
pub fn is_in_conversion() -> bool {
    IS_IN_CONVERSION.get()
}

pub fn get_panic_message(payload: &(dyn Any + Send)) -> &str {
    payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied()).unwrap_or_default()
}
