//! The `math` module.
//!
//! No function calls the platform's C library, whose last digit differs between machines. Each uses the portable
//! implementation that agrees most often with CPython on glibc (journal/decisions/library-math.md).

use std::f64::consts;
use std::ops::ControlFlow;

use num_bigint::BigInt;
use num_traits::{One, Signed, ToPrimitive, Zero};

use super::arithmetic::compute_power;
use super::big::{self, new_int_from_float};
use super::builtins::convert_real;
use super::summation::{ExactSum, compute_norm};
use crate::bytecode::BinaryOperator;
use crate::fault::{Fault, Result, exception};
use crate::heap::Heap;
use crate::library::decimal::{self, Rounding};
use crate::native::{Arguments, Native};
use crate::objects::Number;
use crate::value::Value;

/// Declares a function of one float. `$infinity` builds the error for an infinite result of a finite argument.
macro_rules! define_unary {
    ($name:literal, $function:expr) => {
        define_unary!($name, $function, new_domain_error)
    };
    ($name:literal, $function:expr, $infinity:ident) => {
        Native::new(concat!("math.", $name), "x, /", |heap, &[x, ..]| {
            let result = apply_checked(heap, [x], |[x]| $function(x), $infinity)?;
            heap.new_float(result)
        })
    };
}

/// Declares a function of `N` floats that has no error conditions.
macro_rules! define_total {
    ($name:literal, $parameters:literal, |$heap:pat_param, $arguments:pat_param| $result:expr) => {
        Native::new(concat!("math.", $name), $parameters, |heap, arguments| {
            let $arguments = convert_arguments(heap, *arguments.first_chunk().expect("at most two parameters"))?;
            let $heap = heap;
            $result
        })
    };
}

