//! Checks the streams against those of tokio-rustls, and on damaged input.

use std::sync::Arc;

use rustls::ContentType::{self, Alert, ApplicationData, ChangeCipherSpec, Handshake, Unknown};
use rustls::crypto::cipher::OutboundPlainMessage;
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::server::UnbufferedServerConnection;
use rustls::{
    ConnectionTrafficSecrets, ProtocolVersion, ServerConfig, SupportedCipherSuite, Tls13CipherSuite,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;
use crate::credential::SERVER_NAME;
use crate::tls::handshake::{accept_tls, exchange_records};
use crate::{Authority, Role};

/// The header, the content type and the tag.
const RECORD_OVERHEAD: usize = HEADER_SIZE + 1 + 16;
const KEY_UPDATE_SIZE: usize = RECORD_OVERHEAD + 5;

type Streams = (RecordReader<ReadHalf<DuplexStream>>, RecordWriter<WriteHalf<DuplexStream>>);

/// Returns a rustls client and a server with these streams, whose pipe holds `pipe_size` bytes.
async fn connect_peers(pipe_size: usize) -> (TlsStream<DuplexStream>, Streams) {
    let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    let (client, server) = duplex(pipe_size);
    let (client, server) = tokio::join!(
        TlsConnector::from(credential.client_config).connect(SERVER_NAME.try_into().unwrap(), client),
        accept_tls(credential.server_config, split(server))
    );
    (client.unwrap(), server.unwrap().0)
}

fn create_data(size: usize) -> Vec<u8> {
    // Many records end in zeros, which must not be taken for padding.
    (0..size).map(|index| if index % 3 == 0 { 0 } else { (index / 7) as u8 }).collect()
}

#[tokio::test]
async fn rustls_exchanges_any_size_with_the_streams_across_key_updates() {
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
        }
    }
}

#[tokio::test]
async fn a_requested_key_update_precedes_the_next_record_only() {
    let (mut client, (mut reader, mut writer)) = connect_peers(1 << 20).await;
    client.get_mut().1.refresh_traffic_keys().unwrap();
    client.write_u8(1).await.and(client.flush().await).unwrap();
    reader.read_u8().await.unwrap();
    writer.write_u8(2).await.and(writer.write_u8(3).await).and(writer.shutdown().await).unwrap();
    let mut records = Vec::new();
    client.into_inner().0.read_to_end(&mut records).await.unwrap();
    assert_eq!(records.len(), KEY_UPDATE_SIZE + 2 * (RECORD_OVERHEAD + 1));
}

