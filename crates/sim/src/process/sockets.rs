//! The system calls that make and connect sockets.

use std::{net::SocketAddrV4, rc::Rc};

use libc::*;
use rustix::io::{Errno, Result};

use super::{Process, captive::Call, descriptors::Descriptor, layout::c_struct};
use crate::network::{SEGMENT_BYTES, Socket};

impl Process {
    pub(super) async fn socket_call(&self, call: &Call) -> Result<usize> {
        let [first, second, third, fourth, fifth, _] = call.arguments;
        let (socket, host) = (|| self.socket(first), &self.machine.host);
        let add = |socket| self.add_descriptor(Descriptor::Socket(Rc::new(socket)));
        match call.number {
            SYS_socket if first as i32 == AF_INET && second as i32 & 0xf == SOCK_STREAM => {
                return Ok(add(Socket::new(host)));
            }
            SYS_socket => return Err(Errno::AFNOSUPPORT),
            SYS_socketpair => {
                let numbers = Socket::pair(host).map(|it| (add(it) as i32).to_le_bytes());
                self.captive.write(fourth, numbers.as_flattened())?;
            }
            SYS_bind => socket()?.bind(self.read_address(second)?.port())?,
            SYS_listen => socket()?.listen(),
            SYS_accept4 => {
                let accepted = socket()?.accept()?;
                self.write_address(second, third, accepted.peer()?)?;
                return Ok(add(accepted));
            }
            SYS_connect => {
                socket()?.connect(self.read_address(second)?)?;
                return Err(Errno::INPROGRESS);
            }
            SYS_getsockname => self.write_address(second, third, socket()?.address())?,
            SYS_getpeername => self.write_address(second, third, socket()?.peer()?)?,
            SYS_shutdown => socket()?.finish_sending(),
            SYS_setsockopt => {}
            SYS_getsockopt => {
                let value = match (second as i32, third as i32) {
                    (SOL_SOCKET, SO_ERROR) => socket()?.error().map_or(0, Errno::raw_os_error),
                    (SOL_TCP, TCP_MAXSEG) => SEGMENT_BYTES as i32,
                    _ => return Err(Errno::NOPROTOOPT),
                };
                self.write_with_length(fourth, fifth, &value.to_le_bytes())?;
            }
            _ => return self.file_call(call).await,
        }
        Ok(0)
    }

    pub(super) fn socket(&self, number: usize) -> Result<Rc<Socket>> {
        let Descriptor::Socket(socket) = self.descriptor(number)? else {
            return Err(Errno::NOTSOCK);
        };
        Ok(socket)
    }

    fn read_address(&self, at: usize) -> Result<SocketAddrV4> {
        let [_, _, high, low, host @ ..] = self.captive.read_array::<8>(at)?;
        Ok(SocketAddrV4::new(host.into(), u16::from_be_bytes([high, low])))
    }

    fn write_address(&self, at: usize, length_at: usize, address: SocketAddrV4) -> Result<()> {
        let address = c_struct!(sockaddr_in {
            sin_family: (AF_INET as u16).to_le_bytes(),
            sin_port: address.port().to_be_bytes(),
            sin_addr: address.ip().octets(),
        });
        self.write_with_length(at, length_at, &address)
    }

    fn write_with_length(&self, at: usize, length_at: usize, bytes: &[u8]) -> Result<()> {
        self.captive.write(at, bytes)?;
        self.captive.write(length_at, &(bytes.len() as u32).to_le_bytes())
    }
}
