//! Collects the instructions of a function, resolves labels, drops unreachable code, and tracks which registers are
//! bound on every path.

use fixedbitset::FixedBitSet;
use meshvm_vm::bytecode::{Address, Function, Handler, Instruction, Register};

/// A jump target. Instructions hold the label's index until [`Assembler::into_function`] replaces it.
#[derive(Clone, Copy)]
pub(super) struct Label(pub(super) Address);

#[derive(Default)]
struct LabelState {
    /// An index into `Assembler::entries`.
    position: usize,
    /// The registers that are bound on all jumps to the label; `None` while there is no such jump.
    bound: Option<FixedBitSet>,
}

pub(super) struct Assembler {
    /// Instructions with their lines; `None` for one that was removed.
    entries: Vec<Option<(Instruction, u32)>>,
    labels: Vec<LabelState>,
    /// `start`, `end` and `target` are labels.
    handlers: Vec<Handler>,
    /// The registers that are bound on every path to the next instruction; `None` if it is unreachable.
    bound: Option<FixedBitSet>,
}

/// Intersects `target` with `incoming`, where `None` stands for no path.
fn merge_paths(target: &mut Option<FixedBitSet>, incoming: Option<&FixedBitSet>) {
    match (target.as_mut(), incoming) {
        (Some(target), Some(incoming)) => target.intersect_with(incoming),
        (None, _) => *target = incoming.cloned(),
        (_, None) => {}
    }
}

fn get_jump_target(instruction: &mut Instruction) -> Option<&mut Address> {
    match instruction {
        Instruction::Jump { target } | Instruction::JumpIf { target, .. } => Some(target),
        Instruction::ForNext { exit, .. } => Some(exit),
        _ => None,
    }
}

impl Assembler {
    pub(super) fn new() -> Self {
        Self { entries: Vec::new(), labels: Vec::new(), handlers: Vec::new(), bound: Some(FixedBitSet::new()) }
    }

    /// Appends `instruction` and returns its position, unless it is unreachable.
    pub(super) fn emit(&mut self, mut instruction: Instruction, line: u32) -> Option<usize> {
        self.bound.as_ref()?;
        if let Some(&mut label) = get_jump_target(&mut instruction) {
            self.add_edge(Label(label));
        }
        if matches!(
            instruction,
            Instruction::Jump { .. }
                | Instruction::Return { .. }
                | Instruction::Raise { .. }
                | Instruction::Reraise { .. }
        ) {
            self.bound = None;
        }
        self.entries.push(Some((instruction, line)));
        Some(self.entries.len() - 1)
    }

    pub(super) fn remove_instruction(&mut self, position: usize) {
        self.entries[position] = None;
    }

    pub(super) fn create_label(&mut self) -> Label {
        self.labels.push(LabelState::default());
        Label(self.labels.len() as Address - 1)
    }

    /// Records that control can pass from the current position to `label`.
    ///
    /// A backward edge needs no second pass, because no loop body unbinds a register that is marked as bound.
    pub(super) fn add_edge(&mut self, label: Label) {
        merge_paths(&mut self.labels[label.0 as usize].bound, self.bound.as_ref());
    }

    pub(super) fn bind_label(&mut self, label: Label) {
        let state = &mut self.labels[label.0 as usize];
        state.position = self.entries.len();
        merge_paths(&mut self.bound, state.bound.take().as_ref());
    }

    /// Returns a new label at the current position.
    pub(super) fn mark_position(&mut self) -> Label {
        let label = self.create_label();
        self.bind_label(label);
        label
    }

    /// Sends the exceptions of the instructions from `start` to the current position to `target`.
    pub(super) fn add_handler(&mut self, start: Label, target: Label, exception: Register) {
        let end = self.mark_position();
        self.handlers.push(Handler { start: start.0, end: end.0, target: target.0, exception });
    }

    pub(super) fn is_bound(&self, register: Register) -> bool {
        self.bound.as_ref().is_none_or(|bound| bound.contains(register.into()))
    }

    pub(super) fn set_bound(&mut self, register: Register, is_bound: bool) {
        if let Some(bound) = &mut self.bound {
            bound.grow(usize::from(register) + 1);
            bound.set(register.into(), is_bound);
        }
    }

    /// Returns a function that has only its instructions, lines and handlers.
    pub(super) fn into_function(self) -> Function {
        let mut addresses = vec![0];
        for entry in &self.entries {
            addresses.push(addresses[addresses.len() - 1] + Address::from(entry.is_some()));
        }
        let resolve = |label: &mut Address| *label = addresses[self.labels[*label as usize].position];
        let (mut instructions, mut lines): (Vec<_>, Vec<_>) = self.entries.iter().flatten().copied().unzip();
        instructions.iter_mut().filter_map(get_jump_target).for_each(resolve);
        // The VM calls the constructor of a raised class only from an instruction that has a successor.
        if let Some(&Instruction::Raise { source }) = instructions.last() {
            instructions.push(Instruction::Return { source });
            lines.push(0);
        }
        let mut handlers = self.handlers;
        handlers.iter_mut().flat_map(|entry| [&mut entry.start, &mut entry.end, &mut entry.target]).for_each(resolve);
        handlers.retain(|handler| handler.start < handler.end);
        Function { instructions, lines, handlers, ..Function::default() }
    }
}