#[tokio::test]
async fn a_record_without_a_content_type_or_a_tag_is_an_error() {
    for body_size in 0..=16 {
        let (client, (mut reader, _writer)) = connect_peers(1 << 20).await;
        let (mut pipe, mut record) = (client.into_inner().0, vec![23, 3, 3, 0, body_size]);
        record.resize(HEADER_SIZE + usize::from(body_size), 0);
        pipe.write_all(&record).await.unwrap();
        assert_eq!(reader.read_u8().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn a_key_is_replaced_at_its_record_limit() {
    const RECORD_LIMIT: u64 = 5;
    const RECORD_COUNT: usize = 100;
    let credential = Authority::generate().unwrap().issue_credential(Role::Server, "node").unwrap();
    let provider = credential.server_config.crypto_provider();
    let suite = provider.cipher_suites[0].tls13().unwrap();
    let common = CipherSuiteCommon { confidentiality_limit: RECORD_LIMIT, ..suite.common };
    let suite = SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite { common, ..*suite })));
    let provider = CryptoProvider { cipher_suites: vec![suite], ..CryptoProvider::clone(provider) };
    let builder = ServerConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let resolver = credential.server_config.cert_resolver.clone();
    let mut config = builder.unwrap().with_no_client_auth().with_cert_resolver(resolver);
    config.send_tls13_tickets = 0;
    config.enable_secret_extraction = true;

    let (client, server) = duplex(4 << 20);
    let (mut endpoint, mut stream) =
        (UnbufferedServerConnection::new(Arc::new(config)).unwrap(), split(server));
    let (client, ()) = tokio::try_join!(
        TlsConnector::from(credential.client_config).connect(SERVER_NAME.try_into().unwrap(), client),
        exchange_records(&mut endpoint, &mut stream)
    )
    .unwrap();
    let ((_reader, mut writer), data) =
        (create_streams(endpoint, stream).unwrap(), create_data(RECORD_COUNT * MAX_CONTENT_SIZE));
    writer.write_all(&data).await.and(writer.shutdown().await).unwrap();

    let ((mut pipe, mut session), mut records, mut received) = (client.into_inner(), Vec::new(), Vec::new());
    pipe.read_to_end(&mut records).await.unwrap();
    let update_count = (records.len() - data.len() - RECORD_COUNT * RECORD_OVERHEAD) / KEY_UPDATE_SIZE;
    assert!(update_count + 1 >= RECORD_COUNT / RECORD_LIMIT as usize, "{update_count} key updates");
    let mut records = &records[..];
    while session.read_tls(&mut records).unwrap() > 0 {
        session.process_new_packets().unwrap();
        _ = std::io::Read::read_to_end(&mut session.reader(), &mut received);
    }
    assert!(received == data);
}

#[tokio::test]
async fn a_changed_repeated_or_truncated_record_is_an_error() {
    const CONTENT: &[u8] = b"content";
    const RECORD_SIZE: usize = RECORD_OVERHEAD + CONTENT.len();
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

/// Returns the streams of a server that has been sent `records`, which rustls itself would not send.
async fn receive_records(records: &[(ContentType, &[u8])]) -> Streams {
    let (client, streams) = connect_peers(1 << 20).await;
    let (mut pipe, session) = client.into_inner();
    let suite = session.negotiated_cipher_suite().unwrap().tls13().unwrap();
    let (first_sequence, secrets) = session.dangerous_extract_secrets().unwrap().tx;
    let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
        panic!("the cipher is not AES-128-GCM")
    };
    let mut encrypter = suite.aead_alg.encrypter(key, iv);
    for (sequence, &(typ, content)) in (first_sequence..).zip(records) {
        let message =
            OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_2, payload: content.into() };
        pipe.write_all(&encrypter.encrypt(message, sequence).unwrap().encode()).await.unwrap();
    }
    streams
}

#[tokio::test]
async fn padding_and_empty_records_add_no_bytes() {
    // The last byte that is not zero is the content type.
    let padded = [b'a', 0, ApplicationData.into(), 0, 0];
    let (mut reader, _) =
        receive_records(&[(ApplicationData, b""), (Unknown(0), &padded), (ApplicationData, b"b")]).await;
    let mut received = [1; 3];
    reader.read_exact(&mut received).await.unwrap();
    assert_eq!(&received, b"a\0b");
}

#[tokio::test]
async fn no_data_is_returned_or_sent_after_an_alert_or_an_invalid_record() {
    let records: [(ContentType, &[u8]); 7] = [
        (Unknown(0), &[0; 9]),
        (Alert, &[1, 0]),
        (Alert, &[2, 20]),
        (ChangeCipherSpec, &[1]),
        // An incomplete key update, and an invalid one.
        (Handshake, &[24, 0, 0, 1]),
        (Handshake, &[24, 0, 0, 1, 2]),
        (ApplicationData, &[1; MAX_CONTENT_SIZE + 1]),
    ];
    for (index, record) in records.into_iter().enumerate() {
        let (mut reader, mut writer) = receive_records(&[record, (ApplicationData, b"later")]).await;
        assert!(reader.read_u8().await.is_err() && reader.read_u8().await.is_err(), "record {index}");
        assert!(writer.write_u8(0).await.is_err(), "record {index}");
    }
}
