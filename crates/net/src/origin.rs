//! What an IP address says about who is behind it.

use std::{
    fmt,
    net::{IpAddr, Ipv6Addr},
};

/// The addresses that one party can be taken to hold: one of IPv4, or a /64 of IPv6.
pub fn address_block(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

/// Whom a connection's costs are counted against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Origin {
    /// An [`address_block`].
    Stranger(IpAddr),
    /// A validator that has shown its pass.
    Validator([u8; 32]),
}

impl Origin {
    /// Of a caller that is known only by its address.
    pub fn stranger(ip: IpAddr) -> Self {
        Self::Stranger(address_block(ip))
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stranger(block) => block.fmt(f),
            Self::Validator(key) => write!(f, "validator {}", hex::encode(key)),
        }
    }
}

/// One limit for strangers and one for validators, so that neither can use up the other's.
pub struct PerClass<T> {
    /// For all strangers together.
    pub strangers: T,
    /// For all validators together.
    pub validators: T,
}

impl<T> PerClass<T> {
    /// Two that are alike.
    pub fn new(make: impl Fn() -> T) -> Self {
        Self { strangers: make(), validators: make() }
    }

    /// The one that applies to this origin.
    pub fn of(&self, origin: Origin) -> &T {
        match origin {
            Origin::Stranger(_) => &self.strangers,
            Origin::Validator(_) => &self.validators,
        }
    }
}

/// How far inside an address lies. A peer can send us only to addresses that are no further inside
/// than its own, so nobody on the internet can have a node knock on its neighbours' doors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scope {
    Public,
    Private,
    /// This machine or its link, where clouds keep their credentials.
    Local,
}

impl Scope {
    pub(crate) fn of(ip: IpAddr) -> Self {
        let (local, private) = match ip.to_canonical() {
            IpAddr::V4(ip) => {
                let [first, second, ..] = ip.octets();
                let behind_a_carrier = first == 100 && second & 0xc0 == 64;
                let local = first == 0 || first >= 224 || ip.is_loopback() || ip.is_link_local();
                (local, ip.is_private() || behind_a_carrier)
            }
            IpAddr::V6(ip) => {
                let is_global = ip.segments()[0] >> 13 == 1;
                (!is_global && !ip.is_unique_local(), ip.is_unique_local())
            }
        };
        match (local, private) {
            (true, _) => Self::Local,
            (_, true) => Self::Private,
            _ => Self::Public,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn an_ipv6_network_is_one_party() {
        let block = |text| address_block(ip(text));
        assert_eq!(block("2001:db8:0:1::1"), block("2001:db8:0:1:ffff::2"));
        assert_ne!(block("2001:db8:0:1::1"), block("2001:db8:0:2::1"));
        assert_ne!(block("::ffff:10.0.0.1"), block("::ffff:10.0.0.2"));
    }

    #[test]
    fn no_spelling_hides_how_far_inside_an_address_is() {
        let all = |scope, ips: &str| ips.split(' ').all(|text| Scope::of(ip(text)) == scope);
        assert!(all(Scope::Local, "127.3.2.1 0.0.0.0 169.254.169.254 ::1 :: ::ffff:127.0.0.1"));
        assert!(all(Scope::Private, "10.1.1.1 172.16.0.1 100.64.0.1 fd00::1 ::ffff:192.168.0.1"));
        assert!(all(Scope::Public, "198.51.100.7 100.128.0.1 2001:db8::1"));
    }
}
