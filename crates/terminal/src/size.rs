//! Sizes in the syntax of Lustre's `lfs`.

use anyhow::{Context, Result, ensure};
use stripefs_layout::KIB;

const UNIT_PREFIXES: &str = "KMGTPE";
const MAX_FRACTION_DIGITS: usize = 18;

/// Parses `4096`, `64k`, `1.5G`, `4MB` or `4MiB`. Every suffix is a power of 1024, and a number without
/// one counts in `default_unit`.
pub fn parse_size_with_unit(text: &str, default_unit: u64) -> Result<u64> {
    let describe_syntax =
        || format!("size {text:?} is not a number with an optional suffix K, M, G, T, P or E");
    let suffix_index = text.find(|character: char| character.is_ascii_alphabetic()).unwrap_or(text.len());
    let (number, suffix) = text.split_at(suffix_index);
    let unit = match suffix.to_ascii_uppercase().as_bytes() {
        b"" => default_unit,
        b"B" => 1,
        [prefix] | [prefix, b'B'] | [prefix, b'I', b'B'] => {
            KIB << (10 * UNIT_PREFIXES.find(char::from(*prefix)).with_context(describe_syntax)?)
        }
        _ => anyhow::bail!(describe_syntax()),
    };
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let digits = format!("{whole}{fraction}");
    ensure!(
        !digits.is_empty()
            && digits.bytes().all(|byte| byte.is_ascii_digit())
            && fraction.len() <= MAX_FRACTION_DIGITS,
        describe_syntax()
    );
    let scaled = digits.parse::<u128>().ok().and_then(|value| value.checked_mul(unit.into()));
    scaled
        .and_then(|value| u64::try_from(value / 10u128.pow(fraction.len() as u32)).ok())
        .with_context(|| format!("size {text:?} exceeds 16 EiB"))
}

pub fn parse_size(text: &str) -> Result<u64> {
    parse_size_with_unit(text, 1)
}

/// Returns a number or a string from a configuration file as it would be written in a flag.
pub fn format_toml_value(value: toml::Value) -> String {
    match value {
        toml::Value::String(text) => text,
        value => value.to_string(),
    }
}

/// Reads a number of bytes, or a string such as `"1.5T"`, from a configuration file.
pub fn deserialize_size<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    parse_size(&format_toml_value(serde::Deserialize::deserialize(deserializer)?))
        .map(Some)
        .map_err(serde::de::Error::custom)
}

/// Formats `size` with at most one decimal, such as `4 MiB` or `1.5 GiB`.
pub fn format_size(size: u64) -> String {
    let exponent = size.checked_ilog(KIB).unwrap_or(0) as usize;
    if exponent == 0 {
        return format!("{size} B");
    }
    let value = format!("{:.1}", size as f64 / (1u64 << (10 * exponent)) as f64);
    format!("{} {}iB", value.trim_end_matches(".0"), &UNIT_PREFIXES[exponent - 1..exponent])
}

#[cfg(test)]
mod tests {
    use stripefs_layout::{GIB, MIB};

    use super::*;

    #[test]
    fn suffixes_are_powers_of_1024() {
        let cases = [
            ("0", 0),
            ("17", 17),
            ("64k", 64 * KIB),
            ("4MB", 4 * MIB),
            ("4mib", 4 * MIB),
            ("1.5G", 3 * GIB / 2),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_size(text).unwrap(), expected, "{text}");
        }
        assert_eq!(parse_size_with_unit("0.5", MIB).unwrap(), MIB / 2);
        assert_eq!(parse_size_with_unit("3B", MIB).unwrap(), 3);
    }

    #[test]
    fn errors_name_the_text() {
        for text in ["", "M", "-1", "+1", "1X", "1Mi", "1.2.3", "1 M", "16E", "1é", "1Ké", &"9".repeat(50)]
        {
            assert!(parse_size(text).unwrap_err().to_string().contains(&format!("{text:?}")), "{text}");
        }
    }

    #[test]
    fn formatting_omits_a_zero_decimal() {
        let sizes = [0, 1023, 10 * KIB, 3 * GIB / 2, u64::MAX].map(format_size);
        assert_eq!(sizes, ["0 B", "1023 B", "10 KiB", "1.5 GiB", "16 EiB"]);
    }
}
