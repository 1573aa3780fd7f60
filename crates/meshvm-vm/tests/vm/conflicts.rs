//! `ConflictError` and `update`. A program's own `add` stands in for the write of another program.

use crate::evaluate;

/// Reads `parcel` with `read`, executes `change` in the next stop and `write` in the one after it.
fn write_back(read: &str, change: &str, write: &str) -> String {
    evaluate(&format!(
        "
        hop('a')
        put_many({{'key': {{'count': 0}}, 'rate': {{'cents': 5}}, 'list': [1], 'empty': {{}}}})
        parcel, rate = {read}, get('rate')
        hop('a')
        {change}
        hop('a')
        try:
            {write}
        except ConflictError:
            return 'conflict'
        return 'written'
    "
    ))
    .replace('"', "")
}

const CHANGE: &str = "add('key', 'count', 1)";

#[test]
fn stale_record_and_its_copies_conflict_only_after_a_change() {
    let copies = [
        "parcel",
        "parcel.copy()",
        "dict(parcel)",
        "dict(parcel, x=1)",
        "dict(**parcel, x=1)",
        "{'x': 1, **parcel}",
        "{**parcel, **rate}",
        "{**rate, **parcel}",
        "parcel | {'x': 1}",
        "{'x': 1} | parcel",
        "{**parcel, **{str(index): 0 for index in range(50)}}",
    ];
    for read in ["get('key')", "get_many(['key'])[0]", "scan('k')[0][1]", "{**get('key')}"] {
        for copy in copies {
            for write in [format!("put('key', {copy})"), format!("put_many({{'other': 1, 'key': {copy}}})")] {
                assert_eq!(write_back(read, CHANGE, &write), "conflict", "{read}; {write}");
                assert_eq!(write_back(read, "pass", &write), "written", "{read}; {write}");
            }
        }
    }
    assert_eq!(write_back("get('key')", "delete('key')", "put('key', parcel)"), "conflict");
    assert_eq!(write_back("get('empty')", "add('empty', 'x', 1)", "put('empty', parcel)"), "conflict");
    for copy in ["parcel", "parcel + [2]", "parcel[:]", "list(parcel)"] {
        assert_eq!(write_back("get('list')", "put('list', [])", &format!("put('list', {copy})")), "conflict");
    }
}

#[test]
fn other_writes_overwrite() {
    let writes = [
        "put('key', {'count': parcel['count']})",
        "put('other', parcel)",
        "hop('b'); put('key', 1); put('key', parcel)",
        "put('key', {**parcel, **get('key')})",
        "fresh = get('key'); delete('key'); [[0] * 99 for _ in range(9999)]; put('key', fresh)",
        "add('key', 'count', -1); put('key', parcel)",
        "update('key', parcel)",
    ];
    for write in writes {
        assert_eq!(write_back("get('key')", CHANGE, write), "written", "{write}");
    }
}

#[test]
fn put_refreshes_the_origin() {
    let own_write = "parcel['count'] += 1; put('key', parcel)";
    assert_eq!(write_back("get('key')", own_write, own_write), "written");
    assert_eq!(write_back("None", &format!("parcel = get('key'); {own_write}"), own_write), "written");
    assert_eq!(write_back("get('key')", &format!("{own_write}; {CHANGE}"), own_write), "conflict");
}

