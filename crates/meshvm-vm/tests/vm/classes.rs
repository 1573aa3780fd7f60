//! The cost of objects, and the errors that replace an answer which the VM cannot give.

use crate::support::{Runner, format_result, measure_heap};

/// Each hop is inside a special method that another kind of instruction or builtin has called.
pub(crate) const HOPPING_SOURCE: &str = r#"
import copy
from collections import Counter, namedtuple
from datetime import datetime
from zoneinfo import ZoneInfo
from meshvm import hop
class Item(Exception):
    def __init__(self): hop("a")
class Key:
    def __init__(self, rank): self.rank = rank
    def __hash__(self): return hop("a") or self.rank
    def __eq__(self, other): return hop("a") or self.rank == other.rank
    def __repr__(self): return hop("a") or "key"
    def __len__(self): return hop("a") or 1
    def __iter__(self): yield hop("a")
    @property
    def size(self): return hop("a") or super().__init__
def main(request):
    key, counts = Key(1), Counter("ab")
    values = [key, counts, namedtuple("Pair", "a b")(1, 2), datetime(2024, 1, 1, tzinfo=ZoneInfo("Europe/Oslo"))]
    counts[key] += 1
    try:
        raise Item
    except Item as error:
        error.note = key.size, repr(values), list(key), not key, counts[Key(1)], copy.deepcopy(values)[3].tzname()
"#;

#[test]
fn operations_on_many_objects_take_linear_gas() {
    for expression in [
        "repr(items)",
        "set(items)",
        "{*items} <= {*copies}",
        "{*items} ^ {*copies}",
        "items == copies",
        "[items] < [copies]",
        "Key(-1) in items",
        "items.count(Key(1))",
        "dict(zip(items, items)) == dict(zip(copies, copies))",
        "{**dict.fromkeys(items)}",
        "max(items)",
        "collections.Counter(items)",
        "copy.deepcopy(dict.fromkeys(items))",
        "json.dumps(items, default=str)",
    ] {
        let mut runner = Runner::new(&format!(
            "import collections, copy, dataclasses, json\n\
             @dataclasses.dataclass(frozen=True, order=True)\n\
             class Key:\n rank: int\n\
             def main(count):\n items, copies = [[Key(rank) for rank in range(count)] for _ in 'ab']\n {expression}\n"
        ));
        let [small, large] = ["1000", "8000"].map(|count| runner.run(count));
        assert_eq!(format_result(&large), "null", "{expression}");
        assert!(large.usage.gas_used < 9 * small.usage.gas_used, "{expression}: {:?}, {:?}", small.usage, large.usage);
    }
}

#[test]
fn generator_that_is_left_inside_cleanup_code_ends_the_program() {
    let source = "def generate():\n try:\n  yield 1\n finally:\n  print('end')\n\
                  def main(closes):\n items = generate()\n next(items)\n closes and items.close()\n";
    assert_eq!(Runner::new(source).run("true").output, "end\n");
    let result = format_result(&Runner::new(source).run("false"));
    assert!(result.starts_with("UnsupportedError") && result.contains("generate at line 2"), "{result}");
}

#[test]
fn stored_traceback_keeps_the_file() {
    let frames = [None, Some("a/b.py".to_owned())].map(|file| meshvm_vm::TracebackFrame {
        function: "f".to_owned(),
        line: 3,
        file,
    });
    assert_eq!(postcard::to_allocvec(&frames[0]), postcard::to_allocvec(&("f", 3_u32)));
    assert_eq!(postcard::from_bytes(&postcard::to_allocvec(&frames).unwrap()), Ok(frames));
}

#[test]
fn state_does_not_grow_with_the_members_of_unchanged_classes() {
    let [small, large] = [1, 200].map(|count| {
        let members: String = (0..count).map(|index| format!(" m{index}: int = {index}\n")).collect();
        let mut runner = Runner::new(&format!(
            "import dataclasses, enum, meshvm\n@dataclasses.dataclass\nclass Row:\n{members}class Kind(enum.Enum):\n{members}\
             def main(request):\n Row.m0 += 7\n meshvm.hop('a')\n return Row.m0, Row().m0, len(Kind)\n"
        ));
        assert_eq!(format_result(&runner.run("null")).replace(' ', ""), format!("[7,0,{count}]"));
        measure_heap(&runner.states[0])
    });
    assert!(small == large && large < 1024, "{small} and {large} bytes");
}

#[test]
fn call_of_a_builtin_method_by_its_type_costs_about_as_much_as_one_by_super() {
    let [by_type, by_super] = ["dict.__getitem__(self, key)", "super().__getitem__(key)"].map(|call| {
        let source = format!(
            "class Table(dict):\n    def __getitem__(self, key):\n        return {call}\n\
             def main(request):\n    table = Table(a=1)\n    return sum(table['a'] for _ in range(1000))"
        );
        Runner::new(&source).run("null").usage.gas_used
    });
    assert!(by_type < by_super * 5 / 4, "{by_type} and {by_super}");
}

#[test]
fn call_of_a_builtin_method_by_its_type_needs_no_library_call_for_any_receiver() {
    let measure_gas = |call: &str| {
        let source = format!(
            "class Tariff: pass\ndef main(request):\n    tariff = Tariff()\n    tariff.rates = rates = {{'kg': 1}}\n    \
             for _ in range(1000):\n        {call}"
        );
        let outcome = Runner::new(&source).run("null");
        assert!(outcome.error.is_none(), "{outcome:?}");
        outcome.usage.gas_used
    };
    let variable_gas = measure_gas("dict.__getitem__(rates, 'kg')");
    for call in ["dict.__getitem__(tariff.rates, 'kg')", "object.__eq__(tariff, tariff)"] {
        assert!(measure_gas(call) < 2 * variable_gas, "{call}: {} and {variable_gas}", measure_gas(call));
    }
}

#[test]
fn call_of_a_builtin_method_by_its_type_evaluates_all_arguments_before_it_checks_the_receiver() {
    let body = "
    calls = []
    try:
        dict.__getitem__(calls, calls.append(1))
    except TypeError:
        table = {1: 'first'}
        return calls, dict.__getitem__(table, len(table := {1: 'second'})), dict.__getitem__({None: 2}, hop('b'))";
    assert_eq!(
        format_result(&Runner::new(&format!("from meshvm import hop\ndef main(request):{body}")).run("null")),
        r#"[[1],"first",2]"#
    );
}
