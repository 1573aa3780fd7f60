//! Runs the stops of a leader.

mod executor;
mod fetch;
mod input_prefetch;
mod module_waits;
mod remote_input;

pub(crate) use self::executor::Executor;
pub(crate) use self::fetch::Fetches;
pub(crate) use self::input_prefetch::InputPrefetcher;
pub(crate) use self::module_waits::ModuleWaits;
pub(crate) use self::remote_input::{RemoteInputs, read_input_part};
