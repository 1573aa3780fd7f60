//! The binding of call arguments to parameters, for bytecode functions and native functions alike.

use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::objects::are_bytes_equal;
use crate::value::{Kind, Value, copy_values};

/// The names and the values of keyword arguments.
pub(crate) type Keywords = [(Value, Value)];

#[derive(Debug, Default)]
pub(crate) struct Signature {
    pub function_name: String,
    /// The name of each parameter, and whether it is required.
    pub parameters: Vec<(String, bool)>,
    pub positional_only_count: usize,
    pub positional_count: usize,
    pub has_variadic_positional: bool,
    pub has_variadic_keyword: bool,
}

impl Signature {
    /// Parses the parameter list of a [`Native`](crate::native::Native).
    pub(crate) fn parse(function_name: &str, parameter_list: &str) -> Self {
        let mut signature = Self { function_name: function_name.to_owned(), ..Self::default() };
        let mut is_keyword_only = false;
        for parameter in parameter_list.split(',').map(str::trim).filter(|parameter| !parameter.is_empty()) {
            if parameter == "/" {
                signature.positional_only_count = signature.parameters.len();
            } else if parameter.starts_with("**") {
                signature.has_variadic_keyword = true;
            } else if parameter.starts_with('*') {
                signature.has_variadic_positional = parameter != "*";
                is_keyword_only = true;
            } else {
                signature.parameters.push((parameter.trim_end_matches('=').to_owned(), !parameter.ends_with('=')));
                signature.positional_count += usize::from(!is_keyword_only);
            }
        }
        signature
    }

    /// The number of values that [`Self::bind`] assigns.
    pub(crate) fn get_slot_count(&self) -> usize {
        self.parameters.len() + usize::from(self.has_variadic_positional) + usize::from(self.has_variadic_keyword)
    }

    /// The numbers of positional arguments with which [`Self::bind`] only copies them.
    pub(crate) fn get_plain_argument_counts(&self) -> std::ops::Range<usize> {
        let required_count =
            self.parameters.iter().rposition(|(_, is_required)| *is_required).map_or(0, |index| index + 1);
        if self.get_slot_count() > self.parameters.len() { 0..0 } else { required_count..self.positional_count + 1 }
    }

    /// Assigns the arguments to `slots`, which are unbound. Omitted optional parameters stay unbound.
    pub(crate) fn bind(
        &self,
        heap: &mut Heap,
        positional: &[Value],
        keywords: &Keywords,
        slots: &mut [Value],
    ) -> Result<()> {
        let (named, extra) = positional.split_at(positional.len().min(self.positional_count));
        copy_values(slots, named);
        if self.has_variadic_positional {
            slots[self.parameters.len()] = heap.new_tuple(extra)?;
        }
        if self.has_variadic_keyword {
            slots[self.get_slot_count() - 1] = heap.new_table(Kind::Dict, 0)?;
        }
        for (name, value) in keywords {
            self.bind_keyword(heap, *name, *value, slots)?;
        }
        if !extra.is_empty() && !self.has_variadic_positional {
            return Err(exception!(TypeError, "{}", self.describe_excess(positional.len())));
        }
        let is_missing = |((_, is_required), slot): (&(String, bool), &Value)| *is_required && *slot == Value::UNBOUND;
        if self.parameters.iter().zip(&*slots).skip(named.len()).any(is_missing) {
            return Err(exception!(TypeError, "{}", self.describe_missing(slots)));
        }
        Ok(())
    }

    fn bind_keyword(&self, heap: &mut Heap, name: Value, value: Value, slots: &mut [Value]) -> Result<()> {
        if !name.has_tag(Kind::Str) {
            return Err(exception!(TypeError, "keywords must be strings"));
        }
        let bytes = heap.get_bytes(name)?;
        heap.charge(4 + self.parameters.len() + bytes.len() / 16)?;
        let index = self.parameters.iter().position(|(parameter, _)| are_bytes_equal(parameter.as_bytes(), bytes));
        let problem = match index {
            Some(index) if index >= self.positional_only_count && slots[index] == Value::UNBOUND => {
                slots[index] = value;
                return Ok(());
            }
            Some(index) if index >= self.positional_only_count => "multiple values for argument",
            _ if self.has_variadic_keyword => return heap.set_dict_item(slots[self.get_slot_count() - 1], name, value),
            Some(_) => "some positional-only arguments passed as keyword arguments:",
            None => "an unexpected keyword argument",
        };
        Err(exception!(TypeError, "{}() got {problem} '{}'", self.function_name, heap.get_str(name)?))
    }

    fn describe_excess(&self, given_count: usize) -> String {
        let required_count = self.parameters[..self.positional_count].iter().filter(|parameter| parameter.1).count();
        let accepted = match self.positional_count {
            count if count != required_count => format!("from {required_count} to {count} positional arguments"),
            1 => "1 positional argument".to_owned(),
            count => format!("{count} positional arguments"),
        };
        let verb = if given_count == 1 { "was" } else { "were" };
        format!("{}() takes {accepted} but {given_count} {verb} given", self.function_name)
    }

    fn describe_missing(&self, slots: &[Value]) -> String {
        let find_missing = |indexes: std::ops::Range<usize>| -> Vec<String> {
            let missing = indexes.filter(|index| self.parameters[*index].1 && slots[*index] == Value::UNBOUND);
            missing.map(|index| format!("'{}'", self.parameters[index].0)).collect()
        };
        let (kind, names) = match find_missing(0..self.positional_count) {
            names if names.is_empty() => ("keyword-only", find_missing(self.positional_count..self.parameters.len())),
            names => ("positional", names),
        };
        let list = match names.as_slice() {
            [first, last] => format!("s: {first} and {last}"),
            [others @ .., last] if !others.is_empty() => format!("s: {}, and {last}", others.join(", ")),
            names => format!(": {}", names.concat()),
        };
        format!("{}() missing {} required {kind} argument{list}", self.function_name, names.len())
    }
}
