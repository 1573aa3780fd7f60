//! The functions that access the records of the current partition, and `print`.

use meshvm_document::{KeyOffsets, measure_with_wide_ints};

use super::counter::add_to_counter;
use crate::bytecode::Conversion;
use crate::fault::{Result, exception, new_overflow_error};
use crate::heap::Heap;
use crate::host::{Host, KEY_BYTES_MAX, RECORD_BYTES_MAX, RecordVisitor};
use crate::library;
use crate::limits::{OUTPUT_BYTES_MAX, STOP_PARTITION_NAME_BYTES_MAX, STOP_WRITE_BYTES_MAX, WRITE_OVERHEAD_BYTES};
use crate::native::Arguments;
use crate::objects::{MISSING_DOCUMENT, RecordWriter};
use crate::value::{Kind, Value};

/// The cost of a request to the host, besides the records that it returns.
const ACCESS_GAS: usize = 100;
const TRUNCATION_MARKER: &str = "\n[output truncated]\n";

pub(crate) type StopFunction = fn(&mut Heap, &mut Stop, &mut dyn Host, &Arguments) -> Result<Value>;

pub(crate) const STOP_FUNCTIONS: &[(&str, &str, StopFunction)] = &[
    ("meshvm.get", "key", |heap, stop, host, &[key, ..]| get_record(heap, stop, host, key)),
    ("meshvm.get_many", "keys", read_records),
    ("meshvm.scan", "prefix=, start_after=, limit=, end_before=", scan_records),
    ("meshvm.put", "key, value", |heap, stop, host, &[key, value, ..]| write_record(heap, stop, host, key, value)),
    ("meshvm.put_many", "records", write_records),
    ("meshvm.update", "key, fields", update_record),
    ("meshvm.delete", "key", delete_record),
    ("meshvm.add", "key, field, amount", add_to_field),
    ("print", "*values, sep=, end=, flush=", print_values),
];

/// The state of a program outside its heap.
#[derive(Debug, Default)]
pub(crate) struct Stop {
    pub partition: String,
    pub hop_count: u32,
    pub write_count: u64,
    /// The lengths of the keys and values that this stop wrote.
    pub written_bytes: usize,
    /// The length of `partition`, once for each write of this stop.
    pub written_name_bytes: usize,
    /// What this stop printed.
    pub output: String,
    /// The length of what all stops printed, before truncation.
    pub output_bytes: usize,
    key_buffer: String,
    field_buffer: String,
    document_buffer: Vec<u8>,
    record_buffer: Vec<Value>,
}

impl Stop {
    pub(crate) fn get_buffer_bytes(&self) -> usize {
        self.output.capacity() + self.document_buffer.capacity() + self.record_buffer.capacity() * size_of::<Value>()
    }

    fn begin_access(&self, heap: &Heap) -> Result<()> {
        if self.hop_count == 0 {
            return Err(exception!(RuntimeError, "data access before the first hop; call hop(partition) first"));
        }
        heap.charge(ACCESS_GAS)
    }

    fn count_writes(&mut self, write_count: usize, byte_count: usize) -> Result<()> {
        let byte_count = byte_count + write_count * WRITE_OVERHEAD_BYTES;
        self.check_written_bytes(byte_count)?;
        let name_bytes = self.written_name_bytes + write_count * self.partition.len();
        if name_bytes > STOP_PARTITION_NAME_BYTES_MAX {
            return Err(exception!(
                ValueError,
                "the writes of one stop exceed the limit of {} writes for a partition name of {} bytes",
                STOP_PARTITION_NAME_BYTES_MAX / self.partition.len(),
                self.partition.len()
            ));
        }
        self.written_name_bytes = name_bytes;
        self.written_bytes += byte_count;
        self.write_count = self.write_count.saturating_add(write_count as u64);
        Ok(())
    }

    fn check_written_bytes(&self, byte_count: usize) -> Result<()> {
        if self.written_bytes + byte_count > STOP_WRITE_BYTES_MAX {
            return Err(exception!(
                ValueError,
                "the writes of one stop exceed the limit of {STOP_WRITE_BYTES_MAX} bytes"
            ));
        }
        Ok(())
    }
}

fn get_key<'a>(heap: &'a Heap, parameter: &str, key: Value) -> Result<&'a str> {
    let key = heap.unwrap_instance(key);
    if !key.has_tag(Kind::Str) {
        return Err(exception!(TypeError, "{parameter} must be a str, not {}", heap.get_type_name(key)));
    }
    match key.to_span().length {
        length if length > KEY_BYTES_MAX => {
            Err(exception!(ValueError, "{parameter} has {length} bytes, and the limit is {KEY_BYTES_MAX}"))
        }
        _ => heap.get_str(key),
    }
}

