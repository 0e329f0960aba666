//! The limit on open files, which is too low by default for thousands of sockets.

use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// Raises it as far as this process may.
pub fn raise_limit() -> nix::Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)
}
