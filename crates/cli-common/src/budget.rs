//! The flags that set a slowdown budget.

use anyhow::Result;
use clap::Args;
use stripefs_client::Administration;
use stripefs_layout::{MigrationId, ServerId};
use stripefs_protocol::metadata::{SetSlowdownBudget, SlowdownBudget};

#[derive(Args)]
pub struct BudgetArguments {
    /// The part of a file's write rate that its move may take away; a costlier move waits [default: 20]
    #[arg(long, value_name = "PERCENT", value_parser = parse_budget)]
    slowdown_budget: Option<SlowdownBudget>,
    /// Finish however much that slows writers down; the same as --slowdown-budget 100
    #[arg(long, conflicts_with = "slowdown_budget")]
    force: bool,
}

fn parse_budget(text: &str) -> Result<SlowdownBudget> {
    Ok(text.strip_suffix('%').unwrap_or(text).parse::<u8>()?.try_into()?)
}

impl BudgetArguments {
    /// Does nothing unless a flag was given.
    pub async fn apply_budget(
        &self,
        administration: &Administration,
        migrations: Vec<MigrationId>,
        servers: Vec<ServerId>,
    ) -> Result<()> {
        if let Some(budget) = self.slowdown_budget.or(self.force.then_some(SlowdownBudget::UNLIMITED)) {
            administration.call(SetSlowdownBudget { migrations, servers, budget }).await?;
        }
        Ok(())
    }
}
