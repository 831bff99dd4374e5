//! Unmodified tools on one mount, with the result checked from another.

use std::fs;

use crate::harness::{TestCluster, bash, list, succeed, syncfs};
use crate::tree::Tree;

#[test]
fn tar_rsync_and_rm() {
    let cluster = TestCluster::up("--mounts 2 --rtt-us 500");
    let (first, second) = (cluster.mount(0), cluster.mount(1));
    let tree = Tree::new("tree", 3000);
    tree.unpack_in(&first);
    tree.check_in(&first);

    // Nothing was synced: the second mount sees the tree only by recalling it.
    bash(&second, "mkdir copy && rsync -a tree copy/");
    tree.check_in(&first.join("copy"));

    bash(&first, "rm -rf copy");
    bash(&second, "rm -rf tree");
    for mount in [&first, &second] {
        syncfs(mount).unwrap();
        assert!(list(mount).is_empty());
    }
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn git() {
    const SETUP: &str =
        "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_{NAME=t,EMAIL=t@example.com}";
    let cluster = TestCluster::up("--mounts 2 --shards 4");
    let (first, second) = (cluster.mount(0), cluster.mount(1));
    let git = |mount, script: &str| bash(mount, &format!("{SETUP}; {script}"));
    Tree::new("repo", 1000).unpack_in(&first);
    git(&first, "cd repo; git init -qb main; git add .; git commit -qm one; git gc -q");

    // A local clone makes hard links, here from one shard to another.
    git(&second, "git clone -q repo clone; cd clone; echo two >two; git add .; git commit -qm two");
    git(&first, "cd repo; git pull -q ../clone main; git checkout -q HEAD~; git checkout -q main");
    assert_eq!(
        git(&second, "cd repo; git fsck --full --strict; git status --porcelain; git log --format=%s"),
        "two\none\n"
    );
    bash(&first, "diff -r --no-dereference --exclude .git repo clone");
}

#[test]
fn make_and_gcc() {
    const PARTS: usize = 20;
    let cluster = TestCluster::up("--mounts 2");
    let (first, second) = (cluster.mount(0).join("src"), cluster.mount(1).join("src"));
    fs::create_dir_all(first.join("tmp")).unwrap();
    let mut main = String::from("#include <stdio.h>\nint main(void) { int sum = 0;\n");
    for n in 0..PARTS {
        fs::write(first.join(format!("part{n}.c")), format!("int part{n}(void) {{ return {n}; }}\n"))
            .unwrap();
        main += &format!("extern int part{n}(void); sum += part{n}();\n");
    }
    fs::write(first.join("main.c"), main + "printf(\"%d\\n\", sum); }\n").unwrap();
    let makefile = "export TMPDIR := $(CURDIR)/tmp\n\
                    sum: main.o libparts.a; $(CC) -o $@ $^\n\
                    libparts.a: $(patsubst %.c,%.o,$(wildcard part*.c)); ar rcs $@ $^\n";
    fs::write(first.join("Makefile"), makefile).unwrap();

    assert_eq!(bash(&first, "make -sj8 >/dev/null; ./sum"), "190\n");
    assert_eq!(bash(&second, "make -q && ./sum"), "190\n");

    // Each mount has the old program in its page cache by now.
    bash(&second, "sed -i 's/return 7/return 1007/' part7.c");
    assert_eq!(bash(&first, "make -sj8 >/dev/null; ./sum"), "1190\n");
    assert_eq!(bash(&second, "./sum"), "1190\n");
    assert!(list(&second.join("tmp")).is_empty());
}
