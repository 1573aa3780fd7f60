//! What the compiler refuses, where it points, and which alternative it offers.

use meshvm_compiler::{CompileError, Modules, NESTING_DEPTH_MAX, SOURCE_BYTES_MAX, compile, compile_with_modules};
use meshvm_vm::Module;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const MAIN: &str = "\ndef main(request):\n    return request\n";
const RECONCILE: &str = include_str!("../../../workload/reconcile.py");

/// Checks that `marked_source` is refused at its `§`, with `expected_text` in the message.
#[track_caller]
fn check_refusal(marked_source: &str, expected_text: &str) -> CompileError {
    let (before, after) = marked_source.split_once('§').unwrap();
    let error = compile(&format!("{before}{after}{MAIN}")).expect_err(marked_source);
    let line_start = before.rsplit('\n').next().unwrap();
    let expected_position = (before.matches('\n').count() + 1, line_start.chars().count() + 1);
    assert_eq!((error.line as usize, error.column as usize), expected_position, "{marked_source}: {error}");
    assert!(error.message.contains(expected_text), "{marked_source}: {error}");
    error
}

#[track_caller]
fn check_accepted(source: &str) {
    let bytes = compile(source).unwrap_or_else(|error| panic!("{}", error.render("program.py", source)));
    Module::load(&bytes).unwrap();
}

#[test]
fn unsupported_python_is_refused_with_an_alternative() {
    for (source, expected_message, expected_help) in [
        ("class Parcel:\n    def §__del__(self): pass", "`__del__`", "`with`"),
        ("class Meta(§type): pass", "subclass of `type`", "__init_subclass__"),
        ("from datetime import date\nclass Day(§date): pass", "subclass of `datetime.date`", "attribute"),
        ("class Parcel:\n    weight = 1\nParcel().§wieght", "`wieght`", "`weight`"),
        ("x = main.§__annotations__", "`__annotations__`", "variable"),
        ("x = §hash('a')", "`hash`", "`__hash__`"),
        ("import re\nre.compile(§'a(?=b)')", "regular expression", "library.md"),
        ("from re import sub, I\nP = r'(a)\\1'\nsub(§P, '', 'aa', flags=I)", "backreference", "library.md"),
        ("from collections import §UserDict", "`collections.UserDict`", "`Counter`"),
        ("import §_native", "`_native`", "`math`"),
        ("§async def f():\n    pass", "asynchronous", "hop()"),
        ("def f(x):\n    return [y §async for y in x]", "asynchronous", "hop()"),
        ("§try:\n    pass\nexcept* ValueError:\n    pass", "`except*`", "`except`"),
        ("import §os.path", "`os.path`", "no I/O"),
        ("import math, §random", "`random`", "no randomness"),
        ("from §time import time", "`time`", "no clock"),
        ("def f():\n    import §numpy", "`numpy`", "`meshvm`"),
        ("from .§sibling import f", "outside a package", "leading dots"),
        ("from math import §*", "`import *`", "list the names"),
        ("from meshvm import §fetch", "`meshvm.fetch`", "`scan`"),
        ("import math\nmath.§square_root(2)", "`math.square_root`", "`sqrt`"),
        ("x = math.pi\nimport §math", "before its use", "start of the file"),
        ("def f(x):\n    if x:\n        import §math\n    return math.pi", "before its use", "start of the file"),
        ("import math\nx = §math", "module as a value", "members"),
        ("import math\n§math = 1", "rebinding `math`", "another name"),
        ("from typing import Any\nx = [§Any]", "outside an annotation", "isinstance"),
        ("from meshvm import atomic\n@§atomic\ndef f(): pass", "`atomic`", "`main`"),
        ("from meshvm import atomic\n@§atomic()\ndef main(request): pass", "`atomic`", "without parentheses"),
        ("from meshvm import atomic\n@§atomic\ndef main(request): pass\nmain = print", "`atomic`", "only definition"),
        ("§open('f')", "`open`", "no I/O"),
        ("§eval('1')", "`eval`", "function"),
        ("§hop('a')", "`hop` is not defined", "from meshvm import hop"),
        ("§math.pi", "`math` is not defined", "import math"),
        ("def f(parcel):\n    return 'é' + §parcle", "`parcle` is not defined", "`parcel`"),
        ("x = §generator", "`generator` is not defined", ""),
        ("§enumarate([])", "`enumarate` is not defined", "`enumerate`"),
        ("def f(x: §Parcel): pass", "`Parcel` is not defined", "define"),
        ("def f(x: §print()): pass", "annotation", "quotes"),
        ("§__sort_by_keys([], [], False)", "not defined", "define"),
        ("[].§apend(1)", "`apend`", "`append`"),
        ("{}.§tracking", "`tracking`", "[\"tracking\"]"),
        ("x = §1j", "complex", "floats"),
        ("x = §[] @ []", "`@`", "loops"),
        ("x = §...", "`...`", "`None`"),
        ("x = [][§1:2, 3]", "slice", "one dimension"),
        ("x = §'\\ud800'", "surrogate", "\\U"),
        ("x = 1\ny = §x is 1", "`is` with a literal", "`==`"),
        ("def f():\n    §raise", "bare `raise`", "raise error"),
        ("try:\n    pass\nfinally:\n    §raise", "bare `raise`", "raise error"),
        ("§type Record = dict", "`type`", "3.11"),
    ] {
        let help = check_refusal(source, expected_message).help.unwrap_or_default();
        assert!(help.contains(expected_help), "{source}: {help}");
    }
}

