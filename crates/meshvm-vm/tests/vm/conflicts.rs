//! `ConflictError` and `update`, with a second program as the other writer.

use crate::interleaving::evaluate;

/// Reads `parcel` with `read`, lets another program execute `change`, and executes `write` in a later stop.
fn write_back(read: &str, change: &str, write: &str) -> String {
    evaluate(&format!(
        "
    run_writer(\"put_many({{'key': {{'count': 0}}, 'rate': {{'cents': 5}}, 'list': [1], 'empty': {{}}, 'number': 1}})\")
    parcel, rate = {read}, get('rate')
    run_writer({change:?})
    try:
        {write}
    except ConflictError:
        return 'conflict'
    return 'written'"
    ))
    .replace('"', "")
}

/// Each of `writes` has the `expected` outcome after `change`, and is written without it.
#[track_caller]
fn check_writes(read: &str, change: &str, writes: &[&str], expected: &str) {
    for write in writes {
        assert_eq!(write_back(read, change, write), expected, "{read}; {change}; {write}");
        assert_eq!(write_back(read, "pass", write), "written", "{read}; {write}");
    }
}

const CHANGE: &str = "add('key', 'count', 1)";

#[test]
fn put_after_a_change_conflicts_however_the_value_was_computed() {
    let writes = [
        "put('key', {'count': parcel['count'] + 1})",
        "put('key', 7)",
        "put_many({'other': 1, 'key': tuple(parcel)})",
        "hop('b'); get('key'); put('key', 1); hop('a'); put('key', 1)",
        "get('rate'); scan('r'); scan(end_before='key'); scan(start_after='key'); scan(limit=0); put('key', 1)",
    ];
    for read in ["get('key')", "get_many(['key'])[0]", "scan('k')[0][1]"] {
        check_writes(read, CHANGE, &writes, "conflict");
    }
    check_writes("get('number')", "put('number', 2)", &["put('number', parcel + 1)"], "conflict");
    check_writes("get('new') or 0", "put('new', 1)", &["put('new', parcel + 1)"], "conflict");
    check_writes("get('new')", "put('new', None)", &["put('new', 1)"], "conflict");
    check_writes("get('key')", "delete('key')", &["put('key', 1)"], "conflict");
}

#[test]
fn conflict_names_its_cause_and_writes_nothing() {
    for (read, change, cause) in [
        ("get('key')", "put('key', 2)", "has changed since this program read it"),
        ("get('key')", "delete('key')", "has been deleted since this program read it"),
        ("scan('k')", "put('key2', 2)", "is in a range of keys that has changed since this program scanned it"),
    ] {
        let body = format!(
            "
    put('key', 1); {read}; run_writer({change:?})
    try:
        put_many({{'first': 0, 'key': 0, 'last': 0}})
    except ConflictError as error:
        return str(error), [key for key, value in scan() if value == 0]"
        );
        let expected = format!(
            "[\"the record 'key' of partition 'a' {cause} in an earlier stop; \
             get it again in the stop that writes it, or use update() or @atomic\",[]]"
        );
        assert_eq!(evaluate(&body), expected);
    }
}

#[test]
fn put_into_a_scanned_range_conflicts_with_any_change_of_that_range() {
    let covering = ["", "'l'", "start_after='key'", "end_before='m'", "limit=3", "'l', 'a'", "'l', 'l', 2, 'z'"];
    let disjoint = ["'k'", "'lists'", "start_after='list'", "end_before='lid'", "limit=2", "limit=0", "'l', 'm'"];
    for change in ["put('list', [])", "delete('list')", "put('lion', 1)", "put_many({'lion': [1]}); delete('list')"] {
        for (scans, expected) in [(&covering, "conflict"), (&disjoint, "written")] {
            for arguments in scans {
                check_writes(&format!("len(scan({arguments}))"), change, &["put('lid', 1)"], expected);
            }
        }
    }
    check_writes("scan()", "put_many({'list': 1, 'number': [1]})", &["put('number', 2)"], "conflict");
    check_writes("scan('l', limit=1)", "put('lists', 1)", &["put('list', 1); put('lists', 2)"], "written");
    check_writes("scan('l', limit=2)", "put('lists', 1)", &["put('list', 1)"], "conflict");
}

#[test]
fn only_the_last_read_of_a_key_counts() {
    let rereads = ["get('key')", "get_many(['key'])", "scan()", "scan('key', limit=1)", "scan('k'); hop('a')"];
    for read in ["get('key')", "scan()", "scan('key')", "[scan(), get('key'), scan('ke')]"] {
        for reread in rereads {
            check_writes(read, CHANGE, &[&format!("{reread}; put('key', 1)")], "written");
            // The record returns to the content of the first read.
            let write = format!("{reread}; run_writer(\"put('key', dict(count=0))\"); put('key', 1)");
            assert_eq!(write_back(read, CHANGE, &write), "conflict", "{read}; {write}");
        }
    }
    check_writes("scan()", CHANGE, &["scan('k'); put('list', 1)"], "conflict");
}

/// The first writes search the earlier reads linearly, and the later ones use an index.
#[test]
fn each_of_many_writes_is_checked_against_the_last_read_of_its_key() {
    let reads = [
        "get(key)",
        "scan(key)",
        "scan(start_after=f'{index - 1:03}'); scan(key)",
        "scan(start_after=f'{index - 1:03}', end_before=f'{min(index + 5, 199):03}.')\n        if index % 2: get(key)\n        else: scan(key)",
    ];
    for (read, order) in reads.into_iter().zip(["keys", "keys[::-1]"].into_iter().cycle()) {
        let body = format!(
            "
    keys = [f'{{index:03}}' for index in range(200)]
    put_many(dict.fromkeys(keys, 0))
    for index, key in [*enumerate(keys)] * 2:
        {read}
        add('other', 'count', 1); put(key, index); hop('a')
    run_writer(\"put_many({{f'{{index:03}}': -1 for index in range(0, 200, 7)}})\")
    return [sorted(key for key in {order} if conflicts(key, count)) == keys[::7] for count in range(2)]"
        );
        assert_eq!(evaluate(&body), "[true,true]", "{read}");
    }
}

#[test]
fn delete_of_an_existing_record_is_checked_only_after_a_get() {
    check_writes("get('key')", CHANGE, &["delete('key')"], "conflict");
    check_writes("get('new')", "put('new', 1)", &["delete('new')"], "conflict");
    check_writes("get('key')", "delete('key')", &["delete('key')"], "written");
    check_writes("scan()", CHANGE, &["delete('key'); delete('list')"], "written");
    let mut runner = crate::support::Runner::new(
        "from meshvm import delete, get, hop\ndef main(_):\n hop('a'); get('key'); hop(\"writer: put('key', 1)\"); hop('a'); delete('key')",
    );
    assert_eq!(crate::interleaving::run_with_writer(&mut runner, "null").error.unwrap().type_name, "ConflictError");
}

#[test]
fn own_write_neither_causes_nor_hides_a_conflict() {
    for read in ["get('key')", "scan()", "[get('key'), scan('k'), scan('key')]"] {
        for own_write in [CHANGE, "add('key', 'new', 1)", "update('key', {'note': 1})"] {
            check_writes(read, CHANGE, &[own_write], "written");
            let writes = [format!("{own_write}; put('key', 1)"), format!("{own_write}; hop('a'); put('key', 1)")];
            check_writes(read, CHANGE, &writes.each_ref().map(String::as_str), "conflict");
        }
        let own_writes = "put('key', 1); hop('a'); delete('key'); hop('a'); put_many({'key': 2, 'keys': 3}); hop('a')";
        assert_eq!(write_back(read, "pass", &format!("{own_writes}; put('key', 4)")), "written", "{read}");
        let write = format!("{own_writes}; run_writer(\"put('key', 5)\"); put('key', 4)");
        assert_eq!(write_back(read, "pass", &write), "conflict", "{read}");
    }
}

#[test]
fn write_that_exceeds_a_limit_leaves_the_read_set_unchanged() {
    let body = "
    get('key'); scan()
    put_many({str(index): 'x' * 4_000_000 for index in range(4)})
    try:
        put('key', 'x' * 4_000_000)
    except ValueError:
        hop('a')
        return conflicts('key', 1)";
    assert_eq!(evaluate(body), "false");
}

#[test]
fn record_and_its_plain_copies_conflict_even_after_a_reread() {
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
            for write in
                [format!("get('key'); put('key', {copy})"), format!("scan(); put_many({{'other': 1, 'key': {copy}}})")]
            {
                assert_eq!(write_back(read, CHANGE, &write), "conflict", "{read}; {write}");
                assert_eq!(write_back(read, "pass", &write), "written", "{read}; {write}");
            }
        }
    }
    assert_eq!(write_back("get('key')", "delete('key')", "get('key'); put('key', parcel)"), "conflict");
    assert_eq!(write_back("get('empty')", "add('empty', 'x', 1)", "get('empty'); put('empty', parcel)"), "conflict");
    for copy in ["parcel", "parcel + [2]", "parcel[:]", "list(parcel)"] {
        assert_eq!(
            write_back("get('list')", "put('list', [])", &format!("get('list'); put('list', {copy})")),
            "conflict"
        );
    }
}

