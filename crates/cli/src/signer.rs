//! The one place where a command gets what signs for a payer or a governor.

use std::{
    io::{self, Read, Write},
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use kestrel_client::Signer;
use kestrel_ledger::{Address, ChainId, Signature, Unsealed};
use kestrel_node::home::Secret;

/// The signer that `--key` or `--signer` names.
pub fn open(key: Option<&Path>, command: Option<&str>) -> Result<Option<Box<dyn Signer>>> {
    Ok(match (key, command) {
        (Some(key), _) => Some(Box::new(Secret::read(key)?.account_key())),
        (None, Some(command)) => Some(Box::new(Program::open(command)?)),
        (None, None) => None,
    })
}

/// A program that holds a key, or reaches a device that does. `COMMAND address` prints the public key, and
/// `COMMAND sign` the Ed25519 signature of its standard input, both in hex.
pub struct Program {
    command: String,
    pub address: Address,
}

impl Program {
    pub fn open(command: &str) -> Result<Self> {
        Ok(Self { command: command.into(), address: Address(ask(command, "address", &[])?) })
    }

    /// The caller checks the signature.
    pub fn sign_bytes(&self, message: &[u8]) -> Result<Signature> {
        ask(&self.command, "sign", message).map(Signature)
    }
}

impl Signer for Program {
    fn address(&self) -> Address {
        self.address
    }

    fn sign(&self, chain: &ChainId, bundle: &Unsealed) -> io::Result<Signature> {
        self.sign_bytes(&bundle.message(chain))
            .map_err(|error| io::Error::other(format!("{error:#}")))
    }
}

/// It may wait for a person, so it has no time limit. Errors quote neither its line nor its output, which may hold secrets.
fn ask<const N: usize>(command: &str, verb: &str, input: &[u8]) -> Result<[u8; N]> {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("{} {verb}", command.trim_end())]);
    let child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let (mut child, mut printed) = (child.context("cannot start the signer")?, Vec::new());
    // A message fits a pipe. A program that does not read it fails by its exit code or its signature.
    let _ = child.stdin.take().map(|mut it| it.write_all(input));
    child.stdout.take().map(|it| it.take(1024).read_to_end(&mut printed)).transpose()?;
    let (status, mut bytes) = (child.wait()?, [0; N]);
    ensure!(status.success(), "the signer's `{verb}` failed ({status})");
    let digits = Vec::from_iter(printed.into_iter().filter(|it| !it.is_ascii_whitespace()));
    ensure!(
        hex::decode_to_slice(digits, &mut bytes).is_ok(),
        "the signer's `{verb}` must print {} hex digits, and nothing else",
        2 * N
    );
    Ok(bytes)
}
