import assert from "node:assert/strict";
import { test } from "node:test";
import { claimPorts } from "./network.js";

test("two networks never get the same ports, though neither listens yet", async (t) => {
  t.mock.method(Math, "random", () => 0);
  assert.notEqual(await claimPorts(15), await claimPorts(15));
});
