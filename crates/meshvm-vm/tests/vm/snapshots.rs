//! The top level runs once, at compile time, and a program carries only what it changes of the result.

use meshvm_vm::{Budget, Status};

use crate::support::{Runner, format_result, measure_heap};

fn new_table_runner(top_level: &str, statement: &str) -> Runner {
    Runner::new(&format!(
        "import json\nfrom meshvm import hop\n{top_level}\ndef main(request):\n    total = 0\n    \
         for index in range(70):\n        hop('a')\n        {statement}\n    return total, len(TABLE)\n"
    ))
}

#[test]
fn module_level_tables_are_not_carried() {
    let table = "{str(index): [index] for index in range(20_000)}";
    for top_level in [format!("TABLE = {table}"), format!("TABLE = json.loads(json.dumps({table}))")] {
        let mut runner = new_table_runner(&top_level, "total += TABLE[str(index)][0]");
        assert_eq!(format_result(&runner.run("null")), "[2415,20000]");
        assert!(runner.states.iter().all(|state| measure_heap(state) < 500));
        assert!(runner.machine.memory_bytes() < 100_000);
    }
}

#[test]
fn each_program_sees_only_its_own_changes_to_module_level_objects() {
    let statement = "TABLE[index % 20].append(str(request) * 9); TABLE[-index - 1] = TABLE.pop(20 + index); \
                     total += next(NUMBERS) + len(''.join(TABLE[0])) + len([[0] * 900 for _ in range(50)])";
    for length in [100, 20_000] {
        let top_level = format!("TABLE = {{index: [] for index in range({length})}}\nNUMBERS = iter(range(99))");
        let mut runner = new_table_runner(&top_level, statement);
        for (request, total) in [("1", 7355), ("22", 8795), ("1", 7355)] {
            assert_eq!(format_result(&runner.run(request)), format!("[{total},{length}]"));
        }
    }
}

#[test]
fn keys_added_to_many_module_level_dicts_survive_a_hop() {
    let mut runner = Runner::new(
        "from meshvm import hop\nTOTALS = [{} for _ in range(200)]\ndef main(request):\n    \
         for total in TOTALS[:request]:\n        total['count'] = 1\n    hop('a')\n    \
         return sum(total.get('count', 0) for total in TOTALS)\n",
    );
    for dict_count in (0..=200).map(|count| count.to_string()) {
        assert_eq!(format_result(&runner.run(&dict_count)), dict_count);
    }
}

#[test]
fn top_level_still_costs_gas_prints_and_hops() {
    let mut runner = new_table_runner("TABLE = [index for index in range(100_000)]", "pass");
    assert!(runner.run("null").usage.gas_used > 100_000);
    runner.budget = Budget { gas: 50_000, ..runner.budget };
    assert_eq!(runner.run("null").status, Status::GasExhausted);
    assert_eq!(new_table_runner("TABLE = [1]\nprint('top')", "pass").run("null").output, "top\n");
    assert_eq!(new_table_runner("TABLE = [1]\nhop('b')", "pass").run("null").usage.hop_count, 71);
}

#[test]
fn classes_are_not_carried() {
    let top_level = "from collections import Counter\nfrom dataclasses import dataclass\nfrom enum import Enum\n\
                     class Zone(Enum):\n    NORTH = 1\n@dataclass\nclass Parcel:\n    zone: Zone\nTABLE = {Zone.NORTH: 2}";
    let mut runner = new_table_runner(top_level, "total += TABLE[Parcel(Zone(1)).zone] * Counter('aa')['a']");
    assert_eq!(format_result(&runner.run("null")), "[280,1]");
    assert!(runner.states.iter().all(|state| measure_heap(state) < 1000));
}

#[test]
fn parameters_are_not_carried_and_each_program_sees_only_its_own_changes() {
    let parameters = format!("{:?}", Vec::from_iter((0..20_000).map(|index| [index])));
    for (top_level, expression) in [("TABLE = get_parameters()", "TABLE"), ("", "get_parameters()")] {
        let source = format!(
            "from meshvm import get_parameters, hop\n{top_level}\ndef main(request):\n    table = {expression}\n    \
             table[7].append(request)\n    hop('a')\n    return get_parameters()[7], table[-1]\n"
        );
        let module = meshvm_compiler::compile_with_parameters(&source, &Default::default(), &parameters).unwrap();
        let mut runner = Runner { module: meshvm_vm::Module::load(&module).unwrap().into(), ..Runner::new(&source) };
        for request in ["1", "2"] {
            assert_eq!(format_result(&runner.run(request)), format!("[[7,{request}],[19999]]"));
            assert!(measure_heap(&runner.states[0]) < 500);
        }
    }
}
