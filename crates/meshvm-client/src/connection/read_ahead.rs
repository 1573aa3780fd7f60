//! Handles whose streams read a limited number of pages ahead of their consumer.

use std::sync::Arc;

use tokio::sync::{Semaphore, mpsc};

use super::Client;
use crate::page_gate::{PageGate, PageSlot};

impl Client {
    /// Returns a handle whose streams hold at most `page_count` pages of about 1 MiB each.
    pub fn limit_read_ahead(&self, page_count: usize) -> Self {
        Self { page_count_max: Some(page_count.max(1)), ..self.clone() }
    }

    /// Returns a handle for one stream at a time, without read-ahead. Each page takes one of `page_permits` from its arrival until
    /// [`Client::release_page`] or the request of the next item.
    pub fn read_on_demand(&self, page_permits: Arc<Semaphore>) -> Self {
        Self { page_gate: Some(PageGate::new(page_permits)), ..self.limit_read_ahead(1) }
    }

    /// Declares that the last item has left memory.
    pub fn release_page(&self) {
        self.page_gate.iter().for_each(PageGate::release_page);
    }

    /// Returns a handle for a stream that the producer of this handle's stream consumes.
    pub(crate) fn prepare_inner_stream(&self) -> Self {
        Self { page_gate: self.page_gate.as_ref().map(PageGate::create_inner_gate), ..self.clone() }
    }

    pub(crate) async fn reserve_page<'a, T>(&'a self, output: &'a mpsc::Sender<T>) -> Option<PageSlot<'a, T>> {
        PageSlot::reserve(self.page_gate.as_ref(), output).await
    }
}
