# A build names its source, and one command makes a package

**Only the command's crate knows the commit and the features, and `cargo xtask deb` wraps it for Debian.**

An independent tester (a model) found that a build 322 commits older, and one that can lie, both showed as `728ee5cb` does.

## The identity

- A build script in `net`, where `Build` is, would recompile eleven crates at each commit. So the command's script finds the commit, and `main` declares it.
- The greeting's version has 40 characters and goes with every request, so the identity is only in the census, the status and the metrics.
- A copy without `.git`, as in the container's build, has no commit, and a changed tree has the wrong one. Both show a hash of the files, so two different builds never look alike.

## The package

`cargo-deb` would be one more tool to compile, for ten files. `dpkg-deb` and `dpkg-shlibdeps` do the work.
Debian's custom is to restart a service on an upgrade. Unattended upgrades would then stop many validators at one hour, so the package restarts nothing. Nothing is signed yet.

The package was installed with `dpkg -i` over an overlay of a Debian 12 system, with no systemd running. As its user, outside the checkout, a blank validator joined three others and voted. A purge left the key.
That trial found that the script which rewrites `/usr/local/bin` in the units did so in `postinst` too, which then told the operator to remove the package's own program.
`cargo install --locked --git URL kestrel-cli` needs the package's name, since the workspace has four programs.

## Dependencies

`lru` went from 0.16.4 to 0.19.4, for RUSTSEC-2026-0253. **The engine stays at 2026.10.0.** The registry has later releases of its helpers, but none of `commonware-consensus`, and they work only together.
CI checks advisories where RustSec's database is in reach, and says so where it is not.

## Keys in a signing device: not built

Governors could use any signer today. Payers cannot: paying once rests on *hedged* signatures, by which two equal payments differ and all copies of a payer derive the same successor (`AccountKey::unique_transfer` and
`successor`). Those mix bytes into Ed25519's secret nonce, which PKCS#11 does not offer. With a device's plain signatures, two machines that make an equal payment at one nonce would both report it paid.
So `--signer` for payers has to wait until they pay with protocol 3's references, and `AccountKey`'s signing must become fallible. It [has been built since](guarded-keys.md).
