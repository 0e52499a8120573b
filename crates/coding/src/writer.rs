//! Stores a codeword on the least loaded shards of a group, and replaces a shard that fails or is late.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use stripefs_layout::{BootTime, Generation, Geometry, ObjectId, ShardId};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{
    CodewordId, CodingGroup, FragmentKey, FragmentPlacement, FreeFragments, FreeSurplusFragment, PutFragment,
    Reference, ReferenceSlice, SHARED_OWNER, ShardRoute,
};
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, Lane, ReplyTiming};

use crate::codec::encode_fragments;
use crate::load::{Direction, FREE_TIMEOUT, PendingTransfer, Rank, SPEED_CHECK_INTERVAL};
use crate::surplus::{CodewordTiming, FragmentReply, PendingSurplus};
use crate::{FragmentChecksums, MAX_HEDGE_DELAY, ShardAccess, ShardClient};

/// A write stays inline after this many codewords have failed.
const MAX_FAILED_CODEWORD_COUNT: usize = 2;
/// With one data fragment, a code would store as much as whole copies do.
pub(crate) const MIN_DATA_COUNT: usize = 2;
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One piece of a write, encoded for one object. It keeps its fragments, because a fence can void those that
/// are stored.
pub struct Codeword {
    id: CodewordId,
    object: ObjectId,
    /// Identifies the group.
    first_shard: ShardId,
    geometry: Geometry,
    length: u32,
    /// The regular ones.
    fragments: Vec<Payload>,
    /// The parity after `fragments`. Only the first attempt sends it.
    surplus: Option<Payload>,
    /// The first attempt's shards by fragment index, and then those for replacements.
    planned_shards: Vec<ShardId>,
    /// Of the regular fragments that are known to be durable.
    placements: Vec<Option<FragmentPlacement>>,
    /// The time in which a majority of the fragments was first stored.
    typical_latency: Option<Duration>,
    /// The last stamp that a shard has refused as below its fence.
    fenced_stamp: Option<Generation>,
    was_sent: bool,
    /// Another codeword of the same data has failed.
    is_replacement: bool,
    /// The sum of the times for which the stored fragments have waited in this process.
    link_wait: Duration,
}

impl Codeword {
    pub fn get_mean_link_wait(&self) -> Duration {
        self.link_wait / self.fragments.len() as u32
    }

    /// Returns whether the layout has a generation after `stamp`, which would refuse an inline write too.
    pub fn is_fenced(&self, stamp: Generation) -> bool {
        self.fenced_stamp == Some(stamp)
    }

    /// Returns the share of the data's length whose fragments are not stored, or are void in `groups`.
    pub fn count_unstored_bytes(&self, groups: &[CodingGroup]) -> u64 {
        let group =
            groups.iter().find(|group| !group.is_frozen && get_first_shard(group) == Some(self.first_shard));
        let is_unstored = |placement: &&Option<_>| {
            !group.zip(placement.as_ref()).is_some_and(|(group, placement)| is_valid_in(group, placement))
        };
        let unstored_count = self.placements.iter().filter(is_unstored).count();
        u64::from(self.length) * unstored_count as u64 / self.placements.len() as u64
    }

    /// Returns `None` unless every regular fragment is durable. So `surplus` need not be.
    fn get_slice(&self, surplus: Option<FragmentPlacement>) -> Option<ReferenceSlice> {
        let mut fragments: Vec<_> = self.placements.iter().copied().collect::<Option<_>>()?;
        fragments.extend(surplus.filter(|surplus| !self.is_placed_on(surplus.shard)));
        Some(self.create_slice(fragments))
    }

    /// Returns a slice that has the durable `surplus`, and a running transfer in place of the one regular fragment that is not
    /// durable. Also returns that transfer.
    fn get_slice_with_surplus(
        &self,
        surplus: FragmentPlacement,
        running: &[(usize, &ShardRoute)],
    ) -> Option<(ReferenceSlice, (usize, ShardId))> {
        let is_late = |(index, route): &&(usize, &ShardRoute)| {
            self.placements[*index].is_none() && route.shard != surplus.shard
        };
        let &(index, route) = running.iter().find(is_late).filter(|_| !self.is_placed_on(surplus.shard))?;
        let mut placements = self.placements.clone();
        placements[index] = Some(FragmentPlacement {
            shard: route.shard,
            checksum: self.fragments[index].checksum,
            ..surplus
        });
        let fragments = placements.into_iter().chain([Some(surplus)]).collect::<Option<_>>()?;
        Some((self.create_slice(fragments), (index, route.shard)))
    }

