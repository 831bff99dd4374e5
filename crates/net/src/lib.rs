//! Deputy's connections.
//!
//! Every connection is TCP, then TLS 1.3 with a certificate on both sides, then length-prefixed frames.
//! The first frame each way is a greeting, which compares versions and clusters, and says what the connection is for.
//! A [`Link`] is one such connection, and never blocks. A [`Dialer`] drives the links of any number of
//! clients from one thread; a [`BlockingLink`] suits a thread that has only one.

mod acks;
mod addresses;
mod authority;
mod blocking;
mod credentials;
mod dialer;
mod frames;
mod greeting;
mod heartbeat;
mod link;
mod message;
mod metrics;
mod retransmission;
mod role;
mod route_watch;
mod signatures;
mod version;
mod writer;

pub use addresses::{Addresses, Location, Roster, resolve};
pub use authority::Authority;
pub use blocking::BlockingLink;
pub use credentials::{CredentialError, Credentials};
pub use dialer::{ClientKey, DialEvent, Dialer, Waker, redial_interval};
pub use frames::{Inbox, Outbox};
pub use greeting::{Greeting, GreetingReply, MAX_GREETING_BYTES, Purpose};
pub use heartbeat::TickSchedule;
pub use link::{Link, LinkError, Scratch, Traffic};
pub use message::{StoreNews, ToClient, ToServer};
pub use metrics::serve_metrics;
pub use role::Role;
pub use route_watch::{RouteWatch, Sighting};
pub use signatures::{SIGNATURE_BYTES, Signature};
pub use version::Version;
pub use writer::LinkWriter;
