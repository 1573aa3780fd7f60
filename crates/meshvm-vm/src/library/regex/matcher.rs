//! Runs the Thompson NFA of `regex-automata` by backtracking with memoization.
//!
//! Each (branch, offset) pair is explored once per search, so a search takes O(pattern × subject) steps. The library's
//! own engines cannot count steps for gas, and evaluate `$`, `\b` and empty matches differently from CPython.

use std::ops::Range;

use regex_automata::nfa::thompson::{NFA, State, Transition};
use regex_automata::util::look::Look;
use regex_automata::util::primitives::StateID;

use crate::library::text::{is_character_start, unicode};

/// The slot value of a group that did not participate.
pub(super) const UNSET: u32 = u32::MAX;

/// The bound on the memory of one search.
const WORKSPACE_BYTES_MAX: usize = 64 << 20;
const SKIPPED_BYTES_PER_STEP: usize = 4;
const INITIAL_STACK_CAPACITY: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Anchor {
    /// `search`.
    None,
    /// `match`.
    Start,
    /// `fullmatch`.
    Both,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MatchError {
    StepLimit,
    WorkspaceLimit,
}

pub(super) struct Automaton {
    nfa: NFA,
    /// For each state, its index among the branching states.
    branch_indices: Vec<usize>,
    branch_count: usize,
    /// For each byte, whether a match can start at it.
    first_bytes: [bool; 256],
}

/// Ignores assertions, so it may include too many bytes.
fn find_first_bytes(nfa: &NFA) -> [bool; 256] {
    let (mut first_bytes, mut is_visited) = ([false; 256], vec![false; nfa.states().len()]);
    let mut pending = vec![nfa.start_anchored()];
    while let Some(state) = pending.pop() {
        let mut add_range = |range: &Transition| first_bytes[range.start.into()..=range.end.into()].fill(true);
        match nfa.state(state) {
            _ if std::mem::replace(&mut is_visited[state], true) => {}
            State::ByteRange { trans } => add_range(trans),
            State::Sparse(sparse) => sparse.transitions.iter().for_each(add_range),
            State::Look { next, .. } | State::Capture { next, .. } => pending.push(*next),
            State::Union { alternates } => pending.extend(alternates),
            State::BinaryUnion { alt1, alt2 } => pending.extend([alt1, alt2]),
            State::Fail => {}
            State::Dense(_) | State::Match { .. } => return std::array::from_fn(|byte| is_character_start(byte as u8)),
        }
    }
    first_bytes
}

impl Automaton {
    pub(super) fn new(nfa: NFA) -> Self {
        let mut branch_count = 0;
        let assign_index = |state: &State| {
            let index = branch_count;
            branch_count += usize::from(matches!(state, State::Union { .. } | State::BinaryUnion { .. }));
            index
        };
        let branch_indices = nfa.states().iter().map(assign_index).collect();
        Automaton { branch_indices, first_bytes: find_first_bytes(&nfa), nfa, branch_count }
    }

    pub(super) fn count_states(&self) -> usize {
        self.branch_indices.len()
    }
}

/// The slots of a match: the start and end byte offset of each group, then the number of the group that closed last.
#[derive(Clone, Copy)]
pub(super) struct Captures<'a>(pub(super) &'a [u32]);

impl<'a> Captures<'a> {
    pub(super) fn count_slots(group_count: usize) -> usize {
        2 * (group_count + 1) + 1
    }

    pub(super) fn get_offsets(self) -> &'a [u32] {
        &self.0[..self.0.len() - 1]
    }

    pub(super) fn get_last_group(self) -> Option<usize> {
        self.0.last().filter(|group| **group != UNSET).map(|group| *group as usize)
    }

    pub(super) fn get_match_range(self) -> Range<usize> {
        self.0[0] as usize..self.0[1] as usize
    }

    pub(super) fn get_range(self, group: usize) -> Option<Range<usize>> {
        let (start, end) = (self.0[2 * group], self.0[2 * group + 1]);
        (end != UNSET).then_some(start as usize..end as usize)
    }
}

