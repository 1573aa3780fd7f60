//! The origins that copies of a record inherit, and data functions with instances of subclasses.

use crate::support::{Runner, format_result, measure_heap};

const HEADER: &str = "
import copy
from collections import Counter, OrderedDict, defaultdict, deque
from enum import IntEnum, StrEnum
from typing import TypedDict
from meshvm import ConflictError, add, delete, get, get_many, hop, put, put_many, scan, update

class Parcel(TypedDict):
    weight: int
class Account(dict):
    fee = 0
class Items(list):
    pass
class Field(StrEnum):
    CENTS = 'cents'
class Amount(IntEnum):
    ONE = 1

def conflicts(key, value):
    try:
        put(key, value)
    except ConflictError:
        return True
    return False

def main(request):
    hop('a')";

/// What the origin of a record with a short key carries in a program that scans.
const KEY_BYTES: usize = 8;

fn evaluate(body: &str) -> String {
    format_result(&Runner::new(&format!("{HEADER}{body}")).run("null"))
}

/// Whether the `value` of `statement` conflicts, if the record was `initial` when read as `stale`, and is `current` now.
fn has_conflict(initial: &str, current: &str, statement: &str) -> bool {
    let result = evaluate(&format!(
        "
    put_many({{'key': {initial}, 'other': {initial}}})
    stale = get('key')
    put('key', {current})
    hop('a')
    {statement}
    hop('a')
    return conflicts('key', value)"
    ));
    result.parse().unwrap_or_else(|_| panic!("{statement}: {result}"))
}

fn check_copies(initial: &str, changed: &str, statements: &[&str]) {
    let is_wrong =
        |statement: &&&str| !has_conflict(initial, changed, statement) || has_conflict(initial, initial, statement);
    assert_eq!(statements.iter().filter(is_wrong).collect::<Vec<_>>(), [&""; 0]);
}

#[test]
fn every_copy_of_a_stale_list_conflicts() {
    let statements = [
        "value = stale[::-1]",
        "value = stale[::2]",
        "value = stale * 2",
        "value = get('other') + stale",
        "value = [*stale, 9]",
        "value = [9]; value += stale",
        "value = get('other'); value.extend(stale)",
        "value = [9]; value[1:] = stale",
        "value = [0, 0, 0]; value[::-1] = stale",
        "value = get('key'); value[:] = stale",
        "_, *value = stale",
        "match stale:\n        case [_, *value]: pass",
        "value = list(reversed(stale))",
        "value = sorted(iter(stale), key=abs)",
        "value = [*stale]; value.sort(key=abs)",
        "value = stale + get('other'); value.clear()",
        "value = Items(stale)",
        "value = list(Items(stale))",
        "value = Items([9]) + Items(stale)[1:]",
        "value = [*Items(stale)]",
        "value = copy.deepcopy(Items(stale))",
        "value = list(deque(stale, maxlen=2))",
    ];
    check_copies("[1, 2, 3]", "[1, 2, 3, 4]", &statements);
}

#[test]
fn every_copy_of_a_stale_dict_conflicts() {
    let statements = [
        "value = OrderedDict(stale)",
        "value = OrderedDict(**stale).copy()",
        "value = OrderedDict(stale); value.move_to_end('weight', last=False)",
        "value = Parcel(**stale)",
        "value = Account(**stale)",
        "value = dict(**Account(stale))",
        "value = dict({'count': 1}, **stale)",
        "value = {}; value.update(**stale)",
        "value = (lambda **fields: fields)(**stale)",
        "value = stale | OrderedDict(count=1)",
        "value = defaultdict(int) | stale",
        "value = {} | Account(stale)",
        "value = Account(); value |= stale",
        "value = dict(stale.items())",
        "value = OrderedDict(sorted(stale.items()))",
        "value = Counter(stale) + Counter(count=1)",
        "value = Counter(get('other')) | Counter(stale)",
        "value = Counter(count=1); value.update(stale)",
        "value = Counter(count=1); value += Counter(stale)",
        "value = copy.copy(OrderedDict(stale))",
        "value = stale; value.clear()",
        "match stale:\n        case {**value}: pass",
    ];
    check_copies("{'weight': 1}", "{'weight': 2}", &statements);
}

