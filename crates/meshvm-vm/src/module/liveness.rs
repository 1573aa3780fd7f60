//! Which registers may still be read at each instruction. The others do not travel.

use super::operands::get_operands;
use crate::bytecode::{Function, Handler};

/// The bound on the steps, and so on the memory, that the analysis of one module may take.
pub(super) const WORK_MAX: usize = 1 << 27;
/// The share of `WORK_MAX` that one stored word uses, which limits them to 32 MiB.
const STORED_WORD_WORK: usize = 32;

#[derive(Debug)]
pub(crate) struct Liveness {
    words_per_set: usize,
    /// For each instruction, the bit set of the registers that are live before it.
    sets: Vec<u64>,
    /// For each instruction, the index of its exception handler, or `u32::MAX`.
    handler_indexes: Vec<u32>,
}

impl Liveness {
    /// Analyzes a verified function. Returns `None` if that takes more than `work_budget`.
    pub(super) fn compute(function: &Function, work_budget: &mut usize) -> Option<Self> {
        let mut spend = |work: usize| work_budget.checked_sub(work).map(|remaining| *work_budget = remaining);
        let (instruction_count, words_per_set) =
            (function.instructions.len(), usize::from(function.register_count).div_ceil(64));
        spend(instruction_count * words_per_set * STORED_WORD_WORK)?;
        let (sets, handler_indexes) = (vec![0; instruction_count * words_per_set], vec![u32::MAX; instruction_count]);
        let mut liveness = Self { words_per_set, sets, handler_indexes };
        for (index, handler) in function.handlers.iter().enumerate().rev() {
            spend((handler.end - handler.start) as usize)?;
            liveness.handler_indexes[handler.start as usize..handler.end as usize].fill(index as u32);
        }
        let mut live = vec![0; words_per_set];
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for address in (0..instruction_count).rev() {
                let operands = get_operands(function.instructions[address]);
                let windows = operands.reads.iter().chain([&operands.writes]);
                spend(8 + words_per_set + windows.map(|window| usize::from(window.count)).sum::<usize>())?;
                live.fill(0);
                if !operands.is_terminator {
                    liveness.merge_set(address + 1, &mut live);
                    operands.writes.to_range().for_each(|register| live[register / 64] &= !(1 << (register % 64)));
                }
                if let Some(target) = operands.jump_target {
                    liveness.merge_set(target as usize, &mut live);
                }
                if let Some(handler) = liveness.get_handler(function, address) {
                    let (word, bit) = (usize::from(handler.exception / 64), 1 << (handler.exception % 64));
                    let previous = live[word];
                    liveness.merge_set(handler.target as usize, &mut live);
                    live[word] &= previous | !bit;
                }
                for register in operands.reads.iter().flat_map(|window| window.to_range()) {
                    live[register / 64] |= 1 << (register % 64);
                }
                let set = &mut liveness.sets[address * words_per_set..][..words_per_set];
                has_changed |= *set != *live;
                set.copy_from_slice(&live);
            }
        }
        Some(liveness)
    }

    fn merge_set(&self, address: usize, live: &mut [u64]) {
        live.iter_mut().zip(&self.sets[address * self.words_per_set..]).for_each(|(word, other)| *word |= other);
    }

    pub(super) fn get_handler<'a>(&self, function: &'a Function, address: usize) -> Option<&'a Handler> {
        function.handlers.get(self.handler_indexes[address] as usize)
    }

    /// Whether `register` may be read, before it is assigned, from the instruction at `address` on.
    #[inline]
    pub(crate) fn is_live(&self, address: usize, register: usize) -> bool {
        self.sets[address * self.words_per_set + register / 64] & 1 << (register % 64) != 0
    }
}
