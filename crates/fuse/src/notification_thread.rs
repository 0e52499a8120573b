//! Sends the notifications that can block from threads that do not share the device of the requests.
//!
//! Such a notification waits uninterruptibly for a page that an unanswered request has locked. If the process were
//! killed, a thread that shared that device would keep the request from failing, and both would wait forever.

use std::cell::RefCell;
use std::io;
use std::os::fd::RawFd;
use std::sync::mpsc::{Sender, channel, sync_channel};

use crate::isolated_thread::{retain_descriptors, start_thread};

type Notification = Box<dyn FnOnce() + Send>;

thread_local! {
    /// A thread without the runtime's descriptors cannot wake a task, so each blocking thread has one as its partner.
    static PARTNER: RefCell<Option<Sender<Notification>>> = const { RefCell::new(None) };
}

fn start_partner(descriptors: [RawFd; 2]) -> io::Result<Sender<Notification>> {
    let (sender, notifications) = channel::<Notification>();
    start_thread("fuse-notify", move || {
        if retain_descriptors(descriptors).is_ok() {
            notifications.into_iter().for_each(|notify| notify());
        }
    })?;
    Ok(sender)
}

/// Runs `notify`, which uses no descriptor but `descriptors`. Those are the same in every call.
pub(crate) async fn run_notification(
    descriptors: [RawFd; 2],
    notify: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let run_on_partner = move |partner: &mut Option<Sender<Notification>>| {
        let sender = partner.take().map_or_else(|| start_partner(descriptors), Ok)?;
        let (result_sender, result) = sync_channel(1);
        _ = sender.send(Box::new(move || _ = result_sender.send(notify())));
        let result = result.recv().map_err(|_| io::Error::other("the notification thread has ended"))?;
        *partner = Some(sender);
        result
    };
    tokio::task::spawn_blocking(move || PARTNER.with_borrow_mut(run_on_partner)).await?
}
