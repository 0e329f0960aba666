# A device's P-256 key gave an address that nobody holds

**`kestrel address --signer` printed it with a sound checksum.** It took a payment of 1,000,000 that the device could not spend, and was made a chain's only governor. An RSA key gave one too.

**Who found it.** An independent tester (a model), with SoftHSM.

**The cause.** `deploy/pkcs11-signer` printed the last 32 bytes of any public key, and the command believed any signer.

**The fix.** The script checks the key's algorithm. And `kestrel address` has any signer sign a trial text, and prints the address only if that signature holds. That also covers other people's programs, and a device whose public and private key of one id do not belong together.
So the command now needs the device's PIN. Other commands ask for no trial: they check the signature that they need, and a trial would double the approvals on a device with a button.

**The tests** are `no_address_is_shown_for_which_the_signer_cannot_sign` and `a_node_runs_on_a_credential_and_a_device_pays_once_and_governs` in `crates/cli/tests/cli/guarded_keys.rs`.
