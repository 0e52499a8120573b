//! Cancels mutations, as the mount does for a killed process. Each must take effect before that or never.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_client::{Client, Error, WaitPolicy};
use stripefs_protocol::timing::{MAX_CLOCK_RATE_ERROR, WRITE_ATTEMPT_LIFETIME};

use super::{READ_MASK, READ_WRITE_MASK, ROOT_USER, TestFile, Workload, convert_to_bytes};
use crate::Defect;
use crate::history::{Operation, encode_cells};
use crate::platform::{Host, SlowUplink};

impl Workload {
    /// Returns after how long the next mutation is cancelled, if it is.
    pub(super) fn draw_kill_delay(&self) -> Option<Duration> {
        let (random, is_slow) = (self.cluster.get_random(), self.cluster.network.has_slow_uplink());
        let is_permitted = !self.is_single_fault.load(Relaxed) && !self.is_stopping.load(Relaxed);
        let (probability, milliseconds) = if is_slow { (0.7, 5000.0..90_000.0) } else { (0.1, 0.1..5000.0) };
        (is_permitted && random.draw_bool(probability)).then(|| random.draw_duration(milliseconds))
    }

    pub(super) async fn run_or_cancel<T>(
        &self,
        client: &Client,
        call: impl Future<Output = T>,
        kill_delay: Option<Duration>,
    ) -> Option<T> {
        let Some(kill_delay) = kill_delay else { return Some(call.await) };
        let (cluster, kill) = (&self.cluster, self.cluster.executor.sleep(kill_delay));
        if cluster.defect == Some(Defect::FixedCancellationWait) {
            let expiry =
                cluster.executor.sleep(WRITE_ATTEMPT_LIFETIME.mul_f64(1.0 + 2.0 * MAX_CLOCK_RATE_ERROR));
            tokio::select! {
                biased;
                result = call => return Some(result),
                () = kill => {}
            }
            expiry.await;
            return None;
        }
        let result = client.run_until_cancelled(call, kill).await;
        if result.is_none() {
            cluster.recorder.count_event("mutation", format_args!("Cancelled"));
        }
        result
    }

    /// Slows the link of `host` for one write, and cancels that near the first extension whose deadline allows for
    /// the delay.
    pub(super) async fn cancel_slow_write(
        &self,
        host: Host,
        client: &Client,
        file: &TestFile,
    ) -> Result<(), Error> {
        let (cluster, random) = (&self.cluster, self.cluster.get_random());
        let handle = client.open_file(&ROOT_USER, file.id, READ_WRITE_MASK).await?;
        let observer = cluster.add_client(Host::Administrator, WaitPolicy::Forever, None);
        let observer_handle = observer.open_file(&ROOT_USER, file.id, READ_MASK).await?;
        let (delay, offset) = (random.draw_duration(6000.0..9000.0), file.hot_offset);
        let kill_delay = delay - random.draw_duration(500.0..3000.0);
        let cell = self.next_cell.fetch_add(1, Relaxed);
        let write = handle.write_at(convert_to_bytes(offset), encode_cells(cell..cell + 1));
        let slow_link = SlowLink::start(self, host, delay);
        let operation = Operation::Write { offset, cells: cell..cell + 1 };
        self.run_mutation_until(client, file, operation, write, Some(kill_delay)).await?;
        drop(slow_link);
        // A late write shows as a change between these reads.
        self.read_cells(&observer_handle, file, offset..offset + 1).await?;
        cluster.executor.sleep(delay).await;
        self.read_cells(&observer_handle, file, offset..offset + 1).await
    }
}

/// Restores the link when it is dropped, also by a crash of the client.
struct SlowLink<'a>(&'a Workload, Host);

impl<'a> SlowLink<'a> {
    fn start(workload: &'a Workload, host: Host, delay: Duration) -> Self {
        workload.cluster.network.set_slow_uplink(host, SlowUplink { delay, ..SlowUplink::default() });
        Self(workload, host)
    }
}

impl Drop for SlowLink<'_> {
    fn drop(&mut self) {
        self.0.cluster.network.set_slow_uplink(self.1, SlowUplink::default());
    }
}
