//! Resets the times of written files after a step back of the clock. Only a `stat` and a seal see the objects' times.

use std::time::Duration;

use futures::future::join_all;
use stripefs_protocol::metadata::{Attributes, ResetTimes};

use super::Leader;
use crate::failure::Result;
use crate::namespace::get_attributes;
use crate::state::Change;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Leader {
    async fn commit_time_reset(&self, request: ResetTimes) -> Result<()> {
        self.commit_change::<()>(Change::ResetTimes(request)).await?;
        self.controller.notify_file_changed(request.file);
        Ok(())
    }

    pub async fn reset_times(&self, request: ResetTimes) -> Result<Option<Attributes>> {
        if !request.change_time.is_in_future(self.runtime.get_wall_time()) {
            return Ok(None);
        }
        let read_attributes = || self.read_state(move |view| get_attributes(view, request.file));
        if !read_attributes().await?.is_exact {
            self.commit_time_reset(request).await?;
        }
        read_attributes().await.map(Some)
    }

    /// Runs until it is dropped.
    pub async fn reset_times_after_seals(&self) {
        loop {
            self.runtime.sleep(POLL_INTERVAL).await;
            let reset = |request| {
                self.retry_until_success("resetting times", move || self.commit_time_reset(request))
            };
            join_all(self.controller.take_time_resets().map(reset)).await;
        }
    }
}
