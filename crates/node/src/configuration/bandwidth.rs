//! A bandwidth limit in a flag or a configuration file.

use std::num::NonZeroU64;
use std::str::FromStr;

use anyhow::{Context, Error, Result};
use serde::{Deserialize, Serialize};
use stripefs_layout::MIB;
use stripefs_terminal::size::{format_toml_value, parse_size_with_unit};

/// Bytes per second. Its text is a size, which counts in MiB unless it has a suffix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "String")]
pub struct Bandwidth(pub NonZeroU64);

impl FromStr for Bandwidth {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let rate = NonZeroU64::new(parse_size_with_unit(text, MIB)?);
        rate.map(Self).with_context(|| format!("the rate {text:?} must be above 0"))
    }
}

impl TryFrom<toml::Value> for Bandwidth {
    type Error = Error;

    fn try_from(value: toml::Value) -> Result<Self> {
        format_toml_value(value).parse()
    }
}

impl From<Bandwidth> for String {
    fn from(Bandwidth(rate): Bandwidth) -> Self {
        if rate.get() % MIB == 0 { format!("{}M", rate.get() / MIB) } else { format!("{rate}B") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips_and_zero_is_refused() {
        for (text, expected) in [("100", "100M"), ("1.5G", "1536M"), ("4k", "4096B")] {
            let bandwidth: Bandwidth = text.parse().unwrap();
            assert_eq!(String::from(bandwidth), expected);
            assert_eq!(expected.parse::<Bandwidth>().unwrap(), bandwidth);
        }
        assert!("0".parse::<Bandwidth>().unwrap_err().to_string().contains("above 0"));
    }
}
