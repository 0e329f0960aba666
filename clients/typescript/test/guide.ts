// The commands and the programs of docs/exchange.md and examples/, and an exchange that runs them as they are written.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { KESTREL, type Network } from "./network.js";

const blocksOf = (file: string) =>
  [...readFileSync(file, "utf8").matchAll(/```\w+\n(.*?)```/gs)].map((match) => match[1]!);
const [setUp, deposit, program, runProgram, watchCommand, withdraw, ...rest] =
  blocksOf("../../docs/exchange.md");
const [makeKeys, sweep, ...more] = blocksOf("examples/README.md");
export { deposit, runProgram, sweep, watchCommand, withdraw };
export const unused = [...rest, ...more];
export const byReference = { setUp: setUp!, program: program! };
export const byAddress = {
  setUp: makeKeys!,
  program: readFileSync("examples/deposit-addresses.mjs", "utf8"),
};

/** Follows the first steps of either guide in the network's folder, which has a `checkpoint.json`. */
export async function openExchange(
  t: TestContext,
  network: Network,
  variables: object,
  { setUp, program } = byAddress,
) {
  const env = {
    ...process.env,
    PATH: `${dirname(KESTREL)}:${process.env.PATH}`,
    KESTREL_GENESIS: "net/genesis.json",
    KESTREL_CHECKPOINT: "checkpoint.json",
    CLIENT: resolve("."),
    ...variables,
  };
  const [cwd, path] = [network.path("."), (name: string) => network.path(name)];
  const run = (script: string, more = {}) =>
    promisify(execFile)("bash", ["-ec", script], {
      cwd,
      env: { ...env, ...more },
      timeout: 120_000,
    });
  // Otherwise npm would look for a project in the folders above.
  writeFileSync(path("package.json"), "{}");
  await run(setUp);
  writeFileSync(path("deposits.mjs"), program);
  const customers = readFileSync(path("customers.txt"), "utf8").split(/\s/);

  let complaints = "";
  const start = () => {
    const child = spawn("bash", ["-c", `exec ${runProgram}`], { cwd, env });
    child.stderr.on("data", (text) => (complaints += text));
    t.after(() => child.kill("SIGKILL"));
    return child;
  };
  const books = () =>
    existsSync(path("books.json")) && JSON.parse(readFileSync(path("books.json"), "utf8"));
  const reach = async (least: number) => {
    const isThere = ({ height = -1, searches = {} }) =>
      height >= least && Object.keys(searches).length === 0;
    for (let waited = 0; !isThere(books()); await sleep(100)) {
      assert.ok((waited += 100) < 120_000, complaints);
    }
  };
  const [alice, bob] = [customers[1]!, customers[3]!];
  return { alice, bob, run, start, books, reach, complaints: () => complaints };
}
