//! Handshakes, credentials and multiplexed calls over loopback sockets.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{CatalogRequest, ClusterId, JobResponse, NodeId, Request, Response, ShardId, ShardRequest};
use meshvm_transport::{
    Accepted, CallId, Connection, Credentials, FRAME_BYTES_MAX, FrameReader, PeerHello, Role, ServerIdentity,
    TransportError, accept, connect, create_credentials,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const PEER: PeerHello = PeerHello { cluster_id: ClusterId(9), source: NodeId(2), destination: NodeId(1), lane: 0 };

/// Starts node 1 of cluster 9. Per connection, it answers two requests in reverse order with their shard ids.
async fn start_server(credentials: Option<Credentials>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let identity = ServerIdentity { cluster_id: ClusterId(9), node: NodeId(1), credentials };
    tokio::spawn(async move {
        loop {
            let _ = serve_connection(listener.accept().await.unwrap().0, &identity).await;
        }
    });
    address
}

async fn serve_connection(socket: TcpStream, identity: &ServerIdentity) -> Result<(), TransportError> {
    if let Accepted::Frames(Role::Client, mut reader, mut writer, _) = accept(socket, identity).await? {
        let calls: [(CallId, Request); 2] = [reader.read().await?, reader.read().await?];
        for (id, request) in calls.into_iter().rev() {
            let Request::Shard(shard, _) = request else { panic!("unexpected {request:?}") };
            writer
                .send(&(
                    id,
                    Response::Jobs(JobResponse::Launched {
                        new_count: shard.0.into(),
                        sync_time: Duration::ZERO,
                        receipt: Default::default(),
                    }),
                ))
                .await?;
        }
    }
    Ok(())
}

fn create_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    create_credentials(directory.path(), &[]).unwrap();
    directory
}

async fn assert_refused(address: &str, role: Role, credentials: Option<&Credentials>, expected: &str) {
    match connect(address, role, credentials).await.err() {
        Some(TransportError::Refused(reason)) => assert!(reason.contains(expected), "{reason}"),
        other => panic!("expected a refusal with {expected:?}, got {other:?}"),
    }
}

#[tokio::test]
async fn responses_reach_their_calls_with_and_without_tls() {
    let directory = create_directory();
    for is_secured in [false, true] {
        let address = start_server(is_secured.then(|| Credentials::load_for_node(directory.path()).unwrap())).await;
        let credentials = is_secured.then(|| Credentials::load_for_client(directory.path()).unwrap());
        let connection = Connection::connect(&address, credentials.as_ref()).await.unwrap();
        let call = |shard| {
            connection.call(Request::Shard(
                ShardId(shard),
                ShardRequest::Catalog(CatalogRequest::GetJob { name: "a".into() }),
            ))
        };
        let (first, second) = (call(1), call(2));
        assert_eq!(
            second.await.unwrap(),
            Response::Jobs(JobResponse::Launched {
                new_count: 2,
                sync_time: Duration::ZERO,
                receipt: Default::default()
            })
        );
        assert_eq!(
            first.await.unwrap(),
            Response::Jobs(JobResponse::Launched {
                new_count: 1,
                sync_time: Duration::ZERO,
                receipt: Default::default()
            })
        );
        assert!(call(3).await.is_err());
        assert!(connection.is_closed());
    }
}

#[tokio::test]
async fn foreign_peers_clients_and_versions_are_refused() {
    let address = start_server(None).await;
    assert!(connect(&address, Role::Peer(PEER), None).await.is_ok());
    assert_refused(&address, Role::Peer(PeerHello { cluster_id: ClusterId(8), ..PEER }), None, "cluster 8").await;
    assert_refused(&address, Role::Peer(PeerHello { destination: NodeId(3), ..PEER }), None, "node 3").await;
    assert!(Connection::connect_to_cluster(&address, Some(ClusterId(9)), Default::default(), None).await.is_ok());
    let foreign = Connection::connect_to_cluster(&address, Some(ClusterId(8)), Default::default(), None).await;
    assert!(matches!(foreign, Err(TransportError::Refused(reason)) if reason.contains("cluster 8")));

    let mut socket = TcpStream::connect(&address).await.unwrap();
    socket.write_all(b"\x89MVM\xe7\x03\0\0").await.unwrap();
    let answer: Result<(), String> = FrameReader::new(Box::new(socket)).read().await.unwrap();
    assert!(answer.unwrap_err().contains("999"));
}

