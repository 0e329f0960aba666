//! Where a validator is reached. The text is hashed into the validator set, so it is checked when
//! it is read and never resolved here.

use std::{fmt, net::Ipv6Addr, str::FromStr};

use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, Read, ReadExt, Write};
use serde::{Deserialize, Serialize};

use crate::DecodeError;

/// `host:port`, where the host is a DNS name, an IPv4 address, or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Endpoint {
    host: String,
    port: u16,
}

/// Text that is not an [`Endpoint`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected host:port, such as 10.0.0.7:9002, [fd00::7]:9002 or node7.example.org:9002")]
pub struct EndpointError;

impl Endpoint {
    pub(crate) const MAX_LEN: usize = 255;

    /// From a host, without brackets, and a port.
    pub fn new(host: &str, port: u16) -> Result<Self, EndpointError> {
        let is_label = |label: &str| {
            (1..=63).contains(&label.len())
                && !label.starts_with('-')
                && !label.ends_with('-')
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        };
        let is_host = host.split('.').all(is_label) || host.parse::<Ipv6Addr>().is_ok();
        let endpoint = Self { host: host.to_owned(), port };
        let fits = endpoint.to_string().len() <= Self::MAX_LEN;
        (is_host && fits && port != 0).then_some(endpoint).ok_or(EndpointError)
    }

    /// The host, without brackets.
    pub fn host(&self) -> &str {
        &self.host
    }

    /// The port.
    pub fn port(&self) -> u16 {
        self.port
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

impl FromStr for Endpoint {
    type Err = EndpointError;

    fn from_str(text: &str) -> Result<Self, EndpointError> {
        let (host, port) = text.rsplit_once(':').ok_or(EndpointError)?;
        let port = port.parse().map_err(|_| EndpointError)?;
        let endpoint = Self::new(host.trim_matches(['[', ']']), port)?;
        // The text is hashed, so only one spelling of the brackets and the port may pass.
        (endpoint.to_string() == text).then_some(endpoint).ok_or(EndpointError)
    }
}

impl TryFrom<String> for Endpoint {
    type Error = EndpointError;

    fn try_from(text: String) -> Result<Self, EndpointError> {
        text.parse()
    }
}

impl From<Endpoint> for String {
    fn from(endpoint: Endpoint) -> Self {
        endpoint.to_string()
    }
}

impl Write for Endpoint {
    fn write(&self, buf: &mut impl BufMut) {
        let text = self.to_string();
        buf.put_u8(u8::try_from(text.len()).expect("the length was checked"));
        buf.put_slice(text.as_bytes());
    }
}

impl EncodeSize for Endpoint {
    fn encode_size(&self) -> usize {
        1 + self.to_string().len()
    }
}

impl Read for Endpoint {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, _: &()) -> Result<Self, DecodeError> {
        let mut bytes = vec![0; usize::from(u8::read(buf)?)];
        buf.try_copy_to_slice(&mut bytes).map_err(|_| DecodeError::EndOfBuffer)?;
        let endpoint = str::from_utf8(&bytes).ok().and_then(|text| text.parse().ok());
        endpoint.ok_or(DecodeError::Invalid("Endpoint", "not host:port"))
    }
}