fn get_record(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, key: Value) -> Result<Value> {
    let record = read_record(heap, stop, host, key)?;
    heap.record_read(key, record).map(|()| record.unwrap_or(Value::NONE))
}

fn read_record(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, key: Value) -> Result<Option<Value>> {
    decode_record(heap, stop, key, |stop, visit| host.get(&stop.key_buffer, visit))
}

/// Puts `key` into the key buffer, and decodes the document that `read` then finds.
fn decode_record(
    heap: &mut Heap,
    stop: &mut Stop,
    key: Value,
    read: impl FnOnce(&Stop, &mut dyn FnMut(&[u8])),
) -> Result<Option<Value>> {
    stop.begin_access(heap)?;
    get_key(heap, "key", key)?.clone_into(&mut stop.key_buffer);
    let mut record = None;
    read(stop, &mut |document| {
        record =
            Some(RecordWriter::new(heap).write_record(stop.key_buffer.as_bytes(), document, &KeyOffsets::default()));
    });
    record.map(|pair| heap.read_fields(pair?).map(|[_, value]| value)).transpose()
}

/// Returns a list with the record, or `None`, of each key.
fn read_records(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, &[keys, ..]: &Arguments) -> Result<Value> {
    stop.begin_access(heap)?;
    if heap.unwrap_instance(keys).has_tag(Kind::Str) {
        return Err(exception!(TypeError, "keys must be an iterable of str, not a str"));
    }
    let mut records = heap.collect_items(keys)?;
    for record in &mut records {
        *record = get_record(heap, stop, host, *record)?;
    }
    heap.new_list(&records)
}

fn scan_records(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, arguments: &Arguments) -> Result<Value> {
    let &[prefix, start_after, limit, end_before, ..] = arguments;
    stop.begin_access(heap)?;
    get_key(heap, "prefix", prefix.to_option().unwrap_or(Value::EMPTY_STR))?.clone_into(&mut stop.key_buffer);
    let get_bound = |parameter, bound: Value| {
        (!bound.is_missing_or_none()).then(|| get_key(heap, parameter, bound).map(str::to_owned)).transpose()
    };
    let (start_after, end_before) = (get_bound("start_after", start_after)?, get_bound("end_before", end_before)?);
    let limit = if limit.is_missing_or_none() { i64::MAX } else { heap.get_int(limit)? };
    let limit =
        usize::try_from(limit).map_err(|_| exception!(ValueError, "limit must not be negative, but is {limit}"))?;
    let records = &mut stop.record_buffer;
    records.clear();
    if limit > 0 {
        let mut visitor = RecordVisitor::new(heap, records, limit, end_before.as_deref());
        host.scan(&stop.key_buffer, start_after.as_deref(), &mut visitor);
        visitor.finish()?;
        // The first stop with data access has no origins from earlier stops.
        if heap.symbols.can_put && stop.hop_count > 1 {
            record_scan(heap, &stop.key_buffer, start_after.as_deref(), end_before.as_deref(), records, limit)?;
        }
    }
    heap.new_list(records)
}

/// Records the rereads among the `records` that a scan has returned, and the key range that it has covered.
fn record_scan(
    heap: &mut Heap,
    prefix: &str,
    start_after: Option<&str>,
    end_before: Option<&str>,
    records: &[Value],
    limit: usize,
) -> Result<()> {
    for pair in records {
        let [key, record] = heap.read_fields(*pair)?;
        heap.record_read(key, Some(record))?;
    }
    let get_successor = |key: &[u8]| [key, &[0]].concat();
    let start = start_after.map(|key| get_successor(key.as_bytes())).unwrap_or_default().max(prefix.into());
    // No UTF-8 key contains the byte 0xff.
    let prefix_end = [prefix.as_bytes(), &[0xff]].concat();
    let end = match (records.get(limit - 1), end_before) {
        (Some(last), _) => get_successor(heap.get_bytes(heap.read_fields::<1>(*last)?[0])?),
        (None, Some(end_before)) => prefix_end.min(end_before.into()),
        (None, None) => prefix_end,
    };
    heap.record_scanned_range(start..end, records)
}

