# Keys: encrypted files, and programs that sign

- **Decision.** A key file may be encrypted PKCS #8, as OpenSSL writes it. Payers and governors may instead name a program, which is asked for its public key and for plain Ed25519 signatures.
- **Main figure.** None. A test pays and governs through SoftHSM, and runs a validator on an encrypted key.
- **Status.** Current. A validator's vote key is still in its memory.

Code: `crates/node/src/home/encrypted.rs`, `crates/cli/src/signer.rs` and `deploy/pkcs11-signer`.

## The problem

Two plain files of 65 bytes could replace every validator, and one could empty an account.

## The file

| Format | |
|---|---|
| age | Its passphrase files are well kept too. But `openssl` is on every machine, and key stores take PKCS #8. Not built |
| Ethereum's keystores | JSON around the same scrypt and AES, which no general tool opens. Not built |
| **PKCS #8** | OpenSSL opens our files, and we open its. scrypt runs with N = 2^14, r = 8 and p = 5, since OpenSSL refuses more than 32 MB |

`kestrel encrypt` works in place. A payer's folder of payments goes by the key file's name, so a new name would forget what was paid, and a rerun would pay again.
`kestrel init --key` writes the encrypted text again, where it used to write the seed. Commands that only compare a node's key with its status skip that check, and ask for no passphrase.

## The program

We could have linked a PKCS #11 library. A command also reaches a cloud's key service or a hardware wallet, and puts none of their code in the process that builds the payment. It costs a process for each signature.

Paying once rested on [hedged signatures](../clients/paid-once.md), which no device makes: with plain ones, two machines that make an equal payment at one nonce both find it in the block. So this waited for protocol 3.
A device's payment is always a bundle, whose salt tells it from an equal one, for one more fee. Every signature that comes back is checked before it is saved.

There is no key file to keep the folder of payments beside, so `--record` must name it. A default under the user's home would be lost with each container, and that is the mistake which pays twice.
