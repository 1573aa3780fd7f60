//! The worker's access to the core of its own node.

use std::rc::Rc;

use meshvm_core::{Node, NodeCall};
use meshvm_protocol::NodeId;
use tokio::sync::oneshot;

use crate::error::{Error, Result};

#[derive(Clone)]
pub(crate) struct LocalNode {
    pub id: NodeId,
    pub send_call: Rc<dyn Fn(NodeCall)>,
}

impl LocalNode {
    /// Runs `function` on the core's thread.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Node) -> T + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        (self.send_call)(Box::new(move |node| drop(sender.send(function(node)))));
        receiver.await.map_err(|_| Error::unavailable(format!("node {} is stopping", self.id)))
    }

    /// For a damaged record file of this node. Returns the error with which the task goes to another replica.
    pub(crate) async fn report_damage(&self, cause: String) -> Error {
        let error = Error::unavailable(&cause);
        self.call(|node| node.report_damage(cause)).await.err().unwrap_or(error)
    }
}
