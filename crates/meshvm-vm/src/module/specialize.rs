//! The selection of a fast path for each instruction.
//!
//! An [`Operation`] handles the common operand types of the instruction at its address, sometimes together with the
//! instructions that follow. For any other types the interpreter executes the original instruction, so a fast path
//! never defines semantics and needs no addresses of its own.

use super::ConstantText;
use super::liveness::Liveness;
use crate::bytecode::{
    BinaryOperator, Collection, CompareOperator, Constant, Function, Instruction, Operand, UnaryOperator, Window,
};
use crate::native::get_builtin_value;
use crate::objects::get_kind_name;
use crate::registry::{Implementation, REGISTRY, get_attributes};
use crate::value::{Kind, Value};

pub(crate) const COLLECTIONS: [Collection; 4] =
    [Collection::List, Collection::Tuple, Collection::Set, Collection::Dict];

/// In these comments, `left` is a register and `right` is the register or the constant of the operation. Where an opcode
/// has a variant named `..Constant`, only that variant has a constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Opcode {
    Generic,
    /// `destination = right`.
    Move,
    MoveConstant,
    /// `destination = globals[target]`.
    LoadGlobal,
    /// `globals[target] = right`.
    StoreGlobal,
    LoadCell,
    CheckBound,
    /// Checks that `left` has the kind of `constant`, which has the attribute.
    CheckKind,
    Not,
    Negate,
    /// `destination = abs(left)`.
    Absolute,
    /// `destination = min(left, right)`.
    Minimum,
    Maximum,
    Add,
    AddConstant,
    Subtract,
    SubtractConstant,
    /// `destination = right - left`.
    SubtractFrom,
    Multiply,
    MultiplyConstant,
    Divide,
    FloorDivide,
    Modulo,
    ShiftLeft,
    ShiftRight,
    And,
    Or,
    Xor,
    /// `destination = left < right`, or its negation if `target` is zero.
    Less,
    Greater,
    Equal,
    Jump,
    /// Continues at `target` if `left` is true, and otherwise at `next`.
    Branch,
    /// Continues at `target` if `left < right`, and otherwise at `next`.
    BranchOnLess,
    BranchOnGreater,
    /// Continues at `target` if `left == right`, and otherwise at `next`.
    BranchOnEqual,
    /// `BranchOnEqual` with the `ConstantText` whose index has the bytes `destination` and `right`.
    BranchOnText,
    /// Continues at `target` if `left` is the singleton `right`, and otherwise at `next`.
    BranchOnSingleton,
    /// Continues at `target` if `left` contains `right`, and otherwise at `next`.
    BranchOnMember,
    /// Like `BranchOnMember`, if `constant` contains `left`.
    BranchOnMemberOfConstant,
    GetIterator,
    /// `destination` is the collection number `next` of `COLLECTIONS`, of `target` registers from `left` on.
    Build,
    /// Advances the iterator `left`, and continues at `next`, or at `target` if it has ended.
    ForNext,
    /// `ForNext`, and the instruction at `next`, which unpacks the item into two registers from `right` on.
    ForNextPair,
    /// Unpacks `left` into `target` registers from `destination` on.
    Unpack,
    GetItem,
    /// `GetItem` with the `ConstantText` number `target`.
    GetField,
    /// `destination = left[right:stop]`, where `stop` is the register `target` if `next` is zero, and otherwise that constant.
    GetSlice,
    /// `left[right] = destination`.
    SetItem,
    /// `left[destination] = right`.
    SetItemToConstant,
    /// `destination = left.get(right, default)`, where `target` is the number of arguments.
    GetOrDefault,
    Append,
    /// `destination = left.append(right)`, where `target` is 1 and `constant` is the name of the method.
    CallAppend,
    Length,
    /// Calls `right` with `target` arguments from `left` on.
    Call,
    /// `Call` of the function number `next`, whose `small_argument_count` is `target`.
    CallSmall,
    /// Calls the method named `constant` (constant number `next`) of the register `right`, with arguments as in `Call`.
    CallMethod,
    /// `destination = left.constant`, for an instance.
    GetAttribute,
    /// `left.constant = destination`, for an instance.
    SetAttribute,
    /// Like `Call`, for the builtin that is the constant `next`.
    CallNative,
    Return,
    /// A `Return` of a library function whose result may be a plain copy of its parameters.
    ReturnCopy,
    /// The `Return` of the library's `update_dict`, which leaves the inner loop from VM version 2 on.
    ReturnObserved,
    Yield,
    /// A call that always leaves the inner loop.
    Control,
}