#[test]
fn invalid_python_is_refused() {
    for (source, expected_message) in [
        ("if 1§\n    pass", "invalid syntax"),
        ("x = 1\n§    y = 2", "indentation"),
        ("§f() = 3", "invalid syntax"),
        ("x = '§\0'", "NUL"),
        ("§yield 1", "`yield`"),
        ("def f():\n    [(§yield) for x in []]", "`yield`"),
        ("class A:\n    §return 1", "outside a function"),
        ("def f():\n    §super()", "method"),
        ("match 1:\n    case §x: pass\n    case 2: pass", "unreachable"),
        ("match 1:\n    case [x, §x]: pass", "more than once"),
        ("match 1:\n    case [x] | §[]: pass", "different names"),
        ("§return 1", "outside a function"),
        ("for x in []:\n    def f():\n        §break", "outside a loop"),
        ("for x in []:\n    pass\nelse:\n    §continue", "outside a loop"),
        ("def f(a, §a): pass", "uplicate parameter"),
        ("print(sep='', §sep='')", "sep"),
        ("nonlocal §x", "top level"),
        ("x = 1\ndef f():\n    nonlocal §x", "no binding"),
        ("def f(x):\n    global §x\n    x = 1", "parameter"),
        ("def f():\n    x = 1\n    global §x", "before its declaration"),
        ("*a, §*b = []", "one starred"),
        ("§*a = []", "starred"),
        ("x = §*[]", "tarred"),
        ("[(§x := 1) for x in []]", "comprehension variable"),
        ("[x for x in (§y := [])]", "iterable"),
        ("try:\n    pass\n§except:\n    pass\nexcept KeyError:\n    pass", "last"),
    ] {
        check_refusal(source, expected_message);
    }
}

fn locate_errors(source: &str, modules: &[(&str, &str)]) -> Vec<String> {
    let modules: Modules = modules.iter().map(|(path, text)| (path.to_string(), text.to_string())).collect();
    let locate =
        |error: &CompileError| format!("{}:{}:{}", error.file.as_deref().unwrap_or_default(), error.line, error.column);
    compile_with_modules(source, &modules).unwrap_err().as_slice().iter().map(locate).collect()
}

#[test]
fn one_run_reports_every_error_once() {
    let source = "\
import random, re
from helpers import rate, ratio
def main(request):
    async def f(): return first(second)
    return random.random(), [].apend, re.search('(?<=a)b', ''), ratio
";
    let helpers = [("helpers.py", "def rate():\n    return open\n"), ("unused.py", "not Python!")];
    assert_eq!(
        locate_errors(source, &helpers),
        [":1:8", ":2:27", ":4:5", ":4:27", ":4:33", ":5:32", ":5:49", "helpers.py:2:12"]
    );
    let source = "import helpers\ndef f(:\n    pass\ndef g():\n    return 1 +\n";
    assert_eq!(locate_errors(source, &[]), [":2:7", ":5:15"]);
    assert_eq!(locate_errors("import a.b", &[("a/b.py", "\nx = = 1")]), ["a/b.py:2:5"]);
}

#[test]
fn circular_import_of_a_missing_name_is_refused() {
    let modules = [("a.py", "from b import x"), ("b.py", "from a import x")];
    assert_eq!(locate_errors(&format!("import a{MAIN}"), &modules), ["b.py:1:15"]);
}

#[test]
fn import_that_would_rebind_a_name_of_its_package_is_refused() {
    let compile_package = |import: &str, package: &str| {
        let files = [("shop/__init__.py", package), ("shop/rates.py", "X = 1"), ("shop/api.py", "import shop.rates")];
        let modules: Modules = files.iter().map(|(path, text)| (path.to_string(), text.to_string())).collect();
        compile_with_modules(&format!("{import}{MAIN}"), &modules).map_err(|errors| errors.as_slice()[0].to_string())
    };
    for (import, package) in [
        ("import shop.rates", "rates = None"),
        ("from shop.rates import X", "def rates(): pass"),
        ("from shop import api", "rates = None"),
        ("import shop", "rates = None\nfrom .rates import X"),
        ("import shop", "def rates():\n    from .rates import X"),
    ] {
        let error = compile_package(import, package).unwrap_err();
        assert!(error.contains("would replace `rates`"), "{import}; {package}: {error}");
    }
    for (import, package) in [
        ("from shop import rates", "rates = None"),
        ("import shop.rates", "from . import rates"),
        ("import shop.rates", "from .rates import X as rates"),
        ("import shop.rates", "rates = None\nfrom .rates import X\nrates = X"),
        ("import shop.rates", "from . import api\nrates = None"),
    ] {
        assert_eq!(compile_package(import, package).err(), None, "{import}; {package}");
    }
}

