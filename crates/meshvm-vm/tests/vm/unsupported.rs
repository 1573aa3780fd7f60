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
    let programs: [&[&str]; 8] = [
        &["import dataclasses", "@dataclasses.dataclass", "class Parcel:", "  if not request: volume: int = 2"],
        &["import typing", "class Parcel(typing.NamedTuple):", "  if not request: volume: int = 2"],
        &["import datetime as d", "zone = d.timezone(d.timedelta(hours=1))", "d.time(tzinfo=zone).tzinfo is zone"],
        &["import datetime as d", "d.date.isoformat(d.datetime.min)"],
        &["import datetime as d, zoneinfo", "d.datetime(2024, 1, 1, tzinfo=zoneinfo.ZoneInfo('Europe/Dublin')).dst()"],
        &["import datetime as d", "d.timedelta(1) // 10**60"],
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
