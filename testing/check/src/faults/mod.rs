//! Faults come in *storms*: a few that overlap, then a calm in which the load gets going again.
//!
//! The seed fixes the storms. When exactly an aimed fault lands, and which server leads, it cannot.

mod injector;
mod lookout;
mod storm;

pub(crate) use injector::Injector;
pub(crate) use storm::{Kind as StormKind, Storms};
