//! A build's tools, run by somebody who is not root. Each step is on another mount than the last.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::process::Command;

use crate::harness::{TestCluster, bash, succeed};

const USER: u32 = 4321;

struct Home {
    cluster: TestCluster,
    steps: u32,
}

impl Home {
    fn new() -> Home {
        let cluster = TestCluster::up("--mounts 2 --shards 4");
        fs::set_permissions(cluster.layout.root(), Permissions::from_mode(0o755)).unwrap();
        bash(&cluster.mount(0), "mkdir -m 700 home && mkdir -m 1777 tmp");
        chown(cluster.mount(0).join("home"), Some(USER), Some(USER)).unwrap();
        Home { cluster, steps: 0 }
    }

    /// Runs `script` in the user's home, through the next mount. Both mounts appear as `/mnt`, as they would on two machines.
    #[track_caller]
    fn step(&mut self, script: &str) -> String {
        // The toolchain may lie where only root can go.
        const ENTER: &str = r#"
            mount --bind "$(rustc --print sysroot)" "$1" && mount --bind "$0" /mnt && cd /mnt/home &&
            exec setpriv --reuid "$2" --regid "$2" --clear-groups \
                env -i HOME=/mnt/home TMPDIR=/mnt/tmp PATH="$1/bin:$PATH" bash -euo pipefail -c "$3""#;
        self.steps += 1;
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", ENTER]).arg(self.cluster.mount(self.steps % 2));
        succeed(command.arg(self.cluster.scratch()).arg(USER.to_string()).arg(script))
    }
}

#[test]
fn git() {
    let mut home = Home::new();
    home.step("git config --global user.name t; git config --global user.email t@example.com; git init -qb main repo");
    home.step("cd repo; seq 200 | split -l1; git add .; git commit -qm one");
    home.step("git clone -q repo clone; cd clone; echo two >xaa; git commit -qam two; git gc -q");
    home.step("cd repo; git pull -q ../clone main");
    assert_eq!(home.step("cd repo; git fsck --strict; git status --porcelain; cat xaa"), "two\n");
    assert_eq!(home.step("rm -rf repo clone; ls"), "");
}

#[test]
fn cargo() {
    let mut home = Home::new();
    home.step("cargo new -q --vcs none --lib part; cargo new -q --vcs none app; echo 'part.path = \"../part\"' >>app/Cargo.toml");
    home.step("cd app; echo 'fn main() { println!(\"{}\", part::add(1, 2)) }' >src/main.rs; cargo build -q --offline");
    assert!(!home.step("cd app; cargo build --offline 2>&1").contains("Compiling"));
    home.step("sed -i 's/left + right/left * right/' part/src/lib.rs");
    assert_eq!(home.step("cd app; cargo run -q --offline"), "2\n");
}

#[test]
fn npm() {
    let mut home = Home::new();
    home.step(
        r#"mkdir part app; echo '{}' >app/package.json; cd part
        echo '{"name": "part", "version": "1.0.0", "bin": {"greet": "greet.js"}}' >package.json
        printf '#!/usr/bin/env node\nconsole.log("hello")\n' >greet.js
        npm config set offline=true audit=false fund=false update-notifier=false; npm pack --silent"#,
    );
    home.step("cd app; npm install --silent ../part/part-1.0.0.tgz");
    home.step("cd app; npm ci --silent; npm cache verify");
    assert_eq!(home.step("app/node_modules/.bin/greet"), "hello\n");
}

#[test]
fn ccache() {
    const BUILD: &str = "rm -f *.o; ls *.c | xargs -P4 -n1 ccache gcc -c; cat *.o | cksum";
    let mut home = Home::new();
    home.step("for n in $(seq 12); do echo \"int f$n(void) { return $n; }\" >$n.c; done");
    assert_eq!(home.step(BUILD), home.step(BUILD));
    let counts = home.step("ccache --print-stats | awk '/cache_hit/ { hits += $2 } /^cache_miss/ { misses += $2 } END { print hits, misses }'");
    assert_eq!(counts, "12 12\n");
}

#[test]
fn sqlite() {
    let mut home = Home::new();
    home.step("sqlite3 db 'create table t (n)'");
    for journal in ["delete", "truncate", "persist", "wal"] {
        home.step(&format!("sqlite3 db 'pragma journal_mode = {journal}; insert into t select value from generate_series(1, 1000)'"));
    }
    assert_eq!(
        home.step("sqlite3 db 'vacuum; pragma integrity_check; select count(*) from t'"),
        "ok\n4000\n"
    );
}

#[test]
fn bubblewrap() {
    const SANDBOX: &str = "bwrap --unshare-all --ro-bind / / --tmpfs /run --ro-bind in /run/in --bind out /run/out --chdir /run";
    let mut home = Home::new();
    home.step("mkdir in out; echo one >in/file");
    home.step(&format!("{SANDBOX} sh -c 'cp in/file out && ! touch in/new 2>/dev/null'"));
    assert_eq!(home.step("cat out/file; ls in"), "one\nfile\n");
}
