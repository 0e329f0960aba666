//! A real process whose system calls wait for an answer from this one.
//!
//! A seccomp filter hands over every call but those on the process's own memory and signal handlers.
#![expect(unsafe_code, reason = "the C library has no wrappers for seccomp's notifications")]

use std::{
    cell::RefCell,
    env,
    fs::File,
    io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{fs::FileExt, process::CommandExt},
    },
    path::Path,
    process::{Child, Command, ExitStatus},
};

use libc::*;
use rustix::{
    io::Errno,
    process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open},
};

/// The calls that the real kernel answers unseen. The last two are needed to start the program.
const UNSEEN: [c_long; 13] = [
    SYS_mmap,
    SYS_munmap,
    SYS_mremap,
    SYS_mprotect,
    SYS_madvise,
    SYS_brk,
    SYS_arch_prctl,
    SYS_rt_sigaction,
    SYS_rt_sigprocmask,
    SYS_rt_sigreturn,
    SYS_sigaltstack,
    SYS_dup2,
    SYS_execve,
];
/// In real time. A thread that makes no call for so long is in an endless loop.
const PATIENCE_MS: c_int = 300_000;

/// A system call in which a thread is waiting.
pub struct Call {
    id: u64,
    pub thread: u32,
    pub number: c_long,
    pub arguments: [usize; 6],
}

pub enum Reply {
    Return(Result<usize, Errno>),
    /// The real kernel makes the call.
    Pass,
    /// SIGTERM interrupts the call, which must be the main thread's. It is made again afterwards.
    Terminate,
}

pub struct Captive {
    pid: Pid,
    child: RefCell<Child>,
    handle: OwnedFd,
    calls: OwnedFd,
    memory: RefCell<File>,
}

impl Captive {
    /// The program's name, arguments and environment are on its stack, and some hash tables are
    /// seeded with addresses. So it is started from its own folder, and is given only `RUST_LOG`
    /// and the variables with which the `arguments` begin.
    pub fn start(folder: &Path, name: &str, arguments: &str) -> io::Result<Self> {
        let mut command = Command::new(name);
        let mut words = arguments.split_whitespace().peekable();
        let variables =
            std::iter::from_fn(|| words.next_if(|it| it.contains('='))?.split_once('='));
        command.current_dir(folder).env_clear().envs(variables).args(words);
        command.envs(env::var_os("RUST_LOG").map(|filter| ("RUST_LOG", filter)));
        let mut filter = filter();
        // SAFETY: the closure only makes system calls, and neither allocates nor locks.
        let child = unsafe { command.pre_exec(move || submit_to(&mut filter)) }.spawn()?;
        let pid = Pid::from_child(&child);
        let handle = pidfd_open(pid, PidfdFlags::empty())?;
        let calls = pidfd_getfd(&handle, STDIN_FILENO, PidfdGetfdFlags::empty())?;
        // From Linux 6.6 on, this keeps both processes on one core. It only saves time.
        // SAFETY: the request takes a plain number.
        unsafe { ioctl(calls.as_raw_fd(), SECCOMP_IOCTL_NOTIF_SET_FLAGS, 1 as c_ulong) };
        Ok(Self { pid, child: child.into(), handle, calls, memory: open_memory(pid)?.into() })
    }

    /// It is also the id of the main thread.
    pub fn id(&self) -> u32 {
        self.pid.as_raw_pid() as u32
    }

    /// Waits until the thread that is running makes a call. `None` if the process ends instead.
    pub fn next_call(&self) -> Option<Call> {
        let watch = |it: &OwnedFd| pollfd { fd: it.as_raw_fd(), events: POLLIN, revents: 0 };
        let mut watched = [watch(&self.calls), watch(&self.handle)];
        // SAFETY: the array has the two entries that the call is told of.
        let ready = unsafe { poll(watched.as_mut_ptr(), 2, PATIENCE_MS) };
        assert!(ready > 0, "a thread of the program has run for minutes without a system call");
        if watched[0].revents & POLLIN == 0 {
            return None;
        }
        // SAFETY: zeros are a valid `seccomp_notif`, which is the type that this request fills.
        let call = unsafe {
            let mut call: seccomp_notif = std::mem::zeroed();
            (ioctl(watched[0].fd, SECCOMP_IOCTL_NOTIF_RECV, &mut call) == 0).then_some(call)
        }?;
        let arguments = call.data.args.map(|word| word as usize);
        Some(Call { id: call.id, thread: call.pid, number: call.data.nr.into(), arguments })
    }

