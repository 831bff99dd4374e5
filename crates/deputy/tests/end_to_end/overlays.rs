//! An overlay answers with its upper layer on a mount, or in a job's directory, as it does with that on tmpfs.

use crate::harness::TestCluster;
use crate::jobs::on_another_machine;

/// `everywhere` runs `lower` in the lower layer and then `merged` in the overlay, for each of the three places.
const PRELUDE: &str = r#"
    user() { setpriv --reuid 4321 --regid 4321 --clear-groups "$@"; }
    here() {
        mkdir -m 755 lower upper work merged; (cd lower; lower)
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged
        (cd merged; merged); umount merged
    }
    everywhere() {
        export -f user here lower merged; umask 022
        mkdir farm local; touch farm.log; $launcher "$0" mount farm --xattrs --cluster cluster.toml --cache-size 0 2>farm.log &
        trap 'kill $!; wait' EXIT
        until grep -q 'mounted path' farm.log; do kill -0 $!; sleep 0.05; done
        mount -t tmpfs layers local; mkdir farm/plain
        for place in local farm/plain; do (cd $place; bash -ec here); done
        "$0" run farm/job -- bash -ec here
    }
"#;

fn assert_everywhere(lower: &str, merged: &str, expected: &str) {
    assert_eq!(everywhere(lower, merged), expected.repeat(3));
}

fn everywhere(lower: &str, merged: &str) -> String {
    everywhere_through("", lower, merged)
}

/// What tmpfs and a mount without `CAP_SYS_PTRACE` give. `merged` prints one line.
fn beside_a_blind_mount(lower: &str, merged: &str) -> [String; 2] {
    let said = everywhere_through("setpriv --bounding-set -sys_ptrace", lower, merged);
    [0, 1].map(|place| said.lines().nth(place).unwrap().into())
}

/// The `launcher` starts the mount.
fn everywhere_through(launcher: &str, lower: &str, merged: &str) -> String {
    let cluster = TestCluster::up("--mounts 1 --shards 1");
    let script = format!(
        "launcher='{launcher}'{PRELUDE}\nlower() {{ {lower}\n}}\nmerged() {{ {merged}\n}}\neverywhere"
    );
    on_another_machine(&cluster, &script)
}

#[test]
fn a_change_through_an_overlay_takes_setuid_away_unless_its_own_caller_may_keep_that() {
    let merged = r#"
        for who in user 'setpriv --bounding-set -fsetid' env; do
            for change in 'echo >>f' ': >f' 'truncate -s 1 f' 'fallocate -l 9999 f' 'dd if=old of=f conv=notrunc status=none'; do
                rm -f f; cp old f; chmod 6777 f; $who sh -c "$change"; stat -c %a f
            done | xargs
        done
        user sh -c 'echo >>old; echo >>locking'; stat -c %a old locking | xargs"#;
    let expected = "777 777 777 777 777\n777 777 777 777 777\n6777 6777 6777 6777 6777\n777 666\n";
    assert_everywhere("echo old | tee old >locking; chmod 4777 old; chmod 2666 locking", merged, expected);
}

#[test]
fn a_copy_up_keeps_a_files_privileges_and_a_change_of_its_owner_ends_them() {
    let lower =
        "for f in moved linked opened given; do echo old >$f; chmod 6755 $f; setcap cap_kill+p $f; done
        echo old >able; setcap cap_kill+p able";
    let merged = "mv moved m; ln linked l; : >>opened; user cat able >/dev/null; touch able; chown 5 given
        for f in m l opened able given; do echo $(stat -c %a $f; getcap $f); done";
    let expected = "6755 m cap_kill=p\n6755 l cap_kill=p\n6755 opened cap_kill=p\n644 able cap_kill=p\n755\n";
    assert_everywhere(lower, merged, expected);
}