/// Registers are bytes, so that indexing a 256-register window needs no bounds check.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Operation {
    pub opcode: Opcode,
    pub destination: u8,
    pub left: u8,
    pub right: u8,
    pub target: u16,
    pub next: u16,
    /// The right operand, unless this is unbound.
    pub constant: Value,
}

const GENERIC: Operation = Operation {
    opcode: Opcode::Generic,
    destination: 0,
    left: 0,
    right: 0,
    target: 0,
    next: 0,
    constant: Value::UNBOUND,
};

struct Specializer<'a> {
    function: &'a Function,
    liveness: &'a Liveness,
    constants: &'a [Constant],
    values: &'a [Value],
}

pub(super) fn specialize(
    function: &Function,
    liveness: &Liveness,
    constants: &[Constant],
    values: &[Value],
) -> Vec<Operation> {
    let specializer = Specializer { function, liveness, constants, values };
    let addresses = 0..function.instructions.len();
    let mut operations: Vec<_> =
        addresses.clone().map(|address| specializer.select(address).unwrap_or(GENERIC)).collect();
    for address in addresses {
        // The jump at the end of a loop does the work of the loop's head, if that cannot raise an exception.
        use Opcode::*;
        if let Instruction::Jump { target } = function.instructions[address]
            && let head = operations[target as usize]
            && matches!(
                head.opcode,
                ForNext
                    | ForNextPair
                    | Branch
                    | BranchOnLess
                    | BranchOnGreater
                    | BranchOnEqual
                    | BranchOnText
                    | BranchOnSingleton
            )
        {
            operations[address] = head;
        }
    }
    operations
}

/// Replaces each `Call` of a constant function with `CallSmall` where that applies.
pub(super) fn select_small_calls(functions: &mut [super::Function]) {
    let argument_counts: Vec<_> = functions.iter().map(|function| function.small_argument_count).collect();
    for operation in functions.iter_mut().flat_map(|function| &mut function.operations) {
        let index = operation.constant.to_payload() as u16;
        if operation.opcode == Opcode::Call
            && operation.constant.has_tag(Kind::Function)
            && argument_counts[usize::from(index)] == usize::from(operation.target)
        {
            (operation.opcode, operation.next) = (Opcode::CallSmall, index);
        }
    }
}