    /// Lets the calling thread run on. If the process has died, [`Self::next_call`] tells.
    pub fn reply(&self, call: &Call, reply: Reply) {
        let mut answer = seccomp_notif_resp { id: call.id, val: 0, error: 0, flags: 0 };
        match reply {
            Reply::Return(Ok(value)) => answer.val = value as i64,
            Reply::Return(Err(error)) => answer.error = -error.raw_os_error(),
            Reply::Pass => answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            Reply::Terminate => return kill_process(self.pid, Signal::TERM).unwrap_or(()),
        }
        // SAFETY: this request reads a `seccomp_notif_resp`.
        unsafe { ioctl(self.calls.as_raw_fd(), SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }

    pub fn read(&self, address: usize, length: usize) -> Result<Vec<u8>, Errno> {
        let mut bytes = vec![0; length];
        self.with_memory(|memory| memory.read_exact_at(&mut bytes, address as u64))?;
        Ok(bytes)
    }

    /// It can write to the program's code too.
    pub fn write(&self, address: usize, bytes: &[u8]) -> Result<(), Errno> {
        self.with_memory(|memory| memory.write_all_at(bytes, address as u64))
    }

    /// Returns how it ended, which is by this call unless it had ended before.
    pub fn kill(&self) -> ExitStatus {
        let mut child = self.child.borrow_mut();
        child.kill().and_then(|()| child.wait()).expect("it is this process's child")
    }

    /// The file has to be opened again after the program has replaced itself.
    fn with_memory(&self, mut access: impl FnMut(&File) -> io::Result<()>) -> Result<(), Errno> {
        let mut memory = self.memory.borrow_mut();
        let result = access(&memory).or_else(|_| {
            *memory = open_memory(self.pid)?;
            access(&memory)
        });
        result.or(Err(Errno::FAULT))
    }
}

impl Drop for Captive {
    fn drop(&mut self) {
        self.kill();
    }
}

fn open_memory(pid: Pid) -> io::Result<File> {
    File::options().read(true).write(true).open(format!("/proc/{pid}/mem"))
}

fn filter() -> Vec<sock_filter> {
    let step = |code: u32, k, jt| sock_filter { code: code as u16, jt, jf: 0, k };
    let mut filter = vec![step(BPF_LD | BPF_W | BPF_ABS, 0, 0)];
    for (index, number) in UNSEEN.into_iter().enumerate() {
        filter.push(step(BPF_JMP | BPF_JEQ | BPF_K, number as u32, (UNSEEN.len() - index) as u8));
    }
    filter.extend([SECCOMP_RET_USER_NOTIF, SECCOMP_RET_ALLOW].map(|it| step(BPF_RET, it, 0)));
    filter
}

/// Runs in the child: it gets the same addresses at every start, dies with the simulator, and leaves
/// the source of its calls in place of its standard input, from where the simulator takes it.
fn submit_to(filter: &mut [sock_filter]) -> io::Result<()> {
    let checked = |result| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    rustix::thread::set_no_new_privs(true)?;
    // Clearing huge pages would take a good part of a short life.
    rustix::thread::disable_transparent_huge_pages(true)?;
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the only pointer is to `program`, which outlives the call, as its filter does.
    unsafe {
        checked(personality(ADDR_NO_RANDOMIZE as c_ulong))?;
        let flags = SECCOMP_FILTER_FLAG_NEW_LISTENER;
        let calls = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program) as c_int;
        checked(dup2(checked(calls)?, STDIN_FILENO)).map(drop)
    }
}
