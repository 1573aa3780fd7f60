//! The queue in which stops and requests wait for the disk.

use std::collections::VecDeque;

use crate::io::LoadSequence;

/// After this many loads for one stop or request, it reads with blocking. That bounds its repeated work, and it
/// proceeds also if the loaded pages are evicted at once.
pub(crate) const LOAD_COUNT_MAX: u8 = 32;

/// Items that wait for loads, which finish in order.
pub(crate) struct LoadQueue<T>(VecDeque<(LoadSequence, T)>);

impl<T> Default for LoadQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> LoadQueue<T> {
    pub(crate) fn push(&mut self, load: LoadSequence, item: T) {
        self.0.push_back((load, item));
    }

    pub(crate) fn pop_loaded(&mut self, finished_load: LoadSequence) -> Option<T> {
        self.0.pop_front_if(|(load, _)| *load <= finished_load).map(|(_, item)| item)
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &T> {
        self.0.iter().map(|(_, item)| item)
    }
}
