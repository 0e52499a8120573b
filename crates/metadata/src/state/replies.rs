//! Records the result of each request that has an ID, so that a retry takes effect once.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::ClientId;
use stripefs_protocol::metadata::{MetadataError, RequestId};

use super::tables::{CLIENTS, REPLIES};
use crate::failure::Result;

/// An encoded response or a refusal. Refusals are recorded too: otherwise a delayed duplicate could
/// succeed after the client has reported the error.
pub(crate) type Reply = Result<Bytes, MetadataError>;

const MAX_REPLY_COUNT: usize = 4096;
/// After this many hourly sweeps without a request, a client's retries are refused and its replies deleted.
pub(crate) const REPLY_RETENTION_SWEEP_COUNT: u32 = 24;
/// After this many, the client's watermark is deleted too.
pub(crate) const CLIENT_RETENTION_SWEEP_COUNT: u32 = 30 * 24;
const SWEEP_PAGE_SIZE: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClientRecord {
    watermark: u64,
    /// The keys of the client's replies, in ascending order. A range scan would have to skip all the deleted ones.
    reply_numbers: Vec<u64>,
    idle_sweep_count: u32,
}

impl ClientRecord {
    fn count_replies_below(&self, limit: u64) -> usize {
        self.reply_numbers.partition_point(|number| *number < limit)
    }

    fn raise_watermark(&mut self, transaction: &mut dyn Transaction, client: ClientId, watermark: u64) {
        self.watermark = self.watermark.max(watermark);
        for number in self.reply_numbers.drain(..self.count_replies_below(self.watermark)) {
            REPLIES.delete_row(transaction, &(client, number));
        }
    }
}

pub(crate) enum RequestState {
    New(ClientRecord),
    Answered(Reply),
}

pub(crate) fn has_reply(view: &dyn View, id: RequestId) -> Result<bool> {
    Ok(REPLIES.get_row(view, &(id.client, id.number))?.is_some())
}

pub(crate) fn get_request_state(view: &dyn View, id: RequestId) -> Result<RequestState> {
    let record = CLIENTS.get_row(view, &id.client)?.unwrap_or_default();
    let RequestId { client, number, .. } = id;
    let watermark = record.watermark.max(id.watermark);
    if number < watermark {
        let reason = format!("request {number} of client {client} is below its watermark {watermark}");
        return Err(MetadataError::InvalidRequest(reason).into());
    }
    if record.reply_numbers.binary_search(&number).is_ok() {
        let missing = || StoreError(format!("reply {number} of client {client} is missing"));
        return Ok(RequestState::Answered(REPLIES.get_row(view, &(client, number))?.ok_or_else(missing)?));
    }
    // The request at the watermark is always admitted, because the watermark cannot rise without it.
    if number > watermark
        && record.reply_numbers.len() - record.count_replies_below(watermark) >= MAX_REPLY_COUNT
    {
        let reason = format!("client {client} has {MAX_REPLY_COUNT} requests above watermark {watermark}");
        return Err(MetadataError::Unavailable(reason).into());
    }
    Ok(RequestState::New(record))
}

pub(crate) fn record_reply(
    transaction: &mut dyn Transaction,
    mut record: ClientRecord,
    id: RequestId,
    reply: &Reply,
) {
    record.raise_watermark(transaction, id.client, id.watermark);
    record.reply_numbers.insert(record.count_replies_below(id.number), id.number);
    record.idle_sweep_count = 0;
    REPLIES.put_row(transaction, &(id.client, id.number), reply);
    CLIENTS.put_row(transaction, &id.client, &record);
}

/// Ages one page of clients, and returns the last one.
pub(crate) fn sweep_clients(
    transaction: &mut dyn Transaction,
    after: Option<ClientId>,
) -> Result<Option<ClientId>> {
    let mut last_client = None;
    for (client, mut record) in CLIENTS.scan_rows(transaction, &(), after.as_ref(), SWEEP_PAGE_SIZE)? {
        last_client = Some(client);
        record.idle_sweep_count += 1;
        if record.idle_sweep_count > REPLY_RETENTION_SWEEP_COUNT
            && let Some(&last_number) = record.reply_numbers.last()
        {
            record.raise_watermark(transaction, client, last_number.saturating_add(1));
        }
        if record.idle_sweep_count > CLIENT_RETENTION_SWEEP_COUNT {
            CLIENTS.delete_row(transaction, &client);
        } else {
            CLIENTS.put_row(transaction, &client, &record);
        }
    }
    Ok(last_client)
}
