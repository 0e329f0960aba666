// What a call can throw, by whose fault it is. Only a `NeverError` proves that a transfer failed.

/** The caller's mistake. No node can cause this by a falsehood, and no other would do better. */
export class InputError extends RangeError {
  override name = "InputError";

  constructor(
    message: string,
    /** `insufficient_funds`, `bad_signature`, `earlier_chain`, `before_checkpoint`, `expired`, `bad_resume`, `before_bundles`, `too_late`, `uncancellable`, `lost`, or else `invalid`. */
    readonly code = "invalid",
  ) {
    super(message);
  }
}

/** Bytes or an answer that do not hold up. Whoever sent them is faulty or lying. */
export class VerificationError extends Error {
  override name = "VerificationError";

  constructor(message: string) {
    super(printable(message));
  }
}

/** A header names a validator set that is not known yet. Handovers may lead to it. */
export class UnknownSetError extends VerificationError {
  override name = "UnknownSetError";
}

/** A node's refusal, with a code of docs/api.md, or `unreachable`, `other_chain`, `unpolled` or `timeout`. */
export class ApiError extends Error {
  override name = "ApiError";

  constructor(
    readonly code: string,
    message: string,
    readonly retryable: boolean,
    /** When a transfer was looked for: the heights in which it is not. */
    readonly searched?: { from: number; to: number }[],
  ) {
    super(printable(message));
  }
}

/** A node's turn has ended while it was giving handovers or headers. What it gave is kept. */
export class UnfinishedError extends ApiError {
  constructor() {
    super("not_yet_available", "the node has not given all handovers or headers yet", true);
  }
}

const WHY = {
  conflict: "another transfer with this nonce is final",
  cancelled: "a cancel with this nonce is final",
  lapsed: "it is not final by its deadline",
};

/** Proven: the payment will never be final. */
export class NeverError extends Error {
  override name = "NeverError";
  readonly mayBePaid = false;

  constructor(
    readonly why: keyof typeof WHY,
    readonly height: number,
  ) {
    super(`${WHY[why]} at height ${height}, so this one never will be`);
  }
}

/** Proven: another transfer with the same nonce is final. If this one is still owed, prepare it again. */
export class ConflictError extends NeverError {
  override name = "ConflictError";

  constructor(height: number) {
    super("conflict", height);
  }
}

/** What a call that sends can fail with. */
export type SendError = (InputError | VerificationError | ApiError | NeverError) & {
  /** False only for a `NeverError`. While it is true, a new payment in its place could pay twice. */
  readonly mayBePaid: boolean;
};

/** Has an error say that it leaves a payment's fate open. */
export function leavingOpen(error: unknown, advice: string): SendError {
  const { message, mayBePaid } = error as SendError;
  const more = mayBePaid ? {} : { message: `${message}. ${advice}`, mayBePaid: true };
  return Object.assign(error as SendError, more);
}

/** What may hold a node's words, as one short line of plain characters that cannot pass for the caller's own. */
export function printable(words: string): string {
  return `${words}`
    .slice(0, 400)
    .replace(/\s+/g, " ")
    .replace(/[^ -~]/g, "?");
}

/** Throws a `VerificationError` unless the condition holds. */
export function check(condition: unknown, complaint: string): asserts condition {
  if (!condition) throw new VerificationError(complaint);
}

/** Reads something that the caller gave, so that whatever is wrong with it is an `InputError`. */
export function given<T>(what: string, read: () => T): T {
  try {
    return read();
  } catch (error) {
    if (error instanceof InputError) throw error;
    throw new InputError(`${what}: ${(error as Error).message}`);
  }
}

/** Has the error for one of many say which it is. */
export function about(error: unknown, index: number, count: number): unknown {
  if (count > 1)
    (error as Error).message = `the payment at index ${index}: ${(error as Error).message}`;
  return error;
}

export function givenHeight(height: number): number {
  if (Number.isSafeInteger(height) && height >= 0) return height;
  throw new InputError(`${height} is not a height`);
}
