//! `mount.deputy`: what `mount -t deputy` and fstab run. It is this same program, under another name.
//!
//! It turns mount(8)'s options into those of `deputy mount`, starts that in the background, and returns once the
//! file system serves.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use deputy_local::detach;

use crate::daemon::Daemon;

const NAME: &str = "mount.deputy";
const DEFAULT_LOG: &str = "/var/log/deputy-mount.log";
/// Options that are mount(8)'s own business, or that ask for what we do anyway.
const IDLE_OPTIONS: [&str; 16] = [
    "defaults",
    "rw",
    "async",
    "auto",
    "noauto",
    "nofail",
    "_netdev",
    "nouser",
    "exec",
    "atime",
    "noatime",
    "relatime",
    "nodiratime",
    "allow_other",
    "nosuid",
    "nodev",
];

/// Mounts a Deputy file system for mount(8)
#[derive(Parser)]
#[command(name = NAME, version)]
pub(crate) struct Cli {
    /// The cluster's description
    cluster: PathBuf,
    mountpoint: PathBuf,
    /// Any option of `deputy mount` without its dashes, such as sync or subdir=PATH, and logfile=FILE. Put a value with commas in double quotes
    #[arg(short, value_name = "OPTIONS")]
    options: Vec<String>,
    // This and the three below are mount(8)'s own switches, off unless it passes them on. They are for trying out a
    // line of fstab, and gain nothing to measure. No journal entry.
    /// Do everything but mount
    #[arg(short)]
    fake: bool,
    /// Print the command that serves the mount
    #[arg(short)]
    verbose: bool,
    /// Ignored: there is no /etc/mtab to write
    #[arg(short = 'n')]
    _no_mtab: bool,
    /// Ignored: a wrong option is always an error
    #[arg(short = 's')]
    _sloppy: bool,
}

pub(crate) fn is_invoked() -> bool {
    std::env::args_os().next().is_some_and(|program| Path::new(&program).ends_with(NAME))
}

pub(crate) fn run(cli: Cli) -> Result<()> {
    let (words, log) = translate(&cli)?;
    let args = match crate::Cli::try_parse_from([OsString::from("deputy")].iter().chain(&words)) {
        Ok(crate::Cli { command: crate::Command::Mount(args), .. }) => args,
        Ok(_) => unreachable!("the first word is mount"),
        Err(error) => {
            let error = error.to_string();
            bail!("-o {}: {}", cli.options.join(","), error.lines().next().unwrap_or_default());
        }
    };
    // `mount -a` knows a mounted entry by its source, but ours is listed as a loop device.
    let path = std::path::absolute(&cli.mountpoint)?;
    if deputy_mount::is_running(&args)? {
        eprintln!("deputy: {} is mounted already", path.display());
        return Ok(());
    }

    let mut command = Command::new(std::env::current_exe()?);
    command.arg0("deputy").args(words);
    if cli.verbose {
        println!("{command:?}");
    }
    if cli.fake {
        return Ok(());
    }
    let mut daemon = Daemon::start(path.display().to_string(), command, log, |mut command, log| {
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).current_dir("/");
        Ok(detach(&mut command).spawn()?)
    })?;
    while !daemon.is_ready() {
        daemon.check()?;
        sleep(Duration::from_millis(10));
    }
    Ok(())
}

/// The arguments for `deputy`, and where its log goes. The daemon runs in `/`, so paths become absolute.
fn translate(cli: &Cli) -> Result<(Vec<OsString>, PathBuf)> {
    let mut words: Vec<OsString> = vec!["mount".into(), std::path::absolute(&cli.mountpoint)?.into()];
    words.extend(["--cluster".into(), std::path::absolute(&cli.cluster)?.into()]);
    let mut log = DEFAULT_LOG;
    let options = split_options(&cli.options.join(","))?;
    for option in &options {
        match option.split_once('=') {
            Some(("logfile", path)) => log = path,
            Some(("credentials", path)) => {
                words.extend(["--credentials".into(), std::path::absolute(path)?.into()])
            }
            None if option == "ro" => words.push("--read-only".into()),
            None if option == "suid" => words.push("--allow-setuid".into()),
            None if option == "dev" => words.push("--allow-devices".into()),
            _ if IDLE_OPTIONS.contains(&option.as_str()) || option.starts_with("x-") => {}
            _ => words.push(format!("--{option}").into()),
        }
    }
    Ok((words, log.into()))
}

/// At the commas that are not between double quotes, as mount(8) does.
fn split_options(list: &str) -> Result<Vec<String>> {
    let mut is_quoted = false;
    let options = list.split(|letter| {
        is_quoted ^= letter == '"';
        letter == ',' && !is_quoted
    });
    let options = options.filter(|it| !it.is_empty()).map(|it| it.replace('"', "")).collect();
    ensure!(!is_quoted, "-o {list}: a quote is not closed");
    Ok(options)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_option_keeps_the_commas_between_its_quotes() {
        let words = |options| translate(&Cli::parse_from([NAME, "/c", "/m", "-o", options])).map(|it| it.0);
        assert_eq!(
            words(r#"log="warn,deputy=debug",sync"#).unwrap()[4..],
            ["--log=warn,deputy=debug", "--sync"]
        );
        assert!(words(r#"log="warn,sync"#).is_err());
    }
}
