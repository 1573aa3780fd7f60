//! `map_parallel`: values, errors, budgets, limits, and the read sets that cross a fork.

use std::collections::BTreeMap;

use bytes::Bytes;
use meshvm_vm::{Budget, Fork, Join, Outcome, ProgramError, State, StateError, Status, Step, Usage};

use crate::support::{Runner, format_result, parse_json};

const HEADER: &str = "
from meshvm import ChildError, ConflictError, add, delete, get, hop, map_parallel, put, scan, update

def double(item):
    return 2 * item

def check(item):
    if item < 0:
        raise ValueError(f'negative {item}')
    return item

def execute(statements):
    for name, *arguments in statements:
        result = {'hop': hop, 'get': get, 'put': put, 'add': add, 'scan': scan, 'print': print}[name](*arguments)
    return result

def run_writer(statements):
    hop('writer: ' + statements)
    hop('a')

def conflicts(key):
    try:
        put(key, {'n': 0})
    except ConflictError:
        return True
    return False
";

pub(crate) fn create_runner(body: &str) -> Runner {
    Runner::new(&format!("{HEADER}\ndef main(request):{body}"))
}

/// For `run_writer(statements)`, another program executes those at the partition `a`.
pub(crate) fn run_tree(runner: &mut Runner) -> Outcome {
    runner.start("null");
    let Runner { machine, module, budget, partitions, .. } = runner;
    let outcome = machine.run_tree(module, *budget, &mut |machine, partition| {
        if let Some(statements) = partition.strip_prefix("writer: ") {
            let mut writer = crate::new_runner(&format!("hop('a'); {statements}"));
            writer.partitions = std::mem::take(partitions);
            assert_eq!(format_result(&writer.run("null")), "null");
            *partitions = writer.partitions;
        }
        Ok::<_, StateError>(machine.run(partitions.entry(partition.to_owned()).or_default(), u64::MAX))
    });
    outcome.unwrap()
}

fn evaluate(body: &str) -> String {
    format_result(&run_tree(&mut create_runner(body)))
}