#[tokio::test]
async fn a_secured_node_admits_only_its_own_credentials() {
    let (directory, foreign_directory) = (create_directory(), create_directory());
    let node_credentials = Credentials::load_for_node(directory.path()).unwrap();
    let address = start_server(Some(node_credentials.clone())).await;
    assert!(connect(&address, Role::Peer(PEER), Some(&node_credentials)).await.is_ok());

    assert_refused(&address, Role::Client, None, "requires TLS").await;
    assert_refused(&start_server(None).await, Role::Client, Some(&node_credentials), "TLS failed").await;
    let foreign = Credentials::load_for_node(foreign_directory.path()).unwrap();
    assert_refused(&address, Role::Client, Some(&foreign), "TLS failed").await;
    let client_credentials = Credentials::load_for_client(directory.path()).unwrap();
    assert_refused(&address, Role::Peer(PEER), Some(&client_credentials), "node certificate").await;

    // These credentials trust the server, but have another cluster's token and node certificate.
    fs::copy(directory.path().join("ca.pem"), foreign_directory.path().join("ca.pem")).unwrap();
    let wrong_token = Credentials::load_for_client(foreign_directory.path()).unwrap();
    assert_refused(&address, Role::Client, Some(&wrong_token), "token").await;
    let wrong_certificate = Credentials::load_for_node(foreign_directory.path()).unwrap();
    assert!(connect(&address, Role::Peer(PEER), Some(&wrong_certificate)).await.is_err());

    let mut socket = TcpStream::connect(&address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("requires HTTPS"), "{response}");
}

#[test]
fn existing_credentials_are_not_overwritten() {
    let error = create_credentials(create_directory().path(), &[]).unwrap_err();
    assert!(error.to_string().contains("not empty"), "{error}");
}

#[tokio::test]
async fn peers_exchange_frames_above_the_limit_of_clients() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let identity = ServerIdentity { cluster_id: ClusterId(9), node: NodeId(1), credentials: None };
        let accepted = accept(listener.accept().await.unwrap().0, &identity).await.unwrap();
        let Accepted::Frames(_, mut reader, mut writer, _) = accepted else { panic!("the peer has sent HTTP") };
        writer.send(&reader.read::<Bytes>().await.unwrap()).await.unwrap();
    });
    let (mut reader, mut writer) = connect(&address, Role::Peer(PEER), None).await.unwrap();
    writer.send(&Bytes::from(vec![7; FRAME_BYTES_MAX + 1])).await.unwrap();
    assert_eq!(reader.read::<Bytes>().await.unwrap().len(), FRAME_BYTES_MAX + 1);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn accepted_plaintext_connection_has_a_user_timeout_only_for_a_peer() {
    for role in [Role::Peer(PEER), Role::Client] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let identity = ServerIdentity { cluster_id: ClusterId(9), node: NodeId(1), credentials: None };
        let read_timeout = async {
            let socket = listener.accept().await.unwrap().0;
            let duplicate = socket2::SockRef::from(&socket).try_clone().unwrap();
            accept(socket, &identity).await.unwrap();
            duplicate.tcp_user_timeout().unwrap()
        };
        let (timeout, _) = tokio::join!(read_timeout, connect(&address, role, None));
        assert_eq!(timeout.is_some(), role != Role::Client, "{role:?}");
    }
}

/// Sends about `byte_count` bytes over TLS to a receive buffer of 8 KiB. Returns whether that counts as a transfer.
#[cfg(target_os = "linux")]
async fn observe_transfer(byte_count: usize) -> bool {
    let (directory, listener) = (create_directory(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    // The client's send buffer grows with the segment size.
    socket2::SockRef::from(&listener).set_tcp_mss(1000).unwrap();
    socket2::SockRef::from(&listener).set_recv_buffer_size(8 << 10).unwrap();
    let credentials = Credentials::load_for_node(directory.path()).unwrap();
    let identity = ServerIdentity { cluster_id: ClusterId(9), node: NodeId(1), credentials: Some(credentials.clone()) };
    let address = listener.local_addr().unwrap().to_string();
    let (connection, accepted) = tokio::join!(Connection::connect(&address, Some(&credentials)), async {
        accept(listener.accept().await.unwrap().0, &identity).await.unwrap()
    });
    let (connection, Accepted::Frames(_, mut reader, _writer, _)) = (connection.unwrap(), accepted) else {
        panic!("expected frames")
    };
    let _call = connection.call(Request::Shard(
        ShardId(0),
        ShardRequest::Catalog(CatalogRequest::GetJob { name: "a".repeat(byte_count) }),
    ));
    reader.read::<(CallId, Request)>().await.unwrap();
    connection.get_last_transfer_time().is_some()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn request_that_fits_the_tls_buffer_but_not_the_socket_counts_as_a_transfer() {
    assert!(!observe_transfer(10).await);
    assert!(observe_transfer(450_000).await);
}

#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "B399")]
async fn request_that_waits_in_the_send_buffer_counts_as_a_transfer() {
    assert!(observe_transfer(24_000).await, "B399: progress within the kernel's send buffer is not visible");
}
