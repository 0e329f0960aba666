// What a call can throw. Only a `ConflictError` proves that a transfer failed.

/** Bytes or an answer that do not hold up. Whoever sent them is faulty or lying. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** A header names a validator set that is not known yet. Handovers may lead to it. */
export class UnknownSetError extends VerificationError {
  override name = "UnknownSetError";
}

/** A node's refusal, with one of the codes of docs/api.md. It is the node's word. */
export class ApiError extends Error {
  override name = "ApiError";

  constructor(
    readonly code: string,
    message: string,
    readonly retryable: boolean,
    /** When a transfer was looked for: the heights in which it is not. */
    readonly searched?: { from: number; to: number }[],
  ) {
    super(message);
  }
}

/** Proven: another transfer with the same nonce is final, so this one never will be. */
export class ConflictError extends Error {
  override name = "ConflictError";

  constructor(readonly height: number) {
    super(`another transfer with this nonce is final at height ${height}`);
  }
}

/** Throws a `VerificationError` unless the condition holds. */
export function check(condition: unknown, complaint: string): asserts condition {
  if (!condition) throw new VerificationError(complaint);
}
