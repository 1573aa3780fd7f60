//! A state on its way to its next stop. Its source compresses it once, and relays pass those bytes on.

use bytes::Bytes;
use meshvm_protocol::{INPUT_BYTES_MAX, pack_quickly, unpack};
use meshvm_vm::State;
use serde::{Deserialize, Serialize};

use crate::state::link::IMAGE_BYTES_MAX;
use crate::token::measure_state;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OfferedState {
    state: State,
    /// The image and the input are packed, unless they are empty.
    is_packed: bool,
}

impl OfferedState {
    pub(crate) fn new(mut state: State, is_packed: bool) -> Self {
        for bytes in [&mut state.image, &mut state.input].into_iter().filter(|bytes| is_packed && !bytes.is_empty()) {
            *bytes = pack_quickly(bytes);
        }
        Self { state, is_packed }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        measure_state(&self.state)
    }

    /// A corrupt image or input becomes empty, so that the state does not have the hash that its token names.
    pub(crate) fn unpack(self) -> State {
        let Self { mut state, is_packed } = self;
        for (bytes, length_max) in [(&mut state.image, IMAGE_BYTES_MAX), (&mut state.input, INPUT_BYTES_MAX)] {
            if is_packed && !bytes.is_empty() {
                *bytes = unpack(bytes, length_max).unwrap_or_else(|_| Bytes::new());
            }
        }
        state
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::token::hash_state;

    #[test]
    fn packed_state_is_smaller_and_its_corruption_changes_the_hash() {
        for input in [Bytes::new(), vec![2; 3000].into()] {
            let state = State { image: vec![1; 2000].into(), input, input_parts: Vec::new() };
            assert_eq!(OfferedState::new(state.clone(), false).unpack(), state);
            let mut packed = OfferedState::new(state.clone(), true);
            assert!(packed.count_bytes() < 100);
            assert_eq!(packed.clone().unpack(), state);
            packed.state.image.truncate(9);
            assert_ne!(hash_state(&packed.unpack()), hash_state(&state));
        }
    }
}
