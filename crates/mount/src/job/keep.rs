//! `--keep`: whether and when the cluster removes a job's directory.
//!
//! Only a directory that is empty can begin to be kept, so a mistyped path removes nothing that was there before.

use std::ffi::OsStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deputy_proto::{Expiry, Ino, Name, Place};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Keep {
    For(Duration),
    ForGood,
}

impl Keep {
    pub(super) fn parse(text: &str) -> Result<Keep> {
        if text == "none" {
            return Ok(Keep::ForGood);
        }
        ensure!(!text.contains('M'), "M could be minutes or months, so write `min` or `months`");
        Ok(Keep::For(humantime::parse_duration(text)?))
    }
}

/// What a keeper knows of the keeping of its job's directory.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Wish {
    /// Without it, the directory is kept for as long as before.
    pub(super) keep: Option<Keep>,
    /// The number of its parent, if it is empty.
    pub(super) empty_in: Option<u64>,
    /// Who has started the job. A time that a user sets removes only what that user could.
    pub(super) user: u32,
    /// The user that root runs the job as. The same goes for that user.
    pub(super) on_behalf_of: Option<u32>,
}

impl Wish {
    /// For the directory called `name`, which has the `earlier` one. The time begins anew.
    pub(super) fn expiry(self, name: Option<&OsStr>, earlier: Option<Expiry>) -> Result<Option<Expiry>> {
        ensure!(
            self.keep.is_none() || self.user == 0 || earlier.as_ref().is_none_or(|it| it.user == self.user),
            "only root may change a --keep that another user has given"
        );
        let jobs_user = self.on_behalf_of.or((self.user != 0).then_some(self.user));
        let (keep, user, remover) = match (self.keep, &earlier) {
            (Some(Keep::For(keep)), _) => (keep, self.user, jobs_user),
            (None, Some(earlier)) => (earlier.keep, earlier.user, jobs_user.or(earlier.on_behalf_of)),
            (Some(Keep::ForGood), _) | (None, None) => return Ok(None),
        };
        let own = || Some(Place { dir: Ino(self.empty_in?), name: Name::new(name?.as_encoded_bytes())? });
        let place = earlier.map(|it| it.place).or_else(own).context(
            "--keep is only for a directory that is missing, empty or kept already, and is no mount point",
        )?;
        Ok(Some(Expiry { on_behalf_of: remover.filter(|_| user == 0), ..Expiry::new(place, keep, user) }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_to_keep_is_not_taken_for_months_unless_it_says_so() {
        let seconds = |count| Some(Keep::For(Duration::from_secs(count)));
        assert_eq!(
            ["90M", "1h 5M", "90m", "90min", "1month", "none"].map(|it| Keep::parse(it).ok()),
            [None, None, seconds(5400), seconds(5400), seconds(2_630_016), Some(Keep::ForGood)]
        );
    }
}