fn is_character_boundary(utf8: &[u8], offset: usize) -> bool {
    utf8.get(offset).is_none_or(|byte| is_character_start(*byte))
}

/// The first character of `utf8`.
fn decode_character(utf8: &[u8]) -> Option<char> {
    let length = utf8.first()?.leading_ones().max(1) as usize;
    str::from_utf8(utf8.get(..length)?).ok()?.chars().next()
}

enum Frame {
    Explore { state: StateID, offset: u32 },
    RestoreSlot { slot: u32, value: u32 },
}

/// Searches one subject, which is shorter than 4 GiB. It is UTF-8, but validating it would make each search of a
/// tokenizer take time in proportion to the whole subject.
pub(super) struct Matcher<'a> {
    automaton: &'a Automaton,
    subject: &'a [u8],
    stack: Vec<Frame>,
    /// One bit per branch and offset from the start of the search. It grows with the offsets reached.
    visited: Vec<u64>,
    /// The [`Captures`] of the last match.
    pub(super) slots: Vec<u32>,
    pub(super) remaining_steps: u64,
    /// Called with the steps that are required if too few remain. Returns how many more are allowed.
    pub(super) request_steps: &'a dyn Fn(u64) -> u64,
}

impl<'a> Matcher<'a> {
    pub(super) fn new(automaton: &'a Automaton, group_count: usize, subject: &'a [u8]) -> Self {
        let slots = vec![UNSET; Captures::count_slots(group_count)];
        Matcher {
            automaton,
            subject,
            stack: Vec::with_capacity(INITIAL_STACK_CAPACITY),
            visited: Vec::new(),
            slots,
            remaining_steps: 0,
            request_steps: &|_| 0,
        }
    }

    /// Finds the leftmost match at or after byte `start`. With `must_advance`, it may not end at `start`.
    pub(super) fn find(&mut self, start: usize, anchor: Anchor, must_advance: bool) -> Result<bool, MatchError> {
        self.visited.clear();
        self.stack.clear();
        self.slots.fill(UNSET);
        self.consume_steps(self.slots.len())?;
        let end_min = if anchor == Anchor::Both { self.subject.len() } else { start + usize::from(must_advance) };
        let last_start = if anchor == Anchor::None { self.subject.len() } else { start };
        for offset in start..=last_start {
            if self.subject.get(offset).is_some_and(|byte| !self.automaton.first_bytes[usize::from(*byte)]) {
                self.consume_steps(usize::from(offset % SKIPPED_BYTES_PER_STEP == 0))?;
                continue;
            }
            self.stack.push(Frame::Explore { state: self.automaton.nfa.start_anchored(), offset: offset as u32 });
            while let Some(frame) = self.stack.pop() {
                match frame {
                    Frame::RestoreSlot { slot, value } => self.slots[slot as usize] = value,
                    Frame::Explore { state, offset } => {
                        if self.explore(state, offset as usize, start)?.is_some_and(|end| end >= end_min) {
                            return Ok(true);
                        }
                    }
                }
            }
        }
        Ok(false)
    }

    /// Follows the preferred path from `state`, and returns the offset at which it matches.
    fn explore(&mut self, mut state: StateID, mut offset: usize, start: usize) -> Result<Option<usize>, MatchError> {
        loop {
            self.consume_steps(1)?;
            let mut take_byte = || self.subject.get(offset).copied().inspect(|_| offset += 1);
            let next = match self.automaton.nfa.state(state) {
                State::ByteRange { trans } => take_byte().filter(|byte| trans.matches_byte(*byte)).map(|_| trans.next),
                State::Sparse(transitions) => take_byte().and_then(|byte| transitions.matches_byte(byte)),
                State::Dense(transitions) => take_byte().and_then(|byte| transitions.matches_byte(byte)),
                State::Look { look, next } => self.check_assertion(*look, offset).then_some(*next),
                State::Union { alternates } => self.branch(state, alternates, offset, start)?,
                State::BinaryUnion { alt1, alt2 } => self.branch(state, &[*alt1, *alt2], offset, start)?,
                State::Capture { next, slot, group_index, .. } => {
                    self.set_slot(slot.as_usize(), offset as u32);
                    if group_index.as_usize() > 0 && slot.as_usize() % 2 == 1 {
                        self.set_slot(self.slots.len() - 1, group_index.as_u32());
                    }
                    Some(*next)
                }
                State::Fail => None,
                State::Match { .. } => return Ok(Some(offset)),
            };
            let Some(next) = next else { return Ok(None) };
            state = next;
        }
    }

