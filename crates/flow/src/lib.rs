//! Flow control for disks, links and connections.
//!
//! A [`FairQueue`] decides who is next. A [`CreditPool`] puts one in front of a resource, and admits only a [`Window`]
//! of bytes, so that the resource's own FIFO queue stays short.

mod adaptive_timeout;
mod backoff;
mod base_probe;
mod class;
mod class_pacer;
mod credit_pool;
mod fair_queue;
mod link_credits;
mod rounds;
mod send_credits;
mod speed;
mod token_bucket;
mod window;

pub use adaptive_timeout::AdaptiveTimeout;
pub use backoff::Backoff;
pub use class::{Class, Flow, MAX_SMALL_BYTES};
pub use class_pacer::ClassPacer;
pub use credit_pool::{Credit, CreditPool, PoolUsage};
pub use fair_queue::FairQueue;
pub use link_credits::{LinkCredit, LinkCredits};
pub use rounds::Rounds;
pub use send_credits::{SendCredit, SendCredits};
pub use speed::{
    BacklogThreshold, PauseHistory, Slowdown, SpeedMeter, compute_reference_rate, convert_latency,
    find_slowdown,
};
pub use token_bucket::TokenBucket;
pub use window::Window;
