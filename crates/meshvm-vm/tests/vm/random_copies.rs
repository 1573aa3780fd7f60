//! Random sequences of plain copies and of changes in place: the result keeps the ETag of its record.
//!
//! The program reads the record again before its `put`, so only that ETag can detect the write of the second program.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::interleaving::run_with_writer;
use crate::support::{Runner, format_result, get_seed_count};

const IMPORTS: &str = "from meshvm import ConflictError, get, get_many, hop, put, scan\n";
/// With these, most operations run in the class runtime.
const CLASSES: &str = "
import bisect, copy, functools, heapq, operator
from collections import Counter, OrderedDict, defaultdict
class Account(dict):
    pass
class Rank:
    def __init__(self, value): self.value = value
    def __lt__(self, other): return self.value < other.value
    def __hash__(self): return 1
";
/// `STEPS` stands for a tuple of functions, each of which returns the next value.
const MAIN: &str = "
def main(request):
    initial, read_index, step_indexes, writer_position, has_writer = request
    hop('a')
    put('key', initial)
    value = get('key') if read_index == 0 else get_many(['key'])[0] if read_index == 1 else scan()[0][1]
    for position, index in enumerate([*step_indexes, None]):
        if position == writer_position:
            hop('writer: put(\"key\", 0)' if has_writer else 'b')
            hop('a')
        if index is not None:
            value = (STEPS)[index](value)
    get('key')
    try:
        put('key', value)
    except ConflictError:
        return True
    return False
";

const LIST_STEPS: &[&str] = &[
    "hop('a')",
    "value = list(value)",
    "value = value.copy()",
    "value = value[:]",
    "value = value[:20]",
    "value = value + [7]",
    "value = [7] + value",
    "value = sorted(value)",
    "value = sorted(value, key=abs, reverse=True)",
    "value = sorted(value, key=lambda item: hop('a') or item)",
    "value.append(7)",
    "value.extend([7])",
    "value.extend(item for item in [7])",
    "value.extend(value)",
    "value += [7]",
    "value *= 2",
    "value *= 0",
    "value.insert(0, 7)",
    "value.append(7); value.pop(0)",
    "value.append(7); value.remove(7)",
    "value.reverse()",
    "value.clear()",
    "value.sort()",
    "value.sort(reverse=True)",
    "value.sort(key=abs)",
    "value.sort(key=lambda item: hop('a') or item)",
    "list.sort(value, key=abs)",
    "try: value.sort(key=len)\n    except TypeError: pass",
    "value[:] = value",
    "value[:] = sorted(value)",
    "value[:] = value[1:]",
    "value[:] = value + [7]",
    "value[:] = [item for item in value if item]",
    "value[:1] = [7]",
    "value[::-1] = value",
    "del value[:1]",
    "del value[::2]",
    "del value[:]",
    "saved = value.copy(); value.clear(); value.extend(saved)",
    "saved = value[:]; del value[:]; value += saved",
];
const CLASS_LIST_STEPS: &[&str] = &[
    "value = copy.copy(value)",
    "value = copy.deepcopy(value)",
    "value = operator.add(value, [7])",
    "value = sorted(value, key=Rank)",
    "value.sort(key=Rank)",
    "value[:] = [Rank(item) for item in value]; value = sorted(value); value[:] = [item.value for item in value]",
    "value[:] = [Rank(item) for item in value]; value.sort(); value[:] = [item.value for item in value]",
    "heapq.heapify(value)",
    "heapq.heappush(value, 7); heapq.heappop(value)",
    "bisect.insort(value, 7)",
    "bisect.insort(value, 7, key=abs)",
];
const DICT_STEPS: &[&str] = &[
    "hop('a')",
    "value = dict(value)",
    "value = value.copy()",
    "value = dict(value, count=1)",
    "value = dict(**value)",
    "value = dict(extra=1, **value) if 'extra' not in value else value",
    "value = dict({'count': 1}, **value)",
    "value = dict([('count', 1)], **value)",
    "value = dict(((key, 1) for key in 'ab'), **value)",
    "value = {**value}",
    "value = {'count': 1, **value, 'size': 2}",
    "value = value | {'count': 1}",
    "value = {'count': 1} | value",
    "other = {}; other |= value; value = other",
    "other = {}; other.update(value); value = other",
    "other = {}; other.update(**value); value = other",
    "other = {}; dict.update(other, **value); value = other",
    "other = {}; other.update(((key, 1) for key in 'ab'), **value); value = other",
    "value['count'] = 1",
    "value['count'] = 1; del value['count']",
    "value['count'] = 1; value.popitem()",
    "value.pop('weight', None)",
    "value.setdefault('count', 1)",
    "value.update(count=1)",
    "value.update({str(index): 1 for index in range(20)})",
    "value.update((key, 1) for key in 'ab')",
    "value.update(value)",
    "value.update(dict(value).items())",
    "value |= {'count': 1}",
    "saved = value.copy(); value.clear(); dict.update(value, saved)",
];
const CLASS_DICT_STEPS: &[&str] = &[
    "value = copy.copy(value)",
    "value = copy.deepcopy(value)",
    "value = value | OrderedDict(count=1)",
    "value = OrderedDict(count=1) | value",
    "value = value | defaultdict(int)",
    "value = defaultdict(int) | value",
    "value = value | Account(count=1)",
    "value = Account(count=1) | value",
    "value = {} | Account(value)",
    "value = value | OrderedDict(value)",
    "other = OrderedDict(value); hop('a'); value.update(other)",
    "value['count'] = 1; value = functools.partial(dict, **value)()",
    "value = functools.partial(dict, count=1)(**value)",
    "value = defaultdict(int, **value)",
    "value = dict(Account(**value))",
    "value = dict(**(value | OrderedDict()))",
    "value = copy.copy(value | OrderedDict())",
    "value = copy.deepcopy(OrderedDict() | value)",
    "value = (OrderedDict() | value).copy()",
    "value = dict(value) | Counter(count=1)",
    "other = Account(); other |= value; value = other",
    "other = Account(); other.update(**value); value = other",
    "value[key := Rank(0)] = 1; value = dict(value); del value[key]",
    "value = {(key := Rank(0)): 1} | value; del value[key]",
];

