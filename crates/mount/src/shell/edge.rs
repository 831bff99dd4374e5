//! Moves across the edge of a job's claim.
//!
//! `mv` copies there, and then removes. The two sides have a client core each, so the removal could be saved alone, and a loss
//! would take the only copy. So **a job removes nothing that is saved on one side until its earlier work on the other is saved.**

use deputy_client::CallId;
use deputy_filesystem::{Origin, Result};
use deputy_kernel_cache::{Dentry, Tid};

use super::host::{Mount, this_thread};

/// A connection, and a request as that sees it.
type Side<'a> = (&'a Mount, Origin);

pub(super) async fn before_removal(
    (mount, origin): Side<'_>,
    name: &Dentry,
    other: Option<Side<'_>>,
    remover: Tid,
) -> Result<()> {
    if let Some((other, its_origin)) = other.filter(|(it, _)| has_unsaved_work(it))
        && !Box::pin(mount.is_unsaved(origin, name)).await?
    {
        Box::pin(other.host().save_all(its_origin, remover)).await?;
    }
    Ok(())
}

/// For `deputy remove`, on a thread of its own.
pub(crate) async fn before_removal_of_tree(mount: &Mount, remover: Tid) -> Result<()> {
    let Some(other) = mount.host().sibling.get().filter(|it| has_unsaved_work(it)) else { return Ok(()) };
    save_for_command(other, remover).await
}

/// For any command, on a thread of its own.
pub(crate) async fn save_for_command(mount: &Mount, process: Tid) -> Result<()> {
    let id = CallId(1 << 60 | u64::from(this_thread().0));
    mount.host().save_all(mount.origin(id, [0, 0], process), process).await
}

fn has_unsaved_work(mount: &Mount) -> bool {
    let stakes = mount.host().driver.stakes();
    stakes.has_unsaved_changes || stakes.has_loss || !mount.host().files_with_stores().is_empty()
}
