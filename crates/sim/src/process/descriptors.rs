//! The table of descriptors, and the calls that take several kinds of them.

use std::{collections::BTreeMap, ops::Range, rc::Rc, time::Duration};

use libc::*;
use rustix::io::{Errno, Result};

use super::{Process, captive::Call, files::OpenFile, layout::c_struct};
use crate::{
    epoll::{Epoll, Watchers},
    network::Socket,
    scheduler::unless,
};

/// These numbers are left to the real kernel, for the dynamic linker's files.
pub const REAL_DESCRIPTORS: Range<i32> = 3..16;

#[derive(Clone)]
pub enum Descriptor {
    Standard,
    File(Rc<OpenFile>),
    Socket(Rc<Socket>),
    Epoll(Rc<Epoll>),
    /// An `eventfd` that is only written, to wake an epoll.
    Waker(Rc<Watchers>),
}

pub struct Descriptors(BTreeMap<i32, Descriptor>);

impl Default for Descriptors {
    fn default() -> Self {
        Self((0..REAL_DESCRIPTORS.start).map(|number| (number, Descriptor::Standard)).collect())
    }
}

impl Process {
    pub(super) fn descriptor(&self, number: usize) -> Result<Descriptor> {
        self.image.borrow().descriptors.0.get(&(number as i32)).cloned().ok_or(Errno::BADF)
    }

    pub(super) fn add_descriptor(&self, descriptor: Descriptor) -> usize {
        let table = &mut self.image.borrow_mut().descriptors.0;
        let number = table.keys().next_back().map_or(0, |last| last + 1).max(REAL_DESCRIPTORS.end);
        table.insert(number, descriptor);
        number as usize
    }

    pub(super) async fn descriptor_call(&self, call: &Call) -> Result<usize> {
        let [number, second, third, fourth, _, flags] = call.arguments;
        let is_positioned = matches!(
            call.number,
            SYS_pread64 | SYS_pwrite64 | SYS_preadv | SYS_pwritev | SYS_preadv2 | SYS_pwritev2
        );
        let offset = is_positioned.then_some(fourth);
        let (one, many) = ([(second, third)], || self.captive.read_pairs(second, third));
        match call.number {
            SYS_recvfrom if fourth as i32 & MSG_PEEK != 0 => {
                self.captive.scatter(&one, &self.socket(number)?.peek(third)?)
            }
            SYS_read | SYS_pread64 | SYS_recvfrom => self.read(number, &one, offset),
            SYS_readv | SYS_preadv | SYS_preadv2 => self.read(number, &many()?, offset),
            SYS_write | SYS_pwrite64 | SYS_sendto => self.write(number, &one, offset, false).await,
            SYS_writev | SYS_pwritev => self.write(number, &many()?, offset, false).await,
            SYS_pwritev2 => {
                let is_synced = flags as i32 & (RWF_SYNC | RWF_DSYNC) != 0;
                self.write(number, &many()?, offset, is_synced).await
            }
            SYS_close => {
                let closed = self.image.borrow_mut().descriptors.0.remove(&(number as i32));
                closed.map(|_| 0).ok_or(Errno::BADF)
            }
            SYS_fcntl => Ok(match (second as i32, self.descriptor(number)?) {
                (F_DUPFD | F_DUPFD_CLOEXEC, descriptor) => self.add_descriptor(descriptor),
                (F_GETFL, Descriptor::File(file)) => file.flags.get() as usize,
                (F_GETFL, _) => O_NONBLOCK as usize,
                (F_SETFL, Descriptor::File(file)) => {
                    const SETTABLE: i32 = O_APPEND | O_DIRECT;
                    file.flags.update(|old| old & !SETTABLE | third as i32 & SETTABLE);
                    0
                }
                _ => 0,
            }),
            // No socket ever blocks.
            SYS_ioctl if second as Ioctl == FIONBIO => Ok(0),
            SYS_ioctl => Err(Errno::NOTTY),
            // Rust asks so whether the standard streams are open.
            SYS_poll if third == 0 => Ok(0),
            SYS_eventfd2 => Ok(self.add_descriptor(Descriptor::Waker(Rc::default()))),
            SYS_epoll_create1 => Ok(self.add_descriptor(Descriptor::Epoll(Rc::default()))),
            SYS_epoll_ctl => self.watch(&self.epoll(number)?, second as i32, third, fourth),
            SYS_epoll_wait | SYS_epoll_pwait => {
                let limit =
                    u64::try_from(fourth as i32).map_or(Duration::MAX, Duration::from_millis);
                let ready =
                    unless(self.machine.sleep(limit), self.epoll(number)?.wait(third)).await;
                let events = Vec::from_iter(ready.iter().flatten().map(|(token, events)| {
                    c_struct!(epoll_event {
                        events: events.to_le_bytes(),
                        u64: token.to_le_bytes()
                    })
                }));
                self.captive.write(second, events.as_flattened()).map(|()| events.len())
            }
            _ => self.socket_call(call).await,
        }
    }

    fn read(
        &self,
        number: usize,
        buffers: &[(usize, usize)],
        offset: Option<usize>,
    ) -> Result<usize> {
        let most = buffers.iter().map(|(_, length)| length).sum();
        let bytes = match self.descriptor(number)? {
            Descriptor::File(file) => self.read_file(&file, offset, most)?,
            Descriptor::Socket(socket) => socket.receive(most)?,
            _ => return Err(Errno::AGAIN),
        };
        self.captive.scatter(buffers, &bytes)
    }

    async fn write(
        &self,
        number: usize,
        buffers: &[(usize, usize)],
        offset: Option<usize>,
        is_synced: bool,
    ) -> Result<usize> {
        let bytes = self.captive.gather(buffers)?;
        match self.descriptor(number)? {
            Descriptor::Standard => {
                let text = String::from_utf8_lossy(&bytes);
                self.machine.log(text.trim_end());
                self.output.borrow_mut().push_str(&text);
            }
            Descriptor::File(file) => {
                self.write_file(&file, offset, &bytes)?;
                if is_synced || file.flags.get() & O_DSYNC != 0 {
                    self.sync(Some(file.id)).await?;
                }
            }
            Descriptor::Socket(socket) => return socket.send(&bytes),
            Descriptor::Waker(watchers) => watchers.raise(EPOLLIN),
            Descriptor::Epoll(_) => return Err(Errno::INVAL),
        }
        Ok(bytes.len())
    }

    fn epoll(&self, number: usize) -> Result<Rc<Epoll>> {
        let Descriptor::Epoll(epoll) = self.descriptor(number)? else { return Err(Errno::INVAL) };
        Ok(epoll)
    }

    fn watch(
        &self,
        epoll: &Rc<Epoll>,
        operation: i32,
        number: usize,
        event: usize,
    ) -> Result<usize> {
        let watched = self.descriptor(number)?;
        let (watchers, readiness) = match &watched {
            Descriptor::Socket(socket) => (socket.watchers(), socket.readiness()),
            Descriptor::Waker(watchers) => (&**watchers, 0),
            _ => return Err(Errno::PERM),
        };
        watchers.remove(epoll);
        if operation != EPOLL_CTL_DEL {
            let token = self.captive.read_array(event + std::mem::offset_of!(epoll_event, u64))?;
            watchers.add(epoll, u64::from_le_bytes(token));
            epoll.raise(u64::from_le_bytes(token), readiness);
        }
        Ok(0)
    }
}
