//! Asks the kernel what a TCP connection has lost.

use tokio::net::TcpStream;

#[cfg(target_os = "linux")]
pub(crate) fn segments_resent(tcp: &TcpStream) -> u64 {
    use nix::{getsockopt_impl, libc, sockopt_impl, sys::socket::getsockopt};
    // Every kernel has so much of `struct tcp_info`, which ends with `tcpi_total_retrans`.
    sockopt_impl!(Info, GetOnly, libc::SOL_TCP, libc::TCP_INFO, [u32; 26]);
    getsockopt(tcp, Info).map_or(0, |[.., resent]| resent.into())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn segments_resent(_: &TcpStream) -> u64 {
    0
}
