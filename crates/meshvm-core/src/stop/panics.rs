//! Tells a panic of the VM, which ends one program, from any other, which must stop the node.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

use meshvm_document::panics::{get_panic_message, is_in_conversion};
use meshvm_vm::{Host, RecordVisitor, Usage};

thread_local! {
    /// A panic leaves it as it was at the panic's origin.
    static IS_IN_VM: Cell<bool> = const { Cell::new(false) };
}

/// How far a stop has come before the VM has panicked.
pub(crate) struct VmPanic {
    pub message: String,
    pub usage: Usage,
    pub stop_output: String,
}

/// Makes every panic abort the process, on any thread, unless it is in the VM or in the conversion of a request's data.
pub fn install_panic_hook() {
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        print_panic(information);
        if !IS_IN_VM.get() && !is_in_conversion() {
            std::process::abort();
        }
    }));
}

/// Returns the message of a panic in `run_vm`. A panic within `leave_vm` continues.
#[inline]
pub(super) fn catch_vm_panic<T>(run_vm: impl FnOnce() -> T) -> std::result::Result<T, String> {
    panic::catch_unwind(AssertUnwindSafe(|| enter_vm(run_vm))).map_err(|payload| {
        if !IS_IN_VM.replace(false) {
            panic::resume_unwind(payload);
        }
        format!("the VM has a bug, which this program has met: {}", get_panic_message(&*payload))
    })
}

#[inline]
pub(super) fn enter_vm<T>(run_vm: impl FnOnce() -> T) -> T {
    IS_IN_VM.set(true);
    let value = run_vm();
    IS_IN_VM.set(false);
    value
}

#[inline]
fn leave_vm(run_host: impl FnOnce()) {
    IS_IN_VM.set(false);
    run_host();
    IS_IN_VM.set(true);
}

/// The host itself must call the visitor of a scan within `enter_vm`, which saves an indirect call per record.
pub(super) struct GuardedHost<'a, H>(pub &'a mut H);

impl<H: Host> Host for GuardedHost<'_, H> {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        leave_vm(|| self.0.get(key, &mut |value| enter_vm(|| visit(value))));
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        leave_vm(|| self.0.scan(prefix, start_after, visitor));
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        leave_vm(|| self.0.put(key, value));
    }

    fn delete(&mut self, key: &str) {
        leave_vm(|| self.0.delete(key));
    }

    fn begin_add(&mut self, key: &str, field: &str, amount: i64, visit: &mut dyn FnMut(&[u8])) {
        leave_vm(|| self.0.begin_add(key, field, amount, &mut |value| enter_vm(|| visit(value))));
    }

    fn finish_add(&mut self, key: &str, field: &str, amount: i64, value: &[u8]) {
        leave_vm(|| self.0.finish_add(key, field, amount, value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_panics_of_the_vm_are_caught() {
        assert!(catch_vm_panic(|| panic!("index {}", 7)).unwrap_err().ends_with("index 7"));
        assert!(catch_vm_panic(|| leave_vm(|| enter_vm(|| panic!("visitor")))).unwrap_err().ends_with("visitor"));
        assert!(panic::catch_unwind(|| catch_vm_panic(|| leave_vm(|| panic!("host")))).is_err());
        assert!(!IS_IN_VM.get());
    }
}
