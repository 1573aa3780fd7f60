//! The operands and successors of each instruction, for the verifier and the liveness analysis.

use smallvec::SmallVec;

use crate::bytecode::{Address, ConstantIndex, Instruction, Operand, Register, Window};

#[derive(Default)]
pub(super) struct Operands {
    pub reads: SmallVec<[Window; 5]>,
    /// The registers that are assigned when execution continues with the next instruction.
    pub writes: Window,
    pub constants: SmallVec<[ConstantIndex; 5]>,
    pub jump_target: Option<Address>,
    /// Whether execution never continues with the next instruction.
    pub is_terminator: bool,
}

impl Operands {
    fn read(mut self, operands: &[Operand]) -> Self {
        for operand in operands {
            match *operand {
                Operand::Register(first) => self.reads.push(Window { first, count: 1 }),
                Operand::Constant(index) => self.constants.push(index),
            }
        }
        self
    }

    fn read_window(mut self, window: Window) -> Self {
        self.reads.push(window);
        self
    }

    fn write(self, first: Register) -> Self {
        Self { writes: Window { first, count: 1 }, ..self }
    }
}

pub(super) fn get_operands(instruction: Instruction) -> Operands {
    use Instruction::*;
    use Operand::Register;
    let none = Operands::default();
    match instruction {
        Clear { register } => none.write(register),
        CheckBound { register, .. } | MakeCell { register } => none.read(&[Register(register)]),
        LoadGlobal { destination, .. } | Receive { destination } => none.write(destination),
        SetAttribute { object, source, .. } => none.read(&[object, source]),
        DeleteAttribute { object, .. } => none.read(&[object]),
        StoreGlobal { source, .. } | Yield { source } | CheckAttribute { object: source, .. } => none.read(&[source]),
        LoadCell { destination, cell, .. } => none.read(&[Register(cell)]).write(destination),
        Move { destination, source }
        | Unary { destination, source, .. }
        | GetAttribute { destination, object: source, .. }
        | GetIterator { destination, source } => none.read(&[source]).write(destination),
        Binary { destination, left, right, .. }
        | Compare { destination, left, right, .. }
        | GetItem { destination, object: left, key: right }
        | Format { destination, source: left, specification: right, .. } => {
            none.read(&[left, right]).write(destination)
        }
        MakeFunction { destination, values: items, .. }
        | Build { destination, items, .. }
        | Concatenate { destination, parts: items } => none.read_window(items).write(destination),
        StoreCell { cell: object, source }
        | Append { collection: object, item: source }
        | Extend { collection: object, source, .. }
        | DeleteItem { object, key: source } => none.read(&[Register(object), source]),
        Unpack { targets, source, .. } => Operands { writes: targets, ..none.read(&[source]) },
        SetItem { object, key, source } => none.read(&[Register(object), key, source]),
        GetSlice { destination, object, start, stop, step } => {
            none.read(&[object, start, stop, step]).write(destination)
        }
        SetSlice { object, start, stop, step, source } => none.read(&[Register(object), start, stop, step, source]),
        DeleteSlice { object, start, stop, step } => none.read(&[Register(object), start, stop, step]),
        Jump { target } => Operands { jump_target: Some(target), is_terminator: true, ..none },
        JumpIf { condition, target, .. } => Operands { jump_target: Some(target), ..none.read(&[condition]) },
        ForNext { destination, iterator, exit } => {
            Operands { jump_target: Some(exit), ..none.read(&[Register(iterator)]).write(destination) }
        }
        Call { destination, callee, arguments, .. } | CallMethod { destination, receiver: callee, arguments, .. } => {
            none.read(&[callee]).read_window(arguments).write(destination)
        }
        CallStarred { destination, callee, positional, keywords } => {
            none.read(&[callee, Register(positional), Register(keywords.unwrap_or(positional))]).write(destination)
        }
        Return { source } | Raise { source } => Operands { is_terminator: true, ..none.read(&[source]) },
        Reraise { exception } => Operands { is_terminator: true, ..none.read(&[Register(exception)]) },
        MatchException { destination, exception, classes } => {
            none.read(&[Register(exception), classes]).write(destination)
        }
    }
}

impl Window {
    /// An empty window may start anywhere, and its range is `0..0`.
    pub(crate) fn to_range(self) -> std::ops::Range<usize> {
        let first = if self.count == 0 { 0 } else { usize::from(self.first) };
        first..first + usize::from(self.count)
    }
}
