//! `stripefs setstripe`.

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgMatches, Args};
use stripefs_layout::{
    ComponentStriping, DEFAULT_COPY_COUNT, KIB, MAX_FILE_SIZE, Placement, ServerId, StripeCount, Striping,
};
use stripefs_protocol::metadata::StripingReport;

use super::connection::ClusterSelector;
use super::location::{FailureCounter, FileAccess, Location};
use super::server_list::ServerIds;
use crate::size::parse_size;

/// Lustre reads a smaller stripe size as a number of KiB.
const MIN_STRIPE_SIZE_IN_BYTES: u64 = 4096;

#[derive(Args)]
pub struct PlacementArguments {
    /// Use only these servers, such as 1,4-7
    #[arg(short = 'o', long = "ost", visible_alias = "servers", value_name = "IDS")]
    servers: Option<ServerIds>,
    /// Use only the servers of this pool
    #[arg(short, long, value_name = "NAME")]
    pool: Option<String>,
}

impl PlacementArguments {
    pub fn get_placement(&self) -> Placement {
        Placement {
            pool: self.pool.clone(),
            servers: self.servers.clone().unwrap_or_default().0,
            first_server: None,
        }
    }
}

/// Create an empty file with a striping, or set a directory's default for new files
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs setstripe -c 8 -S 1M /mnt/scratch/checkpoint
  stripefs setstripe -c -1 -p flash /mnt/scratch/run7
  stripefs setstripe -E 64M -c 1 -E eof -c 16 stripefs:/run8
  stripefs setstripe -d /mnt/scratch/run7")]
pub struct SetstripeArguments {
    /// Objects to stripe over; 0 is the default (32) and -1 is all targets
    #[arg(short = 'c', long, value_name = "COUNT", allow_negative_numbers = true, value_parser = parse_stripe_count)]
    stripe_count: Vec<Option<StripeCount>>,
    /// A multiple of 64K up to 64M; 0 is the default (4M)
    #[arg(short = 'S', long, value_name = "SIZE", value_parser = parse_stripe_size)]
    stripe_size: Vec<u64>,
    /// Start a component that ends at this offset, or at eof; the -c and -S after it apply to it
    #[arg(short = 'E', long, value_name = "OFFSET", allow_negative_numbers = true, value_parser = parse_component_end)]
    component_end: Vec<u64>,
    /// The server of the first stripe; -1 chooses one
    #[arg(short = 'i', long, value_name = "ID", allow_negative_numbers = true, default_value = "-1")]
    #[arg(value_parser = clap::value_parser!(i32).range(-1..))]
    stripe_index: i32,
    #[command(flatten)]
    placement: PlacementArguments,
    /// Copies of each object
    #[arg(short = 'N', long, value_name = "COUNT", default_value_t = DEFAULT_COPY_COUNT)]
    mirror_count: u8,
    /// Remove a directory's default
    #[arg(short, long, conflicts_with_all = [
        "stripe_count", "stripe_size", "component_end", "stripe_index", "servers", "pool", "mirror_count",
    ])]
    delete: bool,
    /// A path under a mount, or stripefs:/PATH
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Location>,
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

