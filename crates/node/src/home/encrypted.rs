//! Encrypted key files, in the format that OpenSSL writes: an Ed25519 key in PKCS #8 (RFC 5958), as PEM.

use std::{
    env,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use pkcs8::{
    AlgorithmIdentifierRef, EncryptedPrivateKeyInfoRef, ObjectIdentifier, PrivateKeyInfoRef,
    der::{Decode, Encode, asn1::OctetStringRef},
    pkcs5::{pbes2, scrypt},
};
use zeroize::Zeroizing;

const LABEL: &str = "ENCRYPTED PRIVATE KEY";
const ED25519: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.101.112");
const FILE_VARIABLE: &str = "KESTREL_PASSPHRASE_FILE";
const CREDENTIAL: &str = "kestrel-passphrase";
const LONGEST: u64 = 1024;

type Passphrase = Zeroizing<Vec<u8>>;

/// A pipe can be read only once, and nobody wants to type twice.
static LAST: Mutex<Option<Passphrase>> = Mutex::new(None);

pub(super) fn is_encrypted(text: &[u8]) -> bool {
    pem::parse(text).is_ok_and(|it| it.tag() == LABEL)
}

pub(super) fn encrypt(seed: &[u8; 32], path: &Path) -> io::Result<String> {
    let passphrase = match given()? {
        Some(given) => given,
        None => {
            let first = typed(&format!("A new passphrase for {}: ", path.display()))?;
            (first == typed("Once more: ")?)
                .then_some(first)
                .ok_or(other("the two passphrases differ"))?
        }
    };
    let (salt, start) = (rand::random::<[u8; 16]>(), rand::random());
    let sealed = || -> pkcs8::Result<_> {
        let inner = Zeroizing::new(OctetStringRef::new(seed)?.to_der()?);
        let algorithm = AlgorithmIdentifierRef { oid: ED25519, parameters: None };
        // One of OWASP's settings, and the strongest that fits OpenSSL's limit of 32 MB.
        let cost = scrypt::Params::new(14, 8, 5).expect("these are valid");
        let how = pbes2::Parameters::generate_scrypt_aes256cbc(cost, &salt, start)?;
        PrivateKeyInfoRef::new(algorithm, OctetStringRef::new(&inner)?)
            .encrypt_with_params(how, &passphrase)
    };
    let sealed = pem::Pem::new(LABEL, sealed().map_err(|it| other(&it.to_string()))?.as_bytes());
    Ok(pem::encode_config(&sealed, pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF)))
}

pub(super) fn decrypt(text: &[u8], path: &Path) -> io::Result<Zeroizing<[u8; 32]>> {
    let pem = pem::parse(text).map_err(io::Error::other)?;
    let sealed = EncryptedPrivateKeyInfoRef::from_der(pem.contents())
        .map_err(|it| other(&format!("it is damaged, or encrypted in an unknown way ({it})")))?;
    let mut opened = given()?.and_then(|it| sealed.decrypt(&it).ok());
    if opened.is_none() && named_file().is_none() {
        let passphrase = typed(&format!("The passphrase of {}: ", path.display()))?;
        opened = sealed.decrypt(&passphrase).ok();
        *LAST.lock() = Some(passphrase);
    }
    let opened = opened.ok_or(other("the passphrase is wrong, or the file is damaged"))?;
    let seed = || {
        let key = PrivateKeyInfoRef::from_der(opened.as_bytes()).ok()?;
        let inner = <&OctetStringRef>::from_der(key.private_key.as_bytes()).ok()?;
        inner.as_bytes().try_into().ok().filter(|_| key.algorithm.oid == ED25519)
    };
    seed().map(Zeroizing::new).ok_or(other("it holds no Ed25519 key"))
}

fn named_file() -> Option<PathBuf> {
    let credential = env::var_os("CREDENTIALS_DIRECTORY").map(|it| Path::new(&it).join(CREDENTIAL));
    env::var_os(FILE_VARIABLE).map(PathBuf::from).or(credential.filter(|it| it.exists()))
}

/// The first line of the named file, as for OpenSSL, or else what was typed last.
fn given() -> io::Result<Option<Passphrase>> {
    let mut last = LAST.lock();
    if let (None, Some(file)) = (&*last, named_file()) {
        let line = first_line(&file).map_err(|it| {
            other(&format!("cannot read the passphrase in {}: {it}", file.display()))
        })?;
        *last = Some(checked(line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).into())?);
    }
    Ok(last.clone())
}

/// It reads no further, since a pipe may stay open.
#[expect(clippy::unbuffered_bytes, reason = "a buffer would keep a copy of the secret")]
fn first_line(file: &Path) -> io::Result<Passphrase> {
    let mut line = Zeroizing::new(Vec::with_capacity(LONGEST as usize + 1));
    for byte in File::open(file)?.take(LONGEST + 1).bytes() {
        match &byte? {
            it if b"\r\n".contains(it) => break,
            it => line.push(*it),
        }
    }
    Ok(line)
}

fn typed(prompt: &str) -> io::Result<Passphrase> {
    let advice = format!(
        "it needs a passphrase: name a file or a pipe in {FILE_VARIABLE}, or give the service the credential {CREDENTIAL}"
    );
    checked(rpassword::prompt_password(prompt).or(Err(other(&advice)))?.into_bytes())
}

fn checked(passphrase: Vec<u8>) -> io::Result<Passphrase> {
    let passphrase = Zeroizing::new(passphrase);
    let is_sound = (1..LONGEST as usize).contains(&passphrase.len()) && !passphrase.contains(&0);
    is_sound
        .then_some(passphrase)
        .ok_or(other("a passphrase is one line of UTF-8, of 1 to 1,023 bytes"))
}

fn other(problem: &str) -> io::Error {
    io::Error::other(problem)
}