    fn create_key(&self, index: usize, stamp: Generation) -> FragmentKey {
        FragmentKey { object: self.object, codeword: self.id, index: index as u8, stamp }
    }

    fn create_slice(&self, fragments: Vec<FragmentPlacement>) -> ReferenceSlice {
        let reference = Reference {
            codeword: self.id,
            is_shared: self.object == SHARED_OWNER,
            data_count: self.geometry.data_count,
            length: self.length,
            fragments,
        };
        ReferenceSlice { reference: Arc::new(reference), range: 0..self.length }
    }

    fn is_placed_on(&self, shard: ShardId) -> bool {
        self.placements.iter().flatten().any(|placement| placement.shard == shard)
    }
}

/// Returns the largest number of data fragments for `length` bytes in `group`, or `None` if they stay inline.
pub fn get_data_count(group: &CodingGroup, length: usize) -> Option<usize> {
    let fragment_length = group.min_fragment_length.max(1) as usize;
    // Rounding keeps the code of a write that the kernel has shortened by a few bytes.
    let data_count = ((length + fragment_length / 8) / fragment_length).min(group.geometry.data_count.into());
    (data_count >= MIN_DATA_COUNT && !group.is_frozen).then_some(data_count)
}

fn get_first_shard(group: &CodingGroup) -> Option<ShardId> {
    group.shards.first().map(|route| route.shard)
}

fn is_valid_in(group: &CodingGroup, placement: &FragmentPlacement) -> bool {
    let mut routes = group.shards.iter();
    routes.any(|route| route.shard == placement.shard && route.fence <= placement.stamp && !route.is_lost)
}

/// Returns whether an object may take a fragment of `stamp` on `shard` in the generation of `groups`.
pub fn accepts_fragment(groups: &[CodingGroup], shard: ShardId, stamp: Generation) -> bool {
    let placement = FragmentPlacement { shard, stamp, checksum: Default::default() };
    groups.iter().any(|group| !group.is_frozen && is_valid_in(group, &placement))
}

/// Returns whether an object may take `reference` in the generation of `groups`.
pub fn is_referable(groups: &[CodingGroup], reference: &Reference) -> bool {
    let holds_fragments = |group| reference.fragments.iter().all(|placement| is_valid_in(group, placement));
    groups.iter().filter(|group| !group.is_frozen).any(holds_fragments)
}

impl ShardClient {
    /// Returns a reference to `data` that the object may take in the generation `stamp`, which is that of
    /// `access.groups`. Returns `None` if the data must be written inline.
    ///
    /// Call this before **every** attempt of the mutation, with the same `codeword`, which starts as `None`. It
    /// sends again only the fragments that a fence has voided since the previous call.
    pub async fn store_data(
        &self,
        access: ShardAccess<'_>,
        stamp: Generation,
        data: &Bytes,
        codeword: &mut Option<Codeword>,
    ) -> Option<ReferenceSlice> {
        self.store_data_until_fenced(access, stamp, (data, &FragmentChecksums::default()), codeword, &|_| {
            false
        })
        .await
    }

