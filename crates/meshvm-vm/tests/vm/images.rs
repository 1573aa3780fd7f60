use meshvm_vm::{Budget, Machine, State, StateError, Step, read_summary, unpack_image};

use crate::new_runner;
use crate::support::{
    Runner, count_changed_bytes, format_result, measure_heap, new_manifest, new_reconcile_request, parse_json,
};

/// Mutates old objects of every kind between hops, and makes enough garbage for collections within a stop.
pub(crate) const MIXED_SOURCE: &str = "
from meshvm import add, hop, put, scan
def main(request):
    state = {'items': [], 'table': {}, 'members': set(), 'text': '', 'large': 2**62}
    def visit(index):
        nonlocal visit_count
        visit_count += 1
        hop(f'p{index % 3}')
        return index * 1e100
    visit_count = 0
    numbers = (visit(index) for index in range(request['count']))
    for (index, word), number in zip(enumerate(request['words'] * 100), numbers):
        try:
            state['items'].insert(index // 2, (word + '!', number, [index]))
            state['table'][f'{word}{index % 17}'] = request['nested'][index % 2]
            state['members'] ^= {index % 5, word}
            state['text'] += word * 30
            state['large'] += index
            add('counter', word, index)
            if index % 4 == 3:
                raise KeyError(state['items'].pop(0), sorted(state['table'], key=lambda key: -len(key))[0])
        except KeyError as error:
            print(error.args[1], [len([0] * request['garbage']) for _ in range(3)])
            state['table'].pop(error.args[1])
            put(word, {'error': repr(error), 'records': scan(limit=1)[0][0]})
    return {**state, 'members': sorted(map(str, state['members'])), 'visit_count': visit_count}
";

pub(crate) fn new_mixed_request(count: usize, garbage: usize) -> String {
    let nested =
        r#"[{"a": [1, {"b": null}], "c": -1.5}, [300, 70000, "a string that is longer than thirty-two bytes"]]"#;
    format!(r#"{{"count": {count}, "garbage": {garbage}, "words": ["one", "twö", "three"], "nested": {nested}}}"#)
}

pub(crate) fn new_mixed_runner() -> Runner {
    Runner::new(MIXED_SOURCE)
}

#[test]
fn image_tells_the_output_so_far() {
    let source = "from meshvm import hop\ndef main(count):\n    hop('a')\n    for index in range(count):\n        \
                  print('é' * index, end='main')\n        hop('b')\n";
    let mut runner = Runner::new(source);
    runner.run("70");
    let mut expected = String::new();
    for (index, state) in runner.states.iter().enumerate() {
        assert_eq!(meshvm_vm::read_output(&state.image).unwrap(), expected);
        expected += &("é".repeat(index) + "main");
    }
    assert_eq!(runner.states.len(), 71);
}

#[test]
fn images_and_gas_depend_on_neither_slices_nor_machine_reuse() {
    let request = new_mixed_request(70, 30_000);
    let mut runner = new_mixed_runner();
    let expected = (runner.run(&request), runner.states.clone());
    assert_eq!((&expected.0.error, expected.1.len()), (&None, 70));
    for slice_gas in [1, 7, 1000] {
        let mut other = new_runner("items = [[1.5, 'garbage']] * 1000; hop('another partition'); return items");
        other.run("null");
        (runner.machine, runner.slice_gas) = (other.machine, slice_gas);
        runner.partitions.clear();
        assert!((runner.run(&request), runner.states.clone()) == expected, "slice_gas {slice_gas}");
    }
}

#[test]
fn collections_within_a_stop_change_no_result() {
    let run = |garbage| new_mixed_runner().run(&new_mixed_request(70, garbage));
    assert_eq!(format_result(&run(0)), format_result(&run(50_000)));
}

#[test]
fn reconciliation_changes_few_bytes_and_never_copies_its_input() {
    let mut runner = Runner::new(include_str!("../../../../workload/reconcile.py"));
    runner.partitions.insert("manifest".to_owned(), new_manifest(16));
    let outcome = runner.run(&new_reconcile_request(40));
    assert_eq!((outcome.error, outcome.usage.hop_count), (None, 40));
    let changed_bytes: usize = runner.states.windows(2).map(|pair| count_changed_bytes(&pair[0], &pair[1])).sum();
    assert!(changed_bytes / 39 < 150, "{changed_bytes} bytes changed");
    for (state, hop_count) in runner.states.iter().zip(1..) {
        assert!(measure_heap(state) < 8000);
        assert_eq!(state.input.as_ptr(), runner.states[0].input.as_ptr());
        let summary = read_summary(&state.image).unwrap();
        assert_eq!((summary.partition, summary.usage.hop_count), ("manifest", hop_count));
    }
}

#[test]
fn old_objects_keep_their_offsets() {
    let mut runner = new_runner(
        "
        rows = [{'id': index, 'name': f'row {index}'} for index in range(1000)]
        for index in range(130):
            hop('a')
            rows[index]['name'] += '!'
    ",
    );
    runner.run("null");
    assert!(measure_heap(&runner.states[0]) > 50_000);
    assert!(runner.states.windows(2).all(|pair| count_changed_bytes(&pair[0], &pair[1]) < 40));
}

#[test]
fn appending_to_a_str_changes_few_bytes() {
    let mut runner = new_runner(
        "
        text = 'a' * 50_000
        for index in range(100):
            text += f'{index},'
            hop('a')
    ",
    );
    runner.run("null");
    assert!(runner.states[1..].windows(2).all(|pair| count_changed_bytes(&pair[0], &pair[1]) < 40));
}

#[test]
fn dead_registers_and_garbage_do_not_travel() {
    let mut runner = new_runner(
        "
        unused = [0] * 10_000
        total = len(unused)
        for index in range(100):
            scratch = [index] * 500
            hop('a')
            total += scratch[0]
        return total
    ",
    );
    assert_eq!(format_result(&runner.run("null")), "14950");
    assert!(runner.states.iter().all(|state| measure_heap(state) < 14_000));
}

#[test]
fn dropped_object_stops_travelling() {
    let mut runner = new_runner("items = [0] * 10_000; hop('a'); items.clear(); hop('a'); return items");
    runner.run("null");
    assert!(measure_heap(&runner.states[0]) > 80_000 && measure_heap(&runner.states[1]) < 500);
}

#[test]
fn input_is_dropped_once_little_of_it_is_referenced() {
    let mut runner = new_runner("text = request['text']; hop('a'); text = text[:3]; hop('a'); return text");
    let outcome = runner.run(&format!(r#"{{"text": "{}"}}"#, "abcd".repeat(5000)));
    assert_eq!(format_result(&outcome), r#""abc""#);
    let lengths: Vec<_> = runner.states.iter().map(|state| (measure_heap(state) < 500, state.input.len())).collect();
    assert_eq!(lengths, [(true, 20_009), (true, 0)]);
}

#[test]
fn mismatched_state_is_refused() {
    let mut runner = new_runner("hop('a'); return request");
    runner.run(r#"["a string that stays in the input"]"#);
    let (state, budget) = (&runner.states[0], Budget::default());
    let resume = |module, budget, state: &State| Machine::new().resume(module, budget, state).unwrap_err();
    let other_module = new_runner("hop('b'); return request").module;
    assert_eq!(resume(&other_module, budget, state), StateError::ModuleMismatch);
    let module = &runner.module;
    assert!(matches!(
        resume(module, Budget { gas: 1, ..budget }, state),
        StateError::BudgetExceeded { gas_budget: 1, .. }
    ));
    let without_input = State { input: Default::default(), ..state.clone() };
    assert!(matches!(resume(module, budget, &without_input), StateError::InputMismatch { actual_length: 0, .. }));
    for length in 0..state.image.len() {
        let error = resume(module, budget, &State { image: state.image.slice(..length), ..state.clone() });
        assert!(matches!(error, StateError::UnknownFormat | StateError::Corrupt { part: "length" }));
    }
}

#[test]
fn dicts_with_the_same_keys_share_them() {
    let mut runner =
        new_runner("hop('a'); [row.update(state='seen') for row in request]; hop('a'); return request[-1]");
    let row = r#"{"first field": 1, "second field": 2, "third field": 3, "fourth field": 4, "fifth field": 5}"#;
    let outcome = runner.run(&format!("[{}]", [row; 1000].join(",")));
    assert!(format_result(&outcome).ends_with(r#""fifth field":5,"state":"seen"}"#));
    // An item of the list, three fields and six values for each row.
    assert!(measure_heap(&runner.states[1]) < 1000 * 10 * 8 + 1000, "{}", measure_heap(&runner.states[1]));
}

#[test]
fn short_strs_that_stop_0_took_from_a_large_input_travel_in_the_image() {
    let mut runner = Runner::new(
        "from meshvm import hop
def main(request):
    name, text = request['name'], request['text']
    hop('a')
    return [name, len(text)]",
    );
    let expected = runner.run(&format!(r#"{{"name": "invoice/12345", "text": "{}"}}"#, "x".repeat(10_000)));
    let state = meshvm_vm::State { input: Default::default(), ..runner.states[0].clone() };
    runner.machine.resume_with_parts(&runner.module, runner.budget, &state).unwrap();
    let outcome = runner.run_to_end("a".to_owned());
    assert_eq!(runner.machine.get_missing_input(), None);
    assert_eq!((format_result(&outcome).as_str(), &outcome), (r#"["invoice/12345",10000]"#, &expected));
}

#[test]
fn image_of_format_version_1_resumes_with_the_same_outcome() {
    // An atomic program has no read set, as all programs of that version.
    let create_runner =
        || Runner::new(&MIXED_SOURCE.replace("def main", "from meshvm import atomic\n@atomic\ndef main"));
    let mut runner = create_runner();
    runner.machine.start(&runner.module, runner.budget, parse_json(&new_mixed_request(70, 10))).unwrap();
    let mut partition = String::new();
    let outcome = loop {
        match runner.machine.run(runner.partitions.entry(partition.clone()).or_default(), u64::MAX) {
            Step::Hopped(state) => {
                let image = unpack_image(&state.image).unwrap().into();
                let state = State { image, ..state };
                assert!(state.image.starts_with(b"MSI\x01"));
                read_summary(&state.image).unwrap().partition.clone_into(&mut partition);
                runner.machine.resume(&runner.module, runner.budget, &state).unwrap();
            }
            Step::Finished(outcome) => break outcome,
            Step::Yielded => {}
        }
    };
    assert_eq!(outcome, create_runner().run(&new_mixed_request(70, 10)));
}

#[test]
fn hop_appends_its_changes_to_the_packed_image_until_those_dominate() {
    let mut runner = new_runner(
        "
        rows = [{'id': index, 'name': f'row {index}', 'total': 1} for index in range(1000)]
        for index in range(1000):
            hop('a')
            for row in rows[index % 50::50]:
                row['total'] += index
    ",
    );
    runner.run("null");
    assert!(runner.states.iter().all(|state| state.image.len() < measure_heap(state) / 2));
    assert!(runner.states[0].image.len() < measure_heap(&runner.states[0]) / 4);
    let is_appended = |pair: &&[State]| pair[1].image[64..].starts_with(&pair[0].image[64..pair[0].image.len() - 9]);
    let appended_count = runner.states.windows(2).filter(is_appended).count();
    assert!((980..999).contains(&appended_count), "{appended_count}");
}

#[test]
fn input_of_rows_moves_into_the_image_only_if_a_stop_uses_rows_all_over_it() {
    let run = |selection: &str, note: &str| {
        let mut runner = new_runner(&format!(
            "hop('a'); total = sum(row['id'] for row in request[{selection}]); hop('a'); return [total, request]"
        ));
        let format_row = |id| format!(r#"{{"id":{id},"carrier":"ups","weight":{id}.5,"note":{note}}}"#);
        let rows = format!("[{}]", (0..1000).map(format_row).collect::<Vec<_>>().join(","));
        assert!(format_result(&runner.run(&rows)).ends_with(&format!(",{rows}]")));
        runner.states.iter().map(|state| !state.input.is_empty()).collect::<Vec<_>>()
    };
    assert_eq!(run("::50", "null"), [true, false]);
    assert_eq!(run("100:150", "null"), [true, true]);
    assert_eq!(run("::50", &format!("{:?}", "long".repeat(30))), [true, true]);
    assert_eq!(run("::50", "[1,2]"), [true, true]);
}

#[test]
fn overlapping_slices_of_an_input_of_rows_do_not_count_against_the_memory_limit() {
    let mut runner = new_runner(
        "
        total = sum(row['id'] for row in request['rows'])
        text = request['text']
        suffixes = [text[index:] for index in range(5000)]
        hop('a')
        return [total, len(suffixes[-1])]
    ",
    );
    let (rows, text) = ([r#"{"id": 1}"#; 10_000].join(","), "x".repeat(40_000));
    assert_eq!(format_result(&runner.run(&format!(r#"{{"rows": [{rows}], "text": "{text}"}}"#))), "[10000,35001]");
}
