//! Checks that every change of a file changes its times, while wall clocks step and skewed replicas take over.

use std::ops::Range;
use std::time::Duration;

use stripefs_client::{
    AccessMode, AttributeChanges, Attributes, Client, Error, File, FileId, StripeCount, Striping, Timestamp,
    WaitPolicy,
};

use crate::Violation;
use crate::cluster::Cluster;
use crate::history::STRIPE_SIZE;
use crate::platform::Host;
use crate::workload::{READ_WRITE_MASK, ROOT_USER};

const FILE_NAME: &str = "times";
const STRIPE_COUNT: u32 = 3;
const CHANGE_COUNT: usize = 8;
/// Exceeds the error of the clients' estimates at the largest permitted difference of clock rates.
const RESOLUTION: Duration = Duration::from_millis(1500);
/// A time that was at most this far ahead of the leader's wall clock is followed only by later ones.
const MONOTONIC_OFFSET: Duration = Duration::from_secs(15);
/// Once a step has taken effect, a new time is at most this far ahead of the leader's wall clock.
const MAX_OFFSET: Duration = Duration::from_secs(25);
const STEP_DURATION: Duration = Duration::from_secs(8);

/// What is known about the clocks at one change.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    may_step_back: bool,
    max_time: Option<Timestamp>,
}

fn check_time(name: &str, old: Timestamp, new: Timestamp, bounds: Bounds) -> Result<(), Violation> {
    let is_changed = new > old || (bounds.may_step_back && new < old);
    if is_changed && bounds.max_time.is_none_or(|max_time| new <= max_time) {
        return Ok(());
    }
    Err(Violation::WrongTime(format!(
        "a change has taken the {name} from {old:?} to {new:?}, with {bounds:?}"
    )))
}

/// Returns `old` with the access time of `new`, if the leader has reset one in the future to the cluster clock's time. It does
/// so in the background after an open. `wall_times` has the leader's wall time before `old` and after `new`.
pub(crate) fn apply_access_time_reset(
    old: &Attributes,
    new: &Attributes,
    wall_times: Range<Timestamp>,
) -> Attributes {
    let is_reset = is_access_time_reset(old.access_time, new.access_time, wall_times);
    Attributes { access_time: if is_reset { new.access_time } else { old.access_time }, ..old.clone() }
}

fn is_access_time_reset(old: Timestamp, new: Timestamp, wall_times: Range<Timestamp>) -> bool {
    new < old && wall_times.start <= new + RESOLUTION && new <= wall_times.end + MAX_OFFSET
}

impl Cluster {
    pub fn get_leader(&self) -> Host {
        Host::Metadata(self.consensus.get_leader_index().unwrap_or_default())
    }

    pub fn get_leader_time(&self) -> Timestamp {
        self.get_process(self.get_leader()).get_runtime().get_wall_time()
    }

    /// Sets the wall clock of each metadata replica to `offset_seconds` after the leader's.
    pub fn align_metadata_clocks(&self, offset_seconds: f64) {
        let time = self.get_leader_time();
        for process in (0..self.metadata_count).map(|index| self.get_process(Host::Metadata(index))) {
            let own_time = process.get_runtime().get_wall_time();
            process.step_wall_clock(
                (time - own_time).as_secs_f64() - (own_time - time).as_secs_f64() + offset_seconds,
            );
        }
    }
}

struct TimeCheck<'a> {
    cluster: &'a Cluster,
    clients: Vec<Client>,
    file: FileId,
}

/// Leaves the wall clocks stepped.
pub(crate) async fn check_file_times(cluster: &Cluster, observer: &Client) -> Result<(), Violation> {
    let run_check = async {
        let striping = Striping::new(STRIPE_SIZE, StripeCount::AtMost(STRIPE_COUNT));
        let file = cluster.create_protected_file(observer, FILE_NAME, striping, AccessMode::Read).await?.0;
        file.close().await?;
        let start_client = |index| cluster.start_client(Host::Client(index), WaitPolicy::Forever);
        let check = TimeCheck { cluster, clients: (0..2).map(start_client).collect(), file: file.get_id() };
        let result = check.run_changes(observer).await?;
        futures::future::try_join_all(check.clients.iter().map(Client::close)).await?;
        observer.unlink_file(&ROOT_USER, FileId::ROOT, FILE_NAME.as_bytes()).await?;
        Ok::<_, Error>(result)
    };
    run_check.await.map_err(|error| Violation::UnexpectedError(format!("while checking times: {error:?}")))?
}

