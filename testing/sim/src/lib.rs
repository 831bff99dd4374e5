//! The deterministic simulator.
//!
//! A [`World`] is a whole cluster in one thread: the client, shard and replica cores that ship, joined by
//! a simulated network, disks, clocks and object store. An oracle watches every call, and panics at the
//! first answer that breaks a [`Promise`].
//!
//! There are two ways to use one. [`run_seed`] draws a cluster, its workloads and its faults from a number,
//! and does exactly the same whenever it is given that number. A scenario scripts them by hand:
//!
//! ```
//! use deputy_sim::{Settings, World};
//!
//! let mut world = World::new(0, Settings::default());
//! let (a, b) = (world.add_client(), world.add_client());
//! world.run(a, async |fs| fs.put("saved", "yes").await.and(fs.syncfs().await)).unwrap();
//! world.run(a, async |fs| fs.put("unsaved", "no").await).unwrap();
//! world.crash_client(a);
//! assert_eq!(world.run(b, async |fs| fs.cat("saved").await).unwrap(), "yes");
//! world.audit();
//! ```

mod crew;
mod cue;
mod drill;
mod history;
mod mount;
mod nemesis;
mod network;
mod oracle;
mod process;
mod quotas;
mod run;
mod settings;
mod store;
mod time;
mod workload;
mod world;

pub use history::{Episode, run_episodes};
pub use mount::SCRIPTED_DEFENCES;
pub use network::{Cap, ClientId, Node};
pub use oracle::{OpenMiss, Promise};
pub use process::{Fs, FsResult, Signal, place};
pub use run::{
    FIRST_SEED_WITH_QUOTAS, Outcome, SECOND_SERIES, SEEDS_WITH_HOMES, Summary, has_mounts, run_seed,
    run_seeds, try_seed, try_variation,
};
pub use settings::Settings;
pub use time::{Time, millis, secs};
pub use world::{Damage, Sighting, Task, World};
