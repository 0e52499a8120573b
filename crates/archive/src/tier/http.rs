//! The HTTP client of an S3 tier. It sends the keys only to the endpoint, and returns no text of a refusal.

use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::header::LOCATION;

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
        let mut builder = reqwest::Client::builder()
            .user_agent("stripefs")
            .redirect(reqwest::redirect::Policy::none())
            .http1_only()
            .connect_timeout(CONNECT_TIMEOUT);
        if let Some(timeout) = self.read_timeout {
            builder = builder.read_timeout(timeout);
        }
        let client = builder.build();
        let client =
            client.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Service(client)))
    }
}

#[derive(Debug)]
struct Service(reqwest::Client);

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

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing =
            request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
        let response = self.0.call(request).await?;
        if response.status().is_success() && is_listing {
            let (parts, body) = response.into_parts();
            let body = body.bytes().await?;
            check_listing(&body)
                .map_err(|reason| HttpError::new(HttpErrorKind::Decode, std::io::Error::other(reason)))?;
            return Ok(HttpResponse::from_parts(parts, body.into()));
        } else if response.status().is_success() {
            return Ok(response);
        } else if response.status().is_redirection() {
            return Err(HttpError::new(
                HttpErrorKind::Unknown,
                std::io::Error::other(describe_redirect(&response)),
            ));
        }
        let (parts, body) = response.into_parts();
        let body = Limited::new(body, MAX_ERROR_BODY_SIZE).collect().await;
        let body = body.map(|body| reduce_error_body(&body.to_bytes())).unwrap_or_default();
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}