/// The kernel looks at no ACL while the mode that it has gives the group nothing.
#[test]
fn an_overlay_enforces_the_mode_that_an_acl_sets() {
    let merged = r#"
        can_read() { user cat $1 >/dev/null 2>&1 && echo yes || echo no; }
        for mode in 644 604; do touch $mode; chmod $mode $mode; can_read $mode; setfacl -m u:5:r,o::- $mode; can_read $mode; done | xargs
        user setfacl -m u::-,u:5:r own; can_read own
        user setfacl -m u:5:r setgid dir; stat -c %a setgid dir | xargs"#;
    let lower = "touch own setgid; mkdir dir; chown 4321 own setgid dir; chmod 6755 setgid; chmod 2755 dir";
    assert_everywhere(lower, merged, "yes no yes no\nno\n4755 755\n");
}

#[test]
fn a_user_makes_a_removed_name_again_in_roots_overlay() {
    let lower =
        "for d in own tmp; do mkdir -p $d/build; touch $d/{file,link,other}; chown -R 4321:4321 $d; done
        chown 0:0 tmp; chmod 1777 tmp; mkdir shut";
    let merged = r#"
        for d in own tmp; do
            (cd $d; user sh -ec 'rm -r build file link other; mkdir build; echo new >file; ln -s file link; ln file other; cat link other')
        done | xargs
        user mkdir shut/d 2>/dev/null || echo refused"#;
    assert_everywhere(lower, merged, "new new new new\nrefused\n");
}

#[test]
fn capabilities_can_be_removed_only_once() {
    let merged = "touch f; setcap cap_kill+p f
        for _ in 1 2; do setfattr -x security.capability f 2>/dev/null && echo removed || echo absent; done";
    assert_everywhere("true", merged, "removed\nabsent\n");
}

#[test]
#[should_panic(expected = "known issue: a hard link in an overlay goes stale")]
fn a_hard_link_in_an_overlay_outlives_its_first_name() {
    let said = everywhere(":", "echo data >a; ln a b; cat b >/dev/null; rm a; LC_ALL=C cat b 2>&1 || :");
    let (on_tmpfs, on_mounts) = said.split_once('\n').unwrap();
    assert_eq!(on_tmpfs, "data");
    assert!(!on_mounts.contains("Stale file handle"), "known issue: a hard link in an overlay goes stale");
    assert_eq!(on_mounts, "data\ndata\n");
}

/// No path is walked, so the overlay's check is the first that the mount hears of that thread since the `chmod`.
#[test]
fn an_overlay_goes_by_the_new_mode_when_a_file_is_opened_again_through_its_descriptor() {
    let merged = r#"
        echo old >f; chmod 666 f
        python3 -I -c "
import os, subprocess
os.seteuid(4321); file = os.open('f', os.O_RDONLY); os.seteuid(0)
subprocess.run(['chmod', '444', f'/proc/{os.getpid()}/fd/{file}'], check=True, cwd='/'); os.seteuid(4321)
try: os.open(f'/proc/self/fd/{file}', os.O_WRONLY); print('opened')
except PermissionError: print('refused')""#;
    assert_everywhere("true", merged, "refused\n");
}

#[test]
#[should_panic(expected = "known issue: a copy-up drops privileges")]
fn a_copy_up_keeps_a_files_privileges_on_a_mount_that_cannot_see_its_callers() {
    let lower = "echo old >f; chmod 6755 f; setcap cap_kill+p f";
    let [on_tmpfs, on_the_mount] = beside_a_blind_mount(lower, "mv f g; echo $(stat -c %a g; getcap g)");
    assert_eq!(on_tmpfs, "6755 g cap_kill=p");
    assert_eq!(on_the_mount, on_tmpfs, "known issue: a copy-up drops privileges");
}

#[test]
#[should_panic(expected = "known issue: absent capabilities are removed")]
fn absent_capabilities_cannot_be_removed_on_a_mount_that_cannot_see_its_callers() {
    let merged = "touch f; setfattr -x security.capability f 2>/dev/null && echo removed || echo absent";
    let [on_tmpfs, on_the_mount] = beside_a_blind_mount("true", merged);
    assert_eq!(on_tmpfs, "absent");
    assert_eq!(on_the_mount, on_tmpfs, "known issue: absent capabilities are removed");
}
