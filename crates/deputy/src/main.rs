//! The `deputy` command: one binary for servers, mounts and the operator's tools.

mod logging;

use std::io;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A distributed POSIX file system that delegates directories to its clients.
#[derive(Parser)]
#[command(name = "deputy", version, max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::Args,
}

#[derive(Subcommand)]
enum Command {
    /// Test the promises on a cluster of its own, under load and faults
    Check(deputy_check::Args),
    /// Print a script that completes deputy's commands in a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Check(args) => deputy_check::run(args),
            Command::Completions { shell } => {
                clap_complete::generate(shell, &mut Cli::command(), "deputy", &mut io::stdout());
                Ok(())
            }
        }
    }
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    let outcome = logging::start(&cli.logging).and_then(|()| {
        raise_open_file_limit();
        cli.command.run()
    });
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("deputy: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// A server has a socket for each of thousands of clients, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
