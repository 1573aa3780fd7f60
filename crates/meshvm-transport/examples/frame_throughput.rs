//! Measures what it costs to send and receive a 34 KB frame over loopback. Both ends share one thread, so the time
//! per frame is CPU time.

use std::time::Instant;

use bytes::Bytes;
use meshvm_protocol::{ClusterId, NodeId};
use meshvm_transport::{Accepted, Credentials, Role, ServerIdentity, accept, connect, create_credentials};
use tokio::net::TcpListener;

const FRAME_COUNT: u32 = 40_000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    create_credentials(directory.path(), &[])?;
    let payload = Bytes::from(vec![7; 34_000]);
    for credentials in [None, Some(Credentials::load_for_node(directory.path())?)] {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let identity = ServerIdentity { cluster_id: ClusterId(1), node: NodeId(1), credentials };
        let (accepted, (_reader, mut writer)) = tokio::try_join!(
            async { accept(listener.accept().await?.0, &identity).await },
            connect(&address, Role::Client, identity.credentials.as_ref()),
        )?;
        let Accepted::Frames(_, mut reader, _writer, _) = accepted else { unreachable!("the client sends frames") };
        for batch_length in [1, 8] {
            let start = Instant::now();
            for _ in 0..FRAME_COUNT / batch_length {
                (0..batch_length).try_for_each(|_| writer.push(&payload).map(drop))?;
                tokio::try_join!(writer.flush(), async {
                    for _ in 0..batch_length {
                        reader.read::<Bytes>().await?;
                    }
                    Ok(())
                })?;
            }
            let (has_tls, duration) = (identity.credentials.is_some(), start.elapsed() / FRAME_COUNT);
            println!("TLS {has_tls}, {batch_length} per write: {duration:.1?} per frame");
        }
    }
    Ok(())
}
