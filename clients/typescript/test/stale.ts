// For made-up nodes that answer no polls. `polls.test.ts` has those that do.

import * as kestrel from "../src/index.js";

export class Client extends kestrel.Client {
  constructor(options: kestrel.ClientOptions) {
    super({ acceptStale: true, ...options });
  }
}
