//! The flags `-c`, `-S` and `-E` of `setstripe` and `migrate`.

use anyhow::{Context, Result, bail};
use clap::{ArgMatches, Args};
use stripefs_layout::{ComponentChange, KIB, MAX_FILE_SIZE, StripeCount};
use stripefs_terminal::size::parse_size;

/// Lustre reads a smaller stripe size as a number of KiB.
const MIN_STRIPE_SIZE_IN_BYTES: u64 = 4096;

#[derive(Args)]
pub struct ComponentArguments {
    /// Objects to stripe over; -1 is all targets, and 0 keeps the current count (32 for a new file)
    #[arg(short = 'c', long, value_name = "COUNT", allow_negative_numbers = true, value_parser = parse_stripe_count)]
    stripe_count: Vec<Option<StripeCount>>,
    /// A multiple of 64K up to 64M; 0 keeps the current size (4M for a new file)
    #[arg(short = 'S', long, value_name = "SIZE", value_parser = parse_stripe_size)]
    stripe_size: Vec<u64>,
    /// Start a component that ends at this offset, or at eof; the -c and -S after it apply to it
    #[arg(short = 'E', long, value_name = "OFFSET", allow_negative_numbers = true, value_parser = parse_component_end)]
    component_end: Vec<u64>,
}

fn parse_stripe_count(text: &str) -> Result<Option<StripeCount>> {
    Ok(match text {
        "0" => None,
        "-1" => Some(StripeCount::All),
        _ => Some(StripeCount::AtMost(text.parse().ok().context("expected a count, 0 or -1")?)),
    })
}

fn parse_stripe_size(text: &str) -> Result<u64> {
    let size = parse_size(text)?;
    let has_suffix = text.ends_with(|character: char| character.is_ascii_alphabetic());
    Ok(if size < MIN_STRIPE_SIZE_IN_BYTES && !has_suffix { size * KIB } else { size })
}

fn parse_component_end(text: &str) -> Result<u64> {
    if text == "-1" || text.eq_ignore_ascii_case("eof") { Ok(MAX_FILE_SIZE) } else { parse_size(text) }
}

impl ComponentArguments {
    /// Returns `None` if the flags change nothing. `matches` supplies their order.
    pub fn list_changes(&self, matches: &ArgMatches) -> Result<Option<Vec<ComponentChange>>> {
        let list_indexes = |id| matches.indices_of(id).into_iter().flatten();
        let end_indexes: Vec<_> = list_indexes("component_end").collect();
        let find_component = |index| match end_indexes.partition_point(|&end_index| end_index < index) {
            0 if !end_indexes.is_empty() => bail!("-c and -S must follow the -E of their component"),
            end_count => Ok(end_count.saturating_sub(1)),
        };
        let create_change = |&end| ComponentChange { end, stripe_size: None, stripe_count: None };
        let ends = if end_indexes.is_empty() { &[MAX_FILE_SIZE] } else { &self.component_end[..] };
        let mut changes: Vec<_> = ends.iter().map(create_change).collect();
        for (index, &count) in list_indexes("stripe_count").zip(&self.stripe_count) {
            let change = &mut changes[find_component(index)?];
            change.stripe_count = count.or(change.stripe_count);
        }
        for (index, &size) in
            list_indexes("stripe_size").zip(&self.stripe_size).filter(|(_, size)| **size > 0)
        {
            changes[find_component(index)?].stripe_size = Some(size);
        }
        Ok(Some(changes)
            .filter(|changes| !end_indexes.is_empty() || changes[0] != create_change(&MAX_FILE_SIZE)))
    }
}
