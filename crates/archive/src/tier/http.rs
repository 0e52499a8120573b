//! The HTTP client of an S3 tier. It sends the keys only to the endpoint, and returns no text of a refusal.

use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use http_body_util::{BodyExt, Limited};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::StatusCode;
use reqwest::header::LOCATION;
use tokio::sync::Notify;

use super::repetition::Repeater;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_ERROR_BODY_SIZE: usize = 256 << 10;
/// Above the longest of Amazon's codes.
const MAX_ERROR_CODE_LENGTH: usize = 64;

/// Replaces the connector of `object_store`, which follows redirects with the session token.
#[derive(Debug)]
pub(super) struct Connector {
    pub read_timeout: Option<Duration>,
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        let build_client = |max_idle_count| {
            let mut builder = reqwest::Client::builder()
                .user_agent("stripefs")
                .redirect(reqwest::redirect::Policy::none())
                .http1_only()
                .pool_max_idle_per_host(max_idle_count)
                .connect_timeout(CONNECT_TIMEOUT);
            if let Some(timeout) = self.read_timeout {
                builder = builder.read_timeout(timeout);
            }
            builder
                .build()
                .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })
        };
        let (client, repetition_client) = (build_client(usize::MAX)?, build_client(0)?);
        Ok(HttpClient::new(Service { client, repetition_client, repeater: Repeater::default() }))
    }
}

#[derive(Debug)]
struct Service {
    client: reqwest::Client,
    /// Reuses no connection, since whatever has lost one reply may have dropped the idle connections too.
    repetition_client: reqwest::Client,
    repeater: Repeater,
}

/// Keeps only the code. The other elements repeat the request and its token, in encodings that no redaction knows.
fn reduce_error_body(body: &[u8]) -> String {
    let body = String::from_utf8_lossy(body);
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
    let is_code = |code: &&str| {
        code.len() <= MAX_ERROR_CODE_LENGTH && code.bytes().all(|byte| byte.is_ascii_alphanumeric())
    };
    code.map(|(code, _)| code).filter(is_code).map(|code| format!("<Code>{code}</Code>")).unwrap_or_default()
}

/// Names only the host, since a signed URL has secrets in its query.
fn describe_redirect(response: &HttpResponse) -> String {
    let url = response.headers().get(LOCATION).and_then(|url| reqwest::Url::parse(url.to_str().ok()?).ok());
    let host = url.as_ref().and_then(reqwest::Url::host_str).unwrap_or("another location");
    format!(
        "the endpoint redirects to {host} ({}); configure the bucket's own endpoint and region",
        response.status()
    )
}

/// `object_store` takes any document for a listing, and a page without a token for the last. Keys have `<` escaped.
fn check_listing(body: &[u8]) -> Result<(), &'static str> {
    let body = String::from_utf8_lossy(body);
    let find_text = |tag| Some(body.split_once(tag)?.1.split('<').next()?.trim());
    match (find_text("<IsTruncated>"), find_text("<NextContinuationToken>")) {
        (None, _) if !body.contains("<ListBucket") => Err("the reply to a listing is no ListBucketResult"),
        (Some("true"), None | Some("")) => {
            Err("a truncated listing has no NextContinuationToken; the service must support ListObjectsV2")
        }
        _ => Ok(()),
    }
}

/// Returns once the whole reply has arrived, and notifies `progress` of each part.
async fn send_request(
    client: reqwest::Client,
    request: HttpRequest,
    progress: &Notify,
) -> Result<HttpResponse, HttpError> {
    let is_listing =
        request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
    let response = client.call(request).await?;
    progress.notify_one();
    if response.status().is_redirection() {
        return Err(HttpError::new(
            HttpErrorKind::Unknown,
            std::io::Error::other(describe_redirect(&response)),
        ));
    }
    let (parts, body) = response.into_parts();
    if !parts.status.is_success() {
        let body = Limited::new(body, MAX_ERROR_BODY_SIZE).collect().await;
        let body = body.map(|body| reduce_error_body(&body.to_bytes())).unwrap_or_default();
        return Ok(HttpResponse::from_parts(parts, body.into()));
    }
    let pieces: Vec<_> = body.bytes_stream().inspect_ok(|_| progress.notify_one()).try_collect().await?;
    let body = pieces.concat();
    if is_listing {
        check_listing(&body)
            .map_err(|reason| HttpError::new(HttpErrorKind::Decode, std::io::Error::other(reason)))?;
    }
    Ok(HttpResponse::from_parts(parts, body.into()))
}

/// Any other result of a repetition, such as a throttling or an expired signature, must not end a slow original.
fn is_final_result(result: &Result<HttpResponse, HttpError>) -> bool {
    result.as_ref().map(HttpResponse::status).is_ok_and(|status| {
        status.is_success() || matches!(status, StatusCode::NOT_FOUND | StatusCode::RANGE_NOT_SATISFIABLE)
    })
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let result = self.repeater.run_request(
            request.body().content_length(),
            |is_repetition, progress| {
                let client = if is_repetition { &self.repetition_client } else { &self.client };
                send_request(client.clone(), request.clone(), progress).boxed()
            },
            is_final_result,
        );
        result.await
    }
}
