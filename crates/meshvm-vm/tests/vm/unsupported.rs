//! Programs for which the VM cannot compute CPython's answer, and so must not compute another.

use std::sync::Arc;

use meshvm_vm::Module;
use meshvm_vm::bytecode::{MAGIC, Program};

use crate::support::{Runner, compile, format_result};
use crate::{evaluate, wrap_in_main};

const REDACTED: &str = "class Redacted(dict): items = lambda self: []";

fn join_statements(statements: &[&str]) -> String {
    format!("\n        {}\n    ", statements.join("\n        "))
}

#[test]
fn constructs_without_a_faithful_implementation_are_unsupported() {
    let programs: [&[&str]; 12] = [
        &["import dataclasses", "dataclasses.field(metadata={}).metadata[1] = 1"],
        &["import dataclasses", "@dataclasses.dataclass", "class Parcel:", "  if not request: volume: int = 2"],
        &["import typing", "class Parcel(typing.NamedTuple):", "  if not request: volume: int = 2"],
        &["import datetime as d", "zone = d.timezone(d.timedelta(hours=1))", "d.time(tzinfo=zone).tzinfo is zone"],
        &["import datetime as d, operator", "operator.is_(*[d.timezone(d.timedelta(hours=1)) for _ in 'ab'])"],
        &["import datetime as d", "d.date.isoformat(d.datetime.min)"],
        &[
            "import datetime as d, zoneinfo",
            "d.datetime(2024, 1, 1, tzinfo=zoneinfo.ZoneInfo('Africa/El_Aaiun')).dst()",
        ],
        &["import datetime as d", "d.timedelta(1) // 10**60"],
        &["bool.from_bytes(b'0', 'big'), getattr"],
        &["class Alias: __mro_entries__ = lambda self, bases: ()", "class Parcel(Alias()): pass"],
        &[REDACTED, "hop('a')", "put('key', Redacted(card=1))"],
        &[REDACTED, "return [Redacted(card=1)]"],
    ];
    let results = programs.map(|statements| evaluate(&join_statements(statements)));
    assert!(results.iter().all(|result| result.starts_with("UnsupportedError")), "{results:#?}");
}

