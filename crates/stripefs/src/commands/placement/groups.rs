//! Shows a file's coding groups.

use serde::Serialize;
use stripefs_layout::{Geometry, ServerId, ShardId, TargetId};
use stripefs_protocol::metadata::{GroupReport, ShardReport, ShardState};
use stripefs_terminal::output::{format_table, join_items};
use stripefs_terminal::size::format_size;

#[derive(Serialize)]
struct ShardView {
    id: ShardId,
    server: ServerId,
    target: TargetId,
    sources: Vec<ServerId>,
    state: &'static str,
    stored_bytes: u64,
}

#[derive(Serialize)]
pub struct GroupView {
    code: Geometry,
    is_frozen: bool,
    shards: Vec<ShardView>,
}

fn get_state_name(state: ShardState) -> &'static str {
    match state {
        ShardState::Complete => "complete",
        ShardState::Moving => "moving",
        ShardState::Checking => "checking",
        ShardState::Rebuilding => "rebuilding",
        ShardState::Offline => "offline",
        ShardState::Lost => "lost",
    }
}

impl GroupView {
    pub fn new(group: &GroupReport) -> Self {
        let convert_shard = |shard: &ShardReport| ShardView {
            id: shard.shard,
            server: shard.server,
            target: shard.location.target,
            sources: shard.sources.iter().map(|&(_, server)| server).collect(),
            state: get_state_name(shard.state),
            stored_bytes: shard.stored_bytes,
        };
        Self {
            code: group.geometry,
            is_frozen: group.is_frozen,
            shards: group.shards.iter().map(convert_shard).collect(),
        }
    }

    pub fn format_text(&self, index: usize) -> String {
        let rows = self.shards.iter().map(|shard| {
            let state = match join_items(&shard.sources, ",") {
                sources if sources.is_empty() => shard.state.into(),
                sources => format!("{} (from {sources})", shard.state),
            };
            [shard.id.to_string(), shard.server.to_string(), format_size(shard.stored_bytes), state]
        });
        format!(
            "group {index}: code {}{}\n{}",
            self.code,
            if self.is_frozen { ", of the previous layout" } else { "" },
            format_table(["SHARD", "SERVER", "SYNCED", "STATE"], rows)
        )
    }
}
