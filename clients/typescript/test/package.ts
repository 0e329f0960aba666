// The package as a user gets it: packed from a clean copy, and installed in an empty project.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, mkdirSync, readdirSync, symlinkSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { derive, Network } from "./network.js";

async function run(cwd: string, program: string, ...args: string[]): Promise<string> {
  return (await promisify(execFile)(program, args, { cwd })).stdout;
}

test("a project that installs the tarball is type-checked, pays and reads a balance", async (t) => {
  const network = new Network();
  t.after(() => network.stop());
  await network.start();

  const [source, project] = [network.path("source"), network.path("project")];
  cpSync(".", source, {
    recursive: true,
    filter: (path) => !/^(dist|node_modules)$|tgz$/.test(path),
  });
  symlinkSync(resolve("node_modules"), join(source, "node_modules"));
  await run(source, "npm", "pack");
  const tarball = readdirSync(source).find((name) => name.endsWith(".tgz"))!;

  mkdirSync(project);
  writeFileSync(join(project, "package.json"), JSON.stringify({ type: "module" }));
  await run(project, "npm", "install", "--prefer-offline", "--no-audit", join(source, tarball));
  assert.deepEqual(readdirSync(join(project, "node_modules/kestrel-client")).sort(), [
    "LICENSE-APACHE",
    "LICENSE-MIT",
    "README.md",
    "dist",
    "package.json",
  ]);

  writeFileSync(
    join(project, "pay.ts"),
    `import { AccountKey, Client } from "kestrel-client";
    const genesis = ${JSON.stringify(network.genesis)};
    const client = new Client({ url: "${network.url(1)}", genesis, timeoutMs: 120_000 });
    const payer = new AccountKey("${derive("account", 0)}");
    const payee = AccountKey.generate().address;
    await client.send(await client.prepare(payer, payee, 300n));
    const balance: bigint = (await client.account(payee)).balance;
    console.log(balance.toString());`,
  );
  const options = ["--strict", "--module", "nodenext", "--target", "es2022"];
  await run(project, resolve("node_modules/.bin/tsc"), ...options, "pay.ts");
  assert.equal(await run(project, "node", "pay.js"), "300\n");
});
