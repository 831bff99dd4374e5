//! Credentials as files.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use deputy_net::{Authority, Credentials, Role};
use deputy_proto::ServerId;

#[test]
fn a_file_keeps_role_and_principal_and_is_private() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("node.pem");
    let authority = Authority::generate().unwrap();
    for role in [Role::Client, Role::Admin, Role::Server(ServerId(u32::MAX))] {
        let issued = authority.issue(role).unwrap();
        issued.save(&path).unwrap();
        let loaded = Credentials::load(&path, issued.cluster()).unwrap();
        assert_eq!((loaded.role(), loaded.principal()), (role, issued.principal()));
        assert_ne!(loaded.principal(), authority.issue(role).unwrap().principal());
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn the_wrong_file_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    let [authority, node, junk, missing] =
        ["authority", "node", "junk", "missing"].map(|n| dir.path().join(n));
    Authority::generate().unwrap().save(&authority).unwrap();
    Authority::load(&authority).unwrap().issue(Role::Client).unwrap().save(&node).unwrap();
    fs::write(&junk, "-----BEGIN CERTIFICATE-----\nno").unwrap();
    for path in [&authority, &junk, &missing] {
        assert!(
            Credentials::load(path, Default::default())
                .unwrap_err()
                .to_string()
                .starts_with(path.to_str().unwrap())
        );
    }
    for path in [&node, &junk, &missing] {
        assert!(Authority::load(path).err().unwrap().to_string().starts_with(path.to_str().unwrap()));
    }
}
