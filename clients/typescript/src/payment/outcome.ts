// What a call that sends gives back.

import type { Hex } from "../bytes.js";
import type { NeverError, SendError } from "../errors.js";

/** Proven: the transfer is in the final block at this height. */
export interface Receipt {
  id: Hex;
  height: number;
}

/** What became of a transfer. `paid` and `never` are proven. One that is `open` may be or become final. */
export type Outcome =
  | ({ status: "paid" } & Receipt)
  | { status: "never"; error: NeverError }
  | { status: "open"; error: SendError };