#[test]
fn main_must_accept_one_argument() {
    assert!(compile("").unwrap_err().message.contains("no function `main`"));
    for parameters in ["", "a, b", "*, request", "a, *, b"] {
        let error = compile(&format!("def main({parameters}): pass")).unwrap_err();
        assert_eq!((error.line, error.column), (1, 5), "{error}");
    }
    for parameters in ["request, /", "a, b=1", "*arguments", "a=None, *, b=1"] {
        check_accepted(&format!("def main({parameters}): pass"));
    }
}

#[test]
fn rendered_error_shows_the_source() {
    let source = "\u{feff}def main(request):\r\n    return 'é' + reqest\r\n";
    let expected = "\
error: audit.py:2:18: name `reqest` is not defined
  |
2 |     return 'é' + reqest
  |                  ^^^^^^
  |
  = help: did you mean `request`?";
    assert_eq!(compile(source).unwrap_err().render("audit.py", source), expected);
}

#[test]
fn byte_order_mark_and_line_endings_do_not_change_the_output() {
    let expected = compile(RECONCILE).unwrap();
    assert_eq!(compile(&format!("\u{feff}{}", RECONCILE.replace('\n', "\r\n"))).unwrap(), expected);
    assert_eq!(compile(&RECONCILE.replace('\n', "\r")).unwrap(), expected);
}

/// Returns programs whose syntax tree is about `depth` deep.
fn build_nested_programs(depth: usize) -> Vec<String> {
    let shapes = [
        ("[", "x", "]"),
        ("(", "x", ",)"),
        ("{1:", "x", "}"),
        ("abs(", "x", ")"),
        ("-", "x", ""),
        ("not ", "x", ""),
        ("", "x", "+x"),
        ("", "x", "**x"),
        ("", "x", ".args"),
        ("", "x", "[0]"),
        ("", "x", "()"),
        ("lambda a,b:", "x", ""),
        ("x if x else ", "x", ""),
    ];
    let expressions = shapes.map(|(open, core, close)| format!("{}{core}{}", open.repeat(depth), close.repeat(depth)));
    let mut statements = expressions.map(|expression| format!(" return {expression}")).to_vec();
    statements.push(format!(" return [x {}]", "for x in x ".repeat(depth)));
    statements.push(format!(" {}x{} = x", "[".repeat(depth), "]".repeat(depth)));
    let block_depth = depth.min(900);
    let blocks: String = (1..block_depth).map(|level| format!("{}while x:\n", " ".repeat(level))).collect();
    statements.push(format!("{blocks}{}pass", " ".repeat(block_depth)));
    statements.iter().map(|statement| format!("def main(x):\n{statement}\n")).collect()
}

#[test]
fn nesting_below_the_limit_is_accepted() {
    build_nested_programs(NESTING_DEPTH_MAX - 5).iter().for_each(|source| check_accepted(source));
}

#[test]
fn nesting_above_the_limit_is_refused_on_a_small_stack() {
    let check_all = || {
        for depth in [NESTING_DEPTH_MAX + 1, 3_000, 40_000, SOURCE_BYTES_MAX / 3 - 20, SOURCE_BYTES_MAX / 2 - 20] {
            for source in build_nested_programs(depth).iter().filter(|source| source.len() <= SOURCE_BYTES_MAX) {
                let error = compile(source).unwrap_err();
                assert!(error.message.contains("nested") && error.line >= 2, "{}: {error}", &source[..40]);
                assert!(error.render("program.py", source).len() < 1_000);
            }
        }
    };
    std::thread::Builder::new().stack_size(128 << 10).spawn(check_all).unwrap().join().unwrap();
}

#[test]
fn long_flat_code_is_accepted() {
    let repeat = |count: usize, build: fn(usize) -> String| (0..count).map(build).collect::<String>();
    for body in [
        format!(" return [{}]", repeat(20_000, |index| format!("x+{index},"))),
        format!(" return {{{}}}", repeat(10_000, |index| format!("'k{index}':({index},x),"))),
        format!(" if x: pass\n{}", repeat(5_000, |index| format!(" elif x=={index}: return 1\n"))),
        format!(" return x{}", " and x".repeat(3_000)),
    ] {
        check_accepted(&format!("def main(x):\n{body}\n"));
    }
    let doubling_constants = repeat(200, |index| format!("c{} = (c{index}, c{index})\n", index + 1));
    check_accepted(&format!("c0 = 1\n{doubling_constants}{MAIN}"));
}

