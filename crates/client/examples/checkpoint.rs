//! Writes a striped checkpoint from concurrent ranks, and verifies it through a second client.
//!
//! ```text
//! cargo run -p stripefs-client --example checkpoint -- CREDENTIAL_PATH METADATA_ADDRESS...
//! ```

use std::error::Error;

use futures::future::try_join_all;
use stripefs_client::{Bytes, Client, ClientOptions, OpenOptions, StripeCount, Striping};

const RANK_COUNT: u8 = 16;
const RECORD_SIZE: usize = 1 << 20;

fn create_record(rank: u8) -> Bytes {
    vec![rank; RECORD_SIZE].into()
}

fn get_offset(rank: u8) -> u64 {
    u64::from(rank) * RECORD_SIZE as u64
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let credential_path = arguments.next().ok_or("usage: checkpoint CREDENTIAL_PATH METADATA_ADDRESS...")?;
    let addresses = arguments.map(|address| address.parse()).collect::<Result<_, _>>()?;
    write_and_verify_checkpoint(&ClientOptions::new(addresses, credential_path)).await
}

pub async fn write_and_verify_checkpoint(options: &ClientOptions) -> Result<(), Box<dyn Error>> {
    let (writer, reader) = (Client::connect(options).await?, Client::connect(options).await?);
    let path = format!("/checkpoint-example-{}", std::process::id());

    let striping = Some(Striping::new(RECORD_SIZE as u64, StripeCount::All));
    let open_options = OpenOptions { striping, is_exclusive: true, ..OpenOptions::for_creating(0o644) };
    let output = writer.get_file_system().open_file(&path, &open_options).await?;
    try_join_all((0..RANK_COUNT).map(|rank| output.write_at(get_offset(rank), create_record(rank)))).await?;

    // The writes are visible without a sync or a close.
    let input = reader.get_file_system().open_file(&path, &OpenOptions::for_reading()).await?;
    for rank in 0..RANK_COUNT {
        if input.read_at(get_offset(rank), RECORD_SIZE).await? != create_record(rank) {
            return Err(format!("the record of rank {rank} differs").into());
        }
    }
    println!(
        "verified {} bytes of {path} in layout generation {}",
        input.get_size().await?,
        input.get_generation()
    );

    output.close().await?;
    writer.get_file_system().remove_entry(&path).await?;
    writer.close().await?;
    Ok(reader.close().await?)
}
