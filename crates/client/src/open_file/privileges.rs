//! Clears set-ID bits and file capabilities when an unprivileged user changes the content through the library.
//!
//! A mount does that itself, because it knows the capabilities of each writing process.

use stripefs_protocol::metadata::{AttributeChanges, DescribePrivileges, PrivilegeDetails, Privileges, User};

use super::OpenFile;
use crate::Result;

impl OpenFile {
    /// Clears the privileges that the layout shows. Each new privilege starts a generation, so one check in each suffices.
    pub(crate) async fn clear_known_privileges(&self, user: &User) -> Result<()> {
        if self.context.is_mount() || !self.may_have_privileges() {
            return Ok(());
        }
        let check = Some((self.get_generation(), user.clone()));
        if *self.last_privilege_check.lock() != check {
            self.clear_privileges(user).await?;
            *self.last_privilege_check.lock() = check;
        }
        Ok(())
    }

    /// Precedes a punch, which fetches no layout for writing if it finds nothing to erase.
    pub(crate) async fn clear_privileges_before_punch(&self, user: &User) -> Result<()> {
        if self.context.is_mount() || self.has_writable_layout() {
            return Ok(());
        }
        self.clear_privileges(user).await
    }

    /// Boxed to keep the future of a write small.
    fn clear_privileges(&self, user: &User) -> impl Future<Output = Result<()>> {
        Box::pin(async move {
            let PrivilegeDetails { privileges, set_group_id } =
                self.context.call_metadata(DescribePrivileges { user: user.clone(), file: self.id }).await?;
            if privileges == Privileges::Cleared || set_group_id.is_some_and(|bit| !bit.is_user_exempt) {
                let changes = AttributeChanges { clears_privileges: true, ..Default::default() };
                self.context.change_attributes(user, self.id, changes, true, None).await?;
            }
            Ok(())
        })
    }
}