#[test]
fn plain_copy_is_compared_with_its_record_alone() {
    let writes = ["put('key', parcel)", "parcel['count'] += 1; put('key', parcel); put('key', {**parcel, 'note': 1})"];
    check_writes("scan()[1][1]", "put('list', [])", &writes, "written");
}

#[test]
fn plain_copy_conflicts_with_an_own_write_of_another_value() {
    assert_eq!(write_back("get('key')", "pass", &format!("{CHANGE}; put('key', parcel)")), "conflict");
    assert_eq!(write_back("get('list')", "pass", "put('list', [*parcel, 2]); put('list', parcel)"), "conflict");
}

#[test]
fn other_writes_overwrite() {
    let writes = [
        "put('other', parcel)",
        "hop('b'); put('key', 1); put('key', parcel)",
        "put('key', {**parcel, **get('key')})",
        "fresh = get('key'); delete('key'); [[0] * 99 for _ in range(9999)]; put('key', fresh)",
        "update('key', parcel)",
    ];
    check_writes("get('key')", CHANGE, &writes, "written");
    assert_eq!(write_back("get('key')", CHANGE, "add('key', 'count', -1); put('key', parcel)"), "written");
    check_writes("get('key')", "put('list', [])", &["put('list', 1)"], "written");
    check_writes("get('key')", "put('key', 1); put('key', {'count': 0})", &["put('key', 2)"], "written");
}

