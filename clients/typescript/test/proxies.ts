// A real nginx with the files of deploy/, and a real haproxy. `cargo xtask` installs both.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import type { TestContext } from "node:test";
import type { Network } from "./network.js";

/** Makes the certificate of every nginx, and returns the file of its authority. */
export function issueCertificate(network: Network): string {
  const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes";
  const leaf = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
  for (const terms of [
    "-subj /CN=authority -keyout ca.key -out ca.pem",
    `-subj /CN=node -keyout key.pem -out chain.pem -CA ca.pem -CAkey ca.key ${leaf}`,
  ])
    execFileSync("openssl", `${request} ${terms}`.split(" "), {
      cwd: network.path("."),
      stdio: "pipe",
    });
  return network.path("ca.pem");
}

/** The command for an nginx before `node`. Only its addresses and its certificate differ from those shipped. */
export function nginx(network: Network, node: number, front: string, innerPort: number): string[] {
  const folder = network.path(`nginx${node}`);
  mkdirSync(folder, { recursive: true });
  const shipped = (name: string) =>
    readFileSync(`../../deploy/${name}`, "utf8")
      .replaceAll("/etc/ssl/kestrel", network.path("."))
      .replaceAll("http://127.0.0.1:9000", network.url(node))
      .replaceAll(":8900", `:${innerPort}`)
      .replace("listen 443", `listen ${front}`);
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  const settings = `load_module /usr/lib/nginx/modules/ngx_stream_module.so;
    daemon off; master_process off; user root; pid ${folder}/pid; error_log ${folder}/errors;
    events {}
    ${shipped("nginx-stream.conf")}
    http {
      access_log off;
      ${temporary.map((kind) => `${kind}_temp_path ${folder}/${kind};`).join(" ")}
      ${shipped("nginx.conf")}
    }`;
  writeFileSync(`${folder}/nginx.conf`, settings);
  return ["/usr/sbin/nginx", "-e", `${folder}/errors`, "-c", `${folder}/nginx.conf`];
}

/** The command for a balancer that gives each connection to the next of `servers`. */
export function haproxy(network: Network, front: string, servers: string[]): string[] {
  const lines = [
    ...["global", "maxconn 200", "listen pool", `bind ${front}`, "mode tcp", "balance roundrobin"],
    ...["connect", "client", "server"].map((side) => `timeout ${side} 60s`),
    ...servers.map((address, at) => `server s${at} ${address}`),
  ];
  writeFileSync(network.path("haproxy.cfg"), `${lines.join("\n")}\n`);
  return ["/usr/sbin/haproxy", "-db", "-f", network.path("haproxy.cfg")];
}

/** Runs a command until the test ends. It throws if the program is not installed. */
export async function serve(t: TestContext, [program, ...words]: string[]): Promise<void> {
  const child = spawn(program!, words, { stdio: ["ignore", "ignore", "inherit"] });
  t.after(() => child.kill("SIGKILL"));
  await once(child, "spawn");
}
