//! What a program cannot read again, its request and its modules do not count toward the limit of its state.

use std::sync::Arc;

use meshvm_vm::Module;

use crate::support::{Runner, format_result, measure_heap};

/// Returns the length of the last state of `source`, which returns 1.
fn measure_last_state(source: &str) -> usize {
    let mut runner = Runner::new(&format!("from meshvm import hop\n{source}"));
    assert_eq!(format_result(&runner.run("null")), "1", "{source}");
    measure_heap(runner.states.last().unwrap())
}

#[test]
fn suspended_generator_carries_only_live_registers() {
    let source = "
def generate_lengths(fallback):
    try:
        yield len('x' * 9_000_000)
    except KeyError:
        yield fallback
def main(request):
    lengths = generate_lengths([1])
    next(lengths)
    hop('a')
    return lengths.throw(KeyError())[0]";
    assert!(measure_last_state(source) < 10_000);
}

#[test]
fn values_that_were_removed_from_module_level_objects_do_not_travel() {
    for statements in [
        "CACHE['rows'] = text; CACHE['count'] = 1; CACHE['rows'] = None",
        "CACHE['rows'] = text; CACHE.clear()",
        "CACHE['rows'][0] = text; CACHE['rows'].append(1); CACHE['rows'][0] = None",
        "CACHE['rows'][0] = text; CACHE = None",
    ] {
        for length in [100_000, 9_000_000] {
            let source = format!(
                "
CACHE, RESULTS = {{'rows': [None]}}, [[None]]
def main(request):
    global CACHE
    text = 'x' * {length}
    {statements}
    RESULTS[0][0] = [1]
    hop('a')
    return RESULTS[0][0][0]"
            );
            assert!(measure_last_state(&source) < 10_000, "{statements}");
        }
    }
}

fn format_rows(row_count: usize, format_row: impl Fn(usize) -> String) -> String {
    (0..row_count).map(format_row).collect::<Vec<_>>().join(",")
}