#[test]
fn put_refreshes_the_etag() {
    let write = "parcel['count'] += 1; put('key', parcel)";
    assert_eq!(write_back("get('key')", "pass", &format!("{write}; hop('a'); {write}")), "written");
    assert_eq!(write_back("None", "pass", &format!("parcel = get('key'); {write}; hop('a'); {write}")), "written");
    let writes = format!("{write}; run_writer({CHANGE:?}); get('key'); {write}");
    assert_eq!(write_back("get('key')", "pass", &writes), "conflict");
}

#[test]
fn repeated_put_of_a_temporary_conflicts_only_with_another_writer() {
    let merge = "parcel['count'] += 1; put('key', {**get('key'), **parcel})";
    assert_eq!(write_back("dict(get('key').items())", "pass", &[merge; 3].join("; hop('a'); ")), "written");
    for (key, copy, write) in [
        ("list", "[*get('list')]", "parcel.append(2); put('list', parcel[-9:])"),
        ("list", "[9, *get('list')]", "parcel.append(2); put_many({'list': list(parcel)})"),
        ("key", "dict([*get('rate').items(), *get('key').items()])", "parcel['count'] += 1; put('key', {**parcel})"),
    ] {
        let writes = format!("{write}; {write}; hop('b'); hop('a'); {write}");
        assert_eq!(write_back(copy, "pass", &writes), "written", "{copy}");
        for change in [format!("put('{key}', [7])"), format!("delete('{key}')")] {
            let writes = format!("{writes}; run_writer({change:?}); {write}");
            assert_eq!(write_back(copy, "pass", &writes), "conflict", "{copy}; {change}");
        }
    }
}

