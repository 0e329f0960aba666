//! Keys that are not in a plain file: encrypted ones beside OpenSSL's, and those in SoftHSM.

use std::{
    fs,
    io::Write,
    process::{Command, Stdio},
};

use serde_json::Value;

use crate::{fleet::Fleet, shell::Shell};

const MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";

/// Runs a line of the system's shell, in which `kestrel` is this build.
fn sh(shell: &Shell, line: &str) -> Result<String, String> {
    let mut command = Command::new("setsid");
    command.args(["-w", "sh"]).current_dir(shell.path("")).envs(shell.variables.clone());
    command
        .envs([shell.memory()])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let script = format!("kestrel() {{ {:?} \"$@\"; }}\n{line}", env!("CARGO_BIN_EXE_kestrel"));
    child.stdin.take().unwrap().write_all(script.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn a_key_is_encrypted_in_place_as_openssl_does_it_and_opens_only_with_its_passphrase() {
    let shell = Shell::new();
    let (address, seed) = (shell.ok("keygen a.key").trim().to_owned(), shell.read("a.key"));
    let with = |passphrase: &str, line: &str| {
        sh(
            &shell,
            &format!("printf '{passphrase}' | KESTREL_PASSPHRASE_FILE=/dev/stdin kestrel {line}"),
        )
    };
    assert!(with("", "encrypt a.key").unwrap_err().contains("1 to 1,023 bytes"));
    assert_eq!(shell.read("a.key"), seed);
    with("open sesame\\r\\n", "encrypt a.key").unwrap();
    assert_eq!(with("open sesame", "address a.key"), Ok(address));
    assert!(with("open sesam", "address a.key").unwrap_err().contains("passphrase is wrong"));
    assert!(sh(&shell, "kestrel address a.key").unwrap_err().contains("KESTREL_PASSPHRASE_FILE"));
    let opened = "openssl pkey -in a.key -passin 'pass:open sesame' -outform DER | tail -c 32 | od -An -v -tx1";
    assert_eq!(sh(&shell, opened).unwrap().replace([' ', '\n'], ""), seed.trim());

    sh(&shell, "umask 77; openssl genpkey -algorithm ed25519 -aes256 -pass pass:other -out b.key")
        .unwrap();
    let public = "openssl pkey -in b.key -passin pass:other -pubout -outform DER | tail -c 32 | od -An -v -tx1";
    assert_eq!(
        with("other", "address --hex b.key").unwrap(),
        sh(&shell, public).unwrap().replace([' ', '\n'], "")
    );
    sh(&shell, "umask 77; openssl genpkey -algorithm x25519 -aes256 -pass pass:other -out c.key")
        .unwrap();
    assert!(with("other", "address c.key").unwrap_err().contains("no Ed25519 key"));
    assert_eq!(with("new", "keygen --encrypt d.key"), with("new", "address d.key"));
    assert!(shell.read("d.key").starts_with("-----BEGIN ENCRYPTED"));

    // The salt, and then the three numbers that make a guess dear.
    let [a, d] = ["a.key", "d.key"].map(|file| {
        sh(
            &shell,
            &format!("openssl asn1parse -in {file} | grep -A5 :scrypt | tail -4 | sed 's/.*://'"),
        )
    });
    assert!([&a, &d].iter().all(|it| it.as_ref().unwrap().ends_with("\n4000\n08\n05")), "{a:?}");
    assert_ne!(a, d);
}

/// Defines `f`, a signing program with OpenSSL and the key `a.pem`. Gives that key in hex too.
fn signer_with_openssl(shell: &Shell) -> (&'static str, String) {
    let f = "f() { cat > input; if [ $1 = sign ]; then openssl pkeyutl -sign -rawin -inkey a.pem -in input; \
             else openssl pkey -in a.pem -pubout -outform DER | tail -c 32; fi | od -An -v -tx1; }";
    let made = format!("openssl genpkey -algorithm ed25519 -out a.pem; {f}; f address < /dev/null");
    (f, sh(shell, &made).unwrap().replace([' ', '\n'], ""))
}

#[test]
fn a_passphrase_is_read_from_a_pipe_that_stays_open() {
    let shell = Shell::new();
    // The shell and the command hold the pipe open for writing.
    let line = "mkfifo pipe; exec 3<> pipe; echo sesame >&3; export KESTREL_PASSPHRASE_FILE=pipe";
    let keygen = format!("timeout 60 {:?} keygen --encrypt a.key", env!("CARGO_BIN_EXE_kestrel"));
    let address = sh(&shell, &format!("{line}; {keygen}")).unwrap();
    let again = "printf sesame | KESTREL_PASSPHRASE_FILE=/dev/stdin kestrel address a.key";
    assert_eq!(sh(&shell, again), Ok(address));
}

#[test]
fn a_signer_is_done_when_it_exits_although_its_agent_keeps_its_output_open() {
    let shell = Shell::new();
    let (f, key) = signer_with_openssl(&shell);
    let agent = "(for i in $(seq 600); do [ -e a.pem ] || exit; sleep 0.1; done; touch outwaited) 2> /dev/null &";
    let ask = |then| {
        sh(&shell, &format!("kestrel address --hex --signer '{f}; g() {{ {agent} {then}; }}; g'"))
    };
    assert_eq!(ask("f $1"), Ok(key));
    assert!(ask("echo 12").unwrap_err().contains("must print 64 hex digits"));
    assert!(!shell.path("outwaited").exists());
}

#[test]
fn no_address_is_shown_for_which_the_signer_cannot_sign() {
    let shell = Shell::new();
    let (f, _) = signer_with_openssl(&shell);
    shell.ok("keygen other.key");
    let other = shell.ok("address --hex other.key");
    let signer = format!("{f}; g() {{ [ $1 = sign ] && f sign || echo {}; }}; g", other.trim());
    let said = sh(&shell, &format!("kestrel address --signer '{signer}'")).unwrap_err();
    assert!(said.contains("cannot sign for the key"), "{said}");
}

#[test]
fn a_signer_that_fails_is_not_believed_and_its_line_is_not_quoted() {
    let shell = Shell::new();
    let (f, key) = signer_with_openssl(&shell);
    let ask = |code| {
        let signer = format!("{f}; g() {{ f $1; return {code}; }}; PIN=sesame g");
        sh(&shell, &format!("kestrel address --hex --signer '{signer}'"))
    };
    assert_eq!(ask(0), Ok(key));
    let error = ask(1).unwrap_err();
    assert!(error.contains("failed") && !error.contains("sesame"), "{error}");
}

#[test]
fn a_node_runs_on_a_credential_and_a_device_pays_once_and_governs() {
    let mut fleet = Fleet::new(4, 1, "--accounts 2000 --epoch-blocks 8 --transfer-fee 1");
    let shell = &mut fleet.shell;
    for folder in ["credentials", "tokens"] {
        fs::create_dir(shell.path(folder)).unwrap();
    }
    shell.write("credentials/kestrel-passphrase", "open sesame");
    shell.write(
        "softhsm.conf",
        format!("directories.tokendir = {}", shell.path("tokens").display()),
    );
    shell.variables.extend([
        ("CREDENTIALS_DIRECTORY", "credentials".into()),
        ("SOFTHSM2_CONF", "softhsm.conf".into()),
        ("PKCS11_PIN", "1234".into()),
        ("KESTREL_HOME", "net/node0".into()),
    ]);
    shell.ok("encrypt net/node0/node.key");
    shell.ok("encrypt net/governance/0.key");
    shell.ok("init --home copy --genesis net/genesis.json --key net/node0/node.key");
    assert_eq!(shell.read("copy/node.key"), shell.read("net/node0/node.key"));
    let made = format!(
        "softhsm2-util --init-token --free --label bank --pin 1234 --so-pin 4321 && pkcs11-tool --module {MODULE} \
         --token-label bank --login --pin 1234 --keypairgen --key-type EC:edwards25519 --id 01"
    );
    sh(shell, &made).unwrap();
    fleet.start(0..5);
    fleet.wait(0, "--for voting");

    let shell = &fleet.shell;
    let signer = format!(
        "--signer '{}/../../deploy/pkcs11-signer {MODULE} bank 01'",
        env!("CARGO_MANIFEST_DIR")
    );
    for (id, kind) in [("02", "EC:prime256v1"), ("03", "rsa:2048")] {
        let made = "--token-label bank --login --pin 1234 --keypairgen --key-type";
        sh(shell, &format!("pkcs11-tool --module {MODULE} {made} {kind} --id {id}")).unwrap();
        let other = signer.replace("bank 01", &format!("bank {id}"));
        let said = sh(shell, &format!("kestrel address {other}")).unwrap_err();
        assert!(said.contains("is not an Ed25519 key"), "{said}");
    }
    let (device, payee) =
        (sh(shell, &format!("kestrel address {signer}")).unwrap(), shell.ok("keygen payee.key"));
    let payee = payee.trim();
    shell.ok(&format!("send --key net/spenders/0.key --to {device} --amount 100"));
    let pay = format!("kestrel send {signer} --record bank --to {payee} --amount 7 --name");
    assert!(
        sh(shell, &format!("PKCS11_PIN=0000 {pay} first"))
            .unwrap_err()
            .contains("CKR_PIN_INCORRECT")
    );
    let liar = format!(
        "--signer 'f() {{ [ $1 = sign ] && printf %0128d 0 || echo {}; }}; f'",
        sh(shell, &format!("kestrel address --hex {signer}")).unwrap()
    );
    assert!(
        sh(shell, &format!("{pay} first").replace(&signer, &liar))
            .unwrap_err()
            .contains("signature")
    );
    for name in ["first", "first", "second"] {
        sh(shell, &format!("{pay} {name}")).unwrap();
    }
    let answer: Value = shell.ok(&format!("balance {payee} --json")).parse().unwrap();
    assert_eq!(answer["balance"], "14");

    let keys = "--key net/governance/0.key --key net/governance/1.key";
    shell.ok(&format!("validator governors --governor {device} --threshold 1 {keys}"));
    let addition = format!("kestrel {}", fleet.addition_of(4));
    assert!(sh(shell, &addition.replace(keys, &liar)).unwrap_err().contains("does not hold"));
    sh(shell, &addition.replace(keys, &signer)).unwrap();
    fleet.wait(4, "--for voting");
}
