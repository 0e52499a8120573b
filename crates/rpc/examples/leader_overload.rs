//! Sends listings of the root directory to the metadata leader at fixed rates, whether or not it keeps up.
//!
//! Usage: `leader_overload CREDENTIAL ADDRESS,... CLIENT_COUNT RATE:SECONDS...`
//!
//! For each second it prints the calls that succeeded within the stall limit, those that did not, and the slowest one.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{ReadDirectory, User};
use stripefs_protocol::timing::STALL_LIMIT;
use stripefs_rpc::{Credential, MetadataClient, TlsTransport};
use stripefs_runtime::Runtime;

const TICKS_PER_SECOND: u32 = 200;

#[derive(Default)]
struct Totals {
    success_count: u64,
    failure_count: u64,
    max_duration: Duration,
}

async fn list_root(client: MetadataClient, totals: Arc<Mutex<Totals>>) {
    let (user, start_time) =
        (User { uid: 0, gid: 0, supplementary_groups: Vec::new() }, tokio::time::Instant::now());
    let call = ReadDirectory {
        user,
        directory: FileId::ROOT,
        after: 0,
        max_entry_count: 1000,
        includes_attributes: true,
        permit: None,
    };
    let is_success = client.call(call, Some(STALL_LIMIT)).await.is_ok();
    let mut totals = totals.lock();
    totals.success_count += u64::from(is_success);
    totals.failure_count += u64::from(!is_success);
    totals.max_duration = totals.max_duration.max(start_time.elapsed());
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [credential, addresses, client_count, phases @ ..] = &arguments[..] else {
        return Err("expected the arguments CREDENTIAL ADDRESS,... CLIENT_COUNT RATE:SECONDS...".into());
    };
    let credential = Credential::load(credential)?;
    let addresses = addresses.split(',').map(str::parse).collect::<Result<Vec<_>, _>>()?;
    let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
    let connect = |_| MetadataClient::new(runtime.clone(), TlsTransport::new(&credential), addresses.clone());
    let clients = Vec::from_iter((0..client_count.parse::<usize>()?).map(connect));
    let (mut clients, totals) = (clients.iter().cycle(), Arc::<Mutex<Totals>>::default());
    let mut ticker = tokio::time::interval(Duration::from_secs(1) / TICKS_PER_SECOND);
    for phase in phases {
        let (rate, seconds) =
            phase.split_once(':').ok_or_else(|| format!("expected RATE:SECONDS, not {phase:?}"))?;
        let calls_per_tick = rate.parse::<usize>()? / TICKS_PER_SECOND as usize;
        for _ in 0..seconds.parse::<u32>()? {
            for _ in 0..TICKS_PER_SECOND {
                ticker.tick().await;
                for client in clients.by_ref().take(calls_per_tick) {
                    tokio::spawn(list_root(client.clone(), totals.clone()));
                }
            }
            let Totals { success_count, failure_count, max_duration } = std::mem::take(&mut *totals.lock());
            println!(
                "rate={rate} succeeded={success_count} failed={failure_count} slowest={:.2}",
                max_duration.as_secs_f64()
            );
        }
    }
    Ok(())
}
