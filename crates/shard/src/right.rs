//! A right as the leader weighs it and the log records it.

use deputy_proto::{Ino, Mode, Name, NameRange, Span};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Right {
    pub(crate) ino: Ino,
    pub(crate) mode: Mode,
    /// A right to read names covers exactly one.
    pub(crate) span: Span,
}

impl Right {
    pub(crate) fn whole(ino: Ino, mode: Mode) -> Right {
        Right { ino, mode, span: Span::Whole }
    }

    pub(crate) fn on_name(dir: Ino, mode: Mode, name: &Name) -> Right {
        Right { ino: dir, mode, span: Span::Names(NameRange::only(name)) }
    }

    /// Keeps a directory where it is. No entry has the empty name, so only a writer of the whole is in its way.
    pub(crate) fn anchor(dir: Ino) -> Right {
        Right::on_name(dir, Mode::Read, &Name::default())
    }

    /// The first name that it covers, unless it is on the whole inode.
    pub(crate) fn name(&self) -> Option<&Name> {
        if let Span::Names(range) = &self.span { Some(&range.start) } else { None }
    }

    /// Whether it serves a call that changes nothing. An anchor serves a rename.
    pub(crate) fn is_for_reader(&self) -> bool {
        self.mode == Mode::Read && self.name().is_none_or(|name| !name.is_empty())
    }
}

/// A grant's rights in the log. Thousands may be fetched ahead, and files that were made together have numbers near each other,
/// so most take two bytes.
pub(crate) mod run {
    use serde::{Deserializer, Serializer, de::Error};

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Step {
        To(Right),
        /// The same right as the last, on the inode with a number so much higher.
        By(i32),
    }

    pub(crate) fn serialize<S: Serializer>(rights: &[Right], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(rights.iter().enumerate().map(|(index, right)| {
            let last = rights[..index].last().filter(|it| (it.mode, &it.span) == (right.mode, &right.span));
            let step =
                last.and_then(|last| i32::try_from(right.ino.0.wrapping_sub(last.ino.0).cast_signed()).ok());
            step.map_or_else(|| Step::To(right.clone()), Step::By)
        }))
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Right>, D::Error> {
        let mut rights = Vec::<Right>::new();
        for step in Vec::<Step>::deserialize(deserializer)? {
            rights.push(match (step, rights.last()) {
                (Step::To(right), _) => right,
                (Step::By(step), Some(last)) => {
                    Right { ino: Ino(last.ino.0.wrapping_add_signed(step.into())), ..last.clone() }
                }
                (Step::By(_), None) => return Err(D::Error::custom("a run of rights has no start")),
            });
        }
        Ok(rights)
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{ShardId, decode, encode};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Logged(#[serde(with = "run")] Vec<Right>);

    #[test]
    fn neighbouring_rights_take_two_bytes_each_in_the_log() {
        let first = Ino::first_of(ShardId(5)).0;
        let near = (0..1000).map(|step| Right::whole(Ino(first + (step ^ 15)), Mode::Read));
        let others = [
            Right::anchor(Ino(first)),
            Right::whole(Ino(first), Mode::Write),
            Right::whole(Ino::ROOT, Mode::Write),
        ];
        let rights = Logged(near.chain(others).collect());
        let bytes = encode(&rights);
        assert!(bytes.len() < 2100, "{}", bytes.len());
        assert_eq!(decode::<Logged>(&bytes).unwrap(), rights);
    }
}