#[test]
fn current_record_and_computed_values_do_not_conflict() {
    for statement in ["value = get('key'); value += stale", "value = get('key') + stale", "value = [x for x in stale]"]
    {
        assert!(!has_conflict("[1, 2]", "[]", statement), "{statement}");
    }
    for statement in
        ["value = dict.fromkeys(stale, 0)", "value = list(stale)", "value = OrderedDict(stale) | get('key')"]
    {
        assert!(!has_conflict("{'weight': 1}", "{'weight': 2}", statement), "{statement}");
    }
}

const MERGES: [(&str, &str, &str); 4] = [
    ("{}", "{'count': 0}", "merged.update(record)"),
    ("{}", "{'count': 0}", "merged = merged | record"),
    ("{}", "{'count': 0}", "merged = {**record, **merged}"),
    ("[]", "[0]", "merged += record; del merged[1:]"),
];

#[test]
fn merged_value_is_checked_against_each_of_its_records() {
    for (empty, record, merge) in MERGES {
        let body = format!(
            "
    put_many({{str(index): {record} for index in range(100)}})
    merged = {empty}
    for _, record in scan():
        {merge}
    for index in range(0, 100, 3):
        put(str(index), 1)
    merged[0] = 5
    results = []
    for _ in range(2):
        hop('a')
        results.append([index for index in range(100) if conflicts(str(index), merged)] == list(range(0, 100, 3)))
    return results"
        );
        assert_eq!(evaluate(&body), "[true,true]", "{merge}");
    }
}

#[test]
fn merging_records_takes_bounded_gas_and_state_for_each() {
    const RECORD_COUNT: usize = 5000;
    let sum = ("Counter()", "{'count': 1}", "merged.update(record)");
    for ((empty, record, merge), pass_count) in MERGES.into_iter().chain([sum]).zip([3, 3, 3, 3, 1]) {
        let mut runner = Runner::new(&format!(
            "{HEADER}
    put_many({{str(index): {record} for index in range({RECORD_COUNT})}})
    merged = {empty}
    for _, record in scan() * {pass_count}:
        {merge}
    hop('a')
    return merged"
        ));
        let outcome = runner.run("null");
        assert!(outcome.error.is_none() && outcome.usage.gas_used < 1000 * RECORD_COUNT as u64, "{merge}: {outcome:?}");
        let bytes_per_record = measure_heap(&runner.states[1]) / RECORD_COUNT;
        assert!(bytes_per_record <= 40 + KEY_BYTES, "{merge}: {bytes_per_record}");
    }
}

#[test]
fn list_keeps_its_items_and_identity_when_it_gets_an_origin() {
    let body = "
    put('key', [3, 1, 2])
    alias = items = [0]
    hop('a')
    items += get('key')
    for index in range(70):
        items.append(index); items.insert(0, -1); items.pop(); items.pop(0); items[0] += 1
        hop('a')
    items *= 2
    items.sort()
    return alias is items, len(alias), [item for item in alias], alias[-1]";
    assert_eq!(evaluate(body), "[true,8,[1,1,2,2,3,3,70,70],70]");
}

