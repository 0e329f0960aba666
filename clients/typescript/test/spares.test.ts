// Connections that hang, as at a balancer that still has a dead machine.

import assert from "node:assert/strict";
import { Http, sleep } from "../src/http.js";
import { timed } from "./clock.js";

const never = new AbortController().signal;

/** Each request gets the next status after so many milliseconds, and any further one hangs. */
function balancer(...replies: [number, number][]) {
  const open = { now: 0, most: 0 };
  const send: typeof fetch = async (_, init) => {
    const [status, ms] = replies.shift() ?? [200, 1e6];
    open.most = Math.max(open.most, ++open.now);
    await sleep(ms, init!.signal!);
    open.now--;
    init!.signal!.throwIfAborted();
    return new Response("{}", { status });
  };
  const http = new Http("http://pool", send, new Map());
  return { ask: () => http.json("/v1/status", never), open };
}

timed("a request gets past two connections that hang", async () => {
  const { ask, open } = balancer([200, 1e6], [200, 1e6], [200, 50]);
  assert.deepEqual(await ask(), {});
  assert.equal(open.now, 0);
});

timed("a slow reply is not lost to a spare that is refused", async () => {
  const { ask, open } = balancer([200, 4000], [503, 0]);
  assert.deepEqual(await ask(), {});
  assert.equal(open.most, 2);
});

timed("a node that answers nothing has only one spare at a time", async () => {
  const { ask, open } = balancer();
  await Promise.allSettled([ask(), ask(), ask()]);
  assert.ok(open.most > 3 && open.most <= 5, `${open.most}`);
});
