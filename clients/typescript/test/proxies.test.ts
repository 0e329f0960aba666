// The clients behind real proxies.

import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { get } from "node:https";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AccountKey } from "../src/index.js";
import { openExchange, sweep, watchCommand, withdraw } from "./guide.js";
import { claimPorts, derive, Network, PORTS } from "./network.js";
import { haproxy, issueCertificate, nginx, serve } from "./proxies.js";

async function until(holds: () => boolean | Promise<boolean>): Promise<void> {
  for (let waited = 0; !(await holds()); await sleep(100))
    assert.ok((waited += 100) < 120_000, `${holds}`);
}

test("the guide works through one URL with a pruned node and a cut-off one, while the set changes", async (t) => {
  const network = new Network();
  t.after(() => network.stop());
  await network.found("--transfer-fee 2 --account-fee 30");
  const read = (name: string) => readFileSync(network.path(name), "utf8");
  const pruned = read("net/node0/config.toml").replace(/#history_blocks.*/, "history_blocks = 5");
  writeFileSync(network.path("net/node0/config.toml"), pruned);
  const nodes = [0, 1, 2, 3, 4].map((node) => network.run(node));
  const client = network.client();
  await network.client({ url: network.url(3) }).block(2);
  writeFileSync(
    network.path("checkpoint.json"),
    await network.cli("validator checkpoint --home net/node1"),
  );

  // Node 3 starts again in a network of its own, to which only its nginx's socket file leads.
  network.kill(3);
  await once(nodes[3]!, "exit");
  const enter = `ip link set lo up && touch ${network.path("cut")} && exec "$@"`;
  const { pid } = network.run(3, [], ["unshare", "-rn", "sh", "-c", enter, "sh"]);
  await until(() => existsSync(network.path("cut")));
  const [authority, port] = [issueCertificate(network), await claimPorts(PORTS)];
  const [at, socket] = [(offset: number) => `127.0.0.1:${port + offset}`, network.path("3.sock")];
  const beside = ["nsenter", "-t", `${pid}`, "-U", "-n", "--preserve-credentials"];
  await serve(t, [...beside, ...nginx(network, 3, `unix:${socket}`, port)]);
  for (const node of [0, 1]) await serve(t, nginx(network, node, at(node), port + 2 + node));
  await serve(t, haproxy(network, at(4), [socket, at(0), at(1)]));
  await until(() => [0, 1, 3].every((it) => existsSync(network.path(`nginx${it}/pid`))));
  await until(() =>
    fetch(`https://${at(4)}`).then(Boolean, (it) => it.cause.code !== "ECONNREFUSED"),
  );

  const { alice, bob, run, start, books, reach } = await openExchange(t, network, {
    KESTREL_API: `https://${at(4)}`,
    KESTREL_CA_FILE: authority,
    NODE_EXTRA_CA_CERTS: authority,
  });
  const key = new AccountKey(derive("account", 0));
  const deposit = async (to: string, amount: bigint) =>
    client.send(await client.prepare(key, to, amount));
  const early = await deposit(alice, 500n);
  await network.promoteFollower();
  await until(
    async () => (await fetch(`${network.url(0)}/v1/blocks/${early.height}`)).status === 410,
  );
  await until(() => client.recentAccount(bob).then(() => client.checkpoint.set.serial === 1));
  await deposit(bob, 40n);

  const running = start();
  await run(sweep!);
  for (let again = 0; again < 2; again++) await run(withdraw!, { TO: bob });
  await reach((await client.recentAccount(bob)).height);
  assert.deepEqual(books().credit, { alice: "500", bob: "340" });
  assert.equal(running.exitCode, null);
  running.kill("SIGKILL");
  await once(running, "exit");

  // By now the checkpoint is newer than that deposit.
  assert.equal(JSON.parse(read("checkpoint.json")).set.serial, 1);
  await run(`echo ${alice} > wallet.txt`);
  assert.ok((await run(watchCommand!, { FIRST: "1" })).stdout.includes(early.id));
  for (let again = 0; again < 3; again++) await run(`kestrel transfer ${early.id}`);

  const crowd = `import { Client } from "kestrel-client";
    const options = { genesis: ${read("net/genesis.json")}, timeoutMs: 120_000 };
    const client = new Client({ url: "https://${at(1)}", ...options });
    await Promise.all(Array.from({ length: 300 }, () => client.account("${bob}")));`;
  writeFileSync(network.path("crowd.mjs"), crowd);
  await run("node crowd.mjs");
  assert.doesNotMatch(read("nginx1/errors"), /limiting connections/);
});

test("the shipped nginx tells the node each client's whole address, whatever the client says", async (t) => {
  const network = new Network();
  t.after(() => network.stop());
  await network.found();
  const node = createServer(({ headers, socket }, response) =>
    response.setHeader("seen", `${headers.host} from ${socket.remoteAddress}`).end(),
  );
  await once(node.listen(+new URL(network.url(0)).port, "127.0.0.1"), "listening");
  t.after(() => node.close());
  const [ca, port] = [readFileSync(issueCertificate(network)), await claimPorts(PORTS)];
  await serve(t, nginx(network, 0, `127.0.0.1:${port}`, port + 1));
  await until(() => existsSync(network.path("nginx0/pid")));
  for (const [localAddress, source] of [
    ["127.3.2.1", "127.3.2.1"],
    ["127.0.0.1", "127.0.0.2"],
  ]) {
    const options = {
      ca,
      localAddress,
      headers: { host: "for=1.2.3.4" },
      servername: "",
      agent: false,
    };
    const [reply] = await once(get(`https://127.0.0.1:${port}/v1/status`, options), "response");
    assert.equal(reply.resume().headers.seen, `for=${localAddress} from ${source}`);
  }
});
