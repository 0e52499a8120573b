//! The tests' S3 server as a process: an archive tier for machines that share no directory. Its keys are public.

use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use clap::Parser;
use stripefs_local::s3_server::{ACCESS_KEY_ID, S3Server, SECRET_ACCESS_KEY};

/// Serves an empty bucket with the name `bucket`, until it is killed
#[derive(Parser)]
struct Arguments {
    address: SocketAddr,
    /// The objects are stored in a new subdirectory of it
    directory: PathBuf,
    /// Receives the keys for `stripefs tier configure --keys`
    keys_path: PathBuf,
}

fn main() -> anyhow::Result<()> {
    let Arguments { address, directory, keys_path } = Arguments::parse();
    let _server = S3Server::start_at(&directory, address);
    let mut file =
        std::fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(keys_path)?;
    writeln!(file, "access_key_id = {ACCESS_KEY_ID:?}\nsecret_access_key = {SECRET_ACCESS_KEY:?}")?;
    loop {
        std::thread::park();
    }
}
