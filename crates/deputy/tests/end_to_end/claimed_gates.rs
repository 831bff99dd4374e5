//! In a claim, calls are permitted and refused by the current mode, owners and ACL, whatever the kernel has been told before.

use crate::claims::python_job;
use crate::harness::DEPUTY;

/// `by` gives the outcome of a call by another user. `archive` packs members, which are directories if their contents are `None`.
const PRELUDE: &str = r#"
import errno, io, os, struct, subprocess, tarfile, time
os.chmod('.', 0o755)
def outcome(call, *args):
    try: call(*args); return 'ok'
    except OSError as error: return errno.errorcode[error.errno]
def by(uid, call, *args):
    os.setegid(uid); os.seteuid(uid)
    try: return outcome(call, *args)
    finally: os.seteuid(0); os.setegid(0)
def read(path): os.close(os.open(path, os.O_RDONLY))
def set_acl(path, mode):
    entries = [(tag, mode >> shift & 7, -1) for tag, shift in [(1, 6), (4, 3), (32, 0)]]
    os.setxattr(path, 'system.posix_acl_access', struct.pack('<I', 2) + b''.join(struct.pack('<HHi', *it) for it in entries))
def archive(path, members, **attributes):
    with tarfile.open(path, 'w') as tar:
        for name, contents in members:
            member = tarfile.TarInfo(name); member.size = len(contents or b'')
            if contents is None: member.type = tarfile.DIRTYPE
            for key, value in attributes.items(): setattr(member, key, value)
            tar.addfile(member, io.BytesIO(contents))
def deputy(*args): return subprocess.run([DEPUTY, *args], stderr=subprocess.DEVNULL).returncode
def keep(path):
    for _ in range(20): os.stat(path)
"#;

/// Runs `program` as a job, after [`PRELUDE`].
pub(crate) fn in_a_job(program: &str) -> String {
    python_job("true", &format!("DEPUTY = {DEPUTY:?}{PRELUDE}{program}"))
}

#[test]
fn an_acl_is_enforced_after_a_removal_has_failed() {
    let program = "
os.mkdir('empty')
for name, remove in [('a', os.rmdir), ('b', lambda it: os.rename('empty', it))]:
    os.makedirs(f'{name}/inner'); os.chmod(name, 0o777); keep(name)
    print(outcome(remove, name), by(4001, os.listdir, name))
    for mode in 0o700, 0o755:
        set_acl(name, mode); print(by(4001, os.listdir, name), by(4001, os.mkdir, f'{name}/new'))";
    assert_eq!(in_a_job(program), "ENOTEMPTY ok\nEACCES EACCES\nok EACCES\n".repeat(2));
}

#[test]
fn an_acl_is_enforced_on_an_open_file_that_has_lost_its_name() {
    let program = "
open('f', 'w').close(); os.chmod('f', 0o644); keep('f')
path = f'/proc/self/fd/{os.open(\"f\", os.O_RDONLY)}'; os.unlink('f'); print(by(4001, read, path))
set_acl(path, 0o600); print(by(4001, read, path))";
    assert_eq!(in_a_job(program), "ok\nEACCES\n");
}

/// The kernel discards each reply that meets a write.
#[test]
fn an_acl_is_enforced_at_once_on_a_file_that_is_being_written() {
    let program = "
log = open('log', 'a'); writer = subprocess.Popen(['sh', '-c', 'while :; do echo line; done'], stdout=log)
while not os.stat('log').st_size: pass
outcomes = set()
for _ in range(100):
    for mode in 0o600, 0o644: set_acl('log', mode); outcomes.add(f'{mode:o} {by(4001, read, \"log\")}')
writer.kill(); print(*sorted(outcomes))";
    assert_eq!(in_a_job(program), "600 EACCES 644 ok\n");
}

#[test]
fn an_acl_is_enforced_just_after_its_file_has_lost_another_name() {
    let program = "
file, outcomes = os.open('f', os.O_CREAT), set()
for _ in range(500):
    os.fchmod(file, 0o644); os.link('f', 'g'); os.unlink('g'); set_acl(file, 0o600); outcomes.add(by(4001, read, 'f'))
print(*outcomes)";
    assert_eq!(in_a_job(program), "EACCES\n");
}

#[test]
fn only_the_new_owner_changes_a_directory_that_unpack_has_given_away() {
    let program = "
for name, uid in ('a', 4001), ('b', 4002):
    os.mkdir(name); os.chown(name, 4001, 4001); archive('tar', [(name, None)], uid=4002, gid=4002, mode=0o700)
    assert deputy('unpack', 'tar', '.') == 0
    print(by(uid, os.chmod, name, 0o755))";
    assert_eq!(in_a_job(program), "EPERM\nok\n");
}

#[test]
fn a_tree_command_that_is_refused_leaves_a_jobs_mounts_in_place() {
    let program = "
os.makedirs('build/scratch'); subprocess.run(['mount', '-t', 'tmpfs', 'none', 'build/scratch'], check=True)
archive('tar', [('build', b'file')])
for command in ['unpack', 'tar', '.'], ['remove', 'build']: print(deputy(*command), os.path.ismount('build/scratch'))";
    assert_eq!(in_a_job(program), "1 True\n1 True\n");
}
