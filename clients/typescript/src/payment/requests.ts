// The two requests about transfers, to one node. Their answers prove nothing.

import { ApiError, check } from "../errors.js";
import type { Http } from "../http.js";
import { encodeTransfer, type Transfer, TRANSFER_BYTES, transferId } from "../transfer.js";

/** Gives a node as much of `batch` as its link carries, and returns the last nonce of that. */
export async function submit(node: Http, batch: Transfer[], signal: AbortSignal): Promise<bigint> {
  const transfers = batch.slice(0, node.transfers.size);
  const body = new Uint8Array(transfers.length * TRANSFER_BYTES);
  transfers.forEach((it, at) => body.set(encodeTransfer(it), at * TRANSFER_BYTES));
  const answer = await node.transfers.measure(transfers.length, () =>
    node.json<{ rejected?: { code: string }[] }>("/v1/transfers", signal, body),
  );
  const code = answer.rejected?.find((it) => it.code !== "stale_nonce")?.code;
  check(!code, `a valid transfer was rejected as ${code}`);
  return transfers.at(-1)!.nonce;
}

/** The height at which a node says that the transfer's id is final, or else whether it is on its way. */
export async function lookUp(node: Http, transfer: Transfer, signal: AbortSignal) {
  type Fate = { status: "pending" | "parked" | "dropped" } | { status: "final"; height: number };
  const path = `/v1/transfers/${transferId(transfer)}`;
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