impl TimeCheck<'_> {
    async fn run_changes(&self, observer: &Client) -> Result<Result<(), Violation>, Error> {
        let (cluster, random) = (self.cluster, self.cluster.get_random());
        let mut handles: [Option<File>; 2] = Default::default();
        let mut old = observer.get_attributes(self.file).await?;
        let mut may_step_back = old.change_time > cluster.get_leader_time() + MONOTONIC_OFFSET;
        // A `chmod` keeps a modification time from before a step.
        let mut has_step_since_write = false;
        for _ in 0..CHANGE_COUNT {
            let last_time = cluster.get_leader_time().max(old.change_time.max(old.modification_time));
            let start_time = cluster.executor.get_time();
            self.disturb_clocks().await;
            if random.draw_bool(0.3) {
                for handle in handles.iter_mut().filter_map(Option::take) {
                    handle.close().await?;
                }
            }
            let delay = *random.choose_item(&[RESOLUTION, STEP_DURATION]);
            cluster.executor.sleep(delay).await;
            may_step_back |= last_time + (cluster.executor.get_time() - start_time)
                > cluster.get_leader_time() + MONOTONIC_OFFSET;

            let (index, is_write) = (random.draw_number(0..handles.len()), random.draw_bool(0.7));
            if is_write {
                let handle = match &mut handles[index] {
                    Some(handle) => handle,
                    vacant => vacant
                        .insert(self.clients[index].open_file(&ROOT_USER, self.file, READ_WRITE_MASK).await?),
                };
                handle
                    .write_at(u64::from(random.draw_number(0..STRIPE_COUNT)) * STRIPE_SIZE, "data".into())
                    .await?;
            } else {
                let changes = AttributeChanges { mode: Some(0o666), ..Default::default() };
                self.clients[index].set_attributes(&ROOT_USER, self.file, changes, false).await?;
            }
            let new = observer.get_attributes(self.file).await?;
            let max_time = (delay == STEP_DURATION).then(|| cluster.get_leader_time() + MAX_OFFSET);
            let bounds = Bounds { may_step_back, max_time };
            let mut result = check_time("change time", old.change_time, new.change_time, bounds);
            has_step_since_write |= may_step_back;
            if is_write {
                let bounds = Bounds { may_step_back: std::mem::take(&mut has_step_since_write), max_time };
                result = result.and(check_time(
                    "modification time",
                    old.modification_time,
                    new.modification_time,
                    bounds,
                ));
            }
            if result.is_err() {
                return Ok(result);
            }
            cluster
                .recorder
                .count_event("time", format_args!("{}", if may_step_back { "Changed" } else { "Advanced" }));
            // A step that has not taken effect yet concerns the next change too.
            may_step_back &= delay != STEP_DURATION;
            old = new;
        }
        Ok(Ok(()))
    }

    async fn disturb_clocks(&self) {
        let (cluster, random) = (self.cluster, self.cluster.get_random());
        let max_seconds = *random.choose_item(&[12.0, 12.0, 100.0, 3e7]);
        let seconds = random.draw_number(-max_seconds..max_seconds);
        match random.draw_number(0..4) {
            0 => cluster.get_process(Host::Client(random.draw_number(0..2))).step_wall_clock(seconds),
            1 => {
                cluster.align_metadata_clocks(seconds);
                cluster.depose_leader();
                // The clients need a renewal from the new leader.
                cluster.executor.sleep(Duration::from_secs(5)).await;
            }
            _ => cluster.get_process(cluster.get_leader()).step_wall_clock(seconds),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unchanged_earlier_or_future_time_is_a_violation() {
        let is_accepted = |seconds, may_step_back| {
            let create_time = |seconds| Timestamp { seconds, nanoseconds: 0 };
            let bounds = Bounds { may_step_back, max_time: Some(create_time(20)) };
            check_time("time", create_time(10), create_time(seconds), bounds).is_ok()
        };
        assert_eq!([9, 10, 11, 21].map(|seconds| is_accepted(seconds, false)), [false, false, true, false]);
        assert_eq!([9, 10, 11, 21].map(|seconds| is_accepted(seconds, true)), [true, false, true, false]);
    }

    #[test]
    fn only_a_future_access_time_may_change_and_only_to_the_current_time() {
        let is_accepted = |old_seconds, new_seconds| {
            let create_time = |seconds| Timestamp { seconds, nanoseconds: 0 };
            is_access_time_reset(
                create_time(old_seconds),
                create_time(new_seconds),
                create_time(43)..create_time(45),
            )
        };
        assert_eq!(
            [0, 41, 43, 71, 439].map(|seconds| is_accepted(438, seconds)),
            [false, false, true, false, false]
        );
        assert_eq!([30, 43].map(|seconds| is_accepted(40, seconds)), [false, false]);
    }
}
