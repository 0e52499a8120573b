//! Standard output, tables and progress bars.

use std::fmt::{Display, Write as _};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

/// The reader of standard output has exited, as `head` does.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

/// Unlike `println!`, returns an error when the write fails.
pub fn print_line(text: impl Display) -> Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

/// Writes `bytes` to standard output without escaping them.
pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    match io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(OutputClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

/// Prints `value` on one line, so that several values form JSON Lines.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(escape_control_characters(&serde_json::to_string(value)?))
}

/// Writes to standard error. A failure is ignored, because there is nowhere to report it.
///
/// An error from another node can quote a name, which must not control the terminal.
pub fn print_diagnostic(text: impl Display) {
    let lines = text.to_string().lines().map(escape_control_characters).collect::<Vec<_>>();
    let _ = writeln!(io::stderr(), "{}", lines.join("\n"));
}

/// Escapes backslashes, unprintable characters and invalid UTF-8, so that a name cannot control a terminal.
pub fn escape_text(bytes: impl AsRef<[u8]>) -> String {
    let mut text = String::new();
    for chunk in bytes.as_ref().utf8_chunks() {
        for part in chunk.valid().split_inclusive(['"', '\'']) {
            let unquoted = part.trim_end_matches(['"', '\'']);
            let _ = write!(text, "{}{}", unquoted.escape_debug(), &part[unquoted.len()..]);
        }
        let _ = write!(text, "{}", chunk.invalid().escape_ascii());
    }
    text
}

/// Uses JSON's notation, so a JSON text keeps its meaning. Also escapes the characters that reorder text.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len() + 1);
    for character in text.chars() {
        if character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            _ = write!(escaped, "\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

pub fn escape_path(path: &Path) -> String {
    escape_text(path.as_os_str().as_encoded_bytes())
}

/// Aligns `rows` under `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("  {cell:width$}"));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

pub fn join_items(items: impl IntoIterator<Item = impl Display>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

pub fn format_duration(duration: Duration) -> String {
    indicatif::HumanDuration(duration).to_string()
}

#[derive(Clone, Copy)]
pub enum ProgressUnit {
    Bytes,
    Items,
    /// The message states the figures.
    Percent,
}

/// Returns a bar on standard error, which is hidden unless that is a terminal.
pub fn create_progress_bar(label: impl Into<String>, unit: ProgressUnit, length: u64) -> ProgressBar {
    let template = match unit {
        ProgressUnit::Bytes => "{prefix} [{bar:30}] {bytes}/{total_bytes} {bytes_per_sec} {wide_msg}",
        ProgressUnit::Percent => "{prefix} [{bar:20}] {wide_msg}",
        ProgressUnit::Items => "{prefix} [{bar:30}] {pos}/{len} {elapsed} {wide_msg}",
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ");
    let bar = ProgressBar::no_length().with_style(style).with_prefix(label.into());
    // A length of 0 would draw a full bar.
    if length > 0 {
        bar.set_length(length);
    }
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(200));
    }
    bar.with_finish(ProgressFinish::AndClear)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_and_invalid_bytes_are_escaped() {
        assert_eq!(escape_text(b"a\x1b[2J\n\xff\\"), r"a\u{1b}[2J\n\xff\\");
        assert_eq!(escape_text("it's \"é\" 数据\u{202e}"), "it's \"é\" 数据\\u{202e}");
    }
}