pub(crate) const NATIVES: &[Native] =
    &[
        define_unary!("sqrt", f64::sqrt),
        define_unary!("cbrt", libm::cbrt),
        define_unary!("fabs", f64::abs),
        define_unary!("exp", pxfm::f_exp, new_range_error),
        define_unary!("exp2", pxfm::f_exp2, new_range_error),
        define_unary!("expm1", libm::expm1, new_range_error),
        Native::new("math.log2", "x, /", |heap, &[x, ..]| heap.new_float(apply_logarithm(heap, x, pxfm::f_log2)?)),
        Native::new("math.log10", "x, /", |heap, &[x, ..]| heap.new_float(apply_logarithm(heap, x, compute_log10)?)),
        define_unary!("log1p", libm::log1p),
        define_unary!("sin", pxfm::f_sin),
        define_unary!("cos", pxfm::f_cos),
        define_unary!("tan", pxfm::f_tan),
        define_unary!("asin", pxfm::f_asin),
        define_unary!("acos", pxfm::f_acos),
        define_unary!("atan", pxfm::f_atan),
        define_unary!("sinh", libm::sinh, new_range_error),
        define_unary!("cosh", libm::cosh, new_range_error),
        define_unary!("tanh", libm::tanh),
        define_unary!("asinh", libm::asinh),
        define_unary!("acosh", compute_acosh),
        define_unary!("atanh", libm::atanh),
        define_unary!("erf", libm::erf),
        define_unary!("erfc", libm::erfc),
        define_total!("isnan", "x, /", |_, [x]| Ok(Value::from_bool(x.is_nan()))),
        define_total!("isinf", "x, /", |_, [x]| Ok(Value::from_bool(x.is_infinite()))),
        define_total!("isfinite", "x, /", |_, [x]| Ok(Value::from_bool(x.is_finite()))),
        define_total!("degrees", "x, /", |heap, [x]| heap.new_float(x * (180.0 / consts::PI))),
        define_total!("radians", "x, /", |heap, [x]| heap.new_float(x * (consts::PI / 180.0))),
        define_total!("ulp", "x, /", |heap, [x]| heap.new_float(compute_ulp(x.abs()))),
        define_total!("copysign", "x, y, /", |heap, [x, y]| heap.new_float(x.copysign(y))),
        define_total!("nextafter", "x, y, /", |heap, [x, y]| heap.new_float(libm::nextafter(x, y))),
        define_total!("modf", "x, /", |heap, [x]| {
            let (fraction, whole) = libm::modf(x);
            new_pair(heap, fraction, Number::Float(whole))
        }),
        define_total!("frexp", "x, /", |heap, [x]| {
            let (mantissa, exponent) = libm::frexp(x);
            new_pair(heap, mantissa, Number::Int(exponent.into()))
        }),
        Native::new("math.atan2", "y, x, /", |heap, arguments| apply_binary(heap, arguments, pxfm::f_atan2)),
        Native::new("math.fmod", "x, y, /", |heap, arguments| apply_binary(heap, arguments, libm::fmod)),
        Native::new("math.remainder", "x, y, /", |heap, arguments| {
            // The division takes one step per bit of the quotient.
            let [x, y] = convert_arguments(heap, [arguments[0], arguments[1]])?.map(|operand| libm::frexp(operand).1);
            heap.charge((x - y).max(0) as usize)?;
            apply_binary(heap, arguments, libm::remainder)
        }),
        Native::new("math.pow", "x, y, /", |heap, arguments| {
            apply_binary(heap, arguments, |x, y| {
                if x == 0.0 && y < 0.0 && y.is_finite() { f64::NAN } else { compute_power(x, y) }
            })
        }),
        Native::new("math.ldexp", "x, i, /", |heap, &[x, exponent, ..]| {
            let exponent = heap.get_int(exponent)?.clamp(-5000, 5000) as i32;
            heap.new_float(apply_checked(heap, [x], |[x]| libm::ldexp(x, exponent), new_range_error)?)
        }),
        Native::new("math.log", "x, base=, /", compute_logarithm),
        Native::new("math.floor", "x, /", |heap, arguments| round_to_int(heap, arguments, f64::floor, Rounding::Floor)),
        Native::new("math.ceil", "x, /", |heap, arguments| round_to_int(heap, arguments, f64::ceil, Rounding::Ceiling)),
        Native::new("math.trunc", "x, /", |heap, arguments| round_to_int(heap, arguments, f64::trunc, Rounding::Down)),
        Native::new("math.isclose", "a, b, *, rel_tol=, abs_tol=", is_close),
        Native::new("math.fsum", "seq, /", sum_exactly),
        Native::new("math.prod", "iterable, /, *, start=", multiply_all),
        Native::new("math.hypot", "*coordinates", |heap, &[coordinates, ..]| {
            let coordinates = collect_floats(heap, coordinates)?;
            heap.new_float(compute_norm(&coordinates))
        }),
        Native::new("math.dist", "p, q, /", compute_distance),
        Native::new("math.gcd", "*integers", |heap, arguments| fold_ints(heap, arguments, 0, big::compute_gcd)),
        Native::new("math.lcm", "*integers", |heap, arguments| {
            fold_ints(heap, arguments, 1, |heap, left, right| {
                let divisor = big::compute_gcd(heap, left.clone(), right.clone())?.max(BigInt::one());
                big::multiply(heap, &big::divide(heap, &left, &divisor)?.0, &right.abs())
            })
        }),
        Native::new("math.isqrt", "n, /", |heap, &[n, ..]| {
            let n = get_natural(heap, n, "isqrt() argument must be nonnegative")?;
            heap.charge(FUNCTION_GAS + 4 * n.bits() as usize + 2 * (n.bits() as usize / 64).pow(2))?;
            heap.new_big_int(&n.sqrt())
        }),
        Native::new("math.factorial", "n, /", |heap, &[n, ..]| {
            let n = get_natural(heap, n, "factorial() not defined for negative values")?;
            count_selections(heap, &n, n.clone(), false)
        }),
        Native::new("math.perm", "n, k=, /", |heap, arguments| count_selections_of(heap, arguments, false)),
        Native::new("math.comb", "n, k, /", |heap, arguments| count_selections_of(heap, arguments, true)),
    ];

pub(crate) fn get_constant(name: &str) -> Option<f64> {
    let constants =
        [("pi", consts::PI), ("e", consts::E), ("tau", consts::TAU), ("inf", f64::INFINITY), ("nan", f64::NAN)];
    constants.into_iter().find(|constant| constant.0 == name).map(|constant| constant.1)
}

const FUNCTION_GAS: usize = 20;

fn new_domain_error() -> Box<Fault> {
    exception!(ValueError, "math domain error")
}

fn new_range_error() -> Box<Fault> {
    exception!(OverflowError, "math range error")
}

fn convert_arguments<const N: usize>(heap: &Heap, arguments: [Value; N]) -> Result<[f64; N]> {
    let mut floats = [0.0; N];
    for (float, argument) in floats.iter_mut().zip(arguments) {
        *float = convert_real(heap, argument)?;
    }
    Ok(floats)
}

