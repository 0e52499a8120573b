//! Checks the record layer against that of rustls, and on damaged input.

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;
use crate::credential::SERVER_NAME;
use crate::tls::handshake::accept_tls;
use crate::{Authority, Role};

type Streams = (RecordReader<ReadHalf<DuplexStream>>, RecordWriter<WriteHalf<DuplexStream>>);

/// Returns a rustls client and a server with this record layer, whose pipe holds `pipe_size` bytes.
async fn connect_peers(pipe_size: usize) -> (TlsStream<DuplexStream>, Streams) {
    let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    let (client, server) = duplex(pipe_size);
    let (client, server) = tokio::join!(
        TlsConnector::from(credential.client_config).connect(SERVER_NAME.try_into().unwrap(), client),
        accept_tls(credential.server_config, split(server))
    );
    (client.unwrap(), server.unwrap().0)
}

/// Returns the two ends of one direction.
async fn connect_record_layers() -> Streams {
    let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    let (client, server) = duplex(1 << 20);
    let ((_, writer), ((reader, _), _)) = tokio::try_join!(
        crate::tls::handshake::connect_tls(credential.client_config, split(client)),
        accept_tls(credential.server_config, split(server))
    )
    .unwrap();
    (reader, writer)
}

fn create_data(size: usize) -> Vec<u8> {
    // Many records end in zeros, which must not be taken for padding.
    (0..size).map(|index| if index % 3 == 0 { 0 } else { (index / 7) as u8 }).collect()
}

#[tokio::test]
async fn rustls_exchanges_any_size_with_the_record_layer_across_key_updates() {
    for pipe_size in [4099, 1 << 20] {
        let (mut client, (mut reader, mut writer)) = connect_peers(pipe_size).await;
        for size in [1, 100, MAX_CONTENT_SIZE - 1, MAX_CONTENT_SIZE, MAX_CONTENT_SIZE + 1, 47_008, 600_001] {
            let (data, mut received) = (create_data(size), vec![0; size]);
            client.get_mut().1.refresh_traffic_keys().unwrap();
            let send = async { client.write_all(&data).await.and(client.flush().await) };
            let (first, rest) = received.split_at_mut(size / 3);
            let receive = async { reader.read_exact(first).await.and(reader.read_exact(rest).await) };
            tokio::try_join!(send, receive).unwrap();
            assert!(received == data, "size {size}");

            received.fill(1);
            let send = async { writer.write_all(&data).await.and(writer.flush().await) };
            tokio::try_join!(send, client.read_exact(&mut received)).unwrap();
            assert!(received == data, "size {size}");
            assert_eq!(writer.get_key().sequence, size.div_ceil(MAX_CONTENT_SIZE) as u64, "the key is new");
        }
    }
}

#[tokio::test]
async fn a_key_is_replaced_at_its_record_limit() {
    let (mut reader, mut writer) = connect_record_layers().await;
    // AES-GCM's limit is 2^24 records: here two with data, and the update.
    (writer.get_key().sequence, reader.get_key().sequence) = ((1 << 24) - 3, (1 << 24) - 3);
    let (data, mut received) = (create_data(5 * MAX_CONTENT_SIZE), vec![0; 5 * MAX_CONTENT_SIZE]);
    writer.write_all(&data).await.and(writer.flush().await).unwrap();
    reader.read_exact(&mut received).await.unwrap();
    assert!(received == data);
    assert_eq!((writer.get_key().sequence, reader.get_key().sequence), (3, 3));
}

#[tokio::test]
async fn a_changed_repeated_or_truncated_record_is_an_error() {
    const CONTENT: &[u8] = b"content";
    const RECORD_SIZE: usize = HEADER_SIZE + CONTENT.len() + 1 + TAG_SIZE;
    for case in 0..RECORD_SIZE + 2 {
        for output_size in [1, 100] {
            let (client, (mut reader, _writer)) = connect_peers(1 << 20).await;
            let (mut pipe, mut session) = client.into_inner();
            let mut record = Vec::new();
            std::io::Write::write_all(&mut session.writer(), CONTENT).unwrap();
            session.write_tls(&mut record).unwrap();
            let expected = if case == RECORD_SIZE { CONTENT } else { b"" };
            match case {
                0..RECORD_SIZE => record[case] ^= 1,
                RECORD_SIZE => record.extend(record.clone()),
                _ => record.truncate(RECORD_SIZE - 1),
            }
            pipe.write_all(&record).await.and(pipe.shutdown().await).unwrap();
            let (mut received, mut output) = (Vec::new(), vec![0; output_size]);
            while let Ok(length) = reader.read(&mut output).await {
                assert!(length > 0, "case {case}");
                received.extend_from_slice(&output[..length]);
            }
            assert_eq!(received, expected, "case {case}");
        }
    }
}

#[tokio::test]
async fn padding_and_empty_records_add_no_bytes() {
    let (mut reader, mut writer) = connect_record_layers().await;
    writer.seal_record(APPLICATION_DATA, b"").unwrap();
    // The last byte that is not zero is the content type.
    writer.seal_record(0, &[b'a', 0, APPLICATION_DATA, 0, 0]).unwrap();
    writer.write_all(b"b").await.and(writer.flush().await).unwrap();
    let mut received = [1; 3];
    reader.read_exact(&mut received).await.unwrap();
    assert_eq!(&received, b"a\0b");
}

#[tokio::test]
async fn no_data_is_returned_after_an_alert_or_an_invalid_record() {
    let records: [(u8, &[u8]); 7] = [
        (0, &[0; 9]),
        (ALERT, &[1, 0]),
        (ALERT, &[2, 20]),
        (20, &[1]),
        (HANDSHAKE, &KEY_UPDATE_PREFIX),
        (HANDSHAKE, &[24, 0, 0, 1, 2]),
        (APPLICATION_DATA, &[1; MAX_CONTENT_SIZE + 1]),
    ];
    for (index, (content_type, content)) in records.into_iter().enumerate() {
        let (mut reader, mut writer) = connect_record_layers().await;
        writer.seal_record(content_type, content).unwrap();
        writer.write_all(b"later").await.and(writer.flush().await).unwrap();
        assert!(reader.read_u8().await.is_err() && reader.read_u8().await.is_err(), "record {index}");
    }
}
