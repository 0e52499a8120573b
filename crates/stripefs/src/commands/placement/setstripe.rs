//! `stripefs setstripe`.

use std::time::Instant;

use anyhow::{Result, ensure};
use clap::{ArgMatches, Args};
use futures::{StreamExt, stream};
use stripefs_cli_common::components::ComponentArguments;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{CONCURRENT_PATH_COUNT, FailureCounter, FileAccess, Location, copy_pool};
use stripefs_cli_common::redundancy::RedundancyArguments;
use stripefs_cli_common::server_list::ServerIds;
use stripefs_layout::{Placement, ServerId, Striping};
use stripefs_protocol::metadata::StripingReport;
use stripefs_protocol::timing::{HEARTBEAT_INTERVAL, SESSION_TIMEOUT};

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
  stripefs setstripe --data-count 8 --parity-count 2 /mnt/scratch/results
  stripefs setstripe -d /mnt/scratch/run7")]
pub struct SetstripeArguments {
    #[command(flatten)]
    components: ComponentArguments,
    /// The server of the first stripe; -1 chooses one
    #[arg(short = 'i', long, value_name = "ID", allow_negative_numbers = true, default_value = "-1")]
    #[arg(value_parser = clap::value_parser!(i32).range(-1..))]
    stripe_index: i32,
    #[command(flatten)]
    placement: PlacementArguments,
    /// Use all pools. Without this, -p or -o, the path keeps the pool that it has or inherits
    #[arg(long, conflicts_with = "pool")]
    no_pool: bool,
    #[command(flatten)]
    redundancy: RedundancyArguments,
    /// Remove a directory's default
    #[arg(short, long, conflicts_with_all = [
        "stripe_count", "stripe_size", "component_end", "stripe_index", "servers", "pool", "no_pool",
        "mirror_count", "data_count", "parity_count",
    ])]
    delete: bool,
    /// A path under a mount, or stripefs:/PATH
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Location>,
}

impl SetstripeArguments {
    /// `matches` supplies the order of the flags.
    fn build_striping(&self, matches: &ArgMatches) -> Result<Striping> {
        let mut striping = Striping::default().apply_change(&self.redundancy.build_change(None))?;
        striping.placement = self.placement.get_placement();
        striping.placement.first_server = u32::try_from(self.stripe_index).ok().map(ServerId);
        if let Some(changes) = self.components.list_changes(matches)? {
            striping.components.drain(..striping.components.len() - 1);
            striping = striping.change_components(&changes)?;
        }
        striping.validate()?;
        Ok(striping)
    }

    pub async fn run_command(self, selector: &ClusterSelector, matches: &ArgMatches) -> Result<()> {
        let striping = (!self.delete).then(|| self.build_striping(matches)).transpose()?;
        let keeps_pool = !self.no_pool && self.placement.get_placement() == Placement::default();
        let access = FileAccess::new(selector, &self.paths);
        let mut failures = FailureCounter::default();
        let results = stream::iter(&self.paths).map(async |location| {
            (location, apply_striping(&access, location, striping.clone(), keeps_pool).await)
        });
        let mut results = std::pin::pin!(results.buffered(CONCURRENT_PATH_COUNT));
        while let Some((location, result)) = results.next().await {
            failures.record_result(location, result)?;
        }
        failures.get_result()
    }
}

async fn apply_striping(
    access: &FileAccess,
    location: &Location,
    mut striping: Option<Striping>,
    keeps_pool: bool,
) -> Result<()> {
    if let Some(striping) = &striping
        && access.create_file(location, striping, keeps_pool).await?
    {
        return Ok(());
    }
    let deadline = Instant::now() + 2 * SESSION_TIMEOUT;
    let mut report = access.get_striping(location).await?;
    while let StripingReport::File { objects, layout, .. } = &report {
        ensure!(striping.is_some(), "-d applies only to directories");
        ensure!(
            layout.list_objects().next().is_none(),
            "the file has been written, so only `stripefs migrate -c/-S/-E` changes its striping"
        );
        if objects.is_empty() {
            break;
        }
        // The objects of a file that was just released remain until no session holds its old layout.
        ensure!(
            Instant::now() < deadline,
            "the objects from before the file's release are not freed yet; see `stripefs status`"
        );
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        report = access.get_striping(location).await?;
    }
    if keeps_pool {
        striping = striping.map(|striping| copy_pool(&striping, report));
    }
    access.set_striping(location, striping.as_ref()).await
}

#[cfg(test)]
mod tests {
    use clap::{Command, FromArgMatches};
    use stripefs_layout::{Coding, Geometry, KIB, MAX_FILE_SIZE, MIB, StripeCount};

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
    fn copies_disable_the_code_unless_one_is_named() {
        let parse_coding =
            |flags| parse_flags(flags).map(|striping| (striping.coding, striping.copy_count)).unwrap();
        let code = Coding::Fixed(Geometry { data_count: 8, parity_count: 2 });
        assert_eq!(parse_coding("-N 2"), (Coding::Disabled, 2));
        assert_eq!(parse_coding("--data-count 8 --parity-count 2"), (code, 3));
        assert_eq!(parse_coding("--data-count 8 --parity-count 2 -N 4"), (code, 4));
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