    /// Like [`Self::store_data`], with the `checksums` of `data`. Once `is_fenced` holds for all shards that have yet to
    /// answer, it withdraws the fragments that wait for the link, since the write's next attempt would wait behind them.
    pub async fn store_data_until_fenced(
        &self,
        access: ShardAccess<'_>,
        stamp: Generation,
        (data, checksums): (&Bytes, &FragmentChecksums),
        codeword: &mut Option<Codeword>,
        is_fenced: &(dyn Fn(ShardId) -> bool + Sync),
    ) -> Option<ReferenceSlice> {
        let mut failed_codes = Vec::new();
        codeword.take_if(|codeword| codeword.object != access.object);
        let deadline = self.runtime.get_boot_time() + FREE_TIMEOUT;
        if codeword.is_none() {
            self.wait_for_frees(access.groups, deadline).await;
        }
        while failed_codes.len() < MAX_FAILED_CODEWORD_COUNT {
            let current = match codeword {
                Some(current) => current,
                None => codeword.insert(self.encode_data(access, (data, checksums), &failed_codes)?),
            };
            let mut open_groups = access.groups.iter().filter(|group| !group.is_frozen);
            if let Some(group) = open_groups.find(|group| get_first_shard(group) == Some(current.first_shard))
                && let Some(slice) = self.store_fragments(access, group, stamp, current, is_fenced).await
            {
                return Some(slice);
            }
            // A client continues with the stored fragments once it has that layout.
            if current.is_fenced(stamp) && access.capability.is_some() {
                return None;
            }
            failed_codes.extend(codeword.take().map(|failed| (failed.first_shard, failed.geometry)));
            if self.wait_for_frees(access.groups, deadline).await {
                failed_codes.clear();
            }
        }
        None
    }

    /// Returns whether it has waited. A narrower code or whole copies would take more space for good, and so fill the
    /// pool further.
    async fn wait_for_frees(&self, groups: &[CodingGroup], deadline: BootTime) -> bool {
        let mut has_waited = false;
        loop {
            let now = self.runtime.get_boot_time();
            if now >= deadline || !self.loads.lock().awaits_frees(groups, now) {
                return has_waited;
            }
            self.runtime.sleep(SPACE_POLL_INTERVAL).await;
            has_waited = true;
        }
    }

    /// Encodes `data` for the less loaded of two adjacent groups that have usable shards. A group with too few for
    /// its code gets a narrower one, which still costs less than whole copies.
    fn encode_data(
        &self,
        access: ShardAccess,
        (data, checksums): (&Bytes, &FragmentChecksums),
        failed_codes: &[(ShardId, Geometry)],
    ) -> Option<Codeword> {
        let (before, after) = access.groups.split_at(self.choose_group_index(access.groups)?);
        let rate_group =
            |group| {
                let first_shard = get_first_shard(group)?;
                let (max_data_count, shards) = (get_data_count(group, data.len())?, self.rank_shards(group));
                let data_count =
                    shards.len().checked_sub(group.geometry.parity_count.into())?.min(max_data_count);
                let geometry = Geometry { data_count: data_count as u8, ..group.geometry };
                // A write ends with its slowest fragment.
                let (rank, _) = *shards[..geometry.get_fragment_count()].last()?;
                (data_count >= MIN_DATA_COUNT && !failed_codes.contains(&(first_shard, geometry)))
                    .then_some(((Reverse(data_count), rank), first_shard, geometry, group, shards))
            };
        let choices = after.iter().chain(before).filter_map(rate_group).take(2);
        let (_, first_shard, geometry, group, shards) = choices.min_by_key(|choice| choice.0)?;
        let has_surplus = access.capability.is_some()
            && self.surplus_policy.lock().is_beneficial()
            && shards.get(geometry.get_fragment_count()).is_some_and(|(_, spare)| {
                let size = (data.len() / usize::from(geometry.data_count)) as u64;
                self.loads.lock().accepts_surplus(group, spare, size, self.runtime.get_boot_time())
            });
        // A further parity fragment leaves the others as they are.
        let sent_geometry =
            Geometry { parity_count: geometry.parity_count + u8::from(has_surplus), ..geometry };
        let create_payload =
            |(index, data)| checksums.create_payload(geometry.data_count.into(), index, data);
        let mut fragments: Vec<_> =
            encode_fragments(data, sent_geometry)?.into_iter().enumerate().map(create_payload).collect();
        let surplus = fragments.pop_if(|_| has_surplus);
        let id = u128::from(self.runtime.get_random()) << 64 | u128::from(self.runtime.get_random());
        Some(Codeword {
            id: CodewordId(id.to_le_bytes()),
            object: access.object,
            first_shard,
            geometry,
            length: data.len().try_into().ok()?,
            placements: vec![None; fragments.len()],
            fragments,
            surplus,
            planned_shards: shards.iter().map(|(_, route)| route.shard).collect(),
            typical_latency: None,
            fenced_stamp: None,
            was_sent: false,
            is_replacement: !failed_codes.is_empty(),
            link_wait: Duration::ZERO,
        })
    }

