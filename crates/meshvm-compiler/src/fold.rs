//! Constant folding. An operation that would raise is not folded, so it raises at run time.

use meshvm_vm::bytecode::{BinaryOperator, UnaryOperator};

use crate::ir::{Constant, Expression, ExpressionKind, Item};

/// Bounds a folded tuple or string, because `b = (a, a)` and `b = a + a` double the size with each line.
const FOLDED_SIZE_MAX: usize = 4096;

/// Bounds all folded strings together, because a use of `a + a` is much shorter than its value.
pub(crate) const FOLDED_BYTES_MAX: usize = 32 << 20;

/// Bounds a global constant that replaces its uses, each of which hashes it. A larger one is read from its global.
const PROPAGATED_SIZE_MAX: usize = 256;

pub(crate) fn is_worth_propagating(constant: &Constant) -> bool {
    measure_size(constant) <= PROPAGATED_SIZE_MAX
}

/// Returns `bool(constant)` if it is known without the VM.
pub(crate) fn fold_truth(constant: &Constant) -> Option<bool> {
    match constant {
        Constant::None => Some(false),
        Constant::Bool(value) => Some(*value),
        Constant::Int(value) => Some(*value != 0),
        Constant::Str(text) => Some(!text.is_empty()),
        _ => None,
    }
}

/// Replaces a unary or binary operation with its value, if that is known.
pub(crate) fn fold_operation(operation: ExpressionKind) -> ExpressionKind {
    let int = evaluate_int(&operation).and_then(|value| i64::try_from(value).ok()).map(Constant::Int);
    let constant = int.or_else(|| match &operation {
        ExpressionKind::Unary(operator, operand) => fold_unary(*operator, operand.as_constant()?),
        ExpressionKind::Binary(BinaryOperator::Add, left, right) => fold_concatenation(left, right),
        _ => None,
    });
    constant.map_or(operation, ExpressionKind::Constant)
}

fn fold_unary(operator: UnaryOperator, operand: &Constant) -> Option<Constant> {
    match (operator, operand) {
        (UnaryOperator::Not, _) => fold_truth(operand).map(|truth| Constant::Bool(!truth)),
        (UnaryOperator::Negate, Constant::Float(bits)) => Some(Constant::Float((-f64::from_bits(*bits)).to_bits())),
        _ => None,
    }
}

fn fold_concatenation(left: &Expression, right: &Expression) -> Option<Constant> {
    let (Constant::Str(left), Constant::Str(right)) = (left.as_constant()?, right.as_constant()?) else { return None };
    (left.len() + right.len() <= FOLDED_SIZE_MAX).then(|| Constant::Str(format!("{left}{right}").into()))
}

/// Computes with 128 bits, because the usual spellings of the extreme ints, `2**63 - 1` and `-2**63`, exceed 64 bits
/// on the way.
fn evaluate_int(expression: &ExpressionKind) -> Option<i128> {
    match expression {
        ExpressionKind::Constant(Constant::Int(value)) => Some((*value).into()),
        ExpressionKind::Unary(UnaryOperator::Negate, operand) => evaluate_int(&operand.kind)?.checked_neg(),
        ExpressionKind::Unary(UnaryOperator::Invert, operand) => Some(!evaluate_int(&operand.kind)?),
        ExpressionKind::Binary(operator, left, right) => {
            let right = evaluate_int(&right.kind)?;
            fold_ints(*operator, evaluate_int(&left.kind)?, right)
        }
        _ => None,
    }
}

fn fold_ints(operator: BinaryOperator, left: i128, right: i128) -> Option<i128> {
    match operator {
        BinaryOperator::Add => left.checked_add(right),
        BinaryOperator::Subtract => left.checked_sub(right),
        BinaryOperator::Multiply => left.checked_mul(right),
        // Euclidean and floor division agree for a positive divisor.
        BinaryOperator::FloorDivide => (right > 0).then(|| left.div_euclid(right)),
        BinaryOperator::Modulo => (right > 0).then(|| left.rem_euclid(right)),
        BinaryOperator::Power => left.checked_pow(u32::try_from(right).ok()?),
        BinaryOperator::ShiftLeft => left.checked_mul(2_i128.checked_pow(u32::try_from(right).ok()?)?),
        BinaryOperator::ShiftRight => left.checked_shr(u32::try_from(right).ok()?),
        BinaryOperator::And => Some(left & right),
        BinaryOperator::Or => Some(left | right),
        BinaryOperator::Xor => Some(left ^ right),
        BinaryOperator::Divide => None,
    }
}

/// Returns the tuple of `items` if all are constants.
pub(crate) fn fold_tuple(items: &[Item]) -> Option<Constant> {
    let mut size = 1;
    let constants = items.iter().map(|item| {
        let constant = item.as_single()?.as_constant()?;
        size += measure_size(constant);
        (size <= FOLDED_SIZE_MAX).then(|| constant.clone())
    });
    constants.collect::<Option<_>>().map(Constant::Tuple)
}

/// Counts values, and text in words of 8 bytes.
fn measure_size(constant: &Constant) -> usize {
    match constant {
        Constant::Tuple(items) => 1 + items.iter().map(measure_size).sum::<usize>(),
        Constant::Str(text) => 1 + text.len() / 8,
        Constant::Bytes(bytes) => 1 + bytes.len() / 8,
        Constant::BigInt(value) => 1 + value.bits() as usize / 64,
        _ => 1,
    }
}