#[test]
fn unchanged_rows_of_a_large_request_stay_in_the_input() {
    let source = "
from meshvm import hop
def main(request):
    get_key = str if isinstance(request, dict) else int
    alias = request[get_key(5)]
    request[get_key(7)]['w'] = -7
    request[get_key(9)] = request[get_key(10)]
    del request[get_key(100)]
    keys = iter(request)
    for _ in range(3):
        next(keys)
        hop('a')
        alias['w'] -= 1
        request[get_key(9)]['w'] += 1
        hop('a')
    rows = list(request.values()) if isinstance(request, dict) else request
    return [row['w'] for row in rows[4:12]], sum(row['w'] for row in rows[12:]), sum(1 for _ in keys)";
    let expected = format!("[[4,2,6,-7,8,13,13,11],{},299996]", (12..300_000).sum::<usize>() - 100);
    for request in [
        format!("[{}]", format_rows(300_000, |index| format!(r#"{{"w": {index}}}"#))),
        format!("{{{}}}", format_rows(300_000, |index| format!(r#""{index}": {{"w": {index}}}"#))),
    ] {
        assert_eq!(format_result(&Runner::new(source).run(&request)), expected);
    }
}

#[test]
fn list_with_items_of_a_record_and_rows_of_a_large_request_survives_a_hop() {
    let body = "hop('a'); put('key', [1, 2]); request += get('key'); request.pop(); hop('a'); return request[-2:]";
    let request = format!("[{}]", format_rows(300_000, |index| format!(r#"{{"w": {index}}}"#)));
    assert_eq!(format_result(&crate::new_runner(body).run(&request)), r#"[{"w":299999},1]"#);
}

fn measure_state_with_imported_table(source: &str) -> usize {
    let modules = [("zones.py".to_owned(), "ZONES = {code: code % 8 for code in range(10_000)}".to_owned())].into();
    let bytes = meshvm_compiler::compile_with_modules(&format!("from meshvm import hop\n{source}"), &modules).unwrap();
    let mut runner = Runner { module: Arc::new(Module::load(&bytes).unwrap()), ..crate::new_runner("pass") };
    assert_eq!(format_result(&runner.run("null")), "1");
    measure_heap(&runner.states[0])
}

#[test]
fn table_that_main_imports_does_not_travel() {
    let source = "def main(request):\n    from zones import ZONES\n    hop('a')\n    return ZONES[9]";
    assert!(measure_state_with_imported_table(source) < 10_000);
}

#[test]
fn table_that_another_function_imports_counts_toward_the_state() {
    let source = "
def get_zone(code):
    from zones import ZONES
    return ZONES[code]
def main(request):
    hop(str(get_zone(1)))
    return get_zone(9)";
    assert!(measure_state_with_imported_table(source) > 10_000);
}

#[test]
fn module_that_is_never_imported_has_no_effect() {
    let source = "from collections import Counter\ndef main(request):\n    if request:\n        import patch\n    return Counter()[0]";
    let patch = "from collections import Counter\nCounter.__missing__ = lambda self, key: 1";
    let bytes =
        meshvm_compiler::compile_with_modules(source, &[("patch.py".to_owned(), patch.to_owned())].into()).unwrap();
    let outcome = Runner { module: Arc::new(Module::load(&bytes).unwrap()), ..crate::new_runner("pass") }.run("null");
    assert_eq!(format_result(&outcome), "0");
}

#[test]
fn module_that_is_imported_after_a_hop_runs_in_that_stop() {
    let source = "
from meshvm import get, hop, put
def main(request):
    hop('a')
    put('rates', {'EUR': 500})
    import rates
    return rates.RATES['EUR'], get('imports')";
    let rates = "
from meshvm import add, get
try:
    RATES = get('rates')
    add('imports', 'count', 1)
except Exception:
    RATES = {'EUR': 100}";
    let bytes =
        meshvm_compiler::compile_with_modules(source, &[("rates.py".to_owned(), rates.to_owned())].into()).unwrap();
    let outcome = Runner { module: Arc::new(Module::load(&bytes).unwrap()), ..crate::new_runner("pass") }.run("null");
    assert_eq!(format_result(&outcome), r#"[500,{"count":1}]"#);
}

#[test]
fn large_request_of_numbers_stays_in_the_input() {
    let request = format!("[{}]", format_rows(1_100_000, |_| "1".to_owned()));
    assert_eq!(format_result(&crate::new_runner("hop(str(request[0])); return request[1]").run(&request)), "1");
}

#[test]
fn changed_scalars_of_a_large_request_survive_its_hops() {
    let source = "
from meshvm import hop
def main(request):
    items, table = request
    items.pop(0), items.pop(), table.pop('3')
    for index in range(3):
        items[index], items[-1 - index], table[str(index)] = -index, [index], None
        hop('a')
    items.append(7)
    return items[:9], items[-5:], len(items), list(table.values())[:5], sum(filter(None, table.values()))";
    let items = format_rows(1_100_000, |index| ["1", "0.0", "true", r#""a""#, "1e300"][index % 5].to_owned());
    let table = format_rows(500_000, |index| format!(r#""{index}": 1"#));
    assert_eq!(
        format_result(&Runner::new(source).run(&format!("[[{items}], {{{table}}}]"))),
        r#"[[0,-1,-2,1e+300,1,0.0,true,"a",1e+300],[1,[2],[1],[0],7],1099999,[null,null,null,1,1],499996]"#
    );
}

#[test]
fn scalars_that_were_read_several_hops_earlier_stay_in_the_input() {
    let source = "
from meshvm import hop
def main(request):
    first = request[0]
    for _ in range(3):
        hop('a')
    text = 'x' * 1_500_000
    hop('b')
    return first + request[-1] + len(text)";
    for (item_count, text_length) in [(900_000, 1_500_000), (50_000, 8_200_000)] {
        let request = format!("[{}]", format_rows(item_count, |_| "1000".to_owned()));
        let outcome = Runner::new(&source.replace("1_500_000", &text_length.to_string())).run(&request);
        assert_eq!(format_result(&outcome), (text_length + 2000).to_string());
    }
}