/// Raises `ConflictError` if an earlier stop read `value` from the record `key`, which has changed since.
fn check_conflict(heap: &Heap, partition: &str, host: &mut dyn Host, key: &str, value: Value) -> Result<()> {
    let Some((origin, is_direct)) = heap.find_earlier_origin(value, key)? else { return Ok(()) };
    heap.charge(ACCESS_GAS)?;
    let (mut change, mut document_bytes) = ((!origin.has_content(MISSING_DOCUMENT)).then_some("been deleted"), 0);
    host.get(key, &mut |document| {
        (change, document_bytes) = ((!origin.has_content(document)).then_some("changed"), document.len());
    });
    heap.charge_bytes(document_bytes)?;
    let Some(change) = change else { return Ok(()) };
    if document_bytes == MISSING_DOCUMENT.len() && !is_direct && heap.rereads.has_scanned(key) {
        return Ok(());
    }
    Err(exception!(
        ConflictError,
        "the record '{key}' of partition '{partition}' has {change} since this program read it in an earlier stop; \
         get it again in the stop that writes it, or use update() or @atomic"
    ))
}

fn write_record(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, key: Value, value: Value) -> Result<Value> {
    encode_record(heap, stop, key, value)?;
    check_conflict(heap, &stop.partition, host, &stop.key_buffer, value)?;
    let byte_count = stop.key_buffer.len() + stop.document_buffer.len();
    stop.check_written_bytes(byte_count + WRITE_OVERHEAD_BYTES)?;
    heap.refresh_origin(value, &stop.key_buffer, &stop.document_buffer)?;
    stop.count_writes(1, byte_count)?;
    host.put(&stop.key_buffer, &stop.document_buffer);
    Ok(Value::NONE)
}

/// Sets `fields` in the dict record `key`, which is created if there is none.
fn update_record(
    heap: &mut Heap,
    stop: &mut Stop,
    host: &mut dyn Host,
    &[key, fields, ..]: &Arguments,
) -> Result<Value> {
    if !fields.has_tag(Kind::Dict) {
        return Err(exception!(TypeError, "fields must be dict, not {}", heap.get_type_name(fields)));
    }
    let record = read_record(heap, stop, host, key)?.filter(|record| *record != Value::NONE);
    let record = record.map_or_else(|| heap.new_table(Kind::Dict, 0), Ok)?;
    if !record.has_tag(Kind::Dict) {
        return Err(exception!(TypeError, "the record must be dict, not {}", heap.get_type_name(record)));
    }
    for (field, value) in heap.collect_entries(fields)? {
        heap.set_dict_item(record, field, value)?;
    }
    write_record(heap, stop, host, key, record)
}

/// Fills the key buffer and the document buffer for one write.
fn encode_record(heap: &mut Heap, stop: &mut Stop, key: Value, value: Value) -> Result<()> {
    stop.begin_access(heap)?;
    get_key(heap, "key", key)?.clone_into(&mut stop.key_buffer);
    stop.document_buffer.clear();
    heap.encode_document(value, RECORD_BYTES_MAX, &mut stop.document_buffer)?;
    heap.charge(stop.document_buffer.len() / 2)
}

fn write_records(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, &[records, ..]: &Arguments) -> Result<Value> {
    stop.begin_access(heap)?;
    if !records.has_tag(Kind::Dict) {
        return Err(exception!(TypeError, "records must be a dict, not {}", heap.get_type_name(records)));
    }
    stop.document_buffer.clear();
    let (mut writes, mut key_bytes) = (Vec::new(), 0);
    for (key, value) in heap.collect_entries(records)? {
        heap.charge(ACCESS_GAS)?;
        let (key, start) = (get_key(heap, "key", key)?.to_owned(), stop.document_buffer.len());
        heap.encode_document(value, RECORD_BYTES_MAX, &mut stop.document_buffer)?;
        key_bytes += key.len();
        stop.check_written_bytes(key_bytes + stop.document_buffer.len() + (writes.len() + 1) * WRITE_OVERHEAD_BYTES)?;
        check_conflict(heap, &stop.partition, host, &key, value)?;
        writes.push((key, value, start..stop.document_buffer.len()));
    }
    heap.charge(stop.document_buffer.len() / 2)?;
    for (key, value, range) in &writes {
        heap.refresh_origin(*value, key, &stop.document_buffer[range.clone()])?;
    }
    stop.count_writes(writes.len(), key_bytes + stop.document_buffer.len())?;
    writes.into_iter().for_each(|(key, _, range)| host.put(&key, &stop.document_buffer[range]));
    Ok(Value::NONE)
}

