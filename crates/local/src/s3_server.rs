//! An S3 server on loopback that checks signatures, stores its objects as files, and injects faults.

use std::fs::{self, Permissions};
use std::num::NonZeroU64;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use s3s::Body;
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::time::Instant;

pub const ACCESS_KEY_ID: &str = "test-access-key-id";
pub const SECRET_ACCESS_KEY: &str = "test-secret-access-key";
/// Concurrent transfers alternate in slices of this size, as TCP connections share a link.
const SLICE_SIZE: usize = 256 << 10;
/// A timer that fires this late costs no bandwidth.
const TIMER_SLACK: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Default)]
pub struct S3Faults {
    pub delay: Duration,
    /// Bytes per second for all reads of chunks.
    pub bandwidth: Option<NonZeroU64>,
    /// Every nth request gets status 503, or its connection is closed. 0 is never.
    pub error_interval: u64,
    /// Every nth response with chunk data has a flipped bit. 0 is never.
    pub corruption_interval: u64,
    /// `DeleteObjects` gets status 501.
    pub lacks_bulk_delete: bool,
    /// Each listing succeeds without an entry, as one that lags can.
    pub has_empty_listings: bool,
}

#[derive(Default)]
struct State {
    faults: Mutex<S3Faults>,
    /// The objects whose keys end with this are in Glacier.
    cold_suffix: Mutex<Option<&'static str>>,
    session_token: Mutex<Option<&'static str>>,
    link_idle_time: Mutex<Option<Instant>>,
    request_count: AtomicU64,
    chunk_read_count: AtomicU64,
    read_bytes: AtomicU64,
}

impl State {
    /// Returns the end of the reservation.
    fn reserve_link(&self, duration: Duration) -> Instant {
        let (mut idle_time, earliest) = (self.link_idle_time.lock().unwrap(), Instant::now() - TIMER_SLACK);
        let start = idle_time.map_or(earliest, |time| time.max(earliest));
        *idle_time.insert(start + duration)
    }
}

pub struct S3Server {
    /// Dropped before the directory.
    _runtime: Runtime,
    directory: TempDir,
    endpoint: String,
    state: Arc<State>,
}

async fn answer_request(
    service: S3Service,
    state: Arc<State>,
    request: Request<Incoming>,
) -> Result<Response<Body>, &'static str> {
    let faults = *state.faults.lock().unwrap();
    tokio::time::sleep(faults.delay).await;
    let number = state.request_count.fetch_add(1, Ordering::Relaxed) + 1;
    if number.is_multiple_of(2 * faults.error_interval) {
        return Err("injected error");
    } else if number.is_multiple_of(faults.error_interval) {
        return Ok(Response::builder().status(StatusCode::SERVICE_UNAVAILABLE).body(Body::empty()).unwrap());
    }
    let token = request.headers().get("x-amz-security-token").and_then(|token| token.to_str().ok());
    if token != *state.session_token.lock().unwrap() {
        // Like AWS, it repeats the token.
        let response = s3s::s3_error!(ExpiredToken, "the token {token:?} has expired").to_http_response();
        return response.map_err(|_| "the error has no encoding");
    } else if faults.lacks_bulk_delete && request.method() == Method::POST {
        return s3s::s3_error!(NotImplemented).to_http_response().map_err(|_| "the error has no encoding");
    }
    if faults.has_empty_listings && request.uri().query().is_some_and(|query| query.contains("list-type=2")) {
        return Ok(Response::new(String::from("<ListBucketResult></ListBucketResult>").into()));
    }
    let is_read = request.method() == Method::GET;
    if is_read
        && state.cold_suffix.lock().unwrap().is_some_and(|suffix| request.uri().path().ends_with(suffix))
    {
        let response = s3s::s3_error!(InvalidObjectState).to_http_response();
        return response.map_err(|_| "the error has no encoding");
    }
    let response = service.call(request.map(Body::from)).await.map_err(|_| "the service failed")?;
    if !is_read || response.status() != StatusCode::PARTIAL_CONTENT {
        return Ok(response);
    }
    let (parts, body) = response.into_parts();
    let mut data = body.collect().await.map_err(|_| "the body failed")?.to_bytes().to_vec();
    state.read_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
    if (state.chunk_read_count.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(faults.corruption_interval)
    {
        data[0] ^= 1;
    }
    if let Some(bandwidth) = faults.bandwidth {
        for slice in data.chunks(SLICE_SIZE) {
            let duration = Duration::from_secs_f64(slice.len() as f64 / bandwidth.get() as f64);
            tokio::time::sleep_until(state.reserve_link(duration)).await;
        }
    }
    Ok(Response::from_parts(parts, data.into()))
}

