//! Operations whose gas, memory or result must not grow faster than their work.

use std::sync::Arc;

use meshvm_vm::Module;
use meshvm_vm::bytecode::{MAGIC, Program};

use crate::support::{Runner, compile, format_result};
use crate::{evaluate, new_runner};

fn evaluate_with_gas(body: &str, gas: u64) -> String {
    let mut runner = new_runner(body);
    runner.budget.gas = gas;
    format_result(&runner.run("null"))
}

/// A copy of the arguments costs one gas per item, so the budget allows ten.
#[test]
fn repr_of_a_cyclic_exception_does_not_copy_its_arguments_at_each_level() {
    let body = "
        class Failure(Exception): code = 1
        error = Failure()
        error.args = (error,) * 100_000
        repr(error)
    ";
    let result = evaluate_with_gas(body, 1_000_000);
    assert!(result.starts_with("RecursionError"), "{result}");
}

#[test]
fn class_name_is_bounded() {
    let result = evaluate("import collections; collections.namedtuple('é' * 2000, 'value')");
    assert_eq!(result, "UnsupportedError: the name of a class has 4000 bytes, and the limit is 512");
}

#[test]
fn traceback_is_bounded_for_any_function_name() {
    let source = "def main(request):\n    main(request)\n";
    let mut program: Program = postcard::from_bytes(&compile(source)[MAGIC.len()..]).unwrap();
    program.functions[1].name = format!("{0}.py:{0}", "é".repeat(100_000));
    let mut runner = Runner { module: Arc::new(Module::load(&program.encode()).unwrap()), ..Runner::new(source) };
    let byte_count = format!("{:?}", runner.run("null")).len();
    assert!(byte_count < 100_000, "{byte_count}");
}

#[test]
fn ordered_dict_changes_its_first_entry_in_constant_time() {
    let body = "
        from collections import OrderedDict
        entries = OrderedDict.fromkeys(range(5000))
        for index in range(20_000):
            entries.move_to_end(index * 7 % 5000, last=False)
        return [entries.popitem(last=False)[0] for _ in range(5000)][::-1] == [index * 7 % 5000 for index in range(5000)]
    ";
    assert_eq!(evaluate_with_gas(body, 10_000_000), "true");
}

#[test]
fn lru_cache_evicts_in_constant_time() {
    let body = "
        from functools import lru_cache
        return sum(map(lru_cache(maxsize=10_000)(lambda key: 1), range(30_000)))
    ";
    assert_eq!(evaluate_with_gas(body, 20_000_000), "30000");
}
