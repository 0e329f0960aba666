// Calls that wait for each other.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Queue } from "../src/queue.js";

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
