//! A mount's home server, which forwards all that the mount sends to the shards' leaders.
//!
//! It touches no socket, file, thread or clock, and it decides nothing: every welcome, lease and grant is a leader's.
//! It sees to two things. What it forwards of a session has no gaps, and a mount hears one leader of a shard at a time.
//! docs/design/leases.md has the design.
//!
//! | | |
//! |---|---|
//! | `trunk` | What a home and a leader's server say to each other |
//! | `bulletins` | Who leads each shard, and how full that is |
//! | `delays` | Which servers it finds slow |
//! | `home` | The [`Home`] itself |
//! | `mount` | What it keeps for one mount |
//! | `guests` | The other end of a trunk |
//! | `renewals` | Answering in one packet |

mod bulletins;
mod delays;
mod guests;
mod home;
mod mount;
mod renewals;
mod trunk;

use std::time::Duration;

pub use self::bulletins::{Bulletin, Lead};
pub use self::guests::{Guests, Passage};
pub use self::home::{Home, Output, Urgency};
pub use self::mount::Message;
pub use self::renewals::{Awaited, Renewals};
pub use self::trunk::{ReplyKind, ToHome, ToLeader};

/// The time between two ticks of a [`Home`] or of [`Guests`]. Both count silence in ticks, so their own pauses do not add to it.
pub const TICK: Duration = deputy_proto::ROUND;
