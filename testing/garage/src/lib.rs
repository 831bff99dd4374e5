//! One Garage node on loopback, with one bucket, for as long as a test lasts. `make test` puts it on `PATH`.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::Duration;

use deputy_cluster::{Cluster, Store};
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub const REGION: &str = "garage";
pub const BUCKET: &str = "deputy";
pub const ACCESS_KEY_ID: &str = "GK000000000000000000000001";
/// Also the node's own secret. It guards nothing but a test's data.
pub const SECRET_ACCESS_KEY: &str = "0000000000000000000000000000000000000000000000000000000000000001";

pub struct Garage {
    dir: TempDir,
    address: SocketAddr,
    process: Child,
}

impl Garage {
    /// Returns once it serves. It is killed when the calling thread ends, however that happens.
    pub fn start() -> Garage {
        let dir = tempfile::Builder::new().prefix("deputy-garage-").tempdir().unwrap();
        let ports = deputy_local::reserve_ports(dir.path(), 2).unwrap();
        let (address, rpc) = (ports[0], ports[1]);
        let config = format!(
            r#"
            metadata_dir = "meta"
            data_dir = "data"
            metadata_fsync = true
            data_fsync = true
            db_engine = "lmdb"
            replication_factor = 1
            rpc_bind_addr = "{rpc}"
            rpc_public_addr = "{rpc}"
            rpc_secret = "{SECRET_ACCESS_KEY}"
            [s3_api]
            s3_region = "{REGION}"
            api_bind_addr = "{address}"
            "#
        );
        fs::write(dir.path().join("garage.toml"), config).unwrap();
        sync_every_write(&dir.path().join("meta"));
        Garage { process: launch(&dir, address), dir, address }
    }

    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Points `cluster` at the bucket, and leaves the keys with its credentials.
    pub fn host(&self, cluster: &mut Cluster) {
        cluster.store =
            Store::S3 { endpoint: Some(self.endpoint()), region: REGION.into(), bucket: BUCKET.into() };
        let keys = format!("access_key_id = {ACCESS_KEY_ID:?}\nsecret_access_key = {SECRET_ACCESS_KEY:?}\n");
        fs::create_dir_all(cluster.credentials_dir()).unwrap();
        fs::write(cluster.store_keys_file(), keys).unwrap();
    }

    pub fn pause(&self) {
        kill_process(Pid::from_child(&self.process), Signal::STOP).unwrap();
    }

    pub fn resume(&self) {
        kill_process(Pid::from_child(&self.process), Signal::CONT).unwrap();
    }

    pub fn kill(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }

    /// Starts it again after [`kill`](Garage::kill), on the same data and address.
    pub fn restart(&mut self) {
        self.process = launch(&self.dir, self.address);
    }
}

impl Drop for Garage {
    fn drop(&mut self) {
        self.kill();
    }
}

/// `chattr +S`, as OPERATIONS.md asks: `metadata_fsync` alone does not sync each commit.
fn sync_every_write(dir: &Path) {
    fs::create_dir(dir).unwrap();
    let dir = File::open(dir).unwrap();
    // Not every file system has the flag. No test cuts this store's power, so they can do without.
    let _ = ioctl_getflags(&dir).and_then(|flags| ioctl_setflags(&dir, flags | IFlags::SYNC));
}

fn launch(dir: &TempDir, address: SocketAddr) -> Child {
    let log = dir.path().join("log");
    let mut process = Command::new("setpriv")
        .args("--pdeathsig KILL garage --config garage.toml server --single-node --default-bucket".split(' '))
        .env("GARAGE_DEFAULT_BUCKET", BUCKET)
        .env("GARAGE_DEFAULT_ACCESS_KEY", ACCESS_KEY_ID)
        .env("GARAGE_DEFAULT_SECRET_KEY", SECRET_ACCESS_KEY)
        .env("RUST_LOG", "warn")
        .current_dir(dir)
        .stderr(File::create(&log).unwrap())
        .spawn()
        .unwrap();
    while TcpStream::connect(address).is_err() {
        let exit = process.try_wait().unwrap();
        assert!(exit.is_none(), "garage did not start: {}", fs::read_to_string(&log).unwrap());
        sleep(Duration::from_millis(20));
    }
    process
}
