//! The production environment: Linux clocks and tokio tasks.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use stripefs_layout::{BootTime, Timestamp};

use crate::Environment;

pub(crate) struct SystemEnvironment(pub(crate) tokio::runtime::Handle);

fn read_clock(id: ClockId) -> Duration {
    let time = clock_gettime(id);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

impl Environment for SystemEnvironment {
    fn get_boot_time(&self) -> BootTime {
        // Unlike `Instant`, this clock advances during a suspend, as a lease requires.
        BootTime::default() + read_clock(ClockId::Boottime)
    }

    fn get_cpu_time(&self) -> Duration {
        read_clock(ClockId::ProcessCPUTime)
    }

    fn get_wall_time(&self) -> Timestamp {
        SystemTime::now().into()
    }

    fn get_random(&self) -> u64 {
        rand::random()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _context = self.0.enter();
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }

    fn spawn_blocking(&self, task: Box<dyn FnOnce() + Send>) {
        self.0.spawn_blocking(task);
    }
}
