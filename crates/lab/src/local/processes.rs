//! The nodes' processes: starting and signalling them, and what they use.

use std::{
    os::unix::process::ExitStatusExt,
    process::{Child, Command},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use parking_lot::Mutex;
use procfs::process::{ProcState, Process};
use tokio::{task::spawn_blocking, time::interval};

use super::usage::Sampler;
use crate::{lab::Lab, record::Entry, scenario::Node};

const STOP_PATIENCE: Duration = Duration::from_secs(30);

/// A child stays in its slot until it is reaped, so a signal can never reach a stranger.
pub struct Processes(Vec<Mutex<Option<Child>>>);

impl Processes {
    pub fn new(nodes: usize) -> Self {
        Self((0..nodes).map(|_| Mutex::new(None)).collect())
    }

    pub fn is_running(&self, node: Node) -> bool {
        self.0[node].lock().is_some()
    }

    pub fn spawn(&self, node: Node, command: &mut Command) -> Result<()> {
        let mut slot = self.0[node].lock();
        ensure!(slot.is_none(), "it is already running");
        *slot = Some(command.spawn()?);
        Ok(())
    }

    /// Signals all before it waits for any, so that they die together.
    pub fn kill(&self, nodes: &[Node]) {
        let mut children: Vec<Child> =
            nodes.iter().filter_map(|node| self.0[*node].lock().take()).collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }

    /// Asks all to stop, and waits until they have done so without an error.
    pub fn stop(&self, nodes: &[Node]) -> Result<()> {
        // Held, so that `observe` does not take these ends for crashes.
        let mut slots: Vec<_> = nodes.iter().map(|node| (node, self.0[*node].lock())).collect();
        for child in slots.iter().filter_map(|(_, slot)| slot.as_ref()) {
            kill(Pid::from_raw(child.id() as i32), Signal::SIGTERM)?;
        }
        let deadline = Instant::now() + STOP_PATIENCE;
        for (node, slot) in &mut slots {
            let Some(child) = slot.as_mut() else { continue };
            while child.try_wait()?.is_none() {
                ensure!(Instant::now() < deadline, "node {node} does not stop");
                std::thread::sleep(Duration::from_millis(5));
            }
            // A process that has only just been launched does not catch the signal yet.
            let status = child.wait()?;
            let clean = status.success() || status.signal() == Some(Signal::SIGTERM as i32);
            ensure!(clean, "node {node} stopped with {status}");
            **slot = None;
        }
        Ok(())
    }

    pub fn signal(&self, node: Node, signal: Signal) -> Result<()> {
        let slot = self.0[node].lock();
        let child = slot.as_ref().context("it is not running")?;
        Ok(kill(Pid::from_raw(child.id() as i32), signal)?)
    }

    /// Does `work` while the node cannot write.
    pub fn frozen(&self, node: Node, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let Some(process) = self.process(node).filter(|process| !is_still(process)) else {
            return work();
        };
        self.signal(node, Signal::SIGSTOP)?;
        while !is_still(&process) {
            std::thread::sleep(Duration::from_millis(1));
        }
        work().and(self.signal(node, Signal::SIGCONT))
    }

    /// Once a second, records each process's usage, and any that has ended by itself.
    pub async fn observe(self: Arc<Self>, lab: Arc<Lab>, samplers: Vec<Sampler>) {
        let samplers = Vec::from_iter(samplers.into_iter().map(|it| Arc::new(Mutex::new(it))));
        let mut seconds = interval(Duration::from_secs(1));
        loop {
            seconds.tick().await;
            for (node, sampler) in samplers.iter().enumerate() {
                if let Some(how) = self.reap(node) {
                    lab.recorder.note(Entry::Exit { node, how });
                }
                // Not `block_in_place`: the task would then outlive the runtime's timers, and panic.
                let (process, sampler) = (self.process(node), sampler.clone());
                if let Ok(Some(usage)) =
                    spawn_blocking(move || sampler.lock().sample(&process?)).await
                {
                    lab.recorder.note(Entry::Usage { node, usage });
                }
            }
        }
    }

    fn reap(&self, node: Node) -> Option<String> {
        let mut slot = self.0[node].lock();
        let status = slot.as_mut()?.try_wait().ok()??;
        *slot = None;
        Some(status.to_string())
    }

    pub fn process(&self, node: Node) -> Option<Process> {
        Process::new(self.0[node].lock().as_ref()?.id() as i32).ok()
    }
}

/// Whether every thread has stopped or ended.
fn is_still(process: &Process) -> bool {
    let threads = process.tasks().into_iter().flatten().flatten();
    let mut states = threads.filter_map(|thread| thread.stat().ok()?.state().ok());
    states.all(|state| matches!(state, ProcState::Stopped | ProcState::Zombie))
}
