// Calls that wait for each other.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Gate } from "../src/gate.js";
import { sleep } from "../src/http.js";
import { Queue } from "../src/queue.js";
import { timed } from "./clock.js";

test("calls that keep a proxy crowded give way to the one that they wait for", async (t) => {
  const queue = new Queue(() => true);
  let fund: (by: string) => void;
  const funded = new Promise<string>((resolve) => (fund = resolve));
  const timer = setTimeout(() => fund("nobody"), 90_000);
  t.after(() => clearTimeout(timer));
  for (let call = 0; call < 256; call++) void queue.run(undefined, () => funded);
  await queue.run(undefined, async () => fund("the last call"));
  assert.equal(await funded, "the last call");
});

test("a request does not wait behind all those of another line", async () => {
  const [gate, order] = [new Gate(), [] as string[]];
  const pass = (line: string) =>
    gate.pass(line, new AbortController().signal, async () => {
      order.push(line);
      await new Promise(setImmediate);
      return [new Response("", { status: 503 }), null] as const;
    });
  await Promise.all([...new Array<string>(250).fill("held"), "payment"].map(pass));
  assert.equal(order.indexOf("payment"), 13);
});

test("requests whose time ends together do not each open a connection first", async () => {
  const [gate, ends] = [new Gate(), Array.from({ length: 100 }, () => new AbortController())];
  let begun = 0;
  const requests = ends.map(({ signal }) =>
    gate
      .pass("any", signal, () => {
        begun++;
        signal.throwIfAborted();
        return new Promise<never>((_, reject) => signal.addEventListener("abort", reject));
      })
      .catch(() => {}),
  );
  for (const [at, end] of ends.entries()) {
    end.abort();
    await requests[at];
  }
  assert.equal(begun, 12);
});

timed("a proxy that has stalled gets few new connections, until it answers again", async () => {
  const gate = new Gate();
  let [begun, answers] = [0, false];
  const pass = (ms: number) => {
    const signal = AbortSignal.timeout(ms);
    const request = async () => {
      begun++;
      signal.throwIfAborted();
      if (answers) return [new Response("", { headers: { server: "nginx" } }), null] as const;
      return new Promise<never>((_, reject) => signal.addEventListener("abort", reject));
    };
    return gate.pass("any", signal, request).catch(() => {});
  };
  // Their times end one after another, over two seconds.
  await Promise.all(Array.from({ length: 200 }, (_, at) => pass(1000 + 10 * at)));
  assert.ok(begun <= 12 + 2 * 4, `${begun}`);
  await sleep(600);
  answers = true;
  await pass(1000);
  [begun, answers] = [0, false];
  await Promise.all(Array.from({ length: 20 }, () => pass(100)));
  assert.equal(begun, 12);
});