    fn set_slot(&mut self, slot: usize, value: u32) {
        let previous = std::mem::replace(&mut self.slots[slot], value);
        self.stack.push(Frame::RestoreSlot { slot: slot as u32, value: previous });
    }

    /// Returns the first alternative and defers the others, unless the branch was already explored at `offset`.
    #[inline(always)]
    fn branch(
        &mut self,
        state: StateID,
        alternatives: &[StateID],
        offset: usize,
        start: usize,
    ) -> Result<Option<StateID>, MatchError> {
        let bit_index =
            (offset - start) * self.automaton.branch_count + self.automaton.branch_indices[state.as_usize()];
        let (word_index, mask) = (bit_index / 64, 1 << (bit_index % 64));
        if word_index * size_of::<u64>() + self.stack.len() * size_of::<Frame>() > WORKSPACE_BYTES_MAX {
            return Err(MatchError::WorkspaceLimit);
        }
        if word_index >= self.visited.len() {
            self.consume_steps((word_index - self.visited.len()) / 8)?;
            self.visited.resize(word_index + 1, 0);
        }
        if self.visited[word_index] & mask != 0 {
            return Ok(None);
        }
        self.visited[word_index] |= mask;
        self.consume_steps(alternatives.len() / 4)?;
        let Some((first, deferred)) = alternatives.split_first() else { return Ok(None) };
        deferred
            .iter()
            .rev()
            .for_each(|state| self.stack.push(Frame::Explore { state: *state, offset: offset as u32 }));
        Ok(Some(*first))
    }

    fn check_assertion(&self, look: Look, offset: usize) -> bool {
        let split = self.subject.split_at_checked(offset).filter(|_| is_character_boundary(self.subject, offset));
        let Some((before, after)) = split else { return false };
        match look {
            Look::Start => before.is_empty(),
            Look::End => after.is_empty(),
            Look::StartLF => before.is_empty() || before.ends_with(b"\n"),
            Look::EndLF => after.is_empty() || after.starts_with(b"\n"),
            // See `END_OR_FINAL_NEWLINE`.
            Look::EndCRLF => after.is_empty() || after == b"\n",
            _ => {
                let is_ascii = matches!(look, Look::WordAscii | Look::WordAsciiNegate);
                let is_word =
                    |character: char| (character.is_ascii() || !is_ascii) && unicode::WORD.contains(character);
                let previous_offset = before.iter().rposition(|byte| is_character_start(*byte)).unwrap_or_default();
                let [follows_word, precedes_word] =
                    [&before[previous_offset..], after].map(|text| decode_character(text).is_some_and(is_word));
                let is_boundary = follows_word != precedes_word;
                // In CPython 3.11, `\B` does not match the empty string.
                !self.subject.is_empty() && is_boundary == matches!(look, Look::WordAscii | Look::WordUnicode)
            }
        }
    }

    #[inline]
    fn consume_steps(&mut self, step_count: usize) -> Result<(), MatchError> {
        if self.remaining_steps < step_count as u64 {
            self.remaining_steps += (self.request_steps)(step_count as u64);
        }
        self.remaining_steps = self.remaining_steps.checked_sub(step_count as u64).ok_or(MatchError::StepLimit)?;
        Ok(())
    }
}
