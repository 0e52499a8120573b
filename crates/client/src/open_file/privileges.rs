//! Clears set-ID bits and file capabilities when an unprivileged user changes the content through the library.
//!
//! A mount does that itself, because it knows the capabilities of each writing process.

use futures::future::BoxFuture;
use stripefs_layout::Generation;
use stripefs_protocol::metadata::{AttributeChanges, DescribePrivileges, PrivilegeDetails, Privileges, User};

use super::OpenFile;
use super::view::LayoutView;
use crate::Result;

/// Each new privilege starts a generation, so one check for each user in each generation suffices.
#[derive(Default)]
pub(super) struct PrivilegeChecks {
    /// Each user with running changes of the content, and their number.
    writers: Vec<(User, usize)>,
    /// The latest checked generation, and the users who had nothing left to clear in it.
    last_check: Option<(Generation, Vec<User>)>,
}

impl PrivilegeChecks {
    fn is_checked(&self, generation: Generation, user: &User) -> bool {
        self.last_check
            .as_ref()
            .is_some_and(|(checked, users)| *checked == generation && users.contains(user))
    }

    fn record_check(&mut self, generation: Generation, user: &User) {
        match &mut self.last_check {
            Some((checked, users)) if *checked >= generation => {
                if *checked == generation && !users.contains(user) {
                    users.push(user.clone());
                }
            }
            last_check => *last_check = Some((generation, vec![user.clone()])),
        }
    }
}

/// While it exists, the privileges that `user` clears are cleared before the first attempt in each generation.
pub(crate) struct WriterGuard<'a> {
    file: &'a OpenFile,
    user: &'a User,
}

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        self.file.privilege_checks.lock().writers.retain_mut(|(user, change_count)| {
            *change_count -= usize::from(*user == *self.user);
            *change_count > 0
        });
    }
}

impl OpenFile {
    /// Returns `None` in a mount.
    pub(crate) fn register_writer<'a>(&'a self, user: &'a User) -> Option<WriterGuard<'a>> {
        if self.context.is_mount() {
            return None;
        }
        let mut checks = self.privilege_checks.lock();
        match checks.writers.iter_mut().find(|(writer, _)| writer == user) {
            Some((_, change_count)) => *change_count += 1,
            None => checks.writers.push((user.clone(), 1)),
        }
        Some(WriterGuard { file: self, user })
    }

    /// Returns the registered writers for whom the privileges must be cleared before an attempt under `view`.
    pub(super) fn list_unchecked_writers(&self, view: &LayoutView) -> Vec<User> {
        if !view.has_privileges {
            return Vec::new();
        }
        let checks = self.privilege_checks.lock();
        let users = checks.writers.iter().map(|(user, _)| user);
        users.filter(|user| !checks.is_checked(view.get_generation(), user)).cloned().collect()
    }

    /// Clears the privileges that `view` shows for the registered writers.
    pub(super) async fn clear_writer_privileges(&self, view: &LayoutView) -> Result<()> {
        for user in self.list_unchecked_writers(view) {
            self.clear_privileges(&user).await?;
            self.privilege_checks.lock().record_check(view.get_generation(), &user);
        }
        Ok(())
    }

    /// Clears the privileges that the cached layout shows for the registered writers.
    pub(crate) async fn clear_known_privileges(&self) -> Result<()> {
        if !self.may_have_privileges() {
            return Ok(());
        }
        self.clear_writer_privileges(&self.get_view()).await
    }

    /// Precedes a punch, which fetches no layout for writing if it finds nothing to erase.
    pub(crate) async fn clear_privileges_before_punch(&self, user: &User) -> Result<()> {
        if self.context.is_mount() || self.has_writable_layout() {
            return Ok(());
        }
        self.clear_privileges(user).await
    }

    /// Boxed to keep the future of a write small.
    fn clear_privileges<'a>(&'a self, user: &'a User) -> BoxFuture<'a, Result<()>> {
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
