//! Repeated queries of one node's status.

use meshvm_client::{ClientOptions, NodeStatusReader};
use meshvm_protocol::{ClusterId, NodeId, Request, RequestError, Response};
use meshvm_transport::{Accepted, CallId, ServerIdentity, accept};
use tokio::net::TcpListener;

/// The node answers two requests per connection with that connection's index, and closes it at the third.
#[tokio::test]
async fn reader_reuses_its_connection_and_replaces_one_that_closes_during_a_request() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let reader = NodeStatusReader::new(&listener.local_addr().unwrap().to_string(), &ClientOptions::default());
    tokio::spawn(async move {
        let identity = ServerIdentity { cluster_id: ClusterId(1), node: NodeId(1), credentials: None };
        for index in 0.. {
            let accepted = accept(listener.accept().await.unwrap().0, &identity).await.unwrap();
            let Accepted::Frames(_, mut requests, mut responses, _) = accepted else { panic!("expected a client") };
            for request_index in 0..3 {
                if let Ok((id, _)) = requests.read::<(CallId, Request)>().await
                    && request_index < 2
                {
                    let error = RequestError::Invalid(format!("connection {index}"));
                    responses.send(&(id, Response::Error(error))).await.unwrap();
                }
            }
        }
    });
    for expected in ["connection 0", "connection 0", "connection 1", "connection 1"] {
        let actual = reader.read_status().await.unwrap_err().to_string();
        assert!(actual.contains(expected), "{actual}");
    }
}
