//! Runs an unchanged program on a simulated [`Machine`], by taking the place of its kernel.
//!
//! Every thread of every process waits in a system call, except the one that was answered last. The
//! simulator waits for that thread's next call before it does anything else. So one thread runs at a time,
//! and the seed decides which.
#![expect(non_upper_case_globals, reason = "the calls have the kernel's names")]

mod captive;
mod clocks;
mod descriptors;
mod files;
mod layout;
mod paths;
mod sockets;
mod system;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    os::unix::process::ExitStatusExt,
    path::Path,
    rc::Rc,
    time::Duration,
};

use futures::channel::oneshot;

use self::{
    captive::{Call, Captive, Reply},
    clocks::Clocks,
    descriptors::Descriptors,
};
use crate::{
    machine::Machine,
    scheduler::{Changes, Task, any_micros, happens, now, sleep},
};

/// The program, from its own folder.
pub const PROGRAM: &str = "./kestrel";
/// How often a call that does not block lets other threads go first.
const PREEMPTION: f64 = 1.0 / 16.0;
/// How often a thread of a busy machine waits for a core.
const STARVATION: f64 = 1.0 / 32.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Code(i32),
    Signal(i32),
    /// By [`Process::kill`].
    Killed,
}

pub struct Process {
    machine: Rc<Machine>,
    captive: Captive,
    image: RefCell<Image>,
    /// Its standard output and standard error.
    output: RefCell<String>,
    has_met_disk_error: Cell<bool>,
    is_paused: Cell<bool>,
    is_signal_pending: Cell<bool>,
    exit: Cell<Option<Exit>>,
    changes: Changes,
}

/// What a process loses when it ends or replaces itself.
#[derive(Default)]
struct Image {
    /// With their real ids, which differ from run to run and so must not decide any order.
    threads: Vec<(u32, Task)>,
    descriptors: Descriptors,
    /// The threads that wait at each address.
    futexes: BTreeMap<usize, Vec<oneshot::Sender<()>>>,
    clocks: Option<Clocks>,
    clocks_set_at: Option<Duration>,
}

impl Process {
    /// Starts the [`PROGRAM`] in `folder`, with arguments that are separated by spaces.
    pub fn start(machine: &Rc<Machine>, folder: &Path, arguments: &str) -> io::Result<Rc<Self>> {
        let captive = Captive::start(folder, PROGRAM, arguments)?;
        let first = captive.next_call().ok_or(io::ErrorKind::UnexpectedEof)?;
        let (image, output, has_met_disk_error, is_paused, is_signal_pending, exit, changes) =
            Default::default();
        let process = Rc::new(Self {
            machine: machine.clone(),
            captive,
            image,
            output,
            has_met_disk_error,
            is_paused,
            is_signal_pending,
            exit,
            changes,
        });
        process.add_thread(first, 0);
        Ok(process)
    }

    pub fn kill(&self) {
        self.end(Exit::Killed);
    }

    /// Sends SIGTERM.
    pub fn terminate(&self) {
        self.is_signal_pending.set(true);
        self.changes.announce();
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.set(is_paused);
        self.changes.announce();
    }

    pub async fn ended(&self) -> Exit {
        self.changes.until(|| self.exit.get().is_some()).await;
        self.exit.get().expect("it has ended")
    }

    pub fn output(&self) -> String {
        self.output.borrow().clone()
    }

    /// Whether a call has failed because the disk was full or faulty.
    pub fn has_met_disk_error(&self) -> bool {
        self.has_met_disk_error.get()
    }

    fn end(&self, exit: Exit) {
        self.captive.kill();
        self.image.take();
        self.exit.update(|earlier| earlier.or(Some(exit)));
        self.changes.announce();
    }

    /// The kernel clears the word at `id_address` when the thread has ended.
    fn add_thread(self: &Rc<Self>, first: Call, id_address: usize) {
        let (process, id) = (self.clone(), first.thread);
        let task = Task::spawn(async move {
            let mut call = first;
            while let Some(next) = process.step(call, id_address).await {
                call = next;
            }
        });
        self.image.borrow_mut().threads.push((id, task));
    }

    /// Answers a call, and returns the thread's next one unless it has ended.
    async fn step(self: &Rc<Self>, call: Call, id_address: usize) -> Option<Call> {
        let began = now();
        let reply = self.answer(&call).await;
        if now() > began || call.number == libc::SYS_sched_yield || happens(PREEMPTION) {
            sleep(self.wait_for_core()).await;
        }
        self.changes.until(|| !self.is_paused.get()).await;
        match call.number {
            libc::SYS_exit_group => self.end(Exit::Code(call.arguments[0] as i32)),
            libc::SYS_tgkill => self.end(Exit::Signal(call.arguments[2] as i32)),
            libc::SYS_exit => self.end_thread(&call, id_address),
            libc::SYS_clone => {
                // Both run, but the new thread touches nothing shared before its first call.
                let mut calls = [self.resume(&call, reply)?, self.next_call()?];
                calls.sort_by_key(|it| it.thread == call.thread);
                let [child, parent] = calls;
                self.add_thread(child, call.arguments[3]);
                return Some(parent);
            }
            // The C library makes this call once in each image, before any of the program's code.
            libc::SYS_set_tid_address => {
                let clocks = Clocks::install(&self.captive).expect("the vDSO can be patched");
                self.image.replace(Image { clocks: Some(clocks), ..Image::default() });
                self.add_thread(self.resume(&call, reply)?, 0);
            }
            _ => return self.resume(&call, reply),
        }
        None
    }

    fn wait_for_core(&self) -> Duration {
        let longest = self.machine.troubles.thread_delay.get().as_micros() as u64;
        any_micros(1..100 + if longest > 0 && happens(STARVATION) { longest } else { 0 })
    }

    /// Runs a thread up to its next call.
    fn resume(&self, call: &Call, reply: Reply) -> Option<Call> {
        let mut image = self.image.borrow_mut();
        if let Some(clocks) = image.clocks
            && image.clocks_set_at.replace(now()) != Some(now())
        {
            clocks.set(&self.captive, &self.machine).expect("the process lives");
        }
        drop(image);
        self.captive.reply(call, reply);
        self.next_call()
    }

    fn next_call(&self) -> Option<Call> {
        let call = self.captive.next_call();
        if call.is_none() {
            self.end(Exit::Signal(self.captive.kill().signal().unwrap_or_default()));
        }
        call
    }

    /// No other thread may run until the kernel is done, since it could reuse the stack or not.
    fn end_thread(&self, call: &Call, id_address: usize) {
        self.captive.reply(call, Reply::Pass);
        while self.captive.read_array(id_address).is_ok_and(|id| id != [0; 4]) {
            std::thread::yield_now();
        }
        self.wake(id_address, usize::MAX);
        self.image.borrow_mut().threads.retain(|(id, _)| *id != call.thread);
    }
}
