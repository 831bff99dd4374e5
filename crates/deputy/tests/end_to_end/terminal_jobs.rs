//! Another user's job that root starts from an interactive shell.

use std::process::Command;

use crate::harness::{DEPUTY, succeed};
use crate::loss::cluster_with;

/// `shell` starts root's, in which `$RUN` runs a job, and `$PY "$JOB"` the given program. `see` returns all up to a text.
const SHELL: &str = r#"
import fcntl, os, pty, select, signal, socket, struct, sys, termios, time
def shell(job=''):
    global bash, terminal, screen
    (bash, terminal), screen = pty.fork(), ''
    if not bash:
        os.environ.update(JOB='import os, select, signal, socket, sys, termios, tty\n' + job, PY='/usr/bin/python3 -uc',
            RUN=f'{sys.argv[1]} run {sys.argv[2]} --user 4321 --', PS1='prompt> ', TERM='dumb', HISTFILE='', LC_ALL='C')
        for it in signal.SIGINT, signal.SIGHUP, signal.SIGTSTP: signal.signal(it, signal.SIG_DFL)
        os.execvp('bash', ['bash', '--norc', '--noediting', '-i'])
    see('prompt> ')
def press(keys): os.write(terminal, keys.encode())
def see(text):
    global screen
    while text not in screen:
        assert select.select([terminal], [], [], 600)[0], (text, screen)
        screen += os.read(terminal, 65536).decode()
    before, _, screen = screen.partition(text)
    return before
def status():
    see('prompt> '); press('echo status $?.\n'); see('$?.'); see('status ')
    number = int(see('.')); see('prompt> ')
    return number
def until(holds):
    deadline = time.monotonic() + 600
    while not holds(): assert time.monotonic() < deadline; time.sleep(0.02)
def state(process):
    try: return open(f'/proc/{process}/stat').read().rpartition(') ')[2][0]
    except OSError: return 'Z'
"#;

fn at_a_shell(script: &str) {
    let cluster = cluster_with("true");
    let mut python = Command::new("python3");
    python.args(["-c", &format!("{SHELL}{script}"), DEPUTY]).arg(cluster.mount(0).join("job"));
    succeed(python.current_dir(cluster.scratch()));
}

#[test]
fn a_terminal_that_a_job_hands_to_another_process_is_dead_after_the_job() {
    at_a_shell(
        r#"
ours, its = socket.socketpair(); os.dup2(its.fileno(), 9)
shell("socket.send_fds(socket.socket(fileno=9), [b'.'], [*filter(os.isatty, range(9)), os.open('/dev/tty', os.O_RDWR)])")
for line, count in ('$RUN $PY "$JOB" 7<&0 8</dev/tty', 6), ('setsid -w $RUN $PY "$JOB"', 4), ('$RUN $PY "$JOB" </dev/null &>log', 1):
    press(line + '\n')
    assert status() == 0
    handed = socket.recv_fds(ours, 1, 9)[1]
    assert [*map(os.isatty, handed)] == [False] * count, line
    assert [os.read(it, 9) for it in handed] == [b''] * count"#,
    );
}

#[test]
fn a_job_has_the_modes_and_size_of_roots_terminal_and_changes_neither() {
    at_a_shell(
        r#"
shell('''
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGWINCH])
print('erase', termios.tcgetattr(0)[6][termios.VERASE], *os.get_terminal_size())
signal.sigwait([signal.SIGWINCH]); tty.setraw(0)
os.write(1, b'raw %d %d\\n.' % tuple(os.get_terminal_size()))
print(sys.stdin.buffer.read(4))''')
resize = lambda *size: fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack('4H', *size, 0, 0))
press('stty erase ^H\n'); assert status() == 0
modes = termios.tcgetattr(terminal)
resize(30, 100); press('$RUN $PY "$JOB"\n'); see('erase ')
assert see('\n') == "b'\\x08' 100 30\r"
resize(40, 120); see('raw ')
assert see('.') == '120 40\n'
press('\x03\x1a\r\x04')
assert see("04'") == "b'\\x03\\x1a\\r\\x"
assert status() == 0 and termios.tcgetattr(terminal) == modes"#,
    );
}

#[test]
fn ctrl_z_fg_and_ctrl_c_work_whether_or_not_a_job_has_the_keyboard() {
    at_a_shell(
        r#"
shell('''
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGCONT])
if sys.argv[1:]: tty.setcbreak(0)
print('process', os.getpid())
signal.sigwait([signal.SIGCONT]); print('goes on')
signal.sigwait([signal.SIGINT]); sys.exit(7)''')
modes = termios.tcgetattr(terminal)
for argument in '', 'keys':
    press(f'$RUN $PY "$JOB" {argument}\n'); see('process ')
    command = int(see('\n'))
    assert (termios.tcgetattr(terminal) == modes) == (not argument)
    press('\x1a'); see('Stopped'); see('prompt> ')
    assert state(command) == 'T'
    press('fg\n'); see('goes on'); press('\x03')
    assert status() == 7 and termios.tcgetattr(terminal) == modes"#,
    );
}

