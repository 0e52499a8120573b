//! Saves the history of a provisional epoch before it serves reads, and passes it to later epochs.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::saved_history::{
    count_history_bytes, find_saved_epoch, load_history, split_history,
};
use stripefs_controller_state::record::{AccessMode, ObjectRecord};
use stripefs_protocol::storage::{Configure, ObjectStatus, StorageError};
use stripefs_rpc::{CallError, Lane};

use crate::Controller;
use crate::controller::convert_store_error;
use crate::reconciler::CallResult;

/// What an object's record says about its saved history.
pub(super) struct HistoryState {
    is_provisional: bool,
    is_activated: bool,
    may_have_saved_history: bool,
}

impl HistoryState {
    pub(super) fn new(object: &ObjectRecord) -> Self {
        Self {
            is_provisional: object.write_set.mode == AccessMode::Provisional,
            is_activated: object.is_activated,
            may_have_saved_history: object.may_have_saved_history(),
        }
    }
}

/// Sets the fields of `call` that concern the saved history, and sends it.
pub(super) fn send_configure(
    controller: &Arc<Controller>,
    HistoryState { is_provisional, is_activated, may_have_saved_history }: HistoryState,
    address: SocketAddr,
    mut call: Configure,
) -> BoxFuture<'static, CallResult<ObjectStatus>> {
    let (identity, epoch) = (&call.configuration.identity, call.configuration.epoch);
    let (controller, file, id) = (controller.clone(), identity.file, identity.object);
    let saved_epoch = if may_have_saved_history {
        find_saved_epoch(&*controller.get_view(), id).map_err(convert_store_error)
    } else {
        Ok(None)
    };
    if !is_provisional && matches!(saved_epoch, Ok(None)) {
        return controller.call_storage(address, Lane::Control, call).boxed();
    }
    let convert_error = move |error| {
        tracing::debug!(%file, object = %id, %epoch, %error, "cannot save or load the history");
        CallError::Service(StorageError::NotReady)
    };
    let exchange = async move {
        let saved_epoch = saved_epoch.map_err(convert_error)?;
        call.is_history_unsaved = is_provisional && saved_epoch != Some(epoch);
        // The new history replaces that of an earlier epoch.
        let mut replaced_bytes = 0;
        if call.is_history_unsaved {
            let count = controller.read_state_in_background(move |view, _| count_history_bytes(view, id));
            replaced_bytes = count.await.map_err(convert_error)?;
            let free_bytes = controller.history_budget.get_free_bytes(&controller).await;
            call.max_history_bytes = replaced_bytes + free_bytes.map_err(convert_error)?;
        }
        if !is_activated && saved_epoch.is_some() {
            let history = controller.read_state_in_background(move |view, _| load_history(view, id, epoch));
            call.saved_history = history.await.map_err(convert_error)?;
        }
        let mut status = controller.call_storage(address, Lane::Control, call.clone()).await?;
        let Some(history) = status.unsaved_history.take() else { return Ok(status) };
        let added_bytes = history.count_tail_bytes().saturating_sub(replaced_bytes);
        // The object's reads wait, and make its primary ask again.
        let reservation = controller.history_budget.reserve_bytes(&controller, added_bytes).await;
        let Some(reservation) = reservation.map_err(convert_error)? else {
            tracing::warn!(%file, object = %id, "the saved histories are at their limit");
            return Ok(status);
        };
        for part in split_history(file, id, &history) {
            controller.propose_command(&Command::SaveHistory(part)).await.map_err(convert_error)?;
        }
        drop(reservation);
        let call = Configure { is_history_unsaved: false, saved_history: None, ..call };
        controller.call_storage(address, Lane::Control, call).await
    };
    exchange.boxed()
}
