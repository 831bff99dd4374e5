//! Another user's job that root starts at a terminal.

use std::process::Command;

use crate::harness::{DEPUTY, succeed};
use crate::loss::cluster_with;

/// Prints what a descriptor that the job has sent away reads of a line that is typed after its end.
const HAND_ON: &str = r#"
import os, pty, socket, subprocess, sys
(keyboard, terminal), (ours, its) = pty.openpty(), socket.socketpair()
job = f"import os, socket; assert os.isatty(0); socket.send_fds(socket.socket(fileno={its.fileno()}), [b'.'], [0])"
subprocess.run([sys.argv[1], 'run', sys.argv[2], '--user', '4321', '--', '/usr/bin/python3', '-c', job],
    stdin=terminal, pass_fds=[its.fileno()], start_new_session=True, check=True)
[handed] = socket.recv_fds(ours, 1, 1)[1]
os.write(keyboard, b'password\n')
print(os.read(handed, 99).decode(), end='')"#;

#[test]
#[should_panic(expected = "known issue: a job hands on root's terminal")]
fn a_terminal_that_a_job_hands_to_another_process_is_dead_after_the_job() {
    let cluster = cluster_with("true");
    let read =
        succeed(Command::new("python3").args(["-c", HAND_ON, DEPUTY]).arg(cluster.mount(0).join("job")));
    assert_ne!(read, "password\n", "known issue: a job hands on root's terminal");
    assert_eq!(read, "");
}