impl SetstripeArguments {
    /// `matches` supplies the order of the flags.
    fn build_striping(&self, matches: &ArgMatches) -> Result<Striping> {
        let mut striping = Striping { copy_count: self.mirror_count, ..Striping::default() };
        striping.placement = self.placement.get_placement();
        striping.placement.first_server = u32::try_from(self.stripe_index).ok().map(ServerId);
        let list_indexes = |id| matches.indices_of(id).into_iter().flatten();
        let end_indexes: Vec<_> = list_indexes("component_end").collect();
        let find_component = |index| match end_indexes.partition_point(|&end_index| end_index < index) {
            0 if !end_indexes.is_empty() => bail!("-c and -S must follow the -E of their component"),
            end_count => Ok(end_count.saturating_sub(1)),
        };

        let last_default = striping.components.last().context("the default has no component")?.clone();
        if !self.component_end.is_empty() {
            let create_component = |&end| ComponentStriping { end, ..last_default };
            striping.components = self.component_end.iter().map(create_component).collect();
        } else if self.stripe_count.iter().any(Option::is_some)
            || self.stripe_size.iter().any(|&size| size > 0)
        {
            striping.components = vec![last_default];
        }
        for (index, count) in list_indexes("stripe_count").zip(&self.stripe_count) {
            let component = &mut striping.components[find_component(index)?];
            component.stripe_count = count.unwrap_or(component.stripe_count);
        }
        for (index, &size) in
            list_indexes("stripe_size").zip(&self.stripe_size).filter(|(_, size)| **size > 0)
        {
            striping.components[find_component(index)?].stripe_size = size;
        }
        striping.validate()?;
        Ok(striping)
    }

    pub async fn run(self, selector: &ClusterSelector, matches: &ArgMatches) -> Result<()> {
        let striping = (!self.delete).then(|| self.build_striping(matches)).transpose()?;
        let access = FileAccess::new(selector, &self.paths);
        let mut failures = FailureCounter::default();
        for location in &self.paths {
            failures.record_result(location, apply_striping(&access, location, striping.as_ref()).await)?;
        }
        failures.get_result()
    }
}

async fn apply_striping(access: &FileAccess, location: &Location, striping: Option<&Striping>) -> Result<()> {
    if let Some(striping) = striping
        && access.create_file(location, striping).await?
    {
        return Ok(());
    }
    if let StripingReport::File { objects, .. } = access.get_striping(location).await? {
        ensure!(striping.is_some(), "-d applies only to directories");
        ensure!(objects.is_empty(), "the file has been written, so its striping is fixed");
    }
    access.set_striping(location, striping).await
}

#[cfg(test)]
mod tests {
    use clap::{Command, FromArgMatches};
    use stripefs_layout::MIB;

    use super::*;

    fn parse_flags(flags: &str) -> Result<Striping> {
        let words = ["setstripe", "path"].into_iter().chain(flags.split_whitespace());
        let matches =
            SetstripeArguments::augment_args(Command::new("setstripe")).try_get_matches_from(words)?;
        SetstripeArguments::from_arg_matches(&matches)?.build_striping(&matches)
    }

    #[test]
    fn flags_have_the_meaning_that_they_have_in_lustre() {
        assert_eq!(parse_flags("-c 0 -S 0 -i -1").unwrap(), Striping::default());
        assert_eq!(parse_flags("-c -1 -S 128").unwrap(), Striping::new(128 * KIB, StripeCount::All));
        let striping = parse_flags("-E 8M -S 1m -c1 -E -1 -c 6 -N3 -o 1,3-4 -i 3").unwrap();
        let components: Vec<_> =
            striping.components.iter().map(|item| (item.end, item.stripe_size, item.stripe_count)).collect();
        let expected =
            [(8 * MIB, MIB, StripeCount::AtMost(1)), (MAX_FILE_SIZE, 4 * MIB, StripeCount::AtMost(6))];
        assert_eq!(components, expected);
        assert_eq!(striping.copy_count, 3);
        assert_eq!(striping.placement.servers, [1, 3, 4].map(ServerId));
        assert_eq!(striping.placement.first_server, Some(ServerId(3)));
    }

    #[test]
    fn errors_name_the_cause() {
        let cases = [
            ("-S 100K", "stripe size 102400"),
            ("-c -2", "expected a count"),
            ("-c 2 -E eof", "must follow"),
            ("-E 4M", "-E eof"),
            ("-N 1", "copy count 1"),
            ("-d -c 2", "cannot be used with"),
        ];
        for (flags, expected) in cases {
            let message = parse_flags(flags).unwrap_err().to_string();
            assert!(message.contains(expected), "{flags}: {message}");
        }
    }
}
