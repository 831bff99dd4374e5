//! The `deputy` command: one binary for servers, mounts and the operator's tools.

mod daemon;
mod down;
mod health;
mod init;
mod issue;
mod logging;
mod memory;
mod mount_helper;
mod status;
mod top;
mod up;

use std::fs::File;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{CommandFactory, Parser, Subcommand};
use deputy_admin::commands::{
    add_shards, du, evict, fsck, jobs, overrule, revoke, servers, store, upgrade, who,
};
use deputy_mount::paths;
use rustix::process::{Resource, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: memory::Allocator = memory::Allocator;

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("DEPUTY_COMMIT"), ")");

const FIRST_STEPS: &str = "\
To try it, as root:
  deputy up /tmp/demo --mounts 2
  echo hello > /tmp/demo/mnt0/file; cat /tmp/demo/mnt1/file
  deputy status --cluster /tmp/demo/cluster.toml
  deputy down /tmp/demo";

/// A distributed POSIX file system that delegates directories to its clients
#[derive(Parser)]
#[command(name = "deputy", version = VERSION, max_term_width = 110, after_help = FIRST_STEPS)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::Args,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster on this machine, or restart what has died of one
    ///
    /// Each server and mount is a process of its own, with its id in DIR/run and its log in DIR/log. This returns
    /// when all of them serve, and prints the mount points.
    ///
    /// Run again on the same DIR, it restarts whatever is dead, with the earlier settings. It never touches a
    /// mount whose process lives, and waits for one only while that is not on its mount point. If a shard cannot
    /// serve because a server is paused, it says so and fails after a few seconds, and leaves the nodes running.
    Up(up::Args),
    /// Stop a cluster that `up` started, and keep its data
    ///
    /// It first finishes the jobs that `job start` has begun there. If one of those or a mount leaves a loss behind, all is stopped as usual, but the exit status is 1.
    Down(down::Args),
    /// Write the description and credentials of a cluster that spans machines
    Init(init::Args),
    /// Make credentials for one more client or operator
    Issue(issue::Args),
    /// Run one server, in the foreground
    Server(deputy_server::command::Args),
    /// Mount the file system, in the foreground
    ///
    /// umount and SIGTERM save what is pending first. If that fails, the log says so and the exit status is 1.
    Mount(deputy_mount::Args),
    /// Run a job on a mount of its own, and save its work
    ///
    /// This is `job start`, `job exec` and `job finish` in one. The job sees the same paths, and its stalls and losses are
    /// its own. When COMMAND ends, what it has left running is ended, and all their work is saved.
    ///
    /// The exit status is COMMAND's, or 128 and the number of the signal that killed it. It is 125 if work was lost,
    /// which ends the job at once, or if the job could not start; 126 if COMMAND cannot be run, and 127 if it is not found.
    Run(deputy_mount::job::RunArgs),
    /// Start a job of many steps, run a step, or finish the job
    #[command(subcommand)]
    Job(deputy_mount::job::JobCommand),
    /// Started by `job start`, or by a mount for a user
    #[command(hide = true)]
    JobKeeper(deputy_mount::job::keeper::Args),
    /// Started by a job's keeper
    #[command(hide = true)]
    JobMount(deputy_mount::job::daemon::Args),
    /// Unpack an archive, as `tar -xf TAR -C DIR` does, inside the mount's daemon
    ///
    /// Nothing is written outside DIR: a member is refused if its path has `..` in it, or leads through a symbolic link that
    /// is absolute or leaves DIR.
    /// Like tar, it goes on after a failure, exits with 1 then, and does not sync.
    Unpack(deputy_mount::bulk_command::UnpackArgs),
    /// Copy a tree to a new name, as `cp -a` does, inside the mount's daemon
    ///
    /// Like cp, it goes on after a failure, exits with 1 then, and does not sync.
    Clone(deputy_mount::bulk_command::CloneArgs),
    /// Remove a tree, as `rm -rf` does, inside the mount's daemon
    ///
    /// Like rm, it goes on after a failure, exits with 1 then, and does not sync.
    Remove(deputy_mount::bulk_command::RemoveArgs),
    /// Make a tree unchangeable, so that every worker's kernel can cache it
    ///
    /// It takes root, or the owner of all that is in it. Afterwards `deputy remove` can remove it whole, and nothing else can change it.
    Seal(deputy_mount::bulk_command::TreeArgs),
    /// Fetch the contents of a tree into this worker's disk cache
    Warm(deputy_mount::bulk_command::TreeArgs),
    /// Limit the files and bytes in a directory's tree, or list the limits with their use
    ///
    /// A directory gets its quota while it is empty, and the limits can be changed at any time. That takes root. Past a limit, calls
    /// that would add to the tree fail with EDQUOT.
    ///
    /// With no limit given, it lists the quotas of DIR and of the directories above and below it.
    Quota(deputy_mount::quota_command::Args),
    /// Show what a mount has lost; accept that, and go on
    ///
    /// While a mount has lost work, every change and every sync on it fails. Stop its jobs before you accept:
    /// one that slept through the loss would never be told. This command needs no server.
    ///
    /// The exit status is 0 only if nothing is lost, or all that is shown has now been accepted.
    Loss(deputy_mount::loss_command::Args),
    /// Say whether the cluster is healthy, and if not, why and what to do
    ///
    /// The exit status is 0 only if it is healthy.
    Status(status::Args),
    /// Watch rates, waits, and the busiest directories and clients
    Top(top::Args),
    /// Check that a live cluster's tree, packs and replicas are sound
    Fsck(fsck::Args),
    /// List the jobs that have claims, with their workers and sizes
    Jobs(jobs::Args),
    /// Show how many files and bytes a directory and its largest entries have
    ///
    /// The servers count what is saved, so no mount is needed and no job is disturbed.
    Du(du::Args),
    /// Show which job has claimed a path, and which sessions hold rights on it
    Who(who::Args),
    /// End a client's session or all of a worker's, and lose what those have not saved
    Evict(evict::Args),
    /// Shut out a client's certificate for good, and lose what its mounts have not saved
    Revoke(revoke::Args),
    /// Add shards, on the servers that have most room
    AddShards(add_shards::Args),
    /// Add a server, and move its share of the shards to it
    AddServer(servers::AddArgs),
    /// Put a new server in the place of another
    ReplaceServer(servers::ReplaceArgs),
    /// Move a server's shards to the others, and take it out
    RemoveServer(servers::RemoveArgs),
    /// Show who runs which version; let the cluster use a new format
    ///
    /// Servers and mounts of neighbouring formats work together, so they can be replaced one at a time. Until --finish
    /// they all keep to the older format, and any of them can go back to the older build.
    Upgrade(upgrade::Args),
    /// Last resort: let shards go on without servers or disks that will never return
    Override(overrule::Args),
    /// Let go of the file contents that were kept for the disks that an override passed over
    ReleasePacks(deputy_cluster::ClusterOption),
    /// Go on with an object store that has been restored from a backup
    AcceptStore(store::AcceptArgs),
    /// Measure a cluster under the load of many sessions, with every answer checked
    Bench(deputy_bench::Args),
    /// Test the promises on a cluster of its own, under load and faults
    Check(deputy_check::Args),
    /// Print a script that completes deputy's commands in a shell
    ///
    /// For instance: deputy completions bash > /etc/bash_completion.d/deputy
    Completions {
        /// The shell that will read the script
        shell: clap_complete::Shell,
    },
    /// Write the manual pages into a directory
    #[command(hide = true)]
    Manual { dir: std::path::PathBuf },
}