#[test]
fn a_shell_in_a_job_has_job_control() {
    at_a_shell(
        r#"
shell("signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT]); print('waits'); signal.sigwait([signal.SIGCONT]); sys.exit(5)")
press('PS1=in"ner> " $RUN bash --norc --noediting -i\n'); see('inner> ')
press('$PY "$JOB"\n'); see('waits'); press('\x1a'); see('Stopped'); see('inner> ')
press('fg; exit\n')
assert status() == 5"#,
    );
}

#[test]
fn a_job_gets_lines_that_are_typed_ahead_or_that_it_polls_for() {
    at_a_shell(
        r#"
shell("print('polls'); select.select([0], [], []); print(input().upper())")
press('$RUN tr a-z A-Z | rev\nahead\n\x04'); see('DAEHA')
assert status() == 0
press('$RUN $PY "$JOB"\n'); see('polls'); press('line\n'); see('LINE')
assert status() == 0"#,
    );
}

#[test]
fn a_job_leaves_the_keyboard_to_a_pager_or_from_the_background_to_the_shell() {
    at_a_shell(
        r#"
shell("tty.setcbreak(2); input(); print('more?'); print(os.read(2, 1), len(sys.stdin.readlines()))")
press('$RUN sh -c "echo be\'\'gun; head -1 | rev" &\n'); see('begun')
press('echo ro""ot\n'); see('root'); see('prompt> ')
press('fg\n'); see('| rev'); press('job\n')
assert 'toor' not in see('boj') and status() == 0
press('$RUN seq 100000 | $PY "$JOB"\n'); see('more?'); press('q'); see("b'q' 99999")"#,
    );
}

#[test]
fn all_of_a_jobs_output_is_shown_and_its_status_is_the_commands() {
    at_a_shell(
        r#"
shell()
press('$RUN seq 20000\n'); see('seq 20000\r\n')
shown = see('prompt> ')
assert shown.startswith('1\r\n2\r\n') and [*map(int, shown.split())] == [*range(1, 20001)]
for command, expected in ('./missing', 127), ("sh -c 'kill $$'", 143), ("setsid sh -c 'exit 3'", 3):
    press(f'$RUN {command} 2>log\n')
    assert status() == expected and 'outlived' not in open('log').read(), command"#,
    );
}

#[test]
fn a_job_ends_with_roots_terminal_and_its_work_is_saved() {
    at_a_shell(
        r#"
shell("signal.signal(signal.SIGHUP, signal.SIG_IGN); print('reads')\ntry: os.read(0, 1)\nfinally: open('last', 'w').write('words')")
press('$RUN $PY "$JOB"\n'); see('reads')
supervisor = os.tcgetpgrp(terminal)
os.close(terminal); until(lambda: state(supervisor) == 'Z')
assert open(sys.argv[2] + '/last').read() == 'words'"#,
    );
}

#[test]
fn signals_reach_a_command_in_a_group_of_its_own_and_the_child_that_a_script_waits_for() {
    at_a_shell(
        r#"
shell("""
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
if sys.argv[1:]: tty.setcbreak(0); os.setpgid(0, 0)
print('waits'); signal.sigwait([signal.SIGINT]); sys.exit(7)""")
press('$RUN $PY "$JOB" leaves\n'); see('waits'); press('\x03')
assert status() == 7
press("""$RUN sh -c 'trap : INT; $PY "$JOB"; exit'\n"""); see('waits')
os.killpg(os.tcgetpgrp(terminal), signal.SIGINT)
assert status() == 7"#,
    );
}

#[test]
fn a_job_can_open_its_terminal_by_name_and_gets_whole_lines_once_roots_is_no_longer_raw() {
    at_a_shell(
        r#"
shell("""
print('opened', os.isatty(os.open('/dev/stderr', os.O_WRONLY)))
while not termios.tcgetattr(0)[3] & termios.ICANON: select.select([], [], [], 0.02)""")
modes = termios.tcgetattr(terminal)
press('stty -icanon; $RUN $PY "$JOB"\n'); see('"$JOB"\r\n')
assert see('\n').strip() == 'opened True'
termios.tcsetattr(terminal, termios.TCSANOW, modes)
assert status() == 0"#,
    );
}
