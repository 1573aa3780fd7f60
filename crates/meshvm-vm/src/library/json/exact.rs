//! `json.loads` for what a document cannot hold: the literal text for `parse_float`, and ints beyond 64 bits.

use jiter::{Jiter, JiterError, Peek};

use crate::fault::{Fault, Result, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// Converts the str of a float literal.
pub(super) type FloatParser = fn(&mut Heap, Value) -> Result<Value>;

/// `json` has valid syntax.
pub(super) fn parse_validated(heap: &mut Heap, json: &[u8], parse_float: FloatParser) -> Result<Value> {
    let mut builder = Builder { heap, parser: Jiter::new(json).with_allow_inf_nan(), parse_float };
    let peek = builder.parser.peek()?;
    builder.build_value(peek, 0)
}

impl From<JiterError> for Box<Fault> {
    fn from(error: JiterError) -> Self {
        unsupported!("json.loads does not support this input: {error}")
    }
}

struct Builder<'a> {
    heap: &'a mut Heap,
    parser: Jiter<'a>,
    parse_float: FloatParser,
}

impl Builder<'_> {
    fn build_value(&mut self, peek: Peek, depth: usize) -> Result<Value> {
        if depth > meshvm_document::NESTING_DEPTH_MAX {
            return Err(unsupported!("json.loads does not support {depth} levels of nesting"));
        }
        self.heap.charge(20)?;
        match peek {
            Peek::Null => Ok(self.parser.known_null().map(|()| Value::NONE)?),
            Peek::True | Peek::False => Ok(Value::from_bool(self.parser.known_bool(peek)?)),
            Peek::String => self.heap.new_str(self.parser.known_str()?),
            Peek::Array => {
                let (list, mut next) = (self.heap.new_list(&[])?, self.parser.known_array()?);
                while let Some(peek) = next {
                    let item = self.build_value(peek, depth + 1)?;
                    self.heap.append_item(list, item)?;
                    next = self.parser.array_step()?;
                }
                Ok(list)
            }
            Peek::Object => {
                let (dict, mut next) = (self.heap.new_table(Kind::Dict, 0)?, self.parser.known_object()?);
                while let Some(key) = next {
                    let (key, peek) = (self.heap.new_str(key)?, self.parser.peek()?);
                    let value = self.build_value(peek, depth + 1)?;
                    self.heap.set_dict_item(dict, key, value)?;
                    next = self.parser.next_key()?;
                }
                Ok(dict)
            }
            _ => self.build_number(),
        }
    }

    fn build_number(&mut self) -> Result<Value> {
        let literal = String::from_utf8_lossy(self.parser.next_number_bytes()?);
        if let Some(int) = crate::library::number::parse::parse_int(literal.as_bytes(), 10)? {
            self.heap.new_big_int(&int)
        } else if literal.ends_with(['N', 'y']) {
            // `parse_float` does not apply to `NaN` and `Infinity`.
            self.heap.new_float(literal.parse().map_err(|_| new_corruption_error())?)
        } else {
            let text = self.heap.new_str(&literal)?;
            (self.parse_float)(self.heap, text)
        }
    }
}
