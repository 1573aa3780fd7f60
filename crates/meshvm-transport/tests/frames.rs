//! Frames survive any fragmentation, and damaged input yields an error, never a panic or a wrong message.

use std::io::Cursor;

use bytes::Bytes;
use meshvm_protocol::{Record, RecordRequest, Request, Response, ShardId, ShardRequest};
use meshvm_transport::{FRAME_BYTES_MAX, FrameReader, FrameWriter, TransportError};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::AsyncReadExt;

fn generate_bytes(random: &mut StdRng, length_max: usize) -> Vec<u8> {
    let mut bytes = vec![0; random.random_range(0..=length_max)];
    random.fill(&mut bytes[..]);
    bytes
}

fn generate_request(random: &mut StdRng, length_max: usize) -> Request {
    let value = generate_bytes(random, length_max).into();
    let records = vec![Record { partition: "manifest/7".into(), key: "parcel/1".into(), value }];
    Request::Shard(
        ShardId(1),
        ShardRequest::Records(RecordRequest::Import {
            import_id: random.random(),
            batch_index: 0,
            known_index: 0,
            records,
        }),
    )
}

async fn encode_requests(requests: &[Request]) -> Vec<u8> {
    let (write_half, mut read_half) = tokio::io::duplex(1 << 20);
    let mut writer = FrameWriter::new(Box::new(write_half));
    for request in requests {
        writer.send(request).await.unwrap();
    }
    drop(writer);
    let mut bytes = Vec::new();
    read_half.read_to_end(&mut bytes).await.unwrap();
    bytes
}

async fn decode_until_error(bytes: Vec<u8>) -> (Vec<Request>, TransportError) {
    let mut reader = FrameReader::new(Box::new(Cursor::new(bytes)));
    let mut requests = Vec::new();
    loop {
        match reader.read().await {
            Ok(request) => requests.push(request),
            Err(error) => return (requests, error),
        }
    }
}

fn build_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), &crc32fast::hash(body).to_le_bytes(), body].concat()
}

#[tokio::test]
async fn frames_round_trip_under_any_fragmentation() {
    let mut random = StdRng::seed_from_u64(1);
    for (fragment_bytes, length_max) in [(1, 100), (7, 1000), (4099, 100_000), (1 << 20, 5 << 20)] {
        let expected: Vec<_> = (0..20).map(|_| generate_request(&mut random, length_max)).collect();
        let (write_half, read_half) = tokio::io::duplex(fragment_bytes);
        let (mut reader, mut writer) = (FrameReader::new(Box::new(read_half)), FrameWriter::new(Box::new(write_half)));
        for request in &expected {
            writer.push(request).unwrap();
        }
        tokio::spawn(async move { writer.flush().await.unwrap() });
        for request in &expected {
            assert_eq!(&reader.read::<Request>().await.unwrap(), request);
        }
        assert!(matches!(reader.read::<Request>().await, Err(TransportError::Closed)));
    }
}

#[tokio::test]
async fn every_bit_flip_and_truncation_yields_a_strict_prefix() {
    let mut random = StdRng::seed_from_u64(2);
    let expected: Vec<_> = (0..4).map(|_| generate_request(&mut random, 60)).collect();
    let bytes = encode_requests(&expected).await;
    for bit_index in 0..bytes.len() * 8 {
        let mut flipped = bytes.clone();
        flipped[bit_index / 8] ^= 1 << (bit_index % 8);
        for damaged in [flipped, bytes[..bit_index / 8].to_vec()] {
            let (requests, _) = decode_until_error(damaged).await;
            assert!(requests.len() < expected.len() && expected.starts_with(&requests), "bit {bit_index}");
        }
    }
}

#[tokio::test]
async fn mutated_bodies_with_valid_checksums_are_decoded_or_refused() {
    let mut random = StdRng::seed_from_u64(3);
    let mut refused_count = 0;
    for _ in 0..20_000 {
        let mut body = postcard::to_stdvec(&generate_request(&mut random, 20)).unwrap();
        for _ in 0..random.random_range(1..6) {
            let index = random.random_range(0..body.len());
            body[index] = if random.random() { random.random() } else { random.random_range(0..16) };
        }
        match decode_until_error(build_frame(&body)).await {
            (_, TransportError::Malformed(_)) => refused_count += 1,
            (requests, error) => assert!(requests.len() == 1 && matches!(error, TransportError::Closed), "{error}"),
        }
        let response = FrameReader::new(Box::new(Cursor::new(build_frame(&body)))).read::<Response>().await;
        assert!(matches!(response, Ok(_) | Err(TransportError::Malformed(_))));
    }
    assert!(refused_count > 1000, "{refused_count}");
}

#[tokio::test]
async fn the_size_limit_applies_on_both_sides() {
    let header = u64::to_le_bytes(FRAME_BYTES_MAX as u64 + 1);
    assert!(matches!(decode_until_error(header.to_vec()).await.1, TransportError::FrameTooLarge { .. }));

    let (write_half, read_half) = tokio::io::duplex(64);
    let mut writer = FrameWriter::new(Box::new(write_half));
    assert!(matches!(writer.push(&Bytes::from(vec![0; FRAME_BYTES_MAX])), Err(TransportError::FrameTooLarge { .. })));
    writer.send(&7u8).await.unwrap();
    assert_eq!(FrameReader::new(Box::new(read_half)).read::<u8>().await.unwrap(), 7);
}
