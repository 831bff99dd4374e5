//! The names of clients' certificates.
//!
//! A named certificate's principal is a hash of its name. So a name can be revoked while its holder is away, and a shard can
//! tell whether the name in a session's label is true. A certificate with no name goes by its principal, in hexadecimal.

use std::fmt;
use std::str::FromStr;

use crate::ids::Principal;

const MAX_NAME_BYTES: usize = 63;
pub(crate) const MAX_SUFFIX_BYTES: usize = MAX_NAME_BYTES + " ()".len();
const PRINCIPAL_DIGITS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertificateName(String);

impl FromStr for CertificateName {
    type Err = String;

    fn from_str(text: &str) -> Result<CertificateName, String> {
        let is_word = |word: &str| {
            let has_only = word.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
            has_only && !word.is_empty() && word.trim_matches('-') == word
        };
        match text.len() <= MAX_NAME_BYTES && text.split('.').all(is_word) {
            true => Ok(CertificateName(text.to_ascii_lowercase())),
            false => Err(format!("expected a name such as a host has, of at most {MAX_NAME_BYTES} letters")),
        }
    }
}

impl fmt::Display for CertificateName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl CertificateName {
    pub fn principal(&self) -> Principal {
        self.as_number().unwrap_or_else(|| {
            let hash = blake3::derive_key("Deputy: the principal of a named certificate", self.0.as_bytes());
            Principal(u128::from_be_bytes(*hash.first_chunk().expect("a hash is longer")))
        })
    }

    /// What stands for a certificate with no name.
    pub fn of_unnamed(principal: Principal) -> CertificateName {
        CertificateName(format!("{:0PRINCIPAL_DIGITS$x}", principal.0))
    }

    /// Its principal, if it stands for a certificate with no name.
    pub fn as_number(&self) -> Option<Principal> {
        u128::from_str_radix(&self.0, 16).ok().filter(|_| self.0.len() == PRINCIPAL_DIGITS).map(Principal)
    }

    /// What a mount adds to its label.
    pub fn suffix(&self) -> String {
        format!(" ({self})")
    }

    /// A session's label without that, and the name of its `owner`.
    pub fn split_label(label: &str, owner: Principal) -> (&str, CertificateName) {
        let claimed = label.strip_suffix(')').and_then(|it| it.rsplit_once(" ("));
        let claimed = claimed.and_then(|(label, name)| Some((label, name.parse::<CertificateName>().ok()?)));
        let unnamed = || (label, CertificateName::of_unnamed(owner));
        claimed.filter(|(_, name)| name.principal() == owner).unwrap_or_else(unnamed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_shows_only_a_name_that_revokes_its_owner() {
        let name: CertificateName = "Worker-7.farm".parse().unwrap();
        let label = format!("host:/a (b){}", name.suffix());
        assert_eq!(CertificateName::split_label(&label, name.principal()), ("host:/a (b)", name));
        let (whole, shown) = CertificateName::split_label(&label, Principal(5));
        assert_eq!((whole, shown.principal()), (&*label, Principal(5)));
    }

    #[test]
    fn a_name_that_no_certificate_can_hold_is_refused() {
        for text in ["", "a b", "a..b", "-a", "a.", "ä", "a)", &"a".repeat(64)] {
            assert!(text.parse::<CertificateName>().is_err(), "{text}");
        }
    }
}
