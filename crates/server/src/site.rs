//! What tells this server's machine and boot from those of a copy.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use deputy_proto::{Site, encode, stable_hash};
use serde::Serialize;

/// No two processes have the same machine and boot at once, since only one can listen at an `address` of a network namespace.
pub(crate) fn site(address: &str, store_lease: Duration) -> io::Result<Site> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    let system = fs::read("/etc/machine-id").ok().filter(|id| id.trim_ascii().len() == 32);
    Ok(Site {
        machine: hash(&(system.as_ref().unwrap_or(&boot), hardware(Path::new("/sys/class")), address)),
        boot: hash(&(&boot, fs::metadata("/proc/self/ns/net")?.ino())),
        lease_seconds: store_lease.as_secs_f64().ceil() as u16,
    })
}

/// What a hypervisor makes anew for a clone: the machine's UUID, which only root can read, and its first network card's address.
fn hardware(classes: &Path) -> [Option<Vec<u8>>; 2] {
    let interfaces = fs::read_dir(classes.join("net")).into_iter().flatten().flatten().map(|it| it.path());
    // Any other address may be new at each boot.
    let is_permanent = |it: &Path| fs::read(it.join("addr_assign_type")).is_ok_and(|kind| kind == b"0\n");
    let card = interfaces.filter(|it| it.join("device").exists() && is_permanent(it)).min();
    [Some(classes.join("dmi/id/product_uuid")), card.map(|it| it.join("address"))]
        .map(|path| fs::read(path?).ok())
}

fn hash(value: &impl Serialize) -> u16 {
    stable_hash(&encode(value)) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_real_cards_own_address_tells_machines_apart() {
        let found = |kind: &str, is_real: bool| {
            let classes = tempfile::tempdir().unwrap();
            let card = classes.path().join("net/eth0");
            fs::create_dir_all(card.join(if is_real { "device" } else { "" })).unwrap();
            fs::write(card.join("addr_assign_type"), kind).unwrap();
            fs::write(card.join("address"), "52:54:00:00:00:01").unwrap();
            hardware(classes.path())[1].is_some()
        };
        assert_eq!([found("0\n", true), found("1\n", true), found("0\n", false)], [true, false, false]);
    }
}
