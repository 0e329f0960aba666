// A real network of four validators and a follower, run by the program that `KESTREL` names.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, openSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";
import { hash, text, uint } from "../src/bytes.js";
import { Client, type ClientOptions } from "../src/index.js";

export const KESTREL = resolve(process.env.KESTREL ?? "../../target/debug/kestrel");
const NODES = 5;
/** Claims of ports keep clear of each other only if all are of this size. */
export const PORTS = 3 * NODES;
const FIRST_PORT = 15_000;
const SEED = "typescript";
// Test networks trust their disks, so their nodes need leave no marks in this machine's memory.
process.env["KESTREL_RUNTIME_DIR"] = "/nowhere";

export function derive(kind: string, index: number): string {
  return hash(text(`kestrel/testnet/${kind}/`), uint(8, index), text(SEED));
}

export class Network {
  readonly #folder = mkdtempSync(join(tmpdir(), "kestrel-"));
  readonly #nodes: ChildProcess[] = [];
  #basePort = 0;

  async start(flags = "", runFlags: string[] = []): Promise<void> {
    await this.found(flags);
    for (let node = 0; node < NODES; node++) this.run(node, runFlags);
  }

  /** Makes the homes. */
  async found(flags = ""): Promise<void> {
    this.#basePort = await claimPorts(PORTS);
    const shape = "--validators 4 --followers 1 --accounts 200 --epoch-blocks 4";
    await this.cli(
      `testnet net ${shape} --seed ${SEED} --base-port ${this.#basePort} ${flags}`.trim(),
    );
  }

  run(node: number, flags: string[] = [], prefix: string[] = []): ChildProcess {
    const log = openSync(this.path(`${node}.log`), "a");
    const [program, ...words] = [
      ...prefix,
      KESTREL,
      "run",
      "--home",
      this.path(`net/node${node}`),
      ...flags,
    ];
    return (this.#nodes[node] = spawn(program!, words, { stdio: ["ignore", log, log] }));
  }

  async stop(): Promise<void> {
    const running = this.#nodes.filter((node) => node.kill("SIGKILL"));
    await Promise.all(running.map((node) => once(node, "exit")));
    rmSync(this.#folder, { recursive: true });
  }

  kill(node: number): void {
    this.#nodes[node]!.kill("SIGKILL");
  }

  /** Moves the validators to a new chain, on a backup of the follower. That stays on the old one, whose genesis is then `old.json`. */
  async refound(): Promise<void> {
    await this.cli("db backup --home net/node4 backup");
    const validators = this.#nodes.slice(0, 4);
    await Promise.all(validators.map((node) => node.kill("SIGKILL") && once(node, "exit")));
    renameSync(this.path("net/genesis.json"), this.path("old.json"));
    writeFileSync(this.path("net/genesis.json"), await this.cli("genesis --continue backup"));
    for (const node of validators.keys()) {
      await this.cli(`db refound --home net/node${node} --genesis net/genesis.json backup`);
      this.run(node);
    }
  }

  path(name: string): string {
    return join(this.#folder, name);
  }

  url(node: number): string {
    return `http://127.0.0.1:${this.#basePort + 3 * node}`;
  }

  get genesis() {
    return JSON.parse(readFileSync(join(this.#folder, "net/node0/genesis.json"), "utf8"));
  }

  client(options: Partial<ClientOptions> = {}): Client {
    return new Client({ url: this.url(1), genesis: this.genesis, timeoutMs: 120_000, ...options });
  }

  async cli(command: string): Promise<string> {
    return (await promisify(execFile)(KESTREL, command.split(" "), { cwd: this.#folder })).stdout;
  }

  /** Makes the follower a validator, and returns once the change is final. */
  async promoteFollower(): Promise<void> {
    const candidate = await this.cli("validator candidate --home net/node4");
    writeFileSync(join(this.#folder, "candidate"), candidate);
    await this.govern("add candidate");
  }

  async govern(change: string): Promise<void> {
    const keys = this.genesis.governance.keys.map((_: string, index: number) => {
      writeFileSync(join(this.#folder, `g${index}`), derive("governor", index), { mode: 0o600 });
      return `--key g${index}`;
    });
    await this.cli(`validator ${change} --home net/node1 ${keys.join(" ")}`);
  }
}

/**
 * The first of a run of free ports, below those that the system hands out by itself. Files of tests run
 * side by side, and their nodes listen only later. So this process holds the port after the run until it ends.
 */
export async function claimPorts(count: number): Promise<number> {
  const listen = (port: number) =>
    new Promise<Server | undefined>((resolve) => {
      const server = createServer().on("error", () => resolve(undefined));
      server.listen(port, "127.0.0.1", () => resolve(server.unref()));
    });
  const isFree = async (port: number) => {
    const server = await listen(port);
    if (server) await new Promise((resolve) => server.close(resolve));
    return Boolean(server);
  };
  for (let slot = 0; slot < 60; slot++) {
    const base = FIRST_PORT + (count + 1) * slot;
    if (!(await listen(base + count))) continue;
    const free = await Promise.all(Array.from({ length: count }, (_, i) => isFree(base + i)));
    if (free.every(Boolean)) return base;
  }
  throw new Error("no free ports");
}