#[test]
fn update_keeps_other_fields() {
    let body = "hop('a'); update('k', {'a': 1, '2': 2}); update('k', {2: None, 'c': [3]}); return get('k')";
    assert_eq!(evaluate(body), r#"{"a":1,"2":null,"c":[3]}"#);
    assert_eq!(evaluate("hop('a'); put('k', 1); update('k', {})"), "TypeError: the record must be dict, not int");
    assert_eq!(evaluate("hop('a'); update('k', [])"), "TypeError: fields must be dict, not list");
}

/// The key of a record, an indirect copy of it, and a write of that copy through a temporary.
const TEMPORARY_WRITES: [(&str, &str, &str); 3] = [
    ("list", "[*get('list')]", "parcel.append(2); put('list', parcel[-9:])"),
    ("list", "[9, *get('list')]", "parcel.append(2); put_many({'list': list(parcel)})"),
    ("key", "dict([*get('rate').items(), *get('key').items()])", "parcel['count'] += 1; put('key', {**parcel})"),
];

#[test]
fn put_of_a_temporary_refreshes_its_indirect_source() {
    for (key, copy, write) in TEMPORARY_WRITES {
        let changes = [
            write.to_owned(),
            format!("{write}; {write}; hop('b'); hop('a'); {write}"),
            format!("parcel = {copy}; {write}; [[0] * 99 for _ in range(9999)]; {write}"),
            format!("put('{key}', [7]); sum(get('{key}')); {write}"),
            format!("parcel = {copy}; old = get('{key}'); {write}; put('{key}', old); parcel = {copy}"),
        ];
        for change in changes {
            assert_eq!(write_back(copy, &change, write), "written", "{copy}; {change}");
        }
    }
    let merge = "parcel['count'] += 1; put('key', {**get('key'), **parcel})";
    assert_eq!(write_back("dict(get('key').items())", merge, merge), "written");
}

#[test]
fn put_of_a_temporary_hides_no_other_change() {
    for (key, copy, write) in TEMPORARY_WRITES {
        let changes = [
            format!("{write}; put('{key}', [7])"),
            format!("{write}; delete('{key}')"),
            format!("{write}; hop('a'); put('{key}', [7])"),
            format!("put('{key}', [7]); put('{key}', [*get('{key}'), 8])"),
        ];
        for change in &changes {
            assert_eq!(write_back(copy, change, write), "conflict", "{copy}; {change}");
        }
        for change in &changes[..3] {
            assert_eq!(write_back(copy, "pass", &format!("{change}; {write}")), "conflict", "{copy}; {change}");
        }
    }
    let (_, copy, write) = TEMPORARY_WRITES[2];
    assert_eq!(write_back(copy, "pass", &format!("{write}; {CHANGE}; {write}")), "conflict");
    assert_eq!(write_back("get('list')", "put('list', [*parcel, 2])", "put('list', parcel)"), "conflict");
}

/// Executes `read` in the stop that puts an indirect copy of the record `list`.
fn write_back_after_read(change: &str, read: &str) -> String {
    write_back("[*get('list')]", change, &format!("{read}; put('list', parcel)"))
}

#[test]
fn scan_rereads_the_empty_and_missing_records_of_its_range() {
    let covering = ["", "'l'", "'list'", "start_after='key'", "end_before='m'", "limit=3", "'l', limit=1"];
    let disjoint = ["'k'", "'lists'", "start_after='list'", "end_before='list'", "limit=2", "limit=0"];
    for change in ["put('list', [])", "put('list', {})", "put('list', None)", "delete('list')"] {
        for (scans, expected) in [(&covering[..], "written"), (&disjoint, "conflict")] {
            for arguments in scans {
                let read = format!("scan({arguments})");
                assert_eq!(write_back_after_read(change, &read), expected, "{change}; {read}");
            }
        }
        for read in ["get('list')", "[scan(prefix) for prefix in [*map(str, range(300)), 'l', 'z']]"] {
            assert_eq!(write_back_after_read(change, read), "written", "{change}; {read}");
        }
        assert_eq!(write_back("get('list')", change, "scan(); put('list', parcel)"), "conflict", "{change}");
    }
    assert_eq!(write_back_after_read("put('list', [])", "scan(); hop('a')"), "written");
    assert_eq!(write_back_after_read("put('list', [2])", "scan()"), "conflict");
    assert_eq!(write_back_after_read("scan(); delete('list')", "pass"), "conflict");
}

#[test]
fn scan_in_an_earlier_stop_rereads_a_missing_record() {
    for (read, copy) in [("[*get('list')]", "pass"), ("get('list')", "parcel = [*parcel]")] {
        for write in ["pass", "parcel.append(2); put('list', parcel[:])", "put('list', [2]); sum(get('list'))"] {
            let change = format!("{copy}; {write}; hop('a'); delete('list')");
            let put_after = |steps: &str| write_back(read, &change, &format!("{steps}; put('list', parcel)"));
            for steps in ["scan(); hop('a')", "scan('l', limit=1); hop('b'); hop('a')"] {
                assert_eq!(put_after(steps), "written", "false conflict: {change}; {steps}");
            }
            let other_steps = [
                "scan('k'); hop('a')",
                "scan(limit=2); hop('a')",
                "hop('b'); scan(); hop('a')",
                "scan(); hop('a'); put('list', [3])",
                "put('list', [3]); scan(); delete('list'); hop('a')",
            ];
            for steps in other_steps {
                assert_eq!(put_after(steps), "conflict", "{change}; {steps}");
            }
        }
    }
}

#[test]
fn keys_of_origins_do_not_count_against_the_state_limit() {
    let body = "
        hop('a')
        put_many({f'{index:01000}': [index] for index in range(9000)})
        records = [[*record] for _, record in scan()]
        put(f'{7:01000}', [])
        hop('a')
        try:
            put(f'{7:01000}', records[7])
        except ConflictError:
            return len(records)
    ";
    assert_eq!(evaluate(body), "9000");
}

#[test]
fn some_current_entries_leave_the_record_stale() {
    let change = "update('key', {'count': 1, 'note': 1}); parcel['note'] = 0";
    for entries in ["list(get('key').items())[-1:]", "dict(list(get('key').items())[1:])", "[*get('key').items()][:0]"]
    {
        for hop in ["pass", "hop('a')"] {
            for merge in ["parcel.update(part)", "parcel |= part", "parcel = {**parcel, **dict(part)}"] {
                let merge = format!("part = {entries}; {hop}; {merge}");
                let write = format!("{merge}; put('key', parcel)");
                assert_eq!(write_back("get('key')", change, &write), "conflict", "{write}");
                assert_eq!(write_back("get('key')", "pass", &write), "written", "{write}");
                let write = format!("{merge}; put('key', {{**rate, **parcel}})");
                assert_eq!(write_back("get('key')", change, &write), "conflict", "{write}");
                let write = format!("{merge}; parcel |= get('key'); parcel['note'] = 2; put('key', parcel)");
                let write = format!("{write}; hop('a'); put('key', parcel)");
                assert_eq!(write_back("get('key')", change, &write), "written", "{write}");
            }
        }
    }
    assert_eq!(write_back("get('key')", CHANGE, "parcel.update(get('key').items()); put('key', parcel)"), "written");
}

#[test]
fn stale_entries_conflict_only_if_they_overwrite_current_ones() {
    let merges = [
        "current.update(parcel)",
        "current = {**current, **dict(parcel)}",
        "current = dict(current, **dict(parcel))",
        "current |= parcel; current = {**rate, **current}",
    ];
    for (change, expected) in [("put('key', {'note': 1})", "written"), (CHANGE, "conflict")] {
        for merge in merges {
            for hop in ["pass", "hop('a')"] {
                let write = format!("current = get('key'); {hop}; {merge}; put('key', current)");
                assert_eq!(write_back("list(get('key').items())", change, &write), expected, "{write}");
            }
        }
        let write = "put('key', dict([*get('key').items()] + parcel))";
        assert_eq!(write_back("list(get('key').items())", change, write), expected);
    }
}

#[test]
fn list_record_with_an_appended_tuple_is_no_list_of_entries() {
    for change in ["put('list', [])", "put('list', [2])"] {
        for merge in ["current = current + parcel", "current.extend(parcel)"] {
            let appends = "current = get('list'); current.append(('retry', 1)); parcel.append(('retry', 2))";
            let write = format!("{appends}; {merge}; put('list', current)");
            assert_eq!(write_back("get('list')", change, &write), "written", "{change}; {merge}");
        }
    }
}

#[test]
fn merge_into_the_current_record_refreshes_a_copy_from_the_same_stop() {
    let copy = "dict(get('key').items())";
    for value in ["{**get('key'), **parcel}", "get('key') | parcel", "{**rate, **get('key'), **parcel}"] {
        let merge = format!("parcel['count'] += 1; put('key', {value})");
        for change in [format!("parcel = {copy}; {merge}"), format!("{merge}; {merge}; {merge}")] {
            assert_eq!(write_back(copy, &change, &merge), "written", "false conflict: {change}");
            assert_eq!(write_back(copy, &format!("{change}; {CHANGE}"), &merge), "conflict", "{change}");
        }
    }
    let change = "put('list', [7]); put('list', get('list') + parcel)";
    assert_eq!(write_back("[*get('list')]", change, "put('list', parcel)"), "conflict");
}

#[test]
fn current_record_without_a_field_leaves_that_field_stale() {
    let merges =
        ["parcel.update(part)", "parcel.update(part.items())", "parcel = {**parcel, **part}", "parcel |= dict(part)"];
    for merge in merges {
        for step in ["pass", "hop('a')", "hop('a'); hop('a')", "[[0] * 99 for _ in range(9999)]"] {
            let format_write = |edit: &str| format!("part = get('key'); {edit}; {step}; {merge}; put('key', parcel)");
            for removal in ["del part['count']", "part.pop('count')", "part.popitem()"] {
                let write = format_write(removal);
                if !step.contains("hop") || merge.contains("items") {
                    assert_eq!(write_back("get('key')", CHANGE, &write), "conflict", "{write}");
                }
                assert_eq!(write_back("get('key')", "pass", &write), "written", "{write}");
            }
            // The `items()` of an earlier stop are an indirect copy.
            if !(merge.contains("items") && step.contains("hop")) {
                for edit in ["parcel['note'] = 1", "part['count'] = part.pop('count')", "del part['extra']"] {
                    let (change, write) = ("update('key', {'count': 1, 'extra': 1})", format_write(edit));
                    assert_eq!(write_back("get('key')", change, &write), "written", "{write}");
                }
            }
        }
    }
}

#[test]
#[should_panic(expected = "lost update")]
fn record_of_an_earlier_stop_without_a_field_leaves_that_field_stale() {
    let write = "part = get('key'); del part['count']; hop('a'); parcel.update(part); put('key', parcel)";
    assert_eq!(write_back("get('key')", CHANGE, write), "conflict", "lost update");
}