impl Command {
    fn may_wait_for_its_log(&self) -> bool {
        match self {
            // Even a file is the job's choice, and may be on a mount that waits.
            Command::JobMount(_) => false,
            Command::Mount(_) => logging::goes_to_a_file(),
            _ => true,
        }
    }

    fn run(self, logging: &logging::Args) -> Result<ExitCode> {
        // A job would inherit it.
        if !matches!(self, Command::Run(_) | Command::Job(_)) {
            raise_open_file_limit();
        }
        match self {
            Command::Up(args) => up::run(args),
            Command::Down(args) => down::run(args),
            Command::Init(args) => init::run(args),
            Command::Issue(args) => issue::run(args),
            Command::Server(args) => {
                memory::suit_a_server(args.memory_bytes());
                deputy_server::command::run(args, memory::release_free_pages)
            }
            Command::Mount(args) => {
                memory::release_promptly();
                deputy_mount::run(args)
            }
            Command::Run(args) => return Ok(deputy_mount::job::run(args, &logging.beside_a_job())),
            Command::Job(command) => return deputy_mount::job::obey(command, &logging.beside_a_job()),
            Command::JobKeeper(args) => deputy_mount::job::keeper::run(args, &logging.beside_a_job()),
            Command::JobMount(args) => {
                memory::release_soon();
                return deputy_mount::job::daemon::run(args);
            }
            Command::Unpack(args) => deputy_mount::bulk_command::unpack(args),
            Command::Clone(args) => deputy_mount::bulk_command::clone(args),
            Command::Remove(args) => deputy_mount::bulk_command::remove(args),
            Command::Seal(args) => deputy_mount::bulk_command::seal(args),
            Command::Warm(args) => deputy_mount::bulk_command::warm(args),
            Command::Quota(args) => deputy_mount::quota_command::run(args),
            Command::Loss(args) => deputy_mount::loss_command::run(args),
            Command::Status(args) => status::run(args),
            Command::Top(args) => top::run(args),
            Command::Fsck(args) => fsck::run(args),
            Command::Jobs(args) => jobs::run(args),
            Command::Du(mut args) => {
                paths::lead_from_root(&mut args.path, &mut args.cluster).and_then(|()| du::run(args))
            }
            Command::Who(mut args) => {
                paths::lead_from_root(&mut args.path, &mut args.cluster).and_then(|()| who::run(args))
            }
            Command::Evict(args) => evict::run(args),
            Command::Revoke(args) => revoke::run(args),
            Command::AddShards(args) => add_shards::run(args),
            Command::AddServer(args) => servers::add(args),
            Command::ReplaceServer(args) => servers::replace(args),
            Command::RemoveServer(args) => servers::remove(args),
            Command::Upgrade(args) => upgrade::run(args),
            Command::Override(args) => overrule::run(args),
            Command::ReleasePacks(cluster) => store::release_packs(&cluster),
            Command::AcceptStore(args) => store::accept(args),
            Command::Bench(args) => {
                memory::keep_for_reuse();
                deputy_bench::run(args)
            }
            Command::Check(args) => deputy_check::run(args, deputy_mount::job::prepare_for_mounts),
            Command::Manual { dir } => Ok(clap_mangen::generate_to(Cli::command(), dir)?),
            Command::Completions { shell } => {
                // Not straight to the output: the generator panics if a write fails.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "deputy", &mut script);
                Ok(io::stdout().write_all(&script)?)
            }
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

fn main() -> ExitCode {
    abort_on_panic();
    deputy_net::Version::name_ours(VERSION);
    if mount_helper::is_invoked() {
        return conclude(mount_helper::run(mount_helper::Cli::parse()).map(|()| ExitCode::SUCCESS));
    }
    let Cli { command, logging } = Cli::try_parse().unwrap_or_else(|error| refuse(&error));
    let is_jobs_daemon = matches!(command, Command::JobMount(_));
    let status = conclude(
        logging::start(&logging, command.may_wait_for_its_log()).and_then(|()| command.run(&logging)),
    );
    if is_jobs_daemon {
        // A thread that waits for a stalled disk keeps all descriptors open, and the job's reader waits for the end of this one.
        let _ = File::create("/dev/null").map(rustix::stdio::dup2_stderr);
    }
    status
}

/// The usual status for a wrong option would pass for that of a job's command.
fn refuse(error: &clap::Error) -> ! {
    let _ = error.print();
    let words = std::env::args_os().skip(1).skip_while(|word| Cli::command().find_subcommand(word).is_none());
    let words = Vec::from_iter(words.take(2));
    let is_job = words.first().is_some_and(|it| it == "run") || words == ["job", "exec"];
    std::process::exit(if is_job && error.use_stderr() {
        deputy_mount::job::FAILURE.into()
    } else {
        error.exit_code()
    })
}

fn conclude(result: Result<ExitCode>) -> ExitCode {
    logging::drain();
    let error = match result {
        Ok(status) => return status,
        Err(error) => error,
    };
    // A reader such as `head` that has seen enough needs no explanation.
    if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        eprintln!("deputy: {error:#}");
    }
    if error.is::<deputy_check::OpenMisses>() { ExitCode::from(3) } else { ExitCode::FAILURE }
}

/// Nothing unwinds, except in a replica that is applying an entry. No thread may go on beside one that has died.
fn abort_on_panic() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print(panic);
        if !deputy_replica::is_panic_contained() {
            std::process::abort();
        }
    }));
}