/// A value of an earlier stop gets the content of the current record, and the stop writes the key twice.
const REFRESH_MAIN: &str = "
def main(request):
    initial, step_indexes, refresh_index, has_changed = request
    hop('a')
    put('key', initial)
    value = get('key')
    for index in step_indexes:
        value = (STEPS)[index](value)
    if has_changed:
        put('key', initial + [1] if isinstance(initial, list) else {**initial, 'size': 1})
    hop('a')
    value = (REFRESHES)[refresh_index](value, get('key'))
    for _ in range(2):
        put('key', value + [1] if isinstance(value, list) else value | {'count': 1})
    return 'written'
";
const LIST_REFRESHES: &[&str] = &[
    "value[:] = fresh",
    "value[:] = sorted(fresh)",
    "value.clear(); value.extend(fresh)",
    "del value[:]; value += fresh",
    "value = fresh + value",
];
const DICT_REFRESHES: &[&str] = &[
    "value.update(fresh)",
    "value.update(**fresh)",
    "value.update(fresh.items())",
    "value |= fresh",
    "value = value | fresh",
    "value = {**value, **fresh}",
    "value = dict(value, **fresh)",
    "value = value | OrderedDict(fresh)",
    "value = value | OrderedDict(**fresh)",
    "value = value | defaultdict(int, **fresh)",
    "value = value | Account(fresh)",
    "value = {**value, **OrderedDict(fresh)}",
    "value.update(OrderedDict(fresh))",
    "value.update(OrderedDict(fresh).items())",
    "value |= OrderedDict(fresh)",
    "value = OrderedDict(value); value.update(fresh)",
    "value = OrderedDict(value)\n    for key in fresh: value[key] = fresh[key]",
];