impl S3Server {
    pub fn start() -> Self {
        Self::start_in(&std::env::temp_dir())
    }

    pub fn start_in(parent_directory: &Path) -> Self {
        Self::start_at(parent_directory, ([127, 0, 0, 1], 0).into())
    }

    pub fn start_at(parent_directory: &Path, address: std::net::SocketAddr) -> Self {
        let directory = tempfile::tempdir_in(parent_directory).unwrap();
        fs::create_dir_all(directory.path().join("root/bucket")).unwrap();
        let mut builder =
            S3ServiceBuilder::new(s3s_fs::FileSystem::new(directory.path().join("root")).unwrap());
        builder.set_auth(SimpleAuth::from_single(ACCESS_KEY_ID, SECRET_ACCESS_KEY));
        let (service, state) = (builder.build(), Arc::<State>::default());
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind(address)).unwrap();
        let (endpoint, shared_state) = (format!("http://{}", listener.local_addr().unwrap()), state.clone());
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                _ = socket.set_nodelay(true);
                let (service, state) = (service.clone(), shared_state.clone());
                let handler =
                    service_fn(move |request| answer_request(service.clone(), state.clone(), request));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), handler));
            }
        });
        let server = Self { _runtime: runtime, directory, endpoint, state };
        server.write_keys(SECRET_ACCESS_KEY, 0o600);
        server
    }

    pub fn write_keys(&self, secret: &str, mode: u32) {
        let path = self.directory.path().join("keys.toml");
        fs::write(&path, format!("access_key_id = \"{ACCESS_KEY_ID}\"\nsecret_access_key = \"{secret}\"\n"))
            .unwrap();
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }

    /// Refuses all requests without `token`.
    pub fn set_session_token(&self, token: &'static str) {
        *self.state.session_token.lock().unwrap() = Some(token);
    }

    pub fn write_temporary_keys(&self, token: &str) {
        let keys =
            format!("access_key_id = \"{ACCESS_KEY_ID}\"\nsecret_access_key = \"{SECRET_ACCESS_KEY}\"\n");
        fs::write(self.directory.path().join("keys.toml"), format!("{keys}session_token = \"{token}\"\n"))
            .unwrap();
    }

    /// Returns the arguments that name the tier.
    pub fn format_arguments(&self) -> String {
        let keys = self.directory.path().join("keys.toml");
        format!("s3://bucket/some/prefix --endpoint {} --keys {}", self.endpoint, keys.display())
    }

    pub fn get_bucket_directory(&self) -> PathBuf {
        self.directory.path().join("root/bucket")
    }

    pub fn set_faults(&self, faults: S3Faults) {
        *self.state.faults.lock().unwrap() = faults;
    }

    /// Makes GET fail with `InvalidObjectState` for the keys that end with `suffix`. HEAD and listings succeed.
    pub fn set_cold_suffix(&self, suffix: Option<&'static str>) {
        *self.state.cold_suffix.lock().unwrap() = suffix;
    }

    /// Returns the bytes of chunks that were read since the last call.
    pub fn take_read_bytes(&self) -> u64 {
        self.state.read_bytes.swap(0, Ordering::Relaxed)
    }
}