#[test]
fn values_are_in_the_order_of_the_items() {
    assert_eq!(evaluate(" return map_parallel(double, [1, 'a', [None]])"), r#"[2,"aa",[null,null]]"#);
    assert_eq!(
        evaluate(" return map_parallel(double, (n for n in range(3))), map_parallel(double, {})"),
        "[[0,2,4],[]]"
    );
    assert_eq!(evaluate(" return sum(map_parallel(function=double, items=range(100_000)))"), "9999900000");
}

#[test]
fn parent_resumes_at_its_partition_and_child_starts_without_one() {
    assert_eq!(evaluate("\n hop('a'); put('k', 1); map_parallel(double, [1])\n return get('k')"), "1");
    let refusal = "data access before the first hop; call hop(partition) first";
    assert_eq!(evaluate(" map_parallel(double, [1]); get('k')"), format!("RuntimeError: {refusal}"));
    let child_error = format!("ChildError: child 0 raised RuntimeError: {refusal}");
    assert_eq!(evaluate(" hop('a'); map_parallel(execute, [[['get', 'k']]])"), child_error);
}

#[test]
fn error_names_the_lowest_failed_index_also_in_a_program_with_classes() {
    for classes in ["", "\nclass Row: pass\nROW = Row()"] {
        let body = "
    first, second = map_parallel(check, [1, -2], return_exceptions=True)
    try:
        map_parallel(check, [1, 2, -3, -4])
    except ChildError as error:
        return first, isinstance(second, ChildError), second.index, error.index, error.type, error.message, str(error)";
        let expected = r#"[1,true,1,2,"ValueError","negative -3","child 2 raised ValueError: negative -3"]"#;
        assert_eq!(evaluate(&format!("{body}{classes}")), expected);
    }
}

#[test]
fn usage_and_output_include_all_children() {
    let outcome = run_tree(&mut create_runner(
        "
    print('before')
    map_parallel(execute, [[['hop', 'a'], ['put', str(n), n], ['print', n]] * n for n in (3, 1)])
    print('after')",
    ));
    assert_eq!((outcome.usage.hop_count, outcome.usage.write_count), (4, 4));
    assert_eq!(outcome.output, "before\n3\n3\n3\n1\nafter\n");
    let count_gas = |count: u32| {
        let body = format!(" map_parallel(spin, [{count}] * 10)\ndef spin(count):\n for _ in range(count): pass");
        run_tree(&mut create_runner(&body)).usage.gas_used
    };
    assert!((10 * 1000..10 * 3000).contains(&(count_gas(2000) - count_gas(1000))));
}

#[test]
fn output_of_a_stop_follows_that_of_its_state_also_after_a_join() {
    let mut runner = create_runner(" print(1); map_parallel(execute, [[['print', 2]]]); print(3); hop('a'); print(4)");
    runner.start("null");
    let (Runner { mut machine, module, budget, .. }, mut outputs) = (runner, Vec::new());
    let outcome = machine.run_tree(&module, budget, &mut |machine, _| {
        let step = machine.run(&mut BTreeMap::new(), u64::MAX);
        outputs.push(machine.get_stop_output().to_owned());
        Ok::<_, StateError>(step)
    });
    assert_eq!([outputs.concat(), outcome.unwrap().output], ["1\n2\n3\n4\n"; 2]);
}

#[test]
fn exhausted_child_ends_the_program_and_cannot_be_caught() {
    let body = "
    try:
        map_parallel(run_forever, ['raise', None, request, request], return_exceptions=True)
    except BaseException:
        return 'caught'
def run_forever(kind):
    assert kind != 'raise'
    while kind:
        if kind == 'hops':
            hop('a')";
    for (kind, status) in [("gas", Status::GasExhausted), ("hops", Status::HopsExhausted)] {
        let mut runner = create_runner(&body.replace("request", &format!("'{kind}'")));
        runner.budget = Budget { gas: 1_000_000, hops: 8 };
        let Outcome { status: actual, error: Some(error), usage, .. } = run_tree(&mut runner) else { panic!() };
        let limit = error.limit.unwrap();
        assert!(actual == status && error.message.starts_with("child 2 of 4: the "), "{error:?}");
        assert!(error.message.contains(&format!("budget of {limit} ")), "{error:?}");
        assert_eq!(Vec::from_iter(error.traceback.iter().map(|frame| &frame.function)), ["main", "run_forever"]);
        if kind == "gas" {
            assert!((245_000..250_000).contains(&limit) && (2 * limit..520_000).contains(&usage.gas_used), "{usage:?}");
        } else {
            assert_eq!((limit, usage.hop_count), (7, 8));
        }
    }
}

#[test]
fn no_budget_is_exceeded_wherever_it_runs_out() {
    let mut runner =
        create_runner(" hop('a'); get('k'); return map_parallel(execute, [[['hop', 'a'], ['put', 'j', 1]]] * 2)");
    let needed_gas = run_tree(&mut runner).usage.gas_used;
    for gas in 0..needed_gas {
        (runner.budget.gas, runner.partitions) = (gas, Default::default());
        let outcome = run_tree(&mut runner);
        assert!(outcome.status == Status::GasExhausted && outcome.usage.gas_used <= gas, "{gas}: {outcome:?}");
    }
}

#[test]
fn join_does_not_retain_the_buffer_of_an_outcome() {
    let Runner { mut machine, module, budget, .. } = create_runner(" map_parallel(double, [1, 2])");
    machine.start(&module, budget, parse_json("null")).unwrap();
    let Step::Hopped(state) = machine.run(&mut BTreeMap::new(), u64::MAX) else { panic!("the program must fork") };
    let mut join = Join::new(Fork::split(&state.image).unwrap().parent).unwrap();
    let (buffer, outcome) = (Bytes::from(vec![0; 1 << 20]), Outcome::new(Status::Completed, Usage::default()));
    join.add_outcome(Outcome { value: Some(parse_json("2")), reads: buffer.slice(..9), ..outcome });
    assert!(buffer.is_unique());
}

#[test]
fn invalid_calls_say_what_to_do() {
    let function_hint = "define it with def at the top level of a file, and pass the values that it needs in each item";
    for (body, expected_parts) in [
        (" map_parallel(lambda item: item, [1])", ["TypeError: ", function_hint]),
        ("\n def inner(item): return request\n map_parallel(inner, [])", ["not 'main.<locals>.inner'", function_hint]),
        (" map_parallel(len, [1])", ["not 'len'", function_hint]),
        (" map_parallel(None, [1])", ["not a 'NoneType' object", function_hint]),
        ("\n global check\n check = lambda item: request\n map_parallel(check, [1])", ["TypeError: ", function_hint]),
        (
            " map_parallel(double, [1, {2}])",
            ["TypeError: invalid item 1 of map_parallel()", "such as with str() or list()"],
        ),
        (
            " map_parallel(f, [1])\ndef f(item): return {item}",
            ["invalid return value of a child", "such as with str()"],
        ),
        (" map_parallel(double, range(100_001))", ["ValueError: map_parallel() got 100001 items", "several calls"]),
        (" map_parallel(double, ['x' * 6_000_000] * 3)", ["ValueError: the items of map_parallel()", "pass keys"]),
        (" map_parallel(f, [6_000_000] * 3)\ndef f(n): return 'x' * n", ["ValueError: the results of", "in records"]),
        (" pass\nmap_parallel(double, [1])", ["RuntimeError: ", "call it from main"]),
    ] {
        let message = evaluate(body);
        assert!(expected_parts.iter().all(|part| message.contains(part)), "{body}: {message}");
    }
}

#[test]
fn tree_has_four_levels_of_children() {
    let descend =
        |depth| evaluate(&format!(" return f({depth})\ndef f(n): return map_parallel(f, [n - 1]) if n else 0"));
    assert_eq!(descend(4), "[[[[0]]]]");
    assert!(
        descend(5)
            .ends_with("RecursionError: map_parallel() is nested more than 4 levels deep; use a loop in this child")
    );
}

#[test]
fn child_finds_decorated_and_imported_functions_with_fresh_globals() {
    let source = "
import functools
from meshvm import map_parallel
SEEN = []
@functools.cache
def square(item): return item * item
def record(item, seen=SEEN):
    seen.append(item)
    return seen
def main(request):
    SEEN.append('parent')
    import rates
    return [map_parallel(function, [2, 3]) for function in (square, record, rates.convert, rates.cached)]";
    let rates = "import functools\nTABLE = {n: 10 * n for n in range(5)}\ndef convert(item): return TABLE[item]\n\
                 @functools.cache\ndef cached(item): return -TABLE[item]";
    let outcome = run_tree(&mut Runner::with_modules(source, &[("rates.py", rates)]));
    assert_eq!(format_result(&outcome), "[[4,9],[[2],[3]],[20,30],[-20,-30]]");
}

fn evaluate_with_modules(body: &str, modules: &[(&str, &str)]) -> String {
    // The first statement keeps the imports of `body` out of the snapshot.
    let source = format!("from meshvm import map_parallel\ndef main(request):\n print()\n {body}");
    format_result(&run_tree(&mut Runner::with_modules(&source, modules)))
}

#[test]
fn child_finds_decorated_functions_of_the_same_name_in_different_files() {
    let wrappers = "def wrap(function):\n def call(item): return function(item)\n return call";
    let [first, second] = [1, 2].map(|value| format!("from wrappers import wrap\n@wrap\ndef f(item): return {value}"));
    let body = "import first, second; return map_parallel(first.f, [0]) + map_parallel(second.f, [0])";
    let modules = [("wrappers.py", wrappers), ("first.py", &first), ("second.py", &second)];
    assert_eq!(evaluate_with_modules(body, &modules), "[1,2]");
}

#[test]
fn function_that_was_replaced_after_the_top_level_is_refused() {
    let rates = "def convert(item): return 0\ndef configure(rate):\n global convert\n convert = lambda item: rate";
    let body = "import rates; rates.configure(7); return map_parallel(rates.convert, [1])";
    // A top level that hops has no snapshot.
    let body_without_snapshot = format!(" configure(7); return map_parallel(convert, [1])\n{rates}\nhop('a')");
    for message in [evaluate_with_modules(body, &[("rates.py", rates)]), evaluate(&body_without_snapshot)] {
        assert!(message.starts_with("TypeError: map_parallel() needs a top-level function"), "{message}");
    }
}

#[test]
fn top_level_of_a_file_that_main_imports_cannot_fork() {
    let rates = "from meshvm import map_parallel\ndef load(item): return item\nTABLE = map_parallel(load, [1])";
    let message = evaluate_with_modules("import rates", &[("rates.py", rates)]);
    assert!(message.starts_with("RuntimeError: map_parallel() cannot be called at the top level"), "{message}");
}

#[test]
fn atomic_program_cannot_fork() {
    let source = "from meshvm import atomic, map_parallel\n@atomic\ndef main(request): pass";
    let message = meshvm_compiler::compile(source).unwrap_err().render("test.py", source);
    assert!(message.contains("cannot be used in an `@atomic` program"), "{message}");
    let source = "from meshvm import atomic\nimport parts\n@atomic\ndef main(request): parts.fork()";
    let parts = "from meshvm import map_parallel\ndef fork(): map_parallel(fork, [])";
    let message = format_result(&run_tree(&mut Runner::with_modules(source, &[("parts.py", parts)])));
    assert_eq!(
        message,
        "RuntimeError: map_parallel() cannot be used in an @atomic program; use a loop, or remove @atomic"
    );
}

/// Finding 13 of the design review.
#[test]
fn child_cannot_put_over_a_version_that_its_parent_has_not_read() {
    for read in ["get('k')", "scan()"] {
        for (writer, expected) in [("pass", "[false]"), ("put('k', 5)", "[true]")] {
            let body = format!(
                " hop('a'); {read}; run_writer({writer:?}); return map_parallel(f, ['k'])\n\
                 def f(key): hop('a'); return conflicts(key)"
            );
            assert_eq!(evaluate(&body), expected, "{body}");
        }
    }
}

#[test]
fn parent_cannot_put_over_a_version_that_no_descendant_has_read() {
    for read in ["['get', 'k']", "['scan', 'k']"] {
        for function in ["execute", "delegate", "read_and_raise"] {
            for (writer, expected) in [("put('other', 1)", "false"), ("put('k', 5)", "true")] {
                let body = format!(
                    " hop('a'); scan('x'); map_parallel({function}, [[['hop', 'a'], ['scan', 'y']], [['hop', 'a'], {read}]], True); \
                     run_writer({writer:?}); return conflicts('k')\n\
                     def delegate(item): return map_parallel(execute, [item])\n\
                     def read_and_raise(item): raise KeyError(execute(item))"
                );
                assert_eq!(evaluate(&body), expected, "{body}");
            }
        }
    }
}

#[test]
fn writes_of_children_neither_cause_nor_hide_a_conflict() {
    for read in ["get('k')", "scan()"] {
        for (writer, expected) in [("pass", "false"), ("add('k', 'n', 100)", "true")] {
            let body = format!(
                " hop('a'); {read}; run_writer({writer:?}); \
                 map_parallel(execute, [[['hop', 'a'], ['add', 'k', 'n', n]] for n in range(1, 4)]); return conflicts('k')"
            );
            assert_eq!(evaluate(&body), expected, "{body}");
        }
    }
}

#[test]
fn parent_must_read_a_record_again_of_which_its_children_saw_different_versions() {
    let read = "[['hop', 'a'], ['get', 'k']]";
    let rewrite = "[['hop', 'a'], ['get', 'k'], ['put', 'k', 1]]";
    for (items, reread, expected) in [
        ([read, read], "", "false"),
        ([rewrite, read], "", "false"),
        ([read, rewrite], "", "true"),
        ([read, rewrite], "get('k');", "false"),
    ] {
        let body = format!(" map_parallel(execute, [{}]); hop('a'); {reread} return conflicts('k')", items.join(", "));
        assert_eq!(evaluate(&body), expected, "{body}");
    }
}

#[test]
fn earlier_read_of_the_parent_hides_no_conflict_between_its_children() {
    let read = "[['hop', 'a'], ['get', 'k']]";
    let add = "[['hop', 'a'], ['add', 'k', 'n', 1]]";
    let rewrite = "[['hop', 'a'], ['get', 'k'], ['put', 'k', 1]]";
    let read_after_writer = "[['hop', 'writer: put(\"k\", 5)'], ['hop', 'a'], ['get', 'k']]";
    for (items, expected) in [
        ([read, read], "false"),
        ([read_after_writer, read], "false"),
        ([add, read], "false"),
        ([read, read_after_writer], "true"),
        ([read, add], "true"),
        ([read, rewrite], "true"),
    ] {
        for parent_read in ["pass", "get('k')", "scan()", "scan(); get('k')"] {
            for function in ["execute", "delegate"] {
                let body = format!(
                    " hop('a'); {parent_read}; map_parallel({function}, [{}]); return conflicts('k')\n\
                     def delegate(item): return map_parallel(execute, [item])",
                    items.join(", ")
                );
                assert_eq!(evaluate(&body), expected, "{body}");
            }
        }
    }
}

#[test]
fn read_of_a_child_hides_no_outdated_read_of_its_sibling() {
    let reads = ["'scan'", "'scan', 'k'", "'get', 'k'"];
    for (first, second) in reads.into_iter().flat_map(|first| reads.map(|second| (first, second))) {
        for (writer, later_writer, reread, expected) in [
            ("pass", "pass", "pass", "false"),
            ("put(\"k\", 5)", "pass", "pass", "true"),
            ("pass", "put('k', 6)", "pass", "true"),
            ("put(\"k\", 5)", "put('k', 6)", "pass", "true"),
            ("put(\"k\", 5)", "pass", "get('k'); hop('a')", "false"),
            ("put(\"k\", 5)", "pass", "scan('k'); hop('a')", "false"),
        ] {
            let body = format!(
                " map_parallel(execute, [[['hop', 'a'], [{first}], ['hop', 'writer: {writer}']], \
                 [['hop', 'a'], [{second}]]]); run_writer({later_writer:?}); {reread}; return conflicts('k')"
            );
            assert_eq!(evaluate(&body), expected, "{body}");
        }
    }
}

#[test]
fn concurrent_scans_survive_own_writes_and_compactions() {
    for (writer, expected) in [("pass", "false"), ("put(\"k\", 5)", "true")] {
        let body = format!(
            "
    map_parallel(execute, [[['hop', 'a'], ['scan', 'k'], ['hop', 'writer: {writer}']], [['hop', 'a'], ['scan']]])
    for _ in range(200):
        hop('a'); add('k/1', 'n', 1); get('other')
    hop('a')
    return conflicts('k')"
        );
        assert_eq!(evaluate(&body), expected, "{body}");
    }
}

#[test]
fn uncatchable_error_of_a_descendant_ends_the_program() {
    for (statement, expected) in [
        ("'a'.encode('utf-16-le')", "UnsupportedError: child 1 of 2: child 0 of 1: "),
        ("[0] * 10**9", "MemoryError: child 1 of 2: child 0 of 1: "),
        ("raise MemoryError('own')", "\"caught\""),
    ] {
        let body = format!(
            "
    try:
        map_parallel(delegate, [-1, 1], return_exceptions=True)
    except BaseException:
        pass
    return 'caught'
def delegate(item):
    return map_parallel(fail, [check(item)], return_exceptions=True)[0].type
def fail(item):
    {statement}"
        );
        let outcome = run_tree(&mut create_runner(&body));
        assert!(format_result(&outcome).starts_with(expected), "{statement}: {outcome:?}");
        if let Some(error) = outcome.error {
            assert_eq!(outcome.status, Status::Failed);
            assert_eq!(
                Vec::from_iter(error.traceback.iter().map(|frame| &frame.function)),
                ["main", "delegate", "fail"]
            );
        }
    }
}

#[test]
fn failure_that_the_host_reports_for_a_child_ends_the_program() {
    let Runner { mut machine, module, budget, .. } = create_runner(" map_parallel(double, [1], True)");
    machine.start(&module, budget, parse_json("null")).unwrap();
    let Step::Hopped(state) = machine.run(&mut BTreeMap::new(), u64::MAX) else { panic!("the program must fork") };
    let mut join = Join::new(Fork::split(&state.image).unwrap().parent).unwrap();
    let (type_name, message) = ("InternalError".to_owned(), "panic".to_owned());
    let error = Some(ProgramError { type_name, message, traceback: Vec::new(), limit: None, partition: None });
    join.add_outcome(Outcome { error, ..Outcome::new(Status::Failed, Usage::default()) });
    machine.resume(&module, budget, &State { image: join.finish(), ..state }).unwrap();
    let Step::Finished(outcome) = machine.run(&mut BTreeMap::new(), u64::MAX) else { panic!("the program must end") };
    assert_eq!(format_result(&outcome), "InternalError: child 0 of 1: panic");
}

#[test]
fn child_runs_the_packages_of_its_function() {
    let modules = [
        ("shop/__init__.py", "from . import billing\nbilling.PERCENT = 20"),
        ("shop/billing.py", "PERCENT = 0\ndef add_tax(cents): return cents + PERCENT"),
    ];
    let body = "from shop import billing; return map_parallel(billing.add_tax, [100, 500])";
    assert_eq!(evaluate_with_modules(body, &modules), "[120,520]");
}

#[test]
fn child_runs_the_outermost_package_first() {
    let modules = [
        ("registry.py", "EVENTS = []"),
        ("shop/__init__.py", "import registry\nregistry.EVENTS.append(1)"),
        ("shop/tax/__init__.py", "import registry\nregistry.EVENTS.append(2)"),
        ("shop/tax/a.py", "import registry\nregistry.EVENTS.append(3)\ndef list_events(item): return registry.EVENTS"),
    ];
    let body = "from shop.tax.a import list_events; return map_parallel(list_events, [0])";
    assert_eq!(evaluate_with_modules(body, &modules), "[[1,2,3]]");
}

#[test]
fn child_has_neither_the_output_nor_the_partition_of_a_top_level() {
    let body =
        " return map_parallel(f, [1, 2], True)[1].type\ndef f(item): print(item); get('k')\nprint('top'); hop('a')";
    let outcome = run_tree(&mut create_runner(body));
    assert_eq!((format_result(&outcome).as_str(), outcome.output.as_str()), ("\"RuntimeError\"", "top\n1\n2\n"));
}

#[test]
fn top_level_that_a_child_cannot_repeat_ends_the_program() {
    let call = "return map_parallel(f, [1, 2], return_exceptions=True)";
    for (statements, top_level, expected, write_count) in [
        ("pass", "hop('a'); add('k', 'n', 1)", "after the top level of the main file has written a record", 1),
        ("put('k', 1)", "hop('a'); VALUE = get('k')", "a record that a top level reads has changed", 1),
        ("put('k', 1)", "hop('a'); VALUE = scan()", "a record that a top level reads has changed", 1),
    ] {
        let outcome = run_tree(&mut create_runner(&format!(" {statements}; {call}\ndef f(item): pass\n{top_level}")));
        let message = format_result(&outcome);
        assert!(message.starts_with("UnsupportedError: ") && message.contains(expected), "{top_level}: {message}");
        assert_eq!(outcome.usage.write_count, write_count, "{top_level}");
    }
    let header = "from meshvm import add, get, hop\nfrom settings import VALUES\n";
    for (statements, module, expected) in [
        ("pass", "hop('a'); add('k', 'n', 1)", "the top level of rates.py cannot write a record in a child"),
        ("import rates", "hop('a'); add('k', 'n', 1)", "the top level of rates.py cannot write a record in a child"),
    ] {
        let body = format!("{statements}\n {call}\ndef f(item): import rates");
        let message =
            evaluate_with_modules(&body, &[("rates.py", &format!("{header}{module}")), ("settings.py", "VALUES = {}")]);
        assert!(message.contains(expected), "{module}: {message}");
    }
}

#[test]
fn top_level_that_raises_an_exception_only_in_a_child_ends_the_program() {
    for (module, error_type) in [("get('k')", "RuntimeError"), ("RATE = VALUES['rate']", "KeyError")] {
        let body = "from meshvm import hop; from settings import VALUES
 hop('a'); VALUES['rate'] = 1
 import rates
 return map_parallel(rates.f, [1], return_exceptions=True)";
        let rates = format!("from meshvm import get\nfrom settings import VALUES\n{module}\ndef f(item): pass");
        let message = evaluate_with_modules(body, &[("rates.py", &rates), ("settings.py", "VALUES = {}")]);
        assert!(message.starts_with(&format!("{error_type}: child 0 of 1: ")), "{module}: {message}");
    }
}

#[test]
fn child_does_not_run_an_import_that_only_its_parent_uses() {
    for module in ["TITLE = VALUES['title']", "hop('a'); add('k', 'n', 1)", "raise KeyError", "get('k')"] {
        let body = "from settings import VALUES; from meshvm import hop
 VALUES['title'] = 1; hop('a')
 try: import report
 except KeyError: pass
 return map_parallel(f, [1, 2])
def f(item): return 2 * item";
        let module = format!("from meshvm import add, get, hop\nfrom settings import VALUES\n{module}");
        assert_eq!(
            evaluate_with_modules(body, &[("report.py", &module), ("settings.py", "VALUES = {}")]),
            "[2,4]",
            "{module}"
        );
    }
}

#[test]
fn import_of_a_child_may_name_an_object_that_a_function_has_changed() {
    let body = "from settings import VALUES; VALUES[1] = 1; import rates; return map_parallel(f, [1])
def f(item): import rates; return rates.RATE";
    let modules = [("rates.py", "from settings import VALUES\nRATE = VALUES[0]"), ("settings.py", "VALUES = {0: 5}")];
    assert_eq!(evaluate_with_modules(body, &modules), "[5]");
}

#[test]
fn child_runs_an_import_after_the_configuration_that_precedes_it() {
    let body = "return [f(1)] + map_parallel(f, [1])
def f(item): import settings; settings.load_rates(); import tariff; return tariff.PERCENT + tariff.RATES[0]";
    let modules = [
        ("settings.py", "PLUGINS = []\nRATES = {0: 0}\ndef load_rates(): global RATES; RATES = {0: 20}"),
        ("tariff.py", "from settings import PLUGINS, RATES\nPLUGINS.append('tariff')\nPERCENT = 100"),
    ];
    assert_eq!(evaluate_with_modules(body, &modules), "[120,120]");
}

const PLUGIN_MODULES: [(&str, &str); 2] =
    [("registry.py", "NAMES = []"), ("plugin.py", "import registry\nregistry.NAMES.append('plugin')")];

#[test]
#[should_panic(expected = "the child lacks the change of the plugin")]
fn child_sees_what_an_import_of_its_parent_has_changed_in_another_file() {
    let body = "import plugin; return [f(1)] + map_parallel(f, [1])
def f(item): import registry; return len(registry.NAMES)";
    let actual = evaluate_with_modules(body, &PLUGIN_MODULES);
    assert_ne!(actual, "[1,0]", "the child lacks the change of the plugin");
    assert_eq!(actual, "[1,1]");
}

#[test]
#[should_panic(expected = "only the snapshot has the leading import")]
fn print_at_the_top_level_changes_no_global_of_a_child() {
    let actual = ["pass", "print()"].map(|top_level| {
        let source = format!(
            "import registry
from meshvm import map_parallel
{top_level}
def f(item): return len(registry.NAMES)
def main(request): import plugin; return map_parallel(f, [1])"
        );
        format_result(&run_tree(&mut Runner::with_modules(&source, &PLUGIN_MODULES)))
    });
    assert_ne!(actual, ["[1]", "[0]"], "only the snapshot has the leading import");
    assert_eq!(actual[0], actual[1]);
}

#[test]
#[should_panic(expected = "the package has run before the configuration")]
fn child_runs_its_package_after_the_configuration_that_its_function_loads() {
    let body = "import settings; settings.load(); from shop.billing import f; return [f(1)] + map_parallel(f, [1])";
    let modules = [
        ("settings.py", "RATES = {}\ndef load(): RATES['percent'] = 20"),
        ("shop/__init__.py", "import shop.tariff"),
        ("shop/tariff.py", "import settings\nPERCENT = settings.RATES.get('percent', 0)"),
        (
            "shop/billing.py",
            "import settings\ndef f(n): settings.load(); from shop import tariff; return tariff.PERCENT",
        ),
    ];
    let actual = evaluate_with_modules(body, &modules);
    assert_ne!(actual, "[20,0]", "the package has run before the configuration");
    assert_eq!(actual, "[20,20]");
}

#[test]
fn replayed_read_hides_no_conflict() {
    for read in ["get('k')", "scan()"] {
        let source = format!(
            "from meshvm import get, hop, map_parallel, put, scan
hop('a'); INITIAL = {read}
def identity(item): return item
def main(request):
    hop('insert'); hop('a'); count = get('k')
    hop('delete'); hop('a'); map_parallel(identity, [1])
    put('k', count + 1)"
        );
        let mut runner = Runner::new(&source);
        runner.start("null");
        let Runner { machine, module, budget, .. } = &mut runner;
        let mut records = BTreeMap::new();
        let outcome = machine.run_tree(module, *budget, &mut |machine, partition| {
            match partition {
                "insert" => drop(records.insert("k".to_owned(), parse_json("15").to_vec())),
                "delete" => records.clear(),
                _ => {}
            }
            Ok::<_, meshvm_vm::StateError>(machine.run(&mut records, u64::MAX))
        });
        assert!(format_result(&outcome.unwrap()).starts_with("ConflictError"), "{read}");
    }
}

#[test]
fn item_is_not_a_plain_copy_of_its_record() {
    let body = "
    hop('a'); put('k', {'n': 1}); hop('a')
    record = get('k'); add('k', 'n', 1)
    map_parallel(execute, [[['hop', 'a'], ['put', 'k', record]]])
    return get('k')";
    assert_eq!(evaluate(body), r#"{"n":1}"#);
}

#[test]
fn reads_beyond_the_limit_make_only_their_partitions_conflict() {
    let body = "
    map_parallel(read_many, range(40))
    results = []
    for partition in '0', '39', 'unread':
        hop(partition)
        results.append(conflicts('5'))
    return results
def read_many(index):
    hop(str(index))
    for key in range(10_000):
        get(str(key))";
    assert_eq!(evaluate(body), "[true,true,false]");
}