/// Applies `function`, and turns a NaN or an infinity that did not come from an argument into an error.
fn apply_checked<const N: usize>(
    heap: &Heap,
    arguments: [Value; N],
    function: impl FnOnce([f64; N]) -> f64,
    new_infinity_error: fn() -> Box<Fault>,
) -> Result<f64> {
    heap.charge(FUNCTION_GAS * N)?;
    let arguments = convert_arguments(heap, arguments)?;
    match function(arguments) {
        result if result.is_nan() && !arguments.iter().any(|argument| argument.is_nan()) => Err(new_domain_error()),
        result if result.is_infinite() && arguments.iter().all(|argument| argument.is_finite()) => {
            Err(new_infinity_error())
        }
        result => Ok(result),
    }
}

fn apply_binary(heap: &mut Heap, &[x, y, ..]: &Arguments, function: fn(f64, f64) -> f64) -> Result<Value> {
    heap.new_float(apply_checked(heap, [x, y], |[x, y]| function(x, y), new_range_error)?)
}

fn new_pair(heap: &mut Heap, first: f64, second: Number) -> Result<Value> {
    let items = [heap.new_float(first)?, heap.new_number(second)?];
    heap.new_tuple(&items)
}

/// `log10(m * 2**k) = k * log10(2) + ln(m) / ln(10)`, with the roundings of glibc, which is not correctly rounded.
fn compute_log10(x: f64) -> f64 {
    const LOG10_2_HIGH: f64 = 0.301_029_995_663_611_77;
    const LOG10_2_LOW: f64 = 3.694_239_077_158_931e-13;
    let (fraction, exponent) = libm::frexp(x);
    let (mantissa, exponent) = if x >= 1.0 { (2.0 * fraction, exponent - 1) } else { (fraction, exponent) };
    let exponent = f64::from(exponent);
    exponent * LOG10_2_LOW + consts::LOG10_E * pxfm::f_log(mantissa) + exponent * LOG10_2_HIGH
}

fn compute_acosh(x: f64) -> f64 {
    // `libm::acosh` looks only at the exponent, and returns a number for some negative arguments.
    if x < 1.0 { f64::NAN } else { libm::acosh(x) }
}

fn compute_ulp(magnitude: f64) -> f64 {
    match magnitude {
        f64::INFINITY => magnitude,
        f64::MAX => magnitude - magnitude.next_down(),
        _ => magnitude.next_up() - magnitude,
    }
}

/// `logarithm(x)`, also for an int beyond the range of floats.
fn apply_logarithm(heap: &Heap, x: Value, logarithm: fn(f64) -> f64) -> Result<f64> {
    if x.has_tag(crate::value::Kind::BigInt)
        && let int = heap.get_big_int(x)?
        && int.to_f64() == Some(f64::INFINITY)
    {
        let (mantissa, exponent) = libm::frexp((&int >> (int.bits() - 128)).to_f64().unwrap_or_default());
        return Ok(logarithm(mantissa) + logarithm(2.0) * (f64::from(exponent) + (int.bits() - 128) as f64));
    }
    apply_checked(heap, [x], |[x]| logarithm(x), new_domain_error)
}

fn compute_logarithm(heap: &mut Heap, &[x, base, ..]: &Arguments) -> Result<Value> {
    let compute = |x| apply_logarithm(heap, x, pxfm::f_log);
    let (numerator, denominator) = (compute(x)?, base.to_option().map_or(Ok(1.0), compute)?);
    if denominator.is_zero() {
        return Err(exception!(ZeroDivisionError, "float division by zero"));
    }
    heap.new_float(numerator / denominator)
}

fn round_to_int(heap: &mut Heap, &[x, ..]: &Arguments, round: fn(f64) -> f64, rounding: Rounding) -> Result<Value> {
    match heap.get_number(x) {
        Some(Number::Int(int)) => heap.new_int(int),
        _ if decimal::is_decimal(heap, x) => heap.new_big_int(&decimal::round_to_int(heap, x, rounding)?),
        _ if x.is_int() => Ok(x),
        _ if heap.is_object(x) => Err(Fault::NeedsFallback.into()),
        _ => new_int_from_float(heap, round(heap.get_float(x)?)),
    }
}

