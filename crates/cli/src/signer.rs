//! The one place where a command gets what signs for a payer or a governor.

use std::{
    io::{self, Read, Write},
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use ed25519_dalek::VerifyingKey;
use kestrel_client::Signer;
use kestrel_ledger::{Address, ChainId, Signature, Unsealed};
use kestrel_node::home::Secret;

/// The chain takes no signature of this: its messages begin with the length of a namespace, and `K` is more than follows.
const TRIAL: &[u8] = b"Kestrel: a trial of this key, which pays nothing";
/// So long after a program's end, a filter that it has started may still pass on its answer.
const LATE_OUTPUT: Duration = Duration::from_secs(2);
const MAX_OUTPUT: u64 = 1024;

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

    /// Its address, once it has shown that it can sign for that. Any 32 bytes pass for an address, and take money.
    pub fn proven_address(&self) -> Result<Address> {
        let signature = self.sign_bytes(TRIAL)?.0.into();
        let key = VerifyingKey::from_bytes(&self.address.0);
        ensure!(
            key.is_ok_and(|it| it.verify_strict(TRIAL, &signature).is_ok()),
            "the signer cannot sign for the key that its `address` prints: that must be its own Ed25519 key"
        );
        Ok(self.address)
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
    let mut child = child.context("cannot start the signer")?;
    // A message fits a pipe. A program that does not read it fails by its exit code or its signature.
    let _ = child.stdin.take().map(|mut it| it.write_all(input));
    let digits = answer(&mut child, 2 * N)?;
    let (status, mut bytes) = (child.wait()?, [0; N]);
    ensure!(status.success(), "the signer's `{verb}` failed ({status})");
    ensure!(
        hex::decode_to_slice(digits, &mut bytes).is_ok(),
        "the signer's `{verb}` must print {} hex digits, and nothing else",
        2 * N
    );
    Ok(bytes)
}

/// What it prints, without white space. The pipe may never end, since an agent that the program starts inherits it.
fn answer(child: &mut Child, length: usize) -> Result<Vec<u8>> {
    let pipe = child.stdout.take().context("the signer has no output")?;
    rustix::io::ioctl_fionbio(&pipe, true)?;
    let (mut pipe, mut printed, mut ended) = (pipe.take(MAX_OUTPUT), Vec::new(), None);
    loop {
        ended = ended.or(child.try_wait()?.map(|_| Instant::now()));
        let read = pipe.read_to_end(&mut printed);
        printed.retain(|it| !it.is_ascii_whitespace());
        match read {
            Ok(_) => return Ok(printed),
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error.into()),
            _ if ended.is_some_and(|it| printed.len() >= length || it.elapsed() > LATE_OUTPUT) => {
                return Ok(printed);
            }
            _ => thread::sleep(Duration::from_millis(2)),
        }
    }
}
