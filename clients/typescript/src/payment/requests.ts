// The two requests about transfers, to one node. Their answers prove nothing.

import { idOf, type Unit } from "../bundle.js";
import { ApiError, check } from "../errors.js";
import type { Http } from "../http.js";
import { encodeTransfer, TRANSFER_BYTES } from "../transfer.js";

/** Gives a node as much of `batch` as its link carries, and returns the first nonce of the last of that. */
export async function submit(node: Http, batch: Unit[], signal: AbortSignal): Promise<bigint> {
  let room = node.transfers.size;
  const units = batch.filter((it, at) => (room -= it.length) >= 0 || at === 0);
  for (const route of ["transfers", "bundles"]) {
    const records = units.filter((it) => it.length > 1 === (route === "bundles")).flat();
    if (records.length === 0) continue;
    const body = new Uint8Array(records.length * TRANSFER_BYTES);
    records.forEach((it, at) => body.set(encodeTransfer(it), at * TRANSFER_BYTES));
    const answer = await node.transfers.measure(records.length, () =>
      node.json<{ rejected?: { code: string }[] }>(`/v1/${route}`, signal, body),
    );
    const code = answer.rejected?.find(
      (it) => !["stale_nonce", "past_deadline"].includes(it.code),
    )?.code;
    check(!code, `a valid transfer was rejected as ${code}`);
  }
  return units.at(-1)![0]!.nonce;
}

/** The height at which a node says that the transfer's id is final, or else whether it is on its way. */
export async function lookUp(node: Http, unit: Unit, signal: AbortSignal) {
  type Fate = { status: "pending" | "parked" | "dropped" } | { status: "final"; height: number };
  const path = `/v1/transfers/${idOf(unit)}`;
  const fate = await node.json<Fate>(path, signal).catch((error): Fate => {
    // A search that names its heights is an answer, however few they are.
    const isUnknown = error instanceof ApiError && (error.code === "not_found" || error.searched);
    if (isUnknown) return { status: "dropped" };
    throw error;
  });
  if (fate.status !== "final") return fate.status === "pending" ? "pending" : undefined;
  check(Number.isSafeInteger(fate.height), "not a height");
  return fate.height;
}