impl Specializer<'_> {
    fn build(&self, opcode: Opcode, destination: u16, left: Operand, right: Operand) -> Option<Operation> {
        let Operand::Register(left) = left else { return None };
        let (right, constant) = match right {
            Operand::Register(register) => (register.try_into().ok()?, Value::UNBOUND),
            Operand::Constant(index) => (0, self.values[usize::from(index)]),
        };
        let opcode = match opcode {
            _ if constant == Value::UNBOUND => opcode,
            Opcode::Move => Opcode::MoveConstant,
            Opcode::Add => Opcode::AddConstant,
            Opcode::Subtract => Opcode::SubtractConstant,
            Opcode::Multiply => Opcode::MultiplyConstant,
            _ => opcode,
        };
        Some(Operation {
            opcode,
            destination: destination.try_into().ok()?,
            left: left.try_into().ok()?,
            right,
            constant,
            ..GENERIC
        })
    }

    /// The index of the constant `operand`, if it is a [`ConstantText`].
    fn find_short_text(&self, operand: Operand) -> Option<u16> {
        let Operand::Constant(index) = operand else { return None };
        ConstantText::new(&self.constants[usize::from(index)]).map(|_| index)
    }

    fn select(&self, address: usize) -> Option<Operation> {
        use Operand::Register;
        const UNUSED: Operand = Register(0);
        let with_target = |operation: Option<Operation>, target: u16| Some(Operation { target, ..operation? });
        match self.function.instructions[address] {
            Instruction::Move { destination, source } => self.build(Opcode::Move, destination, UNUSED, source),
            Instruction::LoadGlobal { destination, global } => {
                with_target(self.build(Opcode::LoadGlobal, destination, UNUSED, UNUSED), global)
            }
            Instruction::StoreGlobal { global, source } => {
                with_target(self.build(Opcode::StoreGlobal, 0, UNUSED, source), global)
            }
            Instruction::LoadCell { destination, cell, .. } => {
                self.build(Opcode::LoadCell, destination, Register(cell), UNUSED)
            }
            Instruction::CheckBound { register, .. } => self.build(Opcode::CheckBound, 0, Register(register), UNUSED),
            Instruction::CheckAttribute { object, name } => {
                let Constant::Str(name) = &self.constants[usize::from(name)] else { return None };
                let has_attribute = |kind: &Kind| {
                    get_attributes(name).iter().any(|(owner, _)| *owner == get_builtin_value(get_kind_name(*kind)))
                };
                let kind = [Kind::List, Kind::Dict, Kind::Set, Kind::Str].into_iter().find(has_attribute)?;
                let operation = self.build(Opcode::CheckKind, 0, object, UNUSED)?;
                Some(Operation { constant: Value::from_payload(kind, 0), ..operation })
            }
            Instruction::Unary { operator: UnaryOperator::Negate, destination, source } => {
                self.build(Opcode::Negate, destination, source, UNUSED)
            }
            Instruction::Unary { operator: UnaryOperator::Not, destination, source } => {
                self.build(Opcode::Not, destination, source, UNUSED)
            }
            Instruction::Binary { operator, destination, left, right, .. } => {
                self.select_binary(operator, destination, left, right)
            }
            Instruction::Compare { operator, destination, left, right } => {
                self.select_comparison(address, operator, destination, left, right)
            }
            Instruction::Jump { target } => {
                Some(Operation { opcode: Opcode::Jump, target: target.try_into().ok()?, ..GENERIC })
            }
            Instruction::JumpIf { condition, expected, target } => {
                set_branch_targets(self.build(Opcode::Branch, 0, condition, UNUSED)?, expected, target, address + 1)
            }
            Instruction::GetIterator { destination, source } => {
                self.build(Opcode::GetIterator, destination, UNUSED, source)
            }
            Instruction::Build { collection, destination, items } if items.to_range().end <= 256 => {
                let operation =
                    self.build(Opcode::Build, destination, Register(items.to_range().start as u16), UNUSED)?;
                let next = COLLECTIONS.iter().position(|other| *other == collection)? as u16;
                Some(Operation { target: items.count, next, ..operation })
            }
            Instruction::ForNext { destination, iterator, exit } => {
                let (opcode, first_target) = match self.function.instructions[address + 1] {
                    Instruction::Unpack {
                        targets: Window { first: first @ ..255, count: 2 },
                        source,
                        starred: None,
                    } if source == Register(destination)
                        && ((first..first + 2).contains(&destination)
                            || !self.liveness.is_live(address + 2, destination.into())) =>
                    {
                        (Opcode::ForNextPair, first)
                    }
                    _ => (Opcode::ForNext, 0),
                };
                let operation = self.build(opcode, destination, Register(iterator), Register(first_target))?;
                Some(Operation { target: exit.try_into().ok()?, next: (address + 1).try_into().ok()?, ..operation })
            }
            Instruction::Unpack { targets, source, starred: None }
                if targets.to_range().end <= 256 && targets.count <= 16 =>
            {
                with_target(self.build(Opcode::Unpack, targets.first, source, UNUSED), targets.count)
            }
            Instruction::GetItem { destination, object, key } if let Some(index) = self.find_short_text(key) => {
                with_target(self.build(Opcode::GetField, destination, object, key), index)
            }
            Instruction::GetItem { destination, object, key } => self.build(Opcode::GetItem, destination, object, key),
            Instruction::GetSlice { destination, object, start, stop, step: Operand::Constant(step) }
                if self.values[usize::from(step)] == Value::NONE =>
            {
                let (target, next) = match stop {
                    Register(register) => (u8::try_from(register).ok()?.into(), 0),
                    Operand::Constant(index) => (index, 1),
                };
                Some(Operation { target, next, ..self.build(Opcode::GetSlice, destination, object, start)? })
            }
            Instruction::SetItem { object, key, source: Register(source) } => {
                self.build(Opcode::SetItem, source, Register(object), key)
            }
            Instruction::SetItem { object, key: Register(key), source } => {
                self.build(Opcode::SetItemToConstant, key, Register(object), source)
            }
            Instruction::Append { collection, item } => self.build(Opcode::Append, 0, Register(collection), item),
            Instruction::Call { destination, callee, arguments, keywords: None } if arguments.to_range().end <= 256 => {
                let operation =
                    self.build(Opcode::Call, destination, Register(arguments.to_range().start as u16), callee)?;
                let (Operand::Constant(index), Some(builtin)) = (callee, REGISTRY.get_builtin(operation.constant))
                else {
                    return Some(Operation { target: arguments.count, ..operation });
                };
                let opcode = match (builtin.name, arguments.count) {
                    ("len", 1) => Opcode::Length,
                    ("abs", 1) => Opcode::Absolute,
                    ("min", 2) => Opcode::Minimum,
                    ("max", 2) => Opcode::Maximum,
                    _ if matches!(builtin.implementation, Implementation::Function(_)) => Opcode::CallNative,
                    _ => Opcode::Control,
                };
                let right = operation.left.wrapping_add(1);
                Some(Operation { opcode, right, target: arguments.count, next: index, ..operation })
            }
            Instruction::CallMethod {
                destination,
                receiver,
                name,
                arguments: Window { first, count },
                keywords: None,
            } => {
                let opcode = match (&self.constants[usize::from(name)], count) {
                    (Constant::Str(name), 1) if name == "append" => Opcode::CallAppend,
                    (Constant::Str(name), 1 | 2) if name == "get" && first < 255 => Opcode::GetOrDefault,
                    _ => {
                        let arguments = Some(Window { first, count }.to_range())
                            .filter(|range| range.end <= 256 && matches!(receiver, Register(_)))?;
                        let operation =
                            self.build(Opcode::CallMethod, destination, Register(arguments.start as u16), receiver)?;
                        return Some(Operation {
                            target: count,
                            next: name,
                            constant: self.values[usize::from(name)],
                            ..operation
                        });
                    }
                };
                let operation = self.build(opcode, destination, receiver, Register(first))?;
                Some(Operation { target: count, constant: self.values[usize::from(name)], ..operation })
            }
            Instruction::GetAttribute { destination, object, name } => {
                self.build(Opcode::GetAttribute, destination, object, Operand::Constant(name))
            }
            Instruction::SetAttribute { object, name, source: Register(source) } => {
                self.build(Opcode::SetAttribute, source, object, Operand::Constant(name))
            }
            Instruction::Return { source } if !self.function.is_generator && !self.function.is_initializer() => {
                self.build(Opcode::Return, 0, UNUSED, source)
            }
            Instruction::Yield { source } => self.build(Opcode::Yield, 0, UNUSED, source),
            Instruction::Call { keywords: Some(_), .. } | Instruction::CallMethod { keywords: Some(_), .. } => {
                Some(Operation { opcode: Opcode::Control, ..GENERIC })
            }
            _ => None,
        }
    }

    fn select_binary(
        &self,
        operator: BinaryOperator,
        destination: u16,
        left: Operand,
        right: Operand,
    ) -> Option<Operation> {
        // The fast paths are for numbers only, so they may swap the operands of a commutative operator.
        let (opcode, swapped_opcode) = match operator {
            BinaryOperator::Add => (Opcode::Add, Some(Opcode::Add)),
            BinaryOperator::Subtract => (Opcode::Subtract, Some(Opcode::SubtractFrom)),
            BinaryOperator::Multiply => (Opcode::Multiply, Some(Opcode::Multiply)),
            BinaryOperator::And => (Opcode::And, Some(Opcode::And)),
            BinaryOperator::Or => (Opcode::Or, Some(Opcode::Or)),
            BinaryOperator::Xor => (Opcode::Xor, Some(Opcode::Xor)),
            BinaryOperator::Divide => (Opcode::Divide, None),
            BinaryOperator::FloorDivide => (Opcode::FloorDivide, None),
            BinaryOperator::Modulo => (Opcode::Modulo, None),
            BinaryOperator::ShiftLeft => (Opcode::ShiftLeft, None),
            BinaryOperator::ShiftRight => (Opcode::ShiftRight, None),
            BinaryOperator::Power => return None,
        };
        self.build(opcode, destination, left, right).or_else(|| self.build(swapped_opcode?, destination, right, left))
    }

    /// Fuses a comparison with a `JumpIf` that is the only reader of its result.
    fn select_comparison(
        &self,
        address: usize,
        operator: CompareOperator,
        result: u16,
        left: Operand,
        right: Operand,
    ) -> Option<Operation> {
        use CompareOperator::*;
        // The fast paths accept no NaN, so `<=` is the negation of `>`.
        let is_negated = matches!(operator, NotEqual | LessEqual | GreaterEqual | IsNot | NotIn);
        let build_either = |opcode, swapped_opcode| {
            self.build(opcode, result, left, right).or_else(|| self.build(swapped_opcode, result, right, left))
        };
        let is_read_at = |address: usize| self.liveness.is_live(address, result.into());
        if let Instruction::JumpIf { condition, expected, target } = self.function.instructions[address + 1]
            && condition == Operand::Register(result)
            && !is_read_at(target as usize)
            && !is_read_at(address + 2)
        {
            let operation = match operator {
                Less | GreaterEqual => build_either(Opcode::BranchOnLess, Opcode::BranchOnGreater),
                Greater | LessEqual => build_either(Opcode::BranchOnGreater, Opcode::BranchOnLess),
                Equal | NotEqual if let Some(index) = self.find_short_text(right) => {
                    let [low, high] = index.to_le_bytes();
                    let operation = self.build(Opcode::BranchOnText, low.into(), left, right);
                    operation.map(|operation| Operation { right: high, ..operation })
                }
                Equal | NotEqual => build_either(Opcode::BranchOnEqual, Opcode::BranchOnEqual),
                Is | IsNot => self
                    .build(Opcode::BranchOnSingleton, 0, left, right)
                    .filter(|operation| [Value::NONE, Value::TRUE, Value::FALSE].contains(&operation.constant)),
                In | NotIn if matches!(right, Operand::Constant(_)) => {
                    self.build(Opcode::BranchOnMemberOfConstant, 0, left, right)
                }
                In | NotIn => self.build(Opcode::BranchOnMember, 0, right, left),
            };
            return set_branch_targets(operation?, expected != is_negated, target, address + 2);
        }
        let operation = match operator {
            Less | GreaterEqual => build_either(Opcode::Less, Opcode::Greater),
            Greater | LessEqual => build_either(Opcode::Greater, Opcode::Less),
            Equal | NotEqual => build_either(Opcode::Equal, Opcode::Equal),
            Is | IsNot | In | NotIn => None,
        };
        Some(Operation { target: (!is_negated).into(), ..operation? })
    }
}

/// Makes `operation` continue at `target` if its condition equals `expected`, and otherwise at `next`.
fn set_branch_targets(operation: Operation, expected: bool, target: u32, next: usize) -> Option<Operation> {
    let (target, next) = (target.try_into().ok()?, next.try_into().ok()?);
    Some(if expected {
        Operation { target, next, ..operation }
    } else {
        Operation { target: next, next: target, ..operation }
    })
}
