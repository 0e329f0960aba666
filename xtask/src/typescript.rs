//! The TypeScript client's tests, against a real network, in Node.js, from its tarball, and in a browser.

use std::{env, path::Path, process::Command};

use anyhow::{Context, Result, ensure};

use crate::tools::{build_commands, install_package, run, succeeds, target_folder};

const IS_NEW_ENOUGH: &str = "const [major, minor] = process.versions.node.split('.').map(Number);
    process.exit(major > 20 || (major == 20 && minor >= 19) ? 0 : 1)";
/// What the tests behind real proxies need, and Debian's package of each.
const PROXIES: [(&str, &str); 5] = [
    ("/usr/sbin/nginx", "nginx"),
    ("/usr/lib/nginx/modules/ngx_stream_module.so", "libnginx-mod-stream"),
    ("/usr/sbin/haproxy", "haproxy"),
    ("/usr/bin/openssl", "openssl"),
    ("/bin/ip", "iproute2"),
];

pub fn check() -> Result<()> {
    let advice = "the TypeScript client's tests need Node.js 20.19 or later, with npm";
    for (program, package) in [("node", "nodejs"), ("npm", "npm")] {
        if !succeeds(program, &["--version"]) {
            install_package(package).context(advice)?;
        }
    }
    ensure!(succeeds("node", &["-e", IS_NEW_ENOUGH]), advice);
    for (file, package) in PROXIES {
        if !Path::new(file).exists() {
            install_package(package)?;
        }
    }

    build_commands()?;
    let kestrel = target_folder()?.join("debug/kestrel");
    let npm = |arguments: &str| {
        let mut command = Command::new("npm");
        command.args(arguments.split(' ')).current_dir("clients/typescript");
        run(command.env("KESTREL", &kestrel))
    };
    npm("ci --ignore-scripts --no-audit --no-fund")?;
    npm("test")?;
    npm("run test:package")?;
    if env::var_os("CHROMIUM").is_some() || Path::new("/usr/bin/chromium").exists() {
        npm("run test:browser")
    } else {
        eprintln!("Chromium is not installed, so the client was not tried in a browser");
        Ok(())
    }
}
