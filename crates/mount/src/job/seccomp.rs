//! The seccomp filters that jobs run under.

use std::io;
use std::mem::offset_of;

use libc::{c_long, c_ulong, seccomp_data, sock_filter, sock_fprog};
use linux_raw_sys::ptrace as audit;

/// A way of making system calls that this kernel may have, and its numbers for them.
struct Abi {
    architecture: u32,
    syncfs: u32,
    ioctl: u32,
}

#[cfg(target_arch = "x86_64")]
const ABIS: &[Abi] = &[
    Abi { architecture: audit::AUDIT_ARCH_X86_64, syncfs: 306, ioctl: 16 },
    Abi { architecture: audit::AUDIT_ARCH_X86_64, syncfs: 1 << 30 | 306, ioctl: 1 << 30 | 514 },
    Abi { architecture: audit::AUDIT_ARCH_I386, syncfs: 344, ioctl: 54 },
];
#[cfg(target_arch = "aarch64")]
const ABIS: &[Abi] = &[
    Abi { architecture: audit::AUDIT_ARCH_AARCH64, syncfs: 267, ioctl: 29 },
    Abi { architecture: audit::AUDIT_ARCH_ARM, syncfs: 373, ioctl: 54 },
];
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
const ABIS: &[Abi] = &[];

const ARCHITECTURE: usize = offset_of!(seccomp_data, arch);
const NUMBER: usize = offset_of!(seccomp_data, nr);
/// The low half of the second argument. `ioctl` ignores the other.
const REQUEST: usize = offset_of!(seccomp_data, args) + if cfg!(target_endian = "little") { 8 } else { 12 };

pub(super) struct Filter(Vec<sock_filter>);

impl Filter {
    /// Hands each `syncfs` to a listener.
    pub(super) fn for_syncfs() -> io::Result<Filter> {
        let calls = ABIS.iter().map(|abi| [(ARCHITECTURE, abi.architecture), (NUMBER, abi.syncfs)]);
        Filter::new(calls, libc::SECCOMP_RET_USER_NOTIF)
    }

    /// Refuses the requests that put bytes into a terminal's input: directly, or by pasting on a console.
    pub(super) fn against_typing() -> io::Result<Filter> {
        let calls = ABIS.iter().flat_map(|abi| {
            [libc::TIOCSTI, libc::TIOCLINUX]
                .map(|it| [(ARCHITECTURE, abi.architecture), (NUMBER, abi.ioctl), (REQUEST, it as u32)])
        });
        Filter::new(calls, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32)
    }

    /// Each of the `calls` is given by offsets into its description, and the words there. All others are allowed.
    fn new<const N: usize>(
        calls: impl Iterator<Item = [(usize, u32); N]>,
        action: u32,
    ) -> io::Result<Filter> {
        if ABIS.is_empty() {
            return Err(io::Error::other("that takes x86-64 or arm64"));
        }
        let mut program = Vec::new();
        let mut add = |code: u32, k, jf| program.push(sock_filter { code: code as u16, jt: 0, jf, k });
        for call in calls {
            for ((offset, word), words_left) in call.into_iter().zip((0..N as u8).rev()) {
                add(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset as u32, 0);
                add(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, word, 2 * words_left + 1);
            }
            add(libc::BPF_RET | libc::BPF_K, action, 0);
        }
        add(libc::BPF_RET | libc::BPF_K, libc::SECCOMP_RET_ALLOW, 0);
        Ok(Filter(program))
    }

    /// Filters this thread, and all that it starts from now on. It sets no `no_new_privs`, and so takes `CAP_SYS_ADMIN`.
    /// It neither allocates nor locks.
    #[allow(unsafe_code)]
    pub(super) fn install(&self, flags: c_ulong) -> io::Result<c_long> {
        // Older kernels would slow the job down with defences against speculation.
        let flags = flags | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        let filter = sock_fprog { len: self.0.len() as u16, filter: self.0.as_ptr().cast_mut() };
        // SAFETY: the call reads as many instructions as there are.
        let result = unsafe {
            libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const filter)
        };
        if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
    }
}
