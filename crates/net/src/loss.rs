//! Asks the kernel whether lost packets are holding a TCP connection back.

use tokio::net::TcpStream;

/// They are if it lacks BBR, and has sent several again, and over one for every 5 MB that were `written`.
#[cfg(target_os = "linux")]
pub(crate) fn is_held_back(tcp: &TcpStream, written: u64) -> bool {
    let resent = info(tcp).map_or(0, |[.., resent]| u64::from(resent));
    let has_bbr =
        || socket2::SockRef::from(tcp).tcp_congestion().is_ok_and(|it| it.starts_with(b"bbr"));
    resent >= 3 && resent * 5_000_000 > written && !has_bbr()
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn is_held_back(_: &TcpStream, _: u64) -> bool {
    false
}

/// Whether one packet has timed out again and again. That is `tcpi_retransmits`, the third byte.
pub(crate) fn is_stuck(tcp: &TcpStream) -> bool {
    info(tcp).is_some_and(|[first, ..]| first.to_ne_bytes()[2] >= 2)
}

/// Every kernel has so much of `struct tcp_info`, which ends with `tcpi_total_retrans`.
#[cfg(target_os = "linux")]
fn info(tcp: &TcpStream) -> Option<[u32; 26]> {
    use nix::{getsockopt_impl, libc, sockopt_impl, sys::socket::getsockopt};
    sockopt_impl!(Info, GetOnly, libc::SOL_TCP, libc::TCP_INFO, [u32; 26]);
    getsockopt(tcp, Info).ok()
}

#[cfg(not(target_os = "linux"))]
fn info(_: &TcpStream) -> Option<[u32; 26]> {
    None
}