#[test]
fn put_many_keeps_the_attributes_of_an_instance_and_makes_it_current() {
    let body = "
    put_many({'account': {'cents': 100}, 'items': [1]})
    account, items = Account(get('account')), Items(get('items'))
    account.fee = items.step = 25
    for _ in range(2):
        put_many({'account': account, 'items': items})
        account['cents'] -= account.fee
        items.append(items.step)
        put_many({'account': account, 'items': items})
        hop('a')
    return get_many(['account', 'items'])";
    assert_eq!(evaluate(body), r#"[{"cents":50},[1,25,25]]"#);
}

#[test]
fn data_functions_treat_an_instance_as_its_builtin_base() {
    let body = "
    put_many(OrderedDict({Field.CENTS: Counter(count=1)}))
    add(Field.CENTS, Field.CENTS, Amount.ONE)
    update(Field.CENTS, Account(count=Amount.ONE + 1))
    return scan(Field.CENTS, limit=Amount.ONE)";
    assert_eq!(evaluate(body), r#"[["cents",{"count":2,"cents":1}]]"#);
    assert_eq!(evaluate("; get_many(Field.CENTS)"), "TypeError: keys must be an iterable of str, not a str");
}

#[test]
fn stale_items_that_replace_the_current_ones_conflict() {
    let statements = [
        "value = get('key'); value.clear(); value.extend(stale)",
        "value = get('key'); del value[:]; value += stale",
        "value = get('key'); value.clear(); value[:0] = stale",
        "value = get('key')[:0] + stale",
        "value = Items(get('other')); value.clear(); value.extend(iter(stale))",
        "value = stale + get('key')",
    ];
    check_copies("[1]", "[2]", &statements);
    let statements = [
        "value = dict(list(get('key').items()) + list(stale.items()))",
        "value = dict([*get('key').items(), *stale.items()])",
        "value = dict([*get('key').items(), *sorted(stale.items())])",
    ];
    check_copies("{'weight': 1}", "{'weight': 2}", &statements);
}

#[test]
fn value_that_receives_the_current_items_does_not_conflict() {
    let cases = [
        ("[1]", "[2]", "value = []; value += stale; value.pop(); value += get('key')"),
        ("[1]", "[]", "value = []; value += stale; value.pop(); value += get('key')"),
        ("[]", "[2]", "value = []; value += stale; value += get('key')"),
        ("[1]", "[2]", "value = []; value += stale; value.pop(); value.append(7); value += get('key')"),
        ("[1]", "[2]", "value = get('other') + stale; value += get('key')"),
        ("[1]", "[2]", "value = stale; value.clear(); value.extend(get('key'))"),
        ("[1]", "[]", "value = get('key'); value[:0] = stale"),
        ("[1]", "[2]", "value = get('key'); value.pop(); stale.pop(); value += stale"),
        ("{'weight': 1}", "{'weight': 2}", "value = dict(list(stale.items()) + list(get('key').items()))"),
        ("{'weight': 1}", "{'weight': 2}", "value = dict([*stale.items(), *get('key').items()])"),
    ];
    let wrong_cases = cases.iter().filter(|(initial, current, statement)| has_conflict(initial, current, statement));
    assert_eq!(wrong_cases.map(|case| case.2).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn stale_list_behind_a_prefix_conflicts() {
    let statements = [
        "value = [9] + stale + get('key')[len(stale):]",
        "value = [9] + get('key')[:0] + stale",
        "value = [9, *get('key')[1:], *stale]",
        "value = [] + stale + get('key')",
        "value = [9] + stale; value += get('key')",
        "value = [9] + stale; value.clear()",
        "value = [] + stale; value.append(value.pop())",
        "value = [*get('other')] + stale + get('key')",
        "value = [9, *get('key')[1:]] + stale",
        "value = [9, *stale, *get('key')[1:]]",
        "value = [9, *stale] + get('key')[1:]",
        "value = get('other') + stale + get('key')[1:]",
        "value = deque(stale); value += get('key')[1:]; value = list(value)",
    ];
    check_copies("[1]", "[2]", &statements);
    check_copies("[]", "[2]", &["value = []; value += stale; value.append(9)", "value = [9]; value[:] = stale"]);
}

#[test]
fn emptied_work_queue_has_no_origins() {
    let shared_removals = ["work.pop()", "work.clear()", "work.remove(1)", "del work[0]"];
    let mut conflicts = Vec::new();
    for (empty, removals) in [("[]", &["del work[:]", "work[:] = []"][..]), ("deque()", &["work.popleft()"])] {
        for removal in shared_removals.iter().chain(removals) {
            for items in ["get('key')", "[item for item in get('key')]"] {
                let statement =
                    format!("work = {empty}; work += stale; {removal}; work += {items}; value = list(work)");
                conflicts.extend(has_conflict("[1]", "[2]", &statement).then_some(statement));
            }
        }
    }
    assert_eq!(conflicts, [""; 0]);
}

#[test]
fn nonempty_work_queue_is_stale_until_it_receives_the_current_record() {
    for initial in ["[]", "deque()", "deque(get('other'))"] {
        for (current, addition) in [("[3]", "[]"), ("[3]", "get('key')"), ("[]", "get('key')")] {
            let statement =
                format!("work = {initial}; work += stale; work.pop(); work += {addition}; value = list(work)");
            assert_eq!(has_conflict("[1, 2]", current, &statement), addition == "[]", "{current}: {statement}");
        }
    }
}

#[test]
fn comprehension_of_the_current_record_stays_current_when_it_is_extended() {
    let statement = "value = [item for item in get('key') if item]; value.extend(stale)";
    assert!(!has_conflict("[1]", "[2]", statement), "false conflict");
}

#[test]
fn value_of_constant_size_has_a_bounded_state_and_is_checked_against_its_first_and_last_records() {
    let top_three = ("[]", "[0]", "merged = sorted(merged + record)[-3:]");
    let sum = ("Counter()", "{'count': 1}", "merged.update(record)");
    for (empty, record, merge) in MERGES.into_iter().chain([top_three, sum]) {
        let mut runner = Runner::new(&format!(
            "{HEADER}
    put_many({{str(index): {record} for index in range(1000, 9000)}})
    merged = {empty}
    for _, record in scan():
        {merge}
    keys = ['1000', '1001', '1002', '8999']
    put_many(dict.fromkeys(keys, 1))
    hop('a')
    return all(conflicts(key, merged) for key in keys)"
        ));
        assert_eq!(format_result(&runner.run("null")), "true", "{merge}");
        let byte_count = measure_heap(&runner.states[1]);
        assert!(byte_count < (50 + KEY_BYTES) * 4096, "{merge}: {byte_count}");
    }
}

#[test]
fn origins_of_one_small_value_do_not_exceed_the_state_limit() {
    let body = "
    top = []
    for batch_index in range(12):
        hop(str(batch_index))
        put_many({str(index): [batch_index + index] for index in range(20_000)})
        for _, values in scan():
            top = sorted(top + values)[-3:]
    hop('a')
    put('top', top)
    return top";
    assert_eq!(evaluate(body), "[20009,20009,20010]");
}

#[test]
fn value_with_an_item_from_each_of_many_records_is_checked_against_each() {
    let body = "
    keys = [str(index) for index in range(5000)]
    put_many({key: [0] for key in keys})
    merged = []
    for record in get_many(keys):
        merged += record
    del merged[1:]
    put_many(dict.fromkeys(keys, 1))
    hop('a')
    return sum(conflicts(key, merged) for key in keys)";
    assert_eq!(evaluate(body), "5000");
}

#[test]
fn program_without_put_accumulates_no_origins() {
    let mut runner = Runner::new(
        "
from meshvm import add, hop, scan
def main(request):
    hop('a')
    for index in range(100):
        add(str(index), 'count', 1)
    latest = {}
    for _, record in scan():
        latest.update(record)
    hop('a')
    return latest",
    );
    assert_eq!(format_result(&runner.run("null")), r#"{"count":1}"#);
    let byte_count = measure_heap(&runner.states[1]);
    assert!(byte_count < 500, "{byte_count}");
}

#[test]
#[should_panic(expected = "lost update")]
fn value_that_is_built_item_by_item_from_a_stale_record_conflicts() {
    assert!(has_conflict("[1]", "[2]", "value = [item for item in stale]"), "lost update");
}

#[test]
fn sum_of_counters_is_checked_against_its_third_record() {
    let statement = "put('third', {}); value = Counter(get('other')); value.update(get('third')); value.update(stale)";
    assert!(has_conflict("{'weight': 1}", "{'weight': 2}", statement), "lost update");
}

#[test]
#[should_panic(expected = "lost update")]
fn stale_slice_of_a_concatenation_with_the_current_record_conflicts() {
    assert!(has_conflict("[1]", "[2]", "value = (get('key') + stale)[1:]"), "lost update");
}

#[test]
#[should_panic(expected = "lost update")]
fn small_value_is_checked_against_each_of_thousands_of_records() {
    assert!(has_conflict_after_many_records("[stale, get('other'), get('n999')]"), "lost update");
}

#[test]
fn small_value_is_checked_against_its_penultimate_record() {
    assert!(has_conflict_after_many_records("[stale, get('other')]"), "lost update");
}

fn has_conflict_after_many_records(last_records: &str) -> bool {
    let statement = format!(
        "put_many({{f'n{{index}}': {{}} for index in range(4200)}}); value = {{}}
    for record in [record for _, record in scan('n')] + {last_records}: value.update(record)"
    );
    has_conflict("{'weight': 1}", "{'weight': 2}", &statement)
}

#[test]
#[should_panic(expected = "lost update")]
fn stale_items_that_replace_the_popped_current_ones_conflict() {
    assert!(has_conflict("[1]", "[2]", "value = get('key'); value.pop(); value[:0] = stale"), "lost update");
}

#[test]
fn stale_items_that_replace_the_current_ones_in_a_list_subclass_conflict() {
    let statement = "value = Items(get('key')); value.clear(); value.extend(iter(stale))";
    assert!(has_conflict("[1]", "[2]", statement), "lost update");
}

#[test]
#[should_panic(expected = "lost update")]
fn stale_copy_conflicts_after_an_unrelated_reread() {
    let statement = "value = OrderedDict(stale); list(get('key'))";
    assert!(has_conflict("{'weight': 1}", "{'weight': 2}", statement), "lost update");
}

#[test]
#[should_panic(expected = "lost update")]
fn stale_copy_conflicts_after_an_unused_copy_of_the_current_dict() {
    let statement = "value = OrderedDict(stale); dict(get('key'))";
    assert!(has_conflict("{'weight': 1}", "{'weight': 2}", statement), "lost update");
}

#[test]
#[should_panic(expected = "lost update")]
fn stale_copy_conflicts_after_its_only_item_is_removed_and_added_again() {
    assert!(has_conflict("[1]", "[2]", "value = [*stale]; value.append(value.pop())"), "lost update");
}

#[test]
#[should_panic(expected = "lost update")]
fn extended_list_is_checked_at_the_state_limit() {
    let statement = "put_many({f'n{index}': [0] for index in range(10_000)}); value = [9]; value += stale
    for _, record in scan('n'): value += record
    text = 'x' * 8_100_000; hop('a'); assert text";
    assert!(has_conflict("[1]", "[2]", &statement.replace("8_100_000", "1")));
    assert!(has_conflict("[1]", "[2]", statement), "lost update");
}

#[test]
fn many_small_values_do_not_fill_the_state_with_origins() {
    let body = "
    put_many({str(index): [index] for index in range(10_000)})
    tops, stale, text = [[] for _ in range(50)], [*get('0')], 'x' * 8_200_000
    for index, (_, record) in enumerate(scan()):
        tops[index % 50] = sorted(tops[index % 50] + record)[-3:]
    put('0', [])
    hop('a')
    return len(tops), len(text), conflicts('0', stale)";
    assert_eq!(evaluate(body), "[50,8200000,true]");
}

#[test]
fn value_that_is_refilled_from_the_current_record_does_not_conflict() {
    let dict_cases = [
        "value = OrderedDict(stale); value.popitem(); value['weight'] = get('key')['weight']",
        "value = OrderedDict(stale); value.clear(); value['count'] = 1",
        "value = OrderedDict(stale)\n    for name, item in get('key').items(): value[name] = item",
        "value = Counter(); value += Counter(stale); del value['weight']; value += Counter(get('key'))",
        "value = Counter(stale); value.clear(); value += Counter(get('key'))",
        "value = Counter(stale); value.clear()\n    for name, item in get('key').items(): value[name] += item",
        "value = Counter(stale) + Counter(get('key'))",
        "value = Counter(count=1); value.update(stale); value.subtract(stale); value.update(get('key'))",
    ];
    let list_cases = [
        "value = [*stale]\n    for item in scan('key')[0][1]: value.append(item)",
        "value = [*stale]; delete('key'); value += get('key') or []",
        "value = [*stale]; put('key', []); value += get('key') or []",
        "value = get('key'); value.pop(); value[:0] = stale",
        "value = stale[::-1] + get('key')",
    ];
    let dict_cases = dict_cases.map(|statement| ("{'weight': 1}", "{'weight': 2}", statement));
    let mut conflicts = Vec::new();
    for (initial, current, statement) in list_cases.map(|statement| ("[1]", "[2]", statement)).iter().chain(&dict_cases)
    {
        for write in ["", "\n    if conflicts('key', value): return True"] {
            conflicts.extend(Some(format!("{statement}{write}")).filter(|body| has_conflict(initial, current, body)));
        }
    }
    assert_eq!(conflicts, [""; 0]);
}

#[test]
fn read_that_uses_no_items_leaves_a_copy_stale() {
    let statements = [
        "value = OrderedDict(stale); assert get('key') and get('key')['weight'] and scan()",
        "value = OrderedDict(stale); list(get('other')); update('key', {}); value.move_to_end('weight')",
        "value = OrderedDict(get('key')); value.update(stale)",
        "value = dict(stale); list(get('key'))",
    ];
    check_copies("{'weight': 1}", "{'weight': 2}", &statements);
    check_copies("[1]", "[2]", &["value = [*stale]; assert len(get('key'))", "value = stale[:]; sum(get('key'))"]);
    assert!(has_conflict("[1]", "[2]", "value = [*stale]; sum(get('key')); put('key', [3])"));
}

#[test]
fn copy_of_the_current_list_is_a_reread_only_if_its_items_are_used() {
    for copy in ["list(current)", "current.copy()", "current[:]", "[*current]", "Items(current)", "list([*current])"] {
        let copy = format!("current = get('key'); items = {copy}");
        let statements = [
            format!("{copy}; items.clear(); items.extend(stale); value = items"),
            format!("{copy}; del items[:]; items += stale; value = items"),
            format!("{copy}; value = [*stale]; assert len(items) == 1"),
        ];
        check_copies("[1]", "[2]", &statements.each_ref().map(String::as_str));
        let uses = [
            "value.append(items[0])",
            "value.append(current[0])",
            "value += items",
            "items += get('other'); value.append(items[0])",
            "[[0] * 99 for _ in range(9999)]; value.append(items[0])",
            "hop('a'); value.append(items[0])",
            "value.append(items[0]); items.clear()",
        ];
        for statement in uses.map(|usage| format!("value = [*stale]; {copy}; {usage}")) {
            assert!(!has_conflict("[1]", "[2]", &statement), "{statement}");
        }
        let body = format!(
            "
    put('key', [[1], 2]); stale = get('key'); hop('a')
    {copy}; print(items); hop('a')
    items[0].append(3); items[1] = 4; current.append(5)
    return items, current, stale"
        );
        assert_eq!(evaluate(&body), "[[[1,3],4],[[1,3],2,5],[[1],2]]", "{copy}");
    }
}

#[test]
fn formatting_the_current_record_is_no_reread() {
    for (initial, current, copy) in [("[1]", "[2]", "[*stale]"), ("{'a': 1}", "{'a': 2}", "OrderedDict(stale)")] {
        for text in ["print(record)", "print(f'{record}')", "repr([record])", "'%s' % (record,)", "print(scan())"] {
            let statement = format!("value = {copy}; record = get('key'); {text}");
            check_copies(initial, current, &[&statement]);
            let statement = format!("{statement}\n    for item in record: pass");
            assert!(!has_conflict(initial, current, &statement), "{statement}");
        }
    }
}

#[test]
fn unused_copy_takes_no_more_state_than_a_used_one() {
    for copy in ["list(record)", "[*record]", "deque(record)"] {
        let [unused_bytes, used_bytes] = ["True", "record[0] >= 0"].map(|condition| {
            let mut runner = Runner::new(&format!(
                "{HEADER}
    put_many({{str(index): [index] for index in range(1000)}})
    before = [record for _, record in scan()]
    hop('a')
    after = [{copy} for _, record in scan() if {condition}]
    hop('a')
    return before == [list(items) for items in after]"
            ));
            assert_eq!(format_result(&runner.run("null")), "true");
            measure_heap(&runner.states[2])
        });
        assert!(unused_bytes <= used_bytes, "{copy}: {unused_bytes} > {used_bytes}");
    }
}

#[test]
fn printed_list_that_survives_a_hop_is_no_reread() {
    let statement = "value = [*stale]; current = get('key'); print(current); hop('a'); assert len(current) == 1";
    check_copies("[[1]]", "[[2]]", &[statement]);
}

#[test]
#[should_panic(expected = "lost update")]
fn stale_entries_that_refill_a_cleared_copy_of_the_current_dict_conflict() {
    let statement = "value = dict(get('key')); value.clear(); value.update(stale.items())";
    assert!(has_conflict("{'weight': 1}", "{'weight': 2}", statement), "lost update");
}

#[test]
fn copy_of_the_current_dict_is_a_reread_although_it_or_its_source_is_cleared() {
    let uses = [
        "sum(value.values()); value.clear()",
        "value.popitem(); value.clear()",
        "list(current); value.clear()",
        "list(get('key')); value.clear()",
        "value.update(OrderedDict(get('other'))); list(value); value.clear()",
        "hop('a'); value.clear()",
        "value['weight']",
        "current.clear()\n    for name, item in value.items(): taken[name] = item",
        "current.clear(); hop('a')\n    for name, item in value.items(): taken[name] = item",
        "taken['weight'] = value['weight']; value.clear()",
    ];
    for copy in
        ["dict(current)", "current.copy()", "{**current}", "current | {}", "Account(current)", "OrderedDict(current)"]
    {
        for refill in ["value.update(stale.items())", "value.update(OrderedDict(stale))", "value = OrderedDict(stale)"]
        {
            let statement = format!("current = get('key'); value = {copy}; value.clear(); {refill}");
            assert!(!has_conflict("{'weight': 1}", "{'weight': 1}", &statement), "{statement}");
        }
        for usage in uses {
            let statement =
                format!("taken = OrderedDict(stale); current = get('key'); value = {copy}; {usage}\n    value = taken");
            assert!(!has_conflict("{'weight': 1}", "{'weight': 2}", &statement), "{statement}");
        }
    }
}

#[test]
fn deque_keeps_its_maxlen_if_a_subclass_overrides_len() {
    let body = "
    class Window(deque):
        def __len__(self):
            return 0
    window = Window([0, 0, 0], maxlen=3)
    window.extend([1, 2])
    window.rotate(1)
    try:
        window.insert(0, 3)
    except IndexError:
        return [item for item in window], window.index(1)";
    assert_eq!(evaluate(body), "[[2,0,1],2]");
}

#[test]
fn ordered_dict_needs_no_temporary_copy_of_its_source() {
    let body = "
    table = dict.fromkeys(range(600_000), 0)
    return len(OrderedDict(table)) + len(table)";
    assert_eq!(evaluate(body), "1200000");
}

#[test]
fn deque_of_the_current_list_is_a_reread_only_if_its_items_are_used() {
    for copy in ["deque(get('key'))", "deque(get('key'), maxlen=5)", "deque(); queue += get('key')"] {
        let statements = [
            format!("queue = {copy}; queue.clear(); queue.extend(stale); value = list(queue)"),
            format!("queue = {copy}; value = [*stale]; assert len(queue) == 1"),
        ];
        check_copies("[1]", "[2]", &statements.each_ref().map(String::as_str));
        for usage in ["queue.popleft()", "queue.pop()", "queue[0]", "sum(queue)", "hop('a') or queue.popleft()"] {
            let statement = format!("value = [*stale]; queue = {copy}; assert ({usage}) == 2");
            assert!(!has_conflict("[1]", "[2]", &statement), "{statement}");
        }
    }
}

#[test]
fn deque_with_an_item_from_each_of_many_records_is_checked_against_each() {
    let body = "
    put_many({str(index): [0] for index in range(10_000)})
    merged = deque()
    for _, record in scan():
        merged.extend(record)
    keys = ['0', '5000', '9000']
    put_many(dict.fromkeys(keys, 1))
    hop('a')
    return sum(conflicts(key, list(merged)) for key in keys)";
    assert_eq!(evaluate(body), "3");
}

fn has_conflict_at_origin_limit(operand: &str) -> bool {
    let statement = format!(
        "put_many({{f'n{{index}}': [0] for index in range(4200)}}); value = []
    for _, record in scan('n'): value = (value + record)[-3:]
    value = value + {operand}"
    );
    has_conflict("[1]", "[2]", &statement)
}

#[test]
fn value_at_the_origin_limit_is_checked_against_the_last_of_two_added_records() {
    assert!(has_conflict_at_origin_limit("(get('other') + stale)"));
}

#[test]
#[should_panic(expected = "lost update")]
fn value_at_the_origin_limit_is_checked_against_the_last_of_three_added_records() {
    assert!(has_conflict_at_origin_limit("(get('other') + get('n999') + stale)"), "lost update");
}

#[test]
#[should_panic(expected = "lost update")]
fn dropped_copy_of_a_current_list_that_survives_a_hop_is_no_reread() {
    let statement = "value = [*stale]; current = get('key'); list(current); hop('a'); assert len(current) == 1";
    assert!(has_conflict("[1]", "[2]", statement), "lost update");
}

/// Whether a copy of a deleted record conflicts, if `statement` follows its read, and a later stop scans for the record.
fn has_conflict_after_scan(statement: &str) -> bool {
    let body = format!(
        "
    put('queue', [1])
    taken = [*get('queue')]
    delete('queue')
    {statement}
    hop('a')
    assert not scan('queue')
    hop('a')
    return conflicts('queue', taken)"
    );
    evaluate(&body).parse().unwrap()
}

#[test]
fn origins_keep_their_keys_if_only_garbage_exceeds_the_memory_limit() {
    let statement = "table = [[0] * 1000 for _ in range(5000)]
    for _ in range(100_000): row = [0] * 100
    assert table";
    assert!(!has_conflict_after_scan(statement));
}

#[test]
fn origins_keep_their_keys_if_other_values_are_pruned() {
    let statement = "put_many({f'n{index}': {'count': 1} for index in range(12_000)}); groups = [{}, {}, {}, {}]
    for index, (_, record) in enumerate(scan('n')): groups[index % 4].update(record)
    hop('a'); assert groups";
    assert!(!has_conflict_after_scan(statement));
}

#[test]
fn copy_of_a_merge_with_a_reduced_stale_record_conflicts() {
    let copies = [
        "value = merged",
        "value = {**account, **merged}",
        "value = (lambda **fields: fields)(**merged)",
        "value = dict(merged.items())",
        "value = OrderedDict(merged)",
        "value = get('other'); value.update(merged)",
        "value = OrderedDict(get('other')); value.update(merged)",
    ];
    let merge = "account = get('key'); del stale['note']; hop('a'); merged = {**account, **stale}";
    let statements = copies.map(|copy| format!("{merge}; {copy}"));
    let (initial, changed) = ("{'weight': 1, 'note': ''}", "{'weight': 2, 'note': ''}");
    check_copies(initial, changed, &statements.each_ref().map(String::as_str));
    assert!(!has_conflict(
        initial,
        initial,
        &format!("{merge}; value = merged; value['weight'] = 3; put('key', value)")
    ));
}

/// Whether the current record conflicts after it is updated with the `merged` of `statement`.
fn has_conflict_after_update(statement: &str) -> bool {
    let statement = format!("value = get('key')\n    {statement}\n    value.update(merged)");
    has_conflict("{'a': 1}", "{'a': 2}", &statement)
}

#[test]
fn sum_with_the_current_record_updates_it_without_a_conflict() {
    for sum in ["Counter(value) + Counter(stale)", "Counter(stale) + Counter(value)", "Counter(value) - Counter(stale)"]
    {
        assert!(!has_conflict_after_update(&format!("merged = {sum}")), "{sum}");
    }
    assert!(has_conflict_after_update("merged = Counter(stale) + Counter(a=1)"));
}

#[test]
#[should_panic(expected = "false conflict")]
fn stale_copy_that_is_refilled_item_by_item_updates_the_current_record() {
    let statement = "merged = OrderedDict(stale)\n    for name, count in value.items(): merged[name] = count";
    assert!(!has_conflict_after_update(statement), "false conflict");
}
