//! A read-only HTTP server, for the metrics and the status page.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

pub type Response = hyper::Response<Full<Bytes>>;

/// These bound the descriptors and memory that unauthenticated peers can take from a node.
const MAX_CONNECTION_COUNT: usize = 64;
const MAX_REQUEST_SIZE: usize = 32 << 10;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(15);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub fn build_response(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    let policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

pub fn build_error_response(status: StatusCode, reason: impl std::fmt::Display) -> Response {
    build_response(status, "text/plain; charset=utf-8", format!("{reason}\n"))
}

/// Answers one `GET` or `HEAD` request per connection. Runs until it is dropped.
pub async fn serve_http<F: Future<Output = Response> + Send>(
    listener: TcpListener,
    answer_request: impl Fn(Parts) -> F + Clone + Send + Sync + 'static,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let answer_request = answer_request.clone();
        let service = service_fn(move |request: Request<_>| {
            let (request, answer_request) = (request.into_parts().0, answer_request.clone());
            async move {
                Ok::<_, Infallible>(match request.method {
                    Method::GET | Method::HEAD => answer_request(request).await,
                    _ => build_error_response(
                        StatusCode::METHOD_NOT_ALLOWED,
                        "only GET and HEAD are supported",
                    ),
                })
            }
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_SIZE)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            drop(timeout(CONNECTION_TIMEOUT, connection).await);
            drop(permit);
        });
    }
}