fn delete_record(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, &[key, ..]: &Arguments) -> Result<Value> {
    stop.begin_access(heap)?;
    get_key(heap, "key", key)?.clone_into(&mut stop.key_buffer);
    stop.count_writes(1, stop.key_buffer.len())?;
    heap.invalidate_write_back(&stop.key_buffer);
    host.delete(&stop.key_buffer);
    Ok(Value::NONE)
}

fn add_to_field(
    heap: &mut Heap,
    stop: &mut Stop,
    host: &mut dyn Host,
    &[key, field, amount, ..]: &Arguments,
) -> Result<Value> {
    let record = if field.kind() == Kind::Str && amount.kind() == Kind::Int {
        heap.get_str(field)?.clone_into(&mut stop.field_buffer);
        let amount = heap.get_int(amount)?;
        let (mut counter_gas, mut buffer) = (None, std::mem::take(&mut stop.document_buffer));
        let record = decode_record(heap, stop, key, |stop, visit| {
            host.begin_add(&stop.key_buffer, &stop.field_buffer, amount, &mut |document| {
                counter_gas = add_to_counter(document, &stop.field_buffer, amount, &mut buffer);
                if counter_gas.is_none() {
                    visit(document);
                }
            });
        });
        stop.document_buffer = buffer;
        if let Some(gas) = counter_gas {
            heap.charge(ACCESS_GAS + gas)?;
            heap.charge_bytes(stop.key_buffer.len())?;
            return finish_add(heap, stop, host, amount);
        }
        record
    } else {
        read_record(heap, stop, host, key)
    };
    let record = record?.filter(|record| *record != Value::NONE);
    let record = record.map_or_else(|| heap.new_table(Kind::Dict, 1), Ok)?;
    let check_kind = |heap: &Heap, value: Value, kind: Kind, subject: &str| {
        let (expected, actual) = (crate::objects::get_kind_name(kind), heap.get_type_name(value));
        if value.kind() == kind {
            Ok(())
        } else if (value.kind(), kind) == (Kind::BigInt, Kind::Int) {
            Err(new_overflow_error())
        } else {
            Err(exception!(TypeError, "{subject} must be {expected}, not {actual}"))
        }
    };
    check_kind(heap, field, Kind::Str, "field")?;
    check_kind(heap, amount, Kind::Int, "amount")?;
    check_kind(heap, record, Kind::Dict, "the record")?;
    let current = heap.get_dict_item(record, field)?.unwrap_or(Value::ZERO);
    check_kind(heap, current, Kind::Int, "the value of the field")?;
    let sum =
        heap.new_int(heap.get_int(current)?.checked_add(heap.get_int(amount)?).ok_or_else(new_overflow_error)?)?;
    heap.set_dict_item(record, field, sum)?;
    encode_record(heap, stop, key, record)?;
    let amount = heap.get_int(amount)?;
    finish_add(heap, stop, host, amount)
}

fn finish_add(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, amount: i64) -> Result<Value> {
    let document = &stop.document_buffer;
    let document_bytes = if heap.symbols.is_atomic { measure_with_wide_ints(document) } else { document.len() };
    stop.count_writes(1, stop.key_buffer.len() + document_bytes)?;
    heap.invalidate_write_back(&stop.key_buffer);
    host.finish_add(&stop.key_buffer, &stop.field_buffer, amount, &stop.document_buffer);
    Ok(Value::NONE)
}

fn print_values(
    heap: &mut Heap,
    stop: &mut Stop,
    _: &mut dyn Host,
    &[separator, end, _, values, ..]: &Arguments,
) -> Result<Value> {
    let get_text = |value: Value, default| if value.is_missing_or_none() { Ok(default) } else { heap.get_str(value) };
    let (separator, end) = (get_text(separator, " ")?.to_owned(), get_text(end, "\n")?.to_owned());
    let mut text = String::new();
    for (index, value) in heap.collect_items(values)?.into_iter().enumerate() {
        if text.len() > OUTPUT_BYTES_MAX {
            break;
        }
        text.push_str(if index > 0 { &separator } else { "" });
        library::write_value(heap, value, Conversion::Str, &mut text)?;
    }
    text.push_str(&end);
    heap.charge(20 + text.len() / 4)?;
    if let Some(room) = OUTPUT_BYTES_MAX.checked_sub(stop.output_bytes) {
        stop.output.push_str(&text[..text.floor_char_boundary(room)]);
        stop.output.push_str(if text.len() > room { TRUNCATION_MARKER } else { "" });
        stop.output_bytes += text.len();
    }
    Ok(Value::NONE)
}
