//! The methods of `Decimal`.

use super::conversion::{convert_to_decimal, rescale};
use super::{
    Context, Decimal, EXPONENT_MAX, PRECISION, Rounding, SmallDecimal, compute, estimate_series_gas, new_decimal,
    read_decimal, read_operand,
};
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::value::Value;

macro_rules! define_methods {
    ($($name:literal($parameters:literal) => $function:expr,)*) => {
        &[
            Native::new("decimal.Decimal", "value=", |heap, &[source, ..]| convert_to_decimal(heap, source)),
            $(Native::new(concat!("decimal.Decimal.", $name), $parameters, $function),)*
        ]
    };
}

pub(crate) const NATIVES: &[Native] = define_methods! {
    "quantize"("self, /, exp, rounding=") => quantize,
    "to_integral_value"("self, /, rounding=") => round_to_integral,
    "to_integral"("self, /, rounding=") => round_to_integral,
    "normalize"("self, /") => |heap, arguments| apply_unary(heap, arguments, Context::reduce),
    "sqrt"("self, /") => |heap, arguments| apply_series(heap, arguments, Context::sqrt),
    "exp"("self, /") => |heap, arguments| {
        apply_series(heap, arguments, |context, number| {
            let is_finite = number.is_finite();
            context.exp(number);
            // After an early underflow, decNumber leaves another exponent than the smallest.
            if is_finite && number.is_zero() { number.set_exponent(1 - EXPONENT_MAX as i32 - PRECISION as i32) }
        })
    },
    "ln"("self, /") => |heap, arguments| apply_series(heap, arguments, Context::ln),
    "log10"("self, /") => |heap, arguments| apply_series(heap, arguments, Context::log10),
    "copy_negate"("self, /") => |heap, arguments| apply_unary(heap, arguments, Context::neg),
    "copy_abs"("self, /") => |heap, arguments| {
        apply_unary(heap, arguments, |context, number| if number.is_negative() { context.neg(number) })
    },
    "scaleb"("self, /, other") => |heap, arguments| {
        apply_binary(heap, arguments, |context, number, exponent| {
            context.scaleb(number, exponent);
            // decNumber leaves a coefficient that is longer than the precision unrounded.
            if !number.is_zero() { context.plus(number) }
        })
    },
    "max"("self, /, other") => |heap, arguments| apply_binary(heap, arguments, Context::max),
    "min"("self, /, other") => |heap, arguments| apply_binary(heap, arguments, Context::min),
    "is_finite"("self, /") => |heap, arguments| classify(heap, arguments, Decimal::is_finite),
    "is_infinite"("self, /") => |heap, arguments| classify(heap, arguments, Decimal::is_infinite),
    "is_nan"("self, /") => |heap, arguments| classify(heap, arguments, Decimal::is_nan),
    "is_signed"("self, /") => |heap, arguments| classify(heap, arguments, Decimal::is_negative),
    "is_zero"("self, /") => |heap, arguments| classify(heap, arguments, Decimal::is_zero),
    "adjusted"("self, /") => |heap, &[value, ..]| {
        let number = read_decimal(heap, value)?;
        heap.new_int(i64::from(number.exponent()) + i64::from(number.digits()) - 1)
    },
};

const ROUNDING_MODES: [(&str, Rounding); 8] = [
    ("ROUND_CEILING", Rounding::Ceiling),
    ("ROUND_FLOOR", Rounding::Floor),
    ("ROUND_UP", Rounding::Up),
    ("ROUND_DOWN", Rounding::Down),
    ("ROUND_HALF_UP", Rounding::HalfUp),
    ("ROUND_HALF_DOWN", Rounding::HalfDown),
    ("ROUND_HALF_EVEN", Rounding::HalfEven),
    ("ROUND_05UP", Rounding::ZeroFiveUp),
];

/// The value of a constant such as `decimal.ROUND_UP`, which is its own name.
pub(crate) fn get_rounding_name(name: &str) -> Option<&str> {
    ROUNDING_MODES.iter().any(|mode| mode.0 == name).then_some(name)
}

fn get_rounding(heap: &Heap, name: Value) -> Result<Rounding> {
    let name = if name.is_missing_or_none() { Some("ROUND_HALF_EVEN") } else { heap.get_str(name).ok() };
    let mode = ROUNDING_MODES.iter().find(|mode| Some(mode.0) == name).map(|mode| mode.1);
    mode.ok_or_else(|| {
        exception!(
            TypeError,
            "valid values for rounding are:\n  [ROUND_CEILING, ROUND_FLOOR, ROUND_UP, ROUND_DOWN,\n   \
             ROUND_HALF_UP, ROUND_HALF_DOWN, ROUND_HALF_EVEN,\n   ROUND_05UP]"
        )
    })
}

fn classify(heap: &Heap, arguments: &Arguments, predicate: fn(&Decimal) -> bool) -> Result<Value> {
    Ok(Value::from_bool(predicate(&read_decimal(heap, arguments[0])?)))
}

fn apply_unary(
    heap: &mut Heap,
    arguments: &Arguments,

    operation: impl FnOnce(&mut Context, &mut Decimal),
) -> Result<Value> {
    new_decimal(heap, &compute(heap, read_decimal(heap, arguments[0])?, operation)?)
}

fn apply_series(heap: &mut Heap, arguments: &Arguments, operation: fn(&mut Context, &mut Decimal)) -> Result<Value> {
    heap.charge(estimate_series_gas(&read_decimal(heap, arguments[0])?))?;
    apply_unary(heap, arguments, operation)
}

fn apply_binary(
    heap: &mut Heap,
    arguments: &Arguments,
    operation: impl FnOnce(&mut Context, &mut Decimal, &Decimal),
) -> Result<Value> {
    let Some(other) = read_operand(heap, arguments[1])? else {
        return Err(exception!(
            TypeError,
            "conversion from {} to Decimal is not supported",
            heap.get_type_name(arguments[1])
        ));
    };
    apply_unary(heap, arguments, |context, number| operation(context, number, &other))
}

fn quantize(heap: &mut Heap, arguments: &Arguments) -> Result<Value> {
    let rounding = get_rounding(heap, arguments[2])?;
    let operands = SmallDecimal::read(heap, arguments[0]).zip(SmallDecimal::read(heap, arguments[1]));
    if let Some(rounded) = operands.and_then(|(small, quantum)| small.round_to_scale(quantum.scale, rounding)) {
        return rounded.allocate(heap);
    }
    apply_binary(heap, arguments, |context, number, quantum| {
        context.set_rounding(rounding);
        context.quantize(number, quantum);
    })
}

fn round_to_integral(heap: &mut Heap, arguments: &Arguments) -> Result<Value> {
    let rounding = get_rounding(heap, arguments[1])?;
    apply_unary(heap, arguments, |_, number| *number = rescale(*number, 0, rounding))
}