fn is_close(heap: &mut Heap, &[a, b, relative, absolute, ..]: &Arguments) -> Result<Value> {
    let [a, b] = convert_arguments(heap, [a, b])?;
    let get_tolerance =
        |value: Value, default| value.to_option().map_or(Ok(default), |value| convert_real(heap, value));
    let (relative, absolute) = (get_tolerance(relative, 1e-9)?, get_tolerance(absolute, 0.0)?);
    if relative < 0.0 || absolute < 0.0 {
        return Err(exception!(ValueError, "tolerances must be non-negative"));
    }
    let is_within = [relative * a, relative * b, absolute].iter().any(|bound| (a - b).abs() <= bound.abs());
    Ok(Value::from_bool(a == b || a.is_finite() && b.is_finite() && is_within))
}

fn collect_floats(heap: &mut Heap, iterable: Value) -> Result<Vec<f64>> {
    let items = heap.collect_items(iterable)?;
    heap.charge(FUNCTION_GAS * (items.len() + 1))?;
    items.into_iter().map(|item| convert_real(heap, item)).collect()
}

fn sum_exactly(heap: &mut Heap, &[iterable, ..]: &Arguments) -> Result<Value> {
    let floats = collect_floats(heap, iterable)?;
    let (mut sum, mut non_finite_sum) = (ExactSum::default(), 0.0);
    for &float in &floats {
        heap.charge(4 * sum.count_terms())?;
        if float.is_finite() {
            sum.add(float).ok_or_else(|| exception!(OverflowError, "intermediate overflow in fsum"))?;
        } else {
            (sum, non_finite_sum) = (ExactSum::default(), non_finite_sum + float);
        }
    }
    if floats.contains(&f64::INFINITY) && floats.contains(&f64::NEG_INFINITY) {
        return Err(exception!(ValueError, "-inf + inf in fsum"));
    }
    heap.new_float(sum.round() + non_finite_sum)
}

fn multiply_all(heap: &mut Heap, &[iterable, start, ..]: &Arguments) -> Result<Value> {
    let start = start.to_option().unwrap_or(Value::from_usize(1));
    heap.fold_items(iterable, start, |heap, product, item| {
        crate::operators::apply_binary(heap, BinaryOperator::Multiply, false, product, item).map(ControlFlow::Continue)
    })
}

fn compute_distance(heap: &mut Heap, &[p, q, ..]: &Arguments) -> Result<Value> {
    heap.require_drained(&[p, q])?;
    let (p, q) = (collect_floats(heap, p)?, collect_floats(heap, q)?);
    if p.len() != q.len() {
        return Err(exception!(ValueError, "both points must have the same number of dimensions"));
    }
    heap.new_float(compute_norm(&p.iter().zip(q).map(|(p, q)| p - q).collect::<Vec<_>>()))
}

fn fold_ints(
    heap: &mut Heap,
    &[integers, ..]: &Arguments,
    start: u8,
    combine: fn(&Heap, BigInt, BigInt) -> Result<BigInt>,
) -> Result<Value> {
    let result = heap.read(integers.to_block())?.iter().try_fold(start.into(), |result, integer| {
        heap.charge(FUNCTION_GAS)?;
        combine(heap, result, heap.get_big_int(*integer)?)
    })?;
    heap.new_big_int(&result)
}

fn get_natural(heap: &Heap, value: Value, message: &str) -> Result<BigInt> {
    Some(heap.get_big_int(value)?).filter(|int| !int.is_negative()).ok_or_else(|| exception!(ValueError, "{message}"))
}

fn count_selections_of(heap: &mut Heap, &[n, k, ..]: &Arguments, is_unordered: bool) -> Result<Value> {
    let k = if k.is_missing_or_none() && !is_unordered { n } else { k };
    let n = get_natural(heap, n, "n must be a non-negative integer")?;
    let k = get_natural(heap, k, "k must be a non-negative integer")?;
    if k > n { Ok(Value::ZERO) } else { count_selections(heap, &n, k, is_unordered) }
}

/// The number of ways to select `k` of `n` items.
fn count_selections(heap: &mut Heap, n: &BigInt, k: BigInt, is_unordered: bool) -> Result<Value> {
    let factor_count = if is_unordered { (n - &k).min(k) } else { k };
    let count = (0..factor_count.to_u64().unwrap_or(u64::MAX)).try_fold(BigInt::one(), |count, index| {
        let product = big::multiply(heap, &count, &(n - index))?;
        if is_unordered {
            big::divide(heap, &product, &(index + 1).into()).map(|(quotient, _)| quotient)
        } else {
            Ok(product)
        }
    })?;
    heap.new_big_int(&count)
}
