//! The functions that access the records of the current partition, and `print`.

use meshvm_document::{KeyOffsets, measure_with_wide_ints};

use super::conflicts::{Write, prepare_write, record_write};
use super::counter::add_to_counter;
use crate::bytecode::Conversion;
use crate::fault::{Result, exception, new_overflow_error};
use crate::heap::Heap;
use crate::host::{DIGEST_GAS, Host, KEY_BYTES_MAX, RECORD_BYTES_MAX, RecordVisitor};
use crate::library;
use crate::limits::{OUTPUT_BYTES_MAX, STOP_PARTITION_NAME_BYTES_MAX, STOP_WRITE_BYTES_MAX, WRITE_OVERHEAD_BYTES};
use crate::native::Arguments;
use crate::objects::RecordWriter;
use crate::read_set::{KeyRange, ReadSet, compute_digest};
use crate::value::{Kind, Value};

/// The cost of a request to the host, besides the records that it returns.
pub(super) const ACCESS_GAS: usize = 100;
const TRUNCATION_MARKER: &str = "\n[output truncated]\n";

pub(crate) type StopFunction = fn(&mut Heap, &mut Stop, &mut dyn Host, &Arguments) -> Result<Value>;

pub(crate) const STOP_FUNCTIONS: &[(&str, &str, StopFunction)] = &[
    ("meshvm.get", "key", |heap, stop, host, &[key, ..]| get_record(heap, stop, host, key)),
    ("meshvm.get_many", "keys", read_records),
    ("meshvm.scan", "prefix=, start_after=, limit=, end_before=", scan_records),
    ("meshvm.put", "key, value", put_record),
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
    /// False before the first `hop()`.
    pub has_partition: bool,
    pub hop_count: u32,
    pub write_count: u64,
    /// The lengths of the keys and values that this stop wrote.
    pub written_bytes: usize,
    /// The length of `partition`, once for each write of this stop.
    pub written_name_bytes: usize,
    /// What this stop printed.
    pub output: String,
    /// The length of the beginning of `output` that the children of a join have printed.
    pub child_output_bytes: usize,
    /// Whether the heap has `output` too.
    pub is_output_saved: bool,
    /// The length of what all stops printed, before truncation.
    pub output_bytes: usize,
    pub read_set: ReadSet,
    /// Set during a call that an ancestor has made already, which adds nothing to `output` and `read_set`.
    pub is_repetition: bool,
    key_buffer: String,
    field_buffer: String,
    document_buffer: Vec<u8>,
    record_buffer: Vec<Value>,
}

impl Stop {
    pub(crate) fn get_buffer_bytes(&self) -> usize {
        self.output.capacity()
            + self.document_buffer.capacity()
            + self.record_buffer.capacity() * size_of::<Value>()
            + self.read_set.get_buffer_bytes()
    }

    pub(crate) fn append_output(&mut self, text: &str) {
        if let Some(room) = OUTPUT_BYTES_MAX.checked_sub(self.output_bytes) {
            self.output.push_str(&text[..text.floor_char_boundary(room)]);
            self.output.push_str(if text.len() > room { TRUNCATION_MARKER } else { "" });
            self.output_bytes += text.len();
        }
    }

    fn begin_access(&self, heap: &Heap) -> Result<()> {
        if !self.has_partition {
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

    /// [`prepare_write`] for the key in the key buffer.
    fn prepare_write(&mut self, heap: &Heap, host: &mut dyn Host, write: Write) -> Result<Option<u64>> {
        prepare_write(heap, &self.partition, &mut self.read_set, host, &self.key_buffer, write)
    }

    /// Records the write of the document buffer, which counts as `document_bytes`, to the key in the key buffer.
    fn record_buffered_write(&mut self, old_digest: Option<u64>, document_bytes: usize) -> Result<()> {
        self.count_writes(1, self.key_buffer.len() + document_bytes)?;
        record_write(&mut self.read_set, &self.key_buffer, old_digest, Some(&self.document_buffer));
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
    if !heap.symbols.has_read_set || stop.is_repetition {
        return Ok(read_record(heap, stop, host, key)?.unwrap_or(Value::NONE));
    }
    let mut digest = 0;
    let record = decode_record(heap, stop, key, |stop, visit| {
        host.get(&stop.key_buffer, &mut |document| {
            digest = compute_digest(stop.key_buffer.as_bytes(), document);
            visit(document);
        });
    })?;
    stop.read_set.load_partition(heap)?.record_get(heap, &stop.key_buffer, digest)?;
    Ok(record.unwrap_or(Value::NONE))
}

/// Unlike [`get_record`], this does not enter the read set, so the program must not see the result.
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
        let digest = visitor.finish()?;
        if heap.symbols.has_read_set && !stop.is_repetition {
            heap.charge(DIGEST_GAS * records.len())?;
            let last_key = records.get(limit - 1).map(|pair| heap.get_bytes(heap.read_fields::<1>(*pair)?[0]));
            let range =
                KeyRange::new(&stop.key_buffer, start_after.as_deref(), end_before.as_deref(), last_key.transpose()?);
            range.map_or(Ok(()), |range| stop.read_set.load_partition(heap)?.record_scan(heap, range, digest))?;
        }
    }
    heap.new_list(records)
}

fn put_record(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, &[key, value, ..]: &Arguments) -> Result<Value> {
    encode_record(heap, stop, key, value)?;
    let old_digest = stop.prepare_write(heap, host, Write::Put(value))?;
    stop.check_written_bytes(stop.key_buffer.len() + stop.document_buffer.len() + WRITE_OVERHEAD_BYTES)?;
    heap.refresh_etag(value, &stop.key_buffer, &stop.document_buffer)?;
    stop.record_buffered_write(old_digest, stop.document_buffer.len())?;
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
    encode_record(heap, stop, key, record)?;
    let old_digest = stop.prepare_write(heap, host, Write::Merge)?;
    stop.record_buffered_write(old_digest, stop.document_buffer.len())?;
    host.put(&stop.key_buffer, &stop.document_buffer);
    Ok(Value::NONE)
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
        let old_digest = prepare_write(heap, &stop.partition, &mut stop.read_set, host, &key, Write::Put(value))?;
        writes.push((key, value, start..stop.document_buffer.len(), old_digest));
    }
    heap.charge(stop.document_buffer.len() / 2)?;
    for (key, value, range, _) in &writes {
        heap.refresh_etag(*value, key, &stop.document_buffer[range.clone()])?;
    }
    stop.count_writes(writes.len(), key_bytes + stop.document_buffer.len())?;
    for (key, _, range, old_digest) in writes {
        let document = &stop.document_buffer[range];
        record_write(&mut stop.read_set, &key, old_digest, Some(document));
        host.put(&key, document);
    }
    Ok(Value::NONE)
}

fn delete_record(heap: &mut Heap, stop: &mut Stop, host: &mut dyn Host, &[key, ..]: &Arguments) -> Result<Value> {
    stop.begin_access(heap)?;
    get_key(heap, "key", key)?.clone_into(&mut stop.key_buffer);
    let old_digest = stop.prepare_write(heap, host, Write::Delete)?;
    stop.count_writes(1, stop.key_buffer.len())?;
    record_write(&mut stop.read_set, &stop.key_buffer, old_digest, None);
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
    let old_digest = stop.prepare_write(heap, host, Write::Merge)?;
    stop.record_buffered_write(old_digest, document_bytes)?;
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
    if !stop.is_repetition {
        stop.append_output(&text);
    }
    Ok(Value::NONE)
}
