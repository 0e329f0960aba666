// The trusting period, on a real network whose genesis is far older than that.

import assert from "node:assert/strict";
import { after, before, describe, mock, test } from "node:test";
import { derive, Network } from "./network.js";

const network = new Network();
const address = derive("address", 1_000_000);
const expired = { name: "InputError", code: "expired", message: /Get a newer checkpoint/ };

describe("a chain with a trusting period", () => {
  before(() => network.start("--trusting-period 1d --founded 1000", ["--accept-expired"]));
  after(() => network.stop());

  test("old trust is refused unless it is accepted, and answers renew it", async () => {
    const blamed: string[] = [];
    const refusing = network.client({ onFault: (_, fault) => blamed.push(fault.name) });
    await assert.rejects(refusing.account(address, { minHeight: 1 }), expired);
    assert.ok(!blamed.includes("VerificationError"));
    await network.client({ acceptExpired: true }).account(address);

    const given = JSON.parse(await network.cli("validator checkpoint --home net/node1"));
    const client = network.client({ checkpoint: given });
    const { height } = await client.account(address);
    await client.account(address, { minHeight: height + 2 });
    assert.ok(client.checkpoint.in_office_ms! > given.in_office_ms);

    const tomorrow = Date.now() + 25 * 3600 * 1000;
    mock.method(Date, "now", () => tomorrow);
    await assert.rejects(client.account(address), expired);
    mock.restoreAll();
  });
});
