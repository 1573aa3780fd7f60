//! The log and the store that all replicas of a node share.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;

use super::table::{Table, TableId};
use crate::io::{Log, LogPosition, LogReader, StoreView};

/// The node's log, shared with the Raft groups, which read old entries back.
#[derive(Clone)]
pub(crate) struct SharedLog(pub Rc<RefCell<Box<dyn Log>>>);

impl SharedLog {
    pub(crate) fn end(&self) -> LogPosition {
        self.0.borrow().end()
    }
}

impl LogReader for SharedLog {
    fn read(&self, position: LogPosition, length: usize) -> std::io::Result<Bytes> {
        self.0.borrow().read(position, length)
    }
}

/// Hands out the ids of new tables, and remembers the tables that the next checkpoint deletes.
pub(crate) struct Tables {
    pub store: Rc<dyn StoreView>,
    pub next_id: TableId,
    pub dropped: Vec<TableId>,
}

impl Tables {
    pub(crate) fn create(&mut self) -> Table {
        self.next_id.0 += 1;
        Table::new(TableId(self.next_id.0 - 1), self.store.clone())
    }
}
