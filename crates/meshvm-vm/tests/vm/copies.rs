//! The values that a program derives from a record, and data functions with instances of subclasses.

use crate::interleaving::evaluate;

/// Whether the `value` of `statement` conflicts, if the record was `initial` when read as `stale`, and a second program has
/// made it `current` before `statement`.
fn has_conflict(initial: &str, current: &str, statement: &str) -> bool {
    let result = evaluate(&format!(
        "
    put_many({{'key': {initial}, 'other': {initial}}})
    stale = get('key')
    run_writer(\"put('key', {current})\")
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
        "value = [item for item in stale]",
        "value = [*stale]; value.append(value.pop())",
        "value = [9] + stale; value.clear()",
        "value = []; value += stale; value.append(9)",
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
        "value = dict.fromkeys(stale, 0)",
        "value = list(stale)",
        "put('third', {}); value = Counter(get('other')); value.update(get('third')); value.update(stale)",
    ];
    check_copies("{'weight': 1}", "{'weight': 2}", &statements);
}

#[test]
fn plain_copy_conflicts_after_a_reread() {
    let statements = [
        "value = stale + get('key')",
        "value = [9] + stale + get('key')[len(stale):]",
        "value = [] + stale + get('key')",
        "value = [9] + stale; value += get('key')",
        "value = [9] + stale; value.clear(); get('key')",
        "value = [*get('other')] + stale + get('key')",
        "value = [9, *get('key')[1:]] + stale",
        "value = stale[:]; sum(get('key'))",
        "value = sorted(stale); sum(get('key'))",
        "value = copy.deepcopy(stale); sum(get('key'))",
    ];
    check_copies("[1]", "[2]", &statements);
    let statements = [
        "value = dict(stale); list(get('key'))",
        "value = copy.copy(stale); scan()",
        "value = get('key') | stale",
        "value = get('key'); value.update(stale)",
        "value = dict(get('key')); value.clear(); value.update(stale)",
    ];
    check_copies("{'weight': 1}", "{'weight': 2}", &statements);
    let merge = "account = get('key'); del stale['note']; hop('a'); merged = {**account, **stale}";
    let statements = ["value = merged", "value = {**account, **merged}", "value = get('other'); value.update(merged)"]
        .map(|copy| format!("{merge}; {copy}"));
    let (initial, changed) = ("{'weight': 1, 'note': ''}", "{'weight': 2, 'note': ''}");
    check_copies(initial, changed, &statements.each_ref().map(String::as_str));
}

#[track_caller]
fn check_written(initial: &str, changed: &str, statements: &[&str]) {
    let conflicting = statements.iter().filter(|statement| has_conflict(initial, changed, statement));
    assert_eq!(conflicting.collect::<Vec<_>>(), [&""; 0]);
}

/// The program has seen the change, and only its intent would tell these values from those of the next test.
#[test]
fn other_value_is_written_after_a_reread_even_if_it_is_stale() {
    let statements = [
        "value = (get('key') + stale)[1:]",
        "value = get('key'); value[:] = stale",
        "value = get('key'); value.clear(); value.extend(stale)",
        "value = [*stale]; print(get('key'))",
        "value = [*stale]; current = get('key'); list(current); hop('a'); assert len(current)",
    ];
    check_written("[1]", "[2]", &statements);
    let statements = [
        "value = OrderedDict(stale); assert get('key')",
        "value = dict([*get('key').items(), *stale.items()])",
        "part = get('key'); del part['weight']; hop('a'); stale.update(part); value = stale",
    ];
    check_written("{'weight': 1}", "{'weight': 2}", &statements);
}

#[test]
fn value_that_receives_the_current_items_does_not_conflict() {
    let statements = [
        "value = get('key'); value += stale",
        "value = get('key') + stale",
        "value = []; value += stale; value.pop(); value += get('key')",
        "value = []; value += stale; value += get('key')",
        "value = get('other') + stale; value += get('key')",
        "value = stale; value.clear(); value.extend(get('key'))",
        "value = stale; value[:] = get('key')",
        "value = get('key'); value[:0] = stale",
        "value = get('key'); del value[:1]; stale.pop(); value += stale",
        "value = [item for item in get('key') if item]; value.extend(stale)",
        "value = [*stale]\n    for item in scan('key')[0][1]: value.append(item)",
        "value = stale[::-1] + get('key')",
        "value = get('key'); value.append(('retry', 1)); stale.append(('retry', 2)); value = value + stale",
        "work = []; work += stale; del work[:]; work += [item for item in get('key')]; value = list(work)",
        "work = deque(); work += stale; work.popleft(); work += get('key'); value = list(work)",
    ];
    check_written("[1]", "[2]", &statements);
    check_written("[1]", "[]", &statements);
    let statements = [
        "value = OrderedDict(stale); value.popitem(); value['weight'] = get('key')['weight']",
        "value = OrderedDict(stale)\n    for name, item in get('key').items(): value[name] = item",
        "value = Counter(); value += Counter(stale); del value['weight']; value += Counter(get('key'))",
        "value = Counter(stale); value.clear(); value += Counter(get('key'))",
        "value = Counter(stale); value.clear()\n    for name, item in get('key').items(): value[name] += item",
        "value = Counter(stale) + Counter(get('key'))",
        "value = Counter(count=1); value.update(stale); value.subtract(stale); value.update(get('key'))",
        "value = OrderedDict(stale) | get('key')",
        "value = dict([*stale.items(), *get('key').items()])",
        "value = stale; value.update(get('key').items())",
        "value = stale; value |= get('key')",
        "value = stale; value.clear(); value['weight'] = get('key')['weight']",
        "value = get('key'); value.update(Counter(value) + Counter(stale))",
        "value, merged = get('key'), OrderedDict(stale)\n    for name, count in value.items(): merged[name] = count\n    value.update(merged)",
    ];
    check_written("{'weight': 1}", "{'weight': 2}", &statements);
}

pub(crate) const MERGES: [(&str, &str, &str); 4] = [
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
    get_many(map(str, range(100)))
    run_writer('put_many({{str(index): 1 for index in range(0, 100, 3)}})')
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
fn list_keeps_its_items_and_identity_when_it_is_extended_with_a_record() {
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
