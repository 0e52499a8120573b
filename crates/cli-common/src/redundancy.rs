//! The flags `-N`, `--data-count` and `--parity-count` of `setstripe` and `migrate`.

use clap::Args;
use stripefs_layout::{Coding, ComponentChange, Geometry, StripingChange};

#[derive(Args)]
pub struct RedundancyArguments {
    /// Store this many whole copies; with a code, the copies of small writes
    #[arg(short = 'N', long, value_name = "COUNT")]
    mirror_count: Option<u8>,
    /// Code each large write as this many data fragments, from 2 to 32
    #[arg(long, value_name = "COUNT", requires = "parity_count")]
    data_count: Option<u8>,
    /// Add this many parity fragments, from 1 to 4; the file survives the loss of as many disks
    #[arg(long, value_name = "COUNT", requires = "data_count")]
    parity_count: Option<u8>,
}

impl RedundancyArguments {
    pub fn build_change(&self, components: Option<Vec<ComponentChange>>) -> StripingChange {
        let coding = match self.data_count.zip(self.parity_count) {
            Some((data_count, parity_count)) => Some(Coding::Fixed(Geometry { data_count, parity_count })),
            None => self.mirror_count.map(|_| Coding::Disabled),
        };
        StripingChange { components, coding, copy_count: self.mirror_count }
    }
}
