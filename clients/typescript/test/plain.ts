// For made-up nodes that tell heights apart by their paths.

import * as kestrel from "../src/index.js";

/** Its `fetch` sees each height without a sign or zeros. */
export class Client extends kestrel.Client {
  constructor({ fetch: send = fetch, ...options }: kestrel.ClientOptions) {
    const plain = (url: unknown) =>
      `${url}`.replace(/(blocks|headers)\/(?:[+0]|%30)+(?=\d)/, "$1/");
    super({ ...options, fetch: (url, init) => send(plain(url), init) });
  }
}