/// Returns the definitions of one function for each of `bodies`, and the tuple of those functions.
fn define_functions(prefix: &str, parameters: &str, bodies: &[&str]) -> (String, String) {
    let define = |(index, body)| format!("def {prefix}_{index}({parameters}):\n    {body}\n    return value\n");
    (
        bodies.iter().enumerate().map(define).collect(),
        (0..bodies.len()).map(|index| format!("{prefix}_{index}, ")).collect(),
    )
}

fn check_refreshes(initial: &str, steps: &[&str], refreshes: &[&str]) {
    let (step_definitions, step_names) = define_functions("run_step", "value", steps);
    let (refresh_definitions, refresh_names) = define_functions("refresh", "value, fresh", refreshes);
    let main = REFRESH_MAIN.replace("STEPS", &step_names).replace("REFRESHES", &refresh_names);
    let mut runner = Runner::new(&format!("{IMPORTS}{CLASSES}{step_definitions}{refresh_definitions}{main}"));
    let mut failures = Vec::new();
    for seed in 0..get_seed_count(1000) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let indexes: Vec<_> = (0..rng.random_range(0..4)).map(|_| rng.random_range(0..steps.len())).collect();
        let (refresh_index, has_changed) = (rng.random_range(0..refreshes.len()), rng.random_bool(0.5));
        runner.partitions.clear();
        let result = format_result(&runner.run(&format!("[{initial}, {indexes:?}, {refresh_index}, {has_changed}]")));
        if result != "\"written\"" {
            failures.push((
                seed,
                result,
                Vec::from_iter(indexes.iter().map(|index| steps[*index])),
                refreshes[refresh_index],
            ));
        }
    }
    assert!(failures.is_empty(), "{} failures, such as {:#?}", failures.len(), &failures[..failures.len().min(12)]);
}

#[test]
fn value_with_the_content_of_the_current_record_has_no_conflict() {
    check_refreshes("[3, 1, 2]", &[LIST_STEPS, CLASS_LIST_STEPS].concat(), LIST_REFRESHES);
    check_refreshes(r#"{"weight": 1}"#, &[DICT_STEPS, CLASS_DICT_STEPS].concat(), DICT_REFRESHES);
}

fn check_steps(header: &str, initial: &str, steps: &[&str]) {
    let (definitions, names) = define_functions("run_step", "value", steps);
    let mut runner = Runner::new(&format!("{IMPORTS}{header}{definitions}{}", MAIN.replace("STEPS", &names)));
    let mut failures = Vec::new();
    for seed in 0..steps.len() as u64 + get_seed_count(300) {
        let rng = &mut StdRng::seed_from_u64(seed);
        // The first seeds run each step by itself.
        let indexes: Vec<_> = match usize::try_from(seed).unwrap() {
            index if index < steps.len() => vec![index],
            _ => (0..rng.random_range(2..5)).map(|_| rng.random_range(0..steps.len())).collect(),
        };
        let (read_index, writer_position) = (rng.random_range(0..3), rng.random_range(0..=indexes.len()));
        for has_writer in [false, true] {
            runner.partitions.clear();
            let request = format!("[{initial}, {read_index}, {indexes:?}, {writer_position}, {has_writer}]");
            let result = format_result(&run_with_writer(&mut runner, &request));
            if result != has_writer.to_string() {
                failures.push((seed, result, Vec::from_iter(indexes.iter().map(|index| steps[*index]))));
            }
        }
    }
    assert!(failures.is_empty(), "{} failures, such as {:#?}", failures.len(), &failures[..failures.len().min(12)]);
}

#[test]
fn list_keeps_its_etag_through_copies_and_changes_in_place() {
    check_steps("", "[3, 1, 2]", LIST_STEPS);
    check_steps(CLASSES, "[3, 1, 2]", &[LIST_STEPS, CLASS_LIST_STEPS].concat());
}

#[test]
fn dict_keeps_its_etag_through_copies_and_changes_in_place() {
    check_steps("", r#"{"weight": 1}"#, DICT_STEPS);
    check_steps(CLASSES, r#"{"weight": 1}"#, &[DICT_STEPS, CLASS_DICT_STEPS].concat());
}
