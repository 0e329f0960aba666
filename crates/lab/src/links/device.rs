//! A namespace's network card: a TUN device.
//!
//! A gigabit is 83,000 ordinary packets a second, and a call to the kernel for each takes more than
//! a core. So, like a real card, the device then cuts the kernel's large segments into packets, and
//! joins those that arrive together. The wire between two devices still sees every packet.

use std::{io, time::Duration};

use anyhow::{Context, Result};
use tun_rs::{DeviceBuilder, GROTable, IDEAL_BATCH_SIZE, SyncDevice, VIRTIO_NET_HDR_LEN};

const PREFIX_BITS: u8 = 16;
/// Packets of a larger MTU are few enough as they are.
const LARGEST_JOINED_MTU: u16 = 9000;
const SEGMENT_BYTES: usize = VIRTIO_NET_HDR_LEN + (1 << 16);
/// So that only the emulated wire drops packets, and not a thread of the lab that is late.
const QUEUED_SEGMENTS: u32 = 20_000;
/// How long a busy card waits for more packets before it interrupts again.
const COALESCING: Duration = Duration::from_micros(200);

pub struct Device {
    tun: SyncDevice,
    mtu: u16,
}

/// What one thread needs to give packets to devices.
#[derive(Default)]
pub struct Batcher {
    table: GROTable,
    buffers: Vec<Vec<u8>>,
}

impl Device {
    /// In the calling thread's namespace.
    pub fn open(address: std::net::Ipv4Addr, mtu: u16) -> Result<Self> {
        let mut builder = DeviceBuilder::new().ipv4(address, PREFIX_BITS, None).mtu(mtu);
        if mtu <= LARGEST_JOINED_MTU {
            builder = builder.offload(true).tx_queue_len(QUEUED_SEGMENTS);
        }
        Ok(Self { tun: builder.build_sync().context("links need /dev/net/tun")?, mtu })
    }

    /// Calls `each` with the packets of every segment that the namespace sends, until that fails.
    pub fn collect(&self, mut each: impl FnMut(&[&[u8]])) -> io::Error {
        let count = if self.joins() { IDEAL_BATCH_SIZE } else { 1 };
        let (mut segment, mut sizes) = (vec![0; SEGMENT_BYTES], vec![0; count]);
        let mut buffers = vec![vec![0; self.mtu.into()]; count];
        loop {
            match self.tun.recv_multiple(&mut segment, &mut buffers, &mut sizes, 0) {
                Ok(count) => {
                    each(&Vec::from_iter((0..count).map(|at| &buffers[at][..sizes[at]])));
                }
                Err(error) if error.raw_os_error().is_some() => return error,
                // A segment that cannot be cut is a lost one.
                Err(_) => {}
            }
        }
    }

    /// Gives packets to the namespace. One that the kernel refuses is lost.
    pub fn deliver(&self, packets: &[impl AsRef<[u8]>], Batcher { table, buffers }: &mut Batcher) {
        if !self.joins() {
            return packets.iter().for_each(|packet| drop(self.tun.send(packet.as_ref())));
        }
        buffers.resize_with(IDEAL_BATCH_SIZE, || Vec::with_capacity(SEGMENT_BYTES));
        for batch in packets.chunks(IDEAL_BATCH_SIZE) {
            for (buffer, packet) in buffers.iter_mut().zip(batch) {
                buffer.clear();
                buffer.resize(VIRTIO_NET_HDR_LEN, 0);
                buffer.extend_from_slice(packet.as_ref());
            }
            let _ = self.tun.send_multiple(table, &mut buffers[..batch.len()], VIRTIO_NET_HDR_LEN);
        }
    }

    /// How long to let packets gather after a delivery.
    pub fn coalescing(&self) -> Duration {
        COALESCING * u32::from(self.joins())
    }

    fn joins(&self) -> bool {
        self.mtu <= LARGEST_JOINED_MTU
    }
}
