pub(crate) fn get_type_value_name(_value: crate::value::Value) -> Option<&'static str> { None }
