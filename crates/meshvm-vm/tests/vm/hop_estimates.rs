//! The estimate of a program's hops, by which a client orders its launches.

use crate::new_runner;
use crate::support::{format_result, parse_json};

const REQUEST: &str = r#"{"count": 7, "names": ["a", "b", "c"], "weights": {"a": 1, "b": 2}}"#;

#[test]
fn estimate_is_the_iteration_count_of_the_loops_around_the_first_hop() {
    for (body, expected) in [
        ("for _ in range(request['count']): hop('a')", 7),
        ("for name in sorted(request['names']): hop(name)", 3),
        ("for name in reversed(request['names']): hop(name)", 3),
        ("for index, name in enumerate(request['names']): hop(name)", 3),
        ("for name, _ in zip(request['names'], range(9)): hop(name)", 3),
        ("for name, weight in request['weights'].items(): hop(name)", 2),
        ("return [hop(name) for _ in range(request['count']) for name in request['names']]", 21),
        ("total = [name for name in request['names']]; hop('a')", 1),
        ("while True: hop('a')", 1),
        ("return 5", 0),
        ("get('key')", 0),
        ("while True: pass", 0),
    ] {
        let mut runner = new_runner(body);
        assert_eq!(runner.machine.estimate_hop_count(&runner.module, parse_json(REQUEST)), expected, "{body}");
    }
}

#[test]
fn estimate_does_not_affect_the_next_run_of_the_machine() {
    let body = "return [hop(name) or name for name in request['names']]";
    let mut runner = new_runner(body);
    runner.machine.estimate_hop_count(&runner.module, parse_json(REQUEST));
    let outcome = runner.run(REQUEST);
    assert_eq!(outcome.usage, new_runner(body).run(REQUEST).usage);
    assert_eq!(format_result(&outcome), r#"["a","b","c"]"#);
}
