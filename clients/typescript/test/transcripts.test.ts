// Replays clients/transcripts/, whose README has the format. No network runs.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { ApiError, InputError, VerificationError } from "../src/errors.js";
import { Settler } from "../src/payment/settler.js";
import type { World } from "../src/payment/world.js";

const FOLDER = "../transcripts";

interface Transcript {
  about: string;
  start: {
    open: { nonce: number; unused_at?: number; last_height?: number }[];
    nodes: number;
    patience_ms: number;
    depth?: number;
    settled_at?: number;
    succession?: { lost: number[]; highest: number };
    goal?: "cancel";
  };
  steps: { call: unknown[]; answer?: any; fails?: string; takes_ms?: number }[];
  end: string;
}

const FAILURES: Record<string, Error> = {
  gone: new ApiError("gone", "gone", false),
  not_yet: new ApiError("not_yet_available", "not yet", true),
  lie: new VerificationError("a lie"),
  refused: new InputError("refused"),
};

function nameOf(error: unknown): string {
  if (error instanceof InputError) return /unusedAt/.test(error.message) ? "unused_at" : "refused";
  if (error instanceof VerificationError) return "lie";
  if (error instanceof ApiError) return error.retryable ? "not_yet" : error.code;
  throw error;
}

async function replay({ start, steps, end }: Transcript): Promise<void> {
  // The machine may swallow an error, so the calls are compared at the end too.
  const calls: unknown[] = [];
  let now = 0;
  const call = (...words: unknown[]) => {
    const step = steps[calls.length];
    const plain = (_: string, it: unknown) => (typeof it === "bigint" ? Number(it) : it);
    calls.push(JSON.parse(JSON.stringify(words, plain)));
    assert.deepEqual(calls.at(-1), step?.call);
    now += step!.takes_ms ?? 0;
    if (step!.fails)
      throw FAILURES[step!.fails] ?? new Error(`no failure is called ${step!.fails}`);
    return step!.answer ?? null;
  };
  const world: World = {
    now: () => now,
    account: async (minHeight) => {
      const sighting = call("account", minHeight);
      return { ...sighting, nonce: BigInt(sighting.nonce) };
    },
    admit: async (next) => call("admit", next),
    submit: async (nonces, canSpare) => {
      const last = call("submit", nonces, canSpare);
      return last === null ? null : BigInt(last);
    },
    offer: (node, nonces, times) => call("offer", node, nonces, times),
    holds: async (nonce) => call("holds", nonce),
    locate: async (nonce, asksAll) => call("locate", nonce, asksAll),
    read: async (height, isHasty) => call("read", height, isHasty)?.map(BigInt) ?? null,
    settle: async (nonce) => call("settle", nonce),
    giveUp: (nonces, why) => call("give_up", nonces, nameOf(why)),
    lapse: async (nonce) => call("lapse", nonce),
    admitCancel: async (nonces) => call("admit_cancel", nonces),
    cancel: async (nonces) => call("cancel", nonces),
    signAnew: (lost, { nonce, unusedAt }) => {
      const last = call("sign_anew", lost, { nonce, unused_at: unusedAt });
      return last === null ? null : BigInt(last);
    },
  };
  const {
    open,
    goal,
    nodes,
    patience_ms: patienceMs,
    depth,
    settled_at: settledAt,
    succession: given,
    ...unknown
  } = start;
  assert.deepEqual(unknown, {});
  const payments = open.map((it) => ({
    nonce: BigInt(it.nonce),
    unusedAt: it.unused_at,
    lastHeight: it.last_height,
  }));
  const succession = given && { lost: given.lost.map(BigInt), highest: BigInt(given.highest) };
  const run = Settler.run(world, {
    open: payments,
    goal,
    nodes,
    patienceMs,
    depth,
    settledAt,
    succession,
  });
  const ended = await run.then(() => "done", nameOf);
  assert.deepEqual([calls, ended], [steps.map((it) => it.call), end]);
}

for (const file of readdirSync(FOLDER).filter((it) => it !== "README.md")) {
  const transcripts: Transcript[] = JSON.parse(readFileSync(`${FOLDER}/${file}`, "utf8"));
  assert.ok(transcripts.length > 0);
  for (const it of transcripts) test(`${file}: ${it.about}`, () => replay(it));
}