    /// Returns the usable shards with their ranks, the least loaded first.
    fn rank_shards<'a>(&self, group: &'a CodingGroup) -> Vec<(Rank, &'a ShardRoute)> {
        let (loads, now) = (self.loads.lock(), self.runtime.get_boot_time());
        let ranks = group.shards.iter().map(|route| (loads.get_rank(route, now), route));
        let mut shards: Vec<_> = ranks.filter(|(rank, _)| !rank.is_avoided && !rank.is_full).collect();
        // Equally loaded shards take turns, so that each gets data and parity alike.
        let rotation = (self.runtime.get_random() as usize).checked_rem(shards.len()).unwrap_or(0);
        shards.rotate_left(rotation);
        shards.sort_by_key(|(rank, _)| *rank);
        // Whole copies would add to the saturation that may be all that makes the shard slow.
        let has_surplus = shards.len() > MIN_DATA_COUNT + usize::from(group.geometry.parity_count);
        if let Some(slow) = loads.find_slow_shard(group, Direction::Write, now)
            && (has_surplus || slow.is_stalled)
        {
            shards.retain(|(_, route)| route.shard != slow.shard);
        }
        shards
    }

    async fn store_fragments(
        &self,
        access: ShardAccess<'_>,
        group: &CodingGroup,
        stamp: Generation,
        codeword: &mut Codeword,
        is_fenced: &(dyn Fn(ShardId) -> bool + Sync),
    ) -> Option<ReferenceSlice> {
        for placement in &mut codeword.placements {
            placement.take_if(|placement| {
                !is_valid_in(group, placement) && !CodingDefect::KeepFencedFragments.is_injected()
            });
        }
        let mut unused: Vec<_> = self.rank_shards(group).into_iter().rev().map(|(_, route)| route).collect();
        unused.retain(|route| !codeword.is_placed_on(route.shard));
        let planned_shards = std::mem::take(&mut codeword.planned_shards);
        unused.sort_by_key(|route| planned_shards.iter().rev().position(|shard| *shard == route.shard));
        let missing: Vec<_> =
            (0..codeword.fragments.len()).filter(|&index| codeword.placements[index].is_none()).collect();
        if unused.len() < missing.len() {
            return None;
        }
        let fragment_size = codeword.fragments[0].data.len() as u64;
        let mut is_repeated = codeword.was_sent || codeword.is_replacement;
        let (start_time, mut calls) = (self.runtime.get_boot_time(), FuturesUnordered::new());
        let mut timing = (!codeword.was_sent).then(|| CodewordTiming::new(start_time));
        if std::mem::replace(&mut codeword.was_sent, true) {
            self.credits.record_resend(missing.len() as u64 * fragment_size);
        }
        let surplus_index = codeword.fragments.len();
        // Its shard stays in `unused`, because a regular fragment that fails or is hedged takes precedence there.
        let spare = unused.iter().rev().nth(missing.len()).copied();
        let mut unsent_surplus = codeword.surplus.take().zip(spare).zip(access.capability);
        let (mut surplus, mut surplus_placement) = (None, None);
        // Each running call's fragment index and shard, the oldest first.
        let mut running = Vec::new();
        // A failed hedge of a call to one of these is replaced at once, so that hedge delays do not add up.
        let mut late_shards = Vec::new();
        let is_withdrawn = Arc::new(AtomicBool::new(false));
        let (mut unsent, mut hedge_time) = (missing, start_time);
        let mut speed_check = self.runtime.sleep(SPEED_CHECK_INTERVAL);
        let has_other_groups = access.groups.iter().filter(|group| !group.is_frozen).count() > 1;
        loop {
            for index in unsent.drain(..) {
                if unused.is_empty() && codeword.is_fenced(stamp) {
                    continue;
                }
                let Some(route) = unused.pop() else {
                    // A recode tries again soon, so its failures would fill the shards before the next sweep.
                    if access.capability.is_none() && access.is_overwrite {
                        _ = self.runtime.run_with_timeout(MAX_HEDGE_DELAY, calls.count()).await;
                        self.free_fragments(group, stamp, codeword).await;
                    }
                    return None;
                };
                running.push((index, route));
                let fragment = (codeword.create_key(index, stamp), codeword.fragments[index].clone());
                calls.push(self.put_fragment(
                    access,
                    (group, route),
                    fragment,
                    is_repeated,
                    is_withdrawn.clone(),
                ));
            }
            if let Some(((data, route), capability)) = unsent_surplus.take() {
                let (key, location) = (codeword.create_key(surplus_index, stamp), route.location);
                self.credits.record_resend(fragment_size);
                surplus = Some((
                    FreeSurplusFragment { location, capability, key },
                    FragmentPlacement { shard: route.shard, stamp, checksum: data.checksum },
                ));
                calls.push(self.put_fragment(
                    access,
                    (group, route),
                    (key, data),
                    is_repeated,
                    is_withdrawn.clone(),
                ));
            }
            is_repeated = true;
            let stored_count = codeword.placements.iter().flatten().count();
            // The reference is the planned one, whichever fragment is last.
            if let Some(slice) = codeword.get_slice(surplus.as_ref().map(|(_, placement)| *placement)) {
                timing.inspect(|timing| self.record_timing(timing));
                if let Some((free, placement)) = surplus {
                    let awaited = surplus_placement.is_none().then_some((surplus_index, placement.shard));
                    self.free_surplus(access, PendingSurplus { free, awaited, timing: None }, calls);
                }
                return Some(slice);
            }
            if let Some(placement) = surplus_placement.filter(|_| !codeword.is_fenced(stamp))
                && let Some((slice, late)) = codeword.get_slice_with_surplus(placement, &running)
                && let Some((free, _)) = surplus
            {
                self.free_surplus(access, PendingSurplus { free, awaited: Some(late), timing }, calls);
                return Some(slice);
            }
            if CodingDefect::SendReferenceEarly.is_injected()
                && stored_count >= codeword.geometry.data_count.into()
            {
                for (index, route) in running {
                    let checksum = codeword.fragments[index].checksum;
                    codeword.placements[index].get_or_insert(FragmentPlacement {
                        shard: route.shard,
                        stamp,
                        checksum,
                    });
                }
                return codeword.get_slice(None);
            }
            // The next attempt continues with the fragments that the fence leaves valid, so they are worth waiting for.
            if codeword.is_fenced(stamp)
                && running.iter().all(|(_, route)| late_shards.contains(&route.shard))
            {
                return None;
            }
            let now = self.runtime.get_boot_time();
            // Only the others' speed tells a slow shard from a saturated cluster.
            if 2 * stored_count > codeword.placements.len() {
                // At least the mean: if this node's own link is the limit, its connections differ by chance.
                let latency = now - start_time;
                codeword.typical_latency.get_or_insert_with(|| {
                    self.loads.lock().record_latency(Direction::Write, latency).max(latency)
                });
            }
            // Without a spare, a hedge writes the whole codeword again.
            let size = fragment_size * if unused.is_empty() { codeword.fragments.len() as u64 } else { 1 };
            // Without another group either, it writes whole copies, which is the last resort.
            let min_typical =
                if has_other_groups || !unused.is_empty() { Duration::ZERO } else { MAX_HEDGE_DELAY };
            let hedge = codeword
                .typical_latency
                .map(|typical| self.wait_for_hedge(typical.max(min_typical), now - hedge_time, size));
            tokio::select! {
                biased;
                Some(FragmentReply { index, shard, time, result }) = calls.next() => {
                    if index == surplus_index {
                        surplus.take_if(|_| result.is_err());
                        surplus_placement = surplus.as_ref().map(|(_, placement)| *placement);
                        continue;
                    }
                    running.retain(|(_, route)| route.shard != shard);
                    if let Err(CallError::Service(StorageError::FragmentFenced { .. })) = result {
                        codeword.fenced_stamp = Some(stamp);
                    }
                    if codeword.placements[index].is_some() {
                        continue;
                    } else if let Ok(reply_timing) = result {
                        codeword.link_wait += reply_timing.map_or(Duration::ZERO, |timing| timing.queue_time);
                        timing.iter_mut().for_each(|timing| timing.record_reply(time, reply_timing));
                        let checksum = codeword.fragments[index].checksum;
                        codeword.placements[index] = Some(FragmentPlacement { shard, stamp, checksum });
                    } else if running.iter().all(|(other, route)| *other != index || late_shards.contains(&route.shard)) {
                        self.credits.record_resend(fragment_size);
                        unsent.push(index);
                    }
                }
                Some(()) = OptionFuture::from(hedge) => {
                    let position = running.iter().position(|(index, _)| codeword.placements[*index].is_none())?;
                    let (index, route) = running.remove(position);
                    hedge_time = self.runtime.get_boot_time();
                    self.credits.record_hedge(size);
                    late_shards.push(route.shard);
                    running.push((index, route));
                    unsent.push(index);
                }
                () = &mut speed_check => {
                    if running.iter().all(|(_, route)| is_fenced(route.shard)) {
                        is_withdrawn.store(true, Ordering::Relaxed);
                        codeword.fenced_stamp = Some(stamp);
                        return None;
                    }
                    speed_check = self.runtime.sleep(SPEED_CHECK_INTERVAL);
                    let mut loads = self.loads.lock();
                    let has_alternative = !unused.is_empty() || has_other_groups || usize::from(codeword.geometry.data_count) > MIN_DATA_COUNT;
                    if let Some(slow) = loads.find_slow_shard(group, Direction::Write, self.runtime.get_boot_time())
                        && let Some(&(index, _)) = running.iter().find(|(_, route)| route.shard == slow.shard)
                        && codeword.placements[index].is_none()
                        && !late_shards.contains(&slow.shard)
                        && (has_alternative || slow.is_stalled)
                        && loads.permit_hedge(slow, size)
                    {
                        self.credits.record_hedge(size);
                        late_shards.push(slow.shard);
                        unsent.push(index);
                    }
                }
            }
        }
    }

    /// Deletes the fragments with `stamp` of a codeword that no mutation will refer to.
    async fn free_fragments(&self, group: &CodingGroup, stamp: Generation, codeword: &Codeword) {
        let keys: Vec<_> =
            (0..codeword.fragments.len()).map(|index| codeword.create_key(index, stamp)).collect();
        let calls =
            group.shards.iter().filter(|route| !route.is_avoided).map(|&ShardRoute { location, .. }| {
                let call = FreeFragments { location, keys: keys.clone(), parts: Vec::new() };
                self.transport.call(location.address, Lane::Control, call)
            });
        _ = self.runtime.run_with_timeout(MAX_HEDGE_DELAY, join_all(calls)).await;
    }

    /// Queues the fragment before it returns.
    fn put_fragment(
        &self,
        access: ShardAccess,
        (group, route): (&CodingGroup, &ShardRoute),
        (key, data): (FragmentKey, Payload),
        is_repeated: bool,
        is_withdrawn: Arc<AtomicBool>,
    ) -> impl Future<Output = FragmentReply> + use<> {
        let (location, size) = (route.location, data.data.len() as u64);
        let mut transfer = PendingTransfer::new(self, location.target, Direction::Write, size);
        transfer.is_withdrawn = Some(is_withdrawn);
        let call = PutFragment {
            location,
            capability: access.capability,
            priority: access.priority,
            is_overwrite: access.is_overwrite,
            spans_pools: group.spans_pools,
            key,
            data,
        };
        let mut options = access.describe_transfer(location.target, 0);
        // A flow of its own keeps a repetition from waiting for the link a second time.
        options.flow.client = u64::from(is_repeated);
        let reply = self.transport.transfer_data(location.address, options, call);
        let (reply, shard) = (transfer.track_reply(reply), route.shard);
        let (loads, runtime) = (self.loads.clone(), self.runtime.clone());
        async move {
            let result = reply.await;
            let (timing, mut loads, now) = (ReplyTiming::get_last(), loads.lock(), runtime.get_boot_time());
            match result {
                Ok(report) => {
                    loads.record_success(location.target, size);
                    loads.record_report(location.target, report, now);
                }
                // The layout is outdated or the shard is new, which says nothing about the target.
                Err(CallError::Service(
                    StorageError::FragmentFenced { .. } | StorageError::MissingReplica(_),
                )) => {}
                Err(CallError::Service(StorageError::NoSpace)) => loads.record_no_space(location.target, now),
                Err(_) => loads.record_failure(location.target, now),
            }
            FragmentReply { index: key.index.into(), shard, time: now, result: result.map(|_| timing) }
        }
    }
}