#[test]
fn size_limits_are_named() {
    let padded_main = |length: usize| format!("{}{MAIN}", "#".repeat(length - MAIN.len()));
    check_accepted(&padded_main(SOURCE_BYTES_MAX));
    assert!(compile(&padded_main(SOURCE_BYTES_MAX + 1)).unwrap_err().message.contains("the limit is 524288"));

    let numbers: String = (0..40_000).map(|index| format!("{index},")).collect();
    check_refusal(&format!("§x = [{numbers}]"), "distinct constants");
    check_refusal(&format!("def §f():\n    print({})", "1,".repeat(70_000)), "temporaries");
    let variables: String = (0..4_000).map(|index| format!(" v{index}=x\n")).collect();
    check_refusal(&format!("§def f(x):\n{variables}{}", " if x:x=v1\n".repeat(40_000)), "too large to analyze");
}

#[test]
fn mutated_source_is_refused_or_loads() {
    let sources = [
        RECONCILE,
        include_str!("cases/exceptions.py"),
        include_str!("cases/scopes.py"),
        include_str!("cases/language/statements.py"),
    ];
    let mut rng = StdRng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..3_000 {
        let mut tokens: Vec<_> = sources.choose(&mut rng).unwrap().split_inclusive([' ', '\n', '(', ',']).collect();
        for _ in 0..rng.random_range(1..3) {
            let index = rng.random_range(0..tokens.len());
            tokens[index] = tokens.choose(&mut rng).unwrap();
        }
        let source = tokens.concat() + MAIN;
        match compile(&source) {
            Ok(bytes) => {
                Module::load(&bytes).unwrap_or_else(|error| panic!("{error}\n{source}"));
                accepted_count += 1;
            }
            Err(error) => assert!(error.render("program.py", &source).contains(&error.message)),
        }
    }
    assert!(accepted_count > 100, "only {accepted_count} mutations were valid");
}

#[test]
fn class_body_that_reads_a_name_before_its_loop_assigns_it_is_refused() {
    check_refusal("step = 1\nclass Table:\n    for _ in 'ab':\n        print(step)\n        §step = 5", "`step`");
    check_accepted(&format!("step = 1\nclass Table:\n    step = step\n    for _ in 'ab':\n        step += 1{MAIN}"));
}

#[test]
fn declared_encoding_that_would_change_the_text_is_refused() {
    check_refusal("#!/usr/bin/python3\n# -*- coding: §latin-1 -*-\nx = 'é'", "`latin-1`");
    check_accepted(&format!("# coding=latin-1\nx = 'e'{MAIN}"));
    check_accepted(&format!("# vim: set fileencoding=UTF_8 :\nx = 'é'{MAIN}"));
    check_accepted(&format!("x = 'é'\n# coding: latin-1{MAIN}"));
}

#[test]
fn source_that_would_multiply_in_memory_is_refused() {
    let name = "a".repeat(500);
    check_accepted(&format!("def {name}(): pass{MAIN}"));
    for source in ["from §NAME import b", "def §NAME(): pass", "class §NAME: pass", "§NAME = 1"] {
        check_refusal(&source.replace("NAME", &name.repeat(2)), "the name has 1000 bytes");
    }
    check_refusal(&format!("from §{name}.{name} import b"), "the name has 1001 bytes");
    let nest = |depth: usize, body: &str| {
        let headers: String = (0..depth).map(|level| format!("{}def {name}():\n", " ".repeat(level))).collect();
        format!("{headers}{}{body}{MAIN}", " ".repeat(depth))
    };
    for (source, expected) in [
        (nest(20, "pass"), "qualified name"),
        (format!("with {}main: pass\n", "main,".repeat(99)).repeat(400) + MAIN, "`with` items"),
        (nest(10, &"lambda:0;".repeat(10_000)), "qualified names"),
        (format!("P = '{}'\n{}{MAIN}", name.repeat(4), "P+P\n".repeat(10_000)), "concatenated constants"),
    ] {
        let error = compile(&source).map(drop).expect_err(expected);
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn hints_know_every_name_of_meshvm() {
    let get_help = |source: &str| meshvm_compiler::compile(source).unwrap_err().help.unwrap();
    for name in ["atomic", "get_parameters", "hop"] {
        assert!(
            get_help("from meshvm import job_settings\ndef main(_): pass").contains(&format!("`{name}`")),
            "{name}"
        );
        assert_eq!(get_help(&format!("def main(_): {name}()")), format!("add `from meshvm import {name}`"));
    }
}