/// Its states hold hashes, and it cannot call `items()` for `json`.
#[test]
fn module_with_the_first_class_runtime_keeps_its_hashes_and_conversions() {
    let statements = ["import json", REDACTED, "return hash(-1) == hash(-2), Redacted(a=1), json.dumps(Redacted(a=1))"];
    let source = wrap_in_main(&join_statements(&statements));
    let mut program: Program = postcard::from_bytes(&compile(&source)[MAGIC.len()..]).unwrap();
    program.fallbacks.retain(|(name, _)| name != "revision:2");
    let mut runner = Runner { module: Arc::new(Module::load(&program.encode()).unwrap()), ..Runner::new(&source) };
    assert_eq!(format_result(&runner.run("null")), r#"[true,{"a":1},"{\"a\": 1}"]"#);
}

#[test]
fn introspection_of_generated_members_matches_cpython() {
    let result = evaluate(&join_statements(&[
        "from dataclasses import MISSING, dataclass",
        "class Base: __slots__ = 'grams'",
        "@dataclass(frozen=True, slots=True)",
        "class Parcel(Base): grams: int; zone: int",
        "return Parcel.__eq__.__qualname__, Parcel.__hash__.__name__, Parcel.__slots__, repr(MISSING).split()[0]",
    ]));
    assert_eq!(result, r#"["main.<locals>.Parcel.__eq__","__hash__",["zone"],"<dataclasses._MISSING_TYPE"]"#);
}

#[test]
fn special_method_of_a_builtin_type_rejects_another_type() {
    let result = evaluate(&join_statements(&["class Code(int): __eq__ = str.__eq__", "return Code(1) == 1"]));
    assert!(result.contains("Error"), "the receiver was accepted");
}

#[test]
fn special_method_that_is_passed_as_a_value_rejects_another_type() {
    let result = evaluate("return list(map(str.__len__, [[1]]))");
    assert_eq!(result, "TypeError: descriptor '__len__' requires a 'str' object but received a 'list'");
}

#[test]
fn special_method_of_a_computed_type_rejects_another_type() {
    assert!(evaluate("return type('').__len__([1])").starts_with("TypeError"), "the receiver was accepted");
}

#[test]
fn daylight_saving_of_dublin_is_negative_in_winter() {
    let result = evaluate(&join_statements(&[
        "import datetime, zoneinfo",
        "zone = zoneinfo.ZoneInfo('Europe/Dublin')",
        "return [datetime.datetime(2024, month, 1, tzinfo=zone).dst().total_seconds() for month in (1, 7)]",
    ]));
    assert_eq!(result, "[-3600.0,0.0]");
}

#[test]
fn defaultdict_stores_its_factory_without_the_setattr_of_a_subclass() {
    let result = evaluate(&join_statements(&[
        "from collections import defaultdict",
        "class Report(defaultdict): __setattr__ = defaultdict.__setitem__",
        "report = Report(int)",
        "report.late = report['lost'] + 1",
        "return report",
    ]));
    assert_eq!(result, r#"{"lost":0,"late":1}"#);
}

#[test]
fn vars_omits_the_slots_of_a_base_class() {
    let result = evaluate(&join_statements(&[
        "class Entity: __slots__ = 'is_dirty'",
        "class Parcel(Entity): pass",
        "parcel = Parcel()",
        "parcel.is_dirty = True",
        "return vars(parcel)",
    ]));
    assert_eq!(result, "{}");
}

#[test]
fn slot_cannot_be_changed_through_its_class() {
    for statement in ["Point.x = 1", "del Point.x", "Pixel.x = 1", "getattr(Point, 'x').__set__(Point(), 1)"] {
        let statements = ["class Point: __slots__ = 'x'", "class Pixel(Point): pass", statement];
        let result = evaluate(&join_statements(&statements));
        assert!(result.starts_with("UnsupportedError") && result.contains("the slot 'x'"), "{statement}: {result}");
    }
}

#[test]
fn memo_of_deepcopy_stays_empty_for_an_immutable_value() {
    let result =
        evaluate(&join_statements(&["import copy", "memo = {}", "copy.deepcopy(1, memo)", "return len(memo)"]));
    assert!(result == "0" || result.starts_with("UnsupportedError"), "the memo has other keys: {result}");
}

/// Its keys are unspecified.
#[test]
fn memo_of_deepcopy_keeps_the_copies_of_an_earlier_call() {
    let result = evaluate(&join_statements(&[
        "import copy",
        "memo, row = {}, []",
        "return copy.deepcopy([row], memo)[0] is copy.deepcopy(row, memo) is not row",
    ]));
    assert_eq!(result, "true");
}

#[test]
fn repr_abbreviates_a_container_that_its_item_shows_again() {
    let result = evaluate(&join_statements(&[
        "class Parcel: __repr__ = lambda self: repr(parcels)",
        "parcels = [Parcel()]",
        "return repr(parcels)",
    ]));
    assert!(result == r#""[[...]]""# || result.starts_with("UnsupportedError"), "{result}");
}

/// CPython 3.11 raises `OverflowError` while it formats the message of this `ValueError`.
#[test]
fn non_ascii_format_character_in_bytes_raises_value_error() {
    for template in [r"b'%\xff'", r"b'%.\xff'"] {
        let result = evaluate(&format!("return {template} % 1"));
        assert!(result.starts_with("ValueError: unsupported format character"), "{template}: {result}");
    }
}

#[test]
fn circular_import_cannot_read_a_constant_before_its_assignment() {
    assert_unbound_in_circular_import("RATE = 1");
}

#[test]
fn circular_import_cannot_read_an_imported_name_before_its_import() {
    assert_unbound_in_circular_import("from math import pi as RATE");
    assert_unbound_in_circular_import("from collections import Counter as RATE");
}

const CLEANUP_GENERATOR: &str = "():\n    try:\n        yield\n    finally:\n        pass";

#[test]
fn circular_import_cannot_read_a_constant_beside_a_generator_with_cleanup_code() {
    assert_unbound_in_circular_import(&format!("RATE = 1\ndef read_rows{CLEANUP_GENERATOR}"));
}

#[test]
fn circular_import_cannot_read_a_generator_with_cleanup_code_before_its_definition() {
    assert_unbound_in_circular_import(&format!("def RATE{CLEANUP_GENERATOR}"));
}

#[test]
fn function_that_a_circular_import_calls_cannot_read_a_later_name() {
    for (definition, expression) in [
        ("from math import pi".to_owned(), "pi"),
        ("from math import floor".to_owned(), "floor(1.5)"),
        ("from collections import Counter".to_owned(), "Counter()"),
        ("import math".to_owned(), "math.floor(1.5)"),
        ("import c".to_owned(), "c.RATE"),
        (format!("RATE = 1\ndef read_rows{CLEANUP_GENERATOR}"), "RATE"),
        (format!("def read_rows{CLEANUP_GENERATOR}"), "list(read_rows())"),
    ] {
        let run = |first: &str, last: &str| {
            let source = format!("def read(is_used):\n    return is_used and [{expression}] and 1\n{first}\n{last}");
            let caller = "import a\nUNUSED = a.read(0)\nprint('ready')\nCOPY = a.read(1)";
            let modules = [("a.py", source.as_str()), ("b.py", caller), ("c.py", "RATE = 1")];
            let outcome = Runner::with_modules("import a, b\ndef main(_): return b.COPY", &modules).run("null");
            assert_eq!(outcome.output, "ready\n", "{source}");
            format_result(&outcome)
        };
        assert!(run("import b", &definition).starts_with("NameError"), "{definition}");
        assert_eq!(run(&definition, "import b"), "1", "{definition}");
    }
}

#[test]
fn submodule_cannot_read_a_constant_of_its_package_before_its_assignment() {
    let modules = [("shop/__init__.py", "import shop.api\nRATE = 1"), ("shop/api.py", "import shop\nCOPY = shop.RATE")];
    let outcome = Runner::with_modules("import shop\ndef main(request): pass", &modules).run("null");
    assert_eq!(format_result(&outcome), "AttributeError: module 'shop' has no attribute 'RATE'");
}

#[test]
fn circular_import_catches_the_error_of_an_unassigned_name() {
    let generator = format!("def RATE{CLEANUP_GENERATOR}");
    for definition in ["RATE = 1", "def RATE(): pass", "class RATE: pass", "from math import pi as RATE", &generator] {
        let source = format!("import b\n{definition}");
        for (read, class) in [("from a import RATE", "ImportError"), ("RATE = a.RATE", "AttributeError")] {
            let reader = format!("import a\ntry:\n    {read}\nexcept {class}:\n    RATE = 3");
            let modules = [("a.py", source.as_str()), ("b.py", &reader)];
            let outcome = Runner::with_modules("import a, b\ndef main(_): return b.RATE", &modules).run("null");
            assert_eq!(format_result(&outcome), "3", "{definition}; {read}");
        }
    }
}

#[test]
fn module_is_unbound_after_its_import_has_failed() {
    let source = "try:\n    import a\nexcept ImportError:\n    pass\ndef main(request): return a.RATE";
    let run = |text| format_result(&Runner::with_modules(source, &[("a.py", text)]).run("null"));
    assert_eq!(run("RATE = 1"), "1");
    assert_eq!(run("RATE = 1\nraise ImportError"), "NameError: name 'a' is not defined");
}

#[test]
fn circular_import_reads_the_earlier_names_of_its_own_statement() {
    let modules = [
        ("a.py", "from package import RATE, b"),
        ("package/__init__.py", "RATE = 1.5"),
        ("package/b.py", "import a, c\nCOPY = a.RATE"),
        ("c.py", "def read(): return math.floor(a.RATE)\nimport a, math, d"),
        ("d.py", "import c\nCOPY = c.read()"),
    ];
    let source = "import a, d\nfrom package import b\ndef main(_): return b.COPY, d.COPY";
    assert_eq!(format_result(&Runner::with_modules(source, &modules).run("null")), "[1.5,1]");
}

#[test]
fn loop_closes_a_generator_from_a_cycle_of_imports() {
    let generator = "def read_rows():\n    try:\n        yield 7\n    finally:\n        print(1)";
    let library = format!("def load():\n    import b\n{generator}");
    for (import, callee) in [
        ("import a", "a.read_rows"),
        ("from a import read_rows", "read_rows"),
        ("from a import read_rows as filter", "filter"),
        (&format!("import a\nalias = a.read_rows\n{generator}"), "alias"),
        (&format!("import a\n{generator}"), "read_rows"),
    ] {
        let reader = format!("{import}\ndef find():\n    for row in {callee}():\n        return row");
        let modules = [("a.py", library.as_str()), ("b.py", &reader)];
        let source = format!("import b\ndef main(_):\n    for row in b.{callee}():\n        return row + b.find()");
        let outcome = Runner::with_modules(&source, &modules).run("null");
        assert_eq!((format_result(&outcome).as_str(), outcome.output.as_str()), ("14", "1\n1\n"), "{import}");
    }
}

#[test]
fn circular_import_reads_the_imported_names_that_precede_it() {
    let modules = [
        ("a.py", "from math import pi\nfrom collections import Counter\nimport b\nfrom math import floor"),
        ("b.py", "import a\nfrom a import Counter\nRATE = a.pi\ndef count(): return Counter([a.floor(RATE)])"),
    ];
    let modules = modules.map(|(path, text)| (path.to_owned(), text.to_owned())).into();
    let bytes = meshvm_compiler::compile_with_modules("import a, b\ndef main(_): return b.count()", &modules).unwrap();
    let mut runner = Runner { module: Arc::new(Module::load(&bytes).unwrap()), ..crate::new_runner("pass") };
    assert_eq!(crate::support::format_result(&runner.run("null")), r#"{"3":1}"#);
}

#[test]
fn modules_that_their_package_imports_keep_their_constants() {
    let modules = [
        ("package/__init__.py", "from .rules import run_rule"),
        ("package/reader.py", "def read_rows():\n    try:\n        yield 7\n    finally:\n        print(1)"),
        (
            "package/rules.py",
            "from .reader import read_rows\nalias = read_rows\ndef run_rule():\n    for row in alias():\n        return row",
        ),
    ];
    let modules = modules.map(|(path, text)| (path.to_owned(), text.to_owned())).into();
    let source = "from package import run_rule\ndef main(request): return run_rule()";
    let bytes = meshvm_compiler::compile_with_modules(source, &modules).unwrap();
    let mut runner = Runner { module: Arc::new(Module::load(&bytes).unwrap()), ..crate::new_runner("pass") };
    assert_eq!(crate::support::format_result(&runner.run("null")), "7");
}

fn assert_unbound_in_circular_import(definition: &str) {
    let source = format!("import b\n{definition}");
    let modules = [("a.py", source.as_str()), ("b.py", "import a\nCOPY = a.RATE")];
    let modules = modules.map(|(path, text)| (path.to_owned(), text.to_owned())).into();
    let bytes = meshvm_compiler::compile_with_modules("import a\ndef main(request): pass", &modules).unwrap();
    let mut runner = Runner { module: Arc::new(Module::load(&bytes).unwrap()), ..crate::new_runner("pass") };
    assert!(runner.run("null").error.is_some(), "the constant was visible");
}

#[test]
fn library_compares_equal_timezones_although_their_identity_is_unsupported() {
    let source = "
from collections import deque
from datetime import datetime
from itertools import groupby
def main(request):
    zones = [datetime.fromisoformat('2024-01-01T00:00+02:00').tzinfo for _ in range(3)]
    return [len(list(group)) for _, group in groupby(zones)], deque(zones).count(zones[2]), zones[2] in deque(zones)";
    assert_eq!(crate::support::format_result(&crate::support::Runner::new(source).run("null")), "[[3],3,true]");
}

#[test]
fn unassigned_member_with_the_name_of_a_builtin_is_not_that_builtin() {
    for (read, class) in [("from a import round", "ImportError"), ("round = a.round", "AttributeError")] {
        let reader = format!("import a\ntry:\n    {read}\nexcept {class}:\n    round = 3");
        let modules = [("a.py", "import b\ndef round(): pass"), ("b.py", &reader)];
        let outcome = Runner::with_modules("import a, b\ndef main(_): return b.round", &modules).run("null");
        assert_eq!(format_result(&outcome), "3", "{read}");
    }
}

#[test]
fn member_that_a_branch_assigns_is_not_the_builtin_of_its_name() {
    let modules = [("a.py", "if not __name__:\n    round = 3")];
    let outcome = Runner::with_modules("from a import round\ndef main(_): pass", &modules).run("null");
    assert_eq!(format_result(&outcome), "ImportError: cannot import name 'round' from 'a'");
}

#[test]
fn unassigned_member_that_cpython_finds_elsewhere_raises_no_catchable_error() {
    let lazy = "def __getattr__(name):\n    global rates\n    rates = 1\n    return rates";
    for modules in
        [[("shop/__init__.py", "if not __name__:\n    rates = 1"), ("shop/rates.py", "")], [("shop.py", lazy); 2]]
    {
        for read in ["from shop import rates", "shop.rates"] {
            let source = format!(
                "import shop\ntry:\n    {read}\nexcept (ImportError, AttributeError):\n    pass\ndef main(_):\n    from shop import rates"
            );
            let error = Runner::with_modules(&source, &modules).run("null").error.unwrap();
            assert_eq!((error.type_name.as_str(), error.traceback[0].line), ("UnsupportedError", 3), "{read}");
        }
    }
}

#[test]
fn module_below_a_cycle_keeps_its_constants() {
    let reader = "from config import LIMIT\ndef read_rows(limit=LIMIT):\n    try:\n        yield limit\n    finally:\n        pass";
    let modules = [
        ("a.py", "import b, reader"),
        ("b.py", "import a"),
        ("reader.py", reader),
        ("config.py", "import units\nLIMIT = 7"),
        ("units.py", ""),
    ];
    let source = "import a, reader\ndef main(_):\n    for row in reader.read_rows():\n        return row";
    assert_eq!(format_result(&Runner::with_modules(source, &modules).run("null")), "7");
}

#[test]
fn loop_closes_a_generator_whose_default_is_a_constant_of_its_cycle() {
    let reader = "from config import LIMIT\ndef read_rows(limit=LIMIT):\n    try:\n        yield limit\n    finally:\n        pass";
    let modules = [("reader.py", reader), ("config.py", "LIMIT = 7\ndef load():\n    import reader")];
    let source = "import reader\ndef main(_):\n    for row in reader.read_rows():\n        return row";
    assert_eq!(format_result(&Runner::with_modules(source, &modules).run("null")), "7");
}

#[test]
fn method_that_is_passed_as_a_value_keeps_its_identity_in_enums_and_bool() {
    let result = evaluate(&join_statements(&[
        "from enum import Enum",
        "initialize = dict.__init__",
        "class Tariff(dict, Enum): EXPRESS = {'rate': 3}",
        "return Tariff.EXPRESS.value, bool.__hash__ is int.__hash__, bool.__repr__ is int.__repr__",
    ]));
    assert_eq!(result, r#"[{"rate":3},true,false]"#);
}

#[test]
fn cycle_of_imports_keeps_type_aliases_and_type_checking() {
    let exporter = "from collections import Counter as Tally\nfrom typing import TYPE_CHECKING\nimport b";
    let reader = "import a\nfrom a import TYPE_CHECKING, Tally\nCounts = Tally[str]\n\
                  if TYPE_CHECKING:\n    import pandas\nif a.TYPE_CHECKING:\n    import polars\n\
                  def count(text: str) -> Counts: return Tally(text)";
    let modules = [("a.py", exporter), ("b.py", reader)];
    let outcome = Runner::with_modules("import a, b\ndef main(_): return b.count('aa')", &modules).run("null");
    assert_eq!(format_result(&outcome), r#"{"a":2}"#);
}

#[test]
fn submodule_is_no_attribute_of_its_package_before_its_import() {
    let source = "import shop\ndef load():\n    import shop.api\ndef main(is_loaded):\n    is_loaded and load()\n    return shop.api.RATE";
    let mut runner = Runner::with_modules(source, &[("shop/__init__.py", ""), ("shop/api.py", "RATE = 1")]);
    assert_eq!(format_result(&runner.run("true")), "1");
    assert_eq!(format_result(&runner.run("false")), "AttributeError: module 'shop' has no attribute 'api'");
}
