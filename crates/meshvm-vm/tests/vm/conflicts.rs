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