#[test]
fn check_covers_each_of_many_records_beside_a_full_state() {
    for read in ["scan()", "zip(keys, get_many(keys))"] {
        let body = format!(
            "
    keys = [str(index) for index in range(12_000)]
    put_many(dict.fromkeys(keys, [0]))
    merged = [item for _, record in {read} for item in record][:3]
    keys, text = None, 'x' * 8_300_000
    run_writer(\"put_many({{str(index): [1] for index in range(12_000)}})\")
    return len(text), sum(conflicts(str(index), merged) for index in range(0, 12_000, 100))"
        );
        assert_eq!(evaluate(&body), "[8300000,120]", "{read}");
    }
}

#[test]
fn evicted_partition_needs_a_read_before_a_write() {
    // The reads of the second case also exceed what one stop records.
    for read_count in [80_000, 300_000] {
        let body = format!(
            "
    put_many({{'key': {{'count': 0}}, 'other': 1}}); record = get('key')
    for index in range({read_count}):
        get(str(index))
    results = [conflicts('0', 1)]
    hop('b'); get('key'); hop('a')
    results += [conflicts('0', 1), conflicts('unread', 1), conflicts('key', record)]
    add('key', 'count', 1); update('key', {{}}); delete('missing')
    get('0'); scan('un'); hop('a')
    results += [conflicts('0', 1), conflicts('unread', 1)]
    hop('b')
    results += [conflicts('key', 1), conflicts('unread', 1)]
    hop('a')
    try:
        delete('other')
    except ConflictError as error:
        return results, str(error).split(';')[0]"
        );
        let expected = "[[false,true,true,false,false,false,false,false],\"the record 'other' of partition 'a' may have changed \
             since this program read it in an earlier stop, because the program's reads exceed the limit of 1048576 bytes\"]";
        assert_eq!(evaluate(&body), expected, "{read_count}");
    }
}

#[test]
fn stop_forgets_its_own_reads_beyond_their_limit() {
    for (read_count, expected) in [(200_000, "[false,false]"), (300_000, "[true,false]")] {
        let body = format!(
            "
    for _ in range(2):
        hop('a')
        get_many(map(str, range({read_count})))
    return conflicts('0', 1), conflicts('0', get('0'))"
        );
        assert_eq!(evaluate(&body), expected);
    }
}

#[test]
fn only_the_least_recently_used_partitions_are_evicted() {
    let body = "
    for partition in 'bcdbe':
        hop(partition)
        get_many([str(index) for index in range(25_000)])
    results = []
    for partition in 'abcde':
        hop(partition)
        results.append(conflicts('0', 1))
    return results";
    assert_eq!(evaluate(body), "[false,false,true,false,false]");
}

#[test]
fn update_keeps_other_fields() {
    let body = "hop('a'); update('k', {'a': 1, '2': 2}); update('k', {2: None, 'c': [3]}); return get('k')";
    assert_eq!(crate::evaluate(body), r#"{"a":1,"2":null,"c":[3]}"#);
    assert_eq!(
        crate::evaluate("hop('a'); put('k', 1); update('k', {})"),
        "TypeError: the record must be dict, not int"
    );
    assert_eq!(crate::evaluate("hop('a'); update('k', [])"), "TypeError: fields must be dict, not list");
}