/// A time such as `1500ms` or `2m`, short enough to be added to any clock.
fn parse_timeout(text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text)?;
    ensure!(time <= Duration::from_secs(24 * 3600), "it must be at most 24h");
    Ok(time)
}

/// A server has a socket for each of thousands of clients, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{Rlimit, Signal};

    use super::*;

    #[test]
    fn every_size_on_the_command_line_takes_units_and_keeps_its_limits() {
        let is_taken = |words: String| Cli::try_parse_from(words.split(' ')).is_ok();
        for (option, good, bad) in [
            ("server --id 0 --data d --memory-bytes", "2G", "1M"),
            ("server --id 0 --data d --disk-bytes", "1T", "299M"),
            ("server --id 0 --data d --buffer-bytes", "16M", "15M"),
            ("server --id 0 --data d --checkpoint-bytes", "8K", "8X"),
            ("up d --small-write-bytes", "64K", "65K"),
            ("mount d --cache-mib", "1G", "5000T"),
            ("mount d --cache-size", "1.5G", "G"),
        ] {
            assert_eq!(
                [good, bad].map(|size| is_taken(format!("deputy {option} {size}"))),
                [true, false],
                "{option}"
            );
        }
    }

    /// It runs itself in a second process.
    #[test]
    fn a_panic_in_any_thread_ends_the_process_though_it_would_be_caught() {
        if std::env::var_os("IS_TO_PANIC").is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            abort_on_panic();
            return drop(std::thread::spawn(|| std::panic::catch_unwind(|| panic!("planted"))).join());
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        let output =
            child.args(["a_panic_in_any_thread", "--nocapture"]).env("IS_TO_PANIC", "1").output().unwrap();
        assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()));
        assert!(String::from_utf8_lossy(&output.stderr).contains("planted"));
    }
}
