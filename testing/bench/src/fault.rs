//! Why a session stops what it is doing.

use std::fmt::Display;

use deputy_client::FsError;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    /// The file system contradicted the model.
    #[error("wrong answer: {0}")]
    Wrong(String),
    /// It gave an error that faults can explain.
    #[error("{0}")]
    Failed(String),
    #[error("the time is up")]
    TimeUp,
}

impl Fault {
    /// For a call that the model says must succeed.
    pub(crate) fn of(what: impl Display, error: FsError) -> Fault {
        let text = format!("{what}: {error}");
        match error {
            FsError::Lost | FsError::Exhausted | FsError::NoSpace | FsError::Unreadable => {
                Fault::Failed(text)
            }
            _ => Fault::Wrong(text),
        }
    }
}

/// Returns [`Fault::Wrong`] with a formatted message, unless the condition holds.
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err($crate::fault::Fault::Wrong(format!($($message)+)));
        }
    };
}
pub(crate) use require;
