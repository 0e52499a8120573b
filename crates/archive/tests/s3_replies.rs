//! What an S3 endpoint's replies can make the tier send or report.

use std::fs::Permissions;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use stripefs_archive::{Tier, open_tier};
use stripefs_protocol::archive::TierLocation;
use tempfile::TempDir;

const TOKEN: &str = "session/token+";

/// Returns a tier whose endpoint answers with `head` and `body`, and the directory of its key file.
fn open_tier_with_reply(head: String, body: String) -> (Arc<dyn Tier>, TempDir) {
    open_tier_with_first_reply(None, head, body)
}

/// The first connection gets only `first_reply`, and stays open.
fn open_tier_with_first_reply(
    mut first_reply: Option<&'static str>,
    head: String,
    body: String,
) -> (Arc<dyn Tier>, TempDir) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let mut stalled_streams = Vec::new();
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            if let Some(reply) = first_reply.take() {
                _ = stream.write_all(reply.as_bytes());
                stalled_streams.push(stream);
                continue;
            }
            _ = write!(
                stream,
                "HTTP/1.1 {head}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            );
        }
    });
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("keys.toml");
    let keys = format!("access_key_id = 'KEYID'\nsecret_access_key = 'SECRET'\nsession_token = '{TOKEN}'");
    std::fs::write(&key_path, keys).unwrap();
    std::fs::set_permissions(&key_path, Permissions::from_mode(0o600)).unwrap();
    let [region, bucket, prefix] = ["region", "bucket", "prefix"].map(String::from);
    let tier =
        open_tier(&TierLocation::S3WithKeyFile { endpoint, region, bucket, prefix, key_path }).unwrap();
    (tier, directory)
}

/// Returns the error of a read that the endpoint answers with `head` and `body`.
async fn read_with_reply(head: String, body: String) -> String {
    let (tier, _directory) = open_tier_with_reply(head, body);
    tier.read_object("key", None).await.unwrap_err().to_string()
}

#[tokio::test]
async fn an_incomplete_listing_with_status_200_fails() {
    let format_listing = |elements| format!("<ListBucketResult>{elements}</ListBucketResult>");
    for (body, expected_error) in [
        (format_listing("<IsTruncated>false</IsTruncated>"), None),
        (
            format_listing("<IsTruncated>true</IsTruncated><NextMarker>key</NextMarker>"),
            Some("ListObjectsV2"),
        ),
        ("<Error><Code>InternalError</Code></Error>".into(), Some("no ListBucketResult")),
    ] {
        let (tier, _directory) = open_tier_with_reply("200 OK".into(), body);
        match (tier.list_directory("directory").await, expected_error) {
            (Ok(entries), None) => assert_eq!(entries, []),
            (Err(error), Some(expected)) => assert!(error.to_string().contains(expected), "{error}"),
            (result, expected) => panic!("{result:?}, expected the error {expected:?}"),
        }
    }
}

#[tokio::test]
async fn an_error_has_the_code_of_a_refusal_and_none_of_its_text() {
    let hex_token = String::from_iter(TOKEN.bytes().map(|byte| format!("{byte:02x} ")));
    let body = format!(
        "<Error><Code>SignatureDoesNotMatch</Code><Message>session%2Ftoken%2B</Message><Bytes>{hex_token}</Bytes></Error>"
    );
    let message = read_with_reply("403 Forbidden".into(), body).await;
    assert!(message.contains("403") && message.contains("SignatureDoesNotMatch"), "{message}");
    assert!(!message.contains(&hex_token) && !message.contains("session"), "{message}");
}

#[tokio::test]
async fn a_redirect_is_reported_and_not_followed() {
    let other_listener = TcpListener::bind("127.0.0.2:0").unwrap();
    other_listener.set_nonblocking(true).unwrap();
    let head =
        format!("307 Redirect\r\nLocation: http://{}/key?session", other_listener.local_addr().unwrap());
    // A request to the other listener would never be answered.
    let read = tokio::time::timeout(std::time::Duration::from_secs(60), read_with_reply(head, String::new()));
    let message = read.await.unwrap();
    assert!(message.contains("redirects to 127.0.0.2") && !message.contains("session"), "{message}");
    assert_eq!(other_listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[tokio::test]
async fn a_request_whose_reply_is_lost_or_stops_is_repeated() {
    const LISTING: &str = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
    let [read, partial_read, write, deletion] = ["", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n<", "", ""]
        .map(|reply| open_tier_with_first_reply(Some(reply), "200 OK\r\nETag: \"1\"".into(), LISTING.into()));
    let requests = futures::future::try_join4(
        read.0.read_object("key", None),
        partial_read.0.read_object("key", None),
        write.0.write_object("key", Default::default()),
        deletion.0.delete_directory("directory"),
    );
    let results = tokio::time::timeout(std::time::Duration::from_secs(60), requests).await;
    assert_eq!(results.unwrap().unwrap(), (Some(LISTING.into()), Some(LISTING.into()), (), ()));
}
