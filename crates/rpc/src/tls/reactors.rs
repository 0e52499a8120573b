//! Threads that each poll their own sockets.
//!
//! The workers of a work-stealing runtime share one epoll instance, which nobody polls while the worker that
//! saw the last event handles it. Here the kernel wakes each connection's thread directly.

use std::io;
use std::num::NonZeroUsize;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Dropping it stops the threads.
pub(super) struct Reactors {
    threads: Vec<(Handle, oneshot::Sender<()>)>,
}

impl Reactors {
    pub fn start(thread_count: NonZeroUsize) -> io::Result<Self> {
        let start_thread = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
            std::thread::Builder::new()
                .name("rpc-reactor".into())
                .spawn(move || runtime.block_on(stopped))?;
            Ok((handle, stop))
        };
        Ok(Self { threads: (0..thread_count.get()).map(start_thread).collect::<io::Result<_>>()? })
    }

    /// Returns the runtime with the fewest connections.
    pub fn select_runtime(&self) -> &Handle {
        let handles = self.threads.iter().map(|(handle, _)| handle);
        handles.min_by_key(|handle| handle.metrics().num_alive_tasks()).expect("thread_count is not zero")
    }
}
