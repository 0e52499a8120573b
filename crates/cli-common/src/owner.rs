//! Names users and groups on the command line.

use anyhow::{Context, Result};

pub fn parse_user(text: &str) -> Result<u32> {
    let uid = text.parse().ok().or_else(|| Some(uzers::get_user_by_name(text)?.uid()));
    uid.with_context(|| format!("{text:?} is neither a user name on this machine nor a user ID"))
}

pub fn parse_group(text: &str) -> Result<u32> {
    let gid = text.parse().ok().or_else(|| Some(uzers::get_group_by_name(text)?.gid()));
    gid.with_context(|| format!("{text:?} is neither a group name on this machine nor a group ID"))
}
