//! The shell around `deputy-serve`, which decides what each request is answered.

mod dispatch;
mod host;
mod leaving;
mod replies;
mod tasks;

pub(crate) use dispatch::Adapter;
pub(crate) use host::{Linux, Mount};
pub(crate) use leaving::Departure;
