// Requests to a node. A retryable refusal or a lost connection is tried again, at the next node if
// there are several, until the signal ends it. That is safe for every route of the API.

import { ApiError, check, VerificationError } from "./errors.js";

/** Above a full block in JSON, which is the largest honest answer. */
const MAX_ANSWER_BYTES = 32 << 20;
const ATTEMPT_MS = 15_000;

export class Http {
  readonly #urls: string[];
  readonly #fetch: typeof fetch;
  #current = 0;

  constructor(urls: string[], send: typeof fetch) {
    if (urls.length === 0) throw new RangeError("no node to ask");
    this.#urls = urls.map((url) => new URL(url).href.replace(/\/$/, ""));
    this.#fetch = send;
  }

  /** The answer is only the node's word, even for its shape. With a body, this is a POST. */
  async request<T>(path: string, signal: AbortSignal, body?: Uint8Array): Promise<T> {
    let cause: unknown;
    for (let pause = 50; !signal.aborted; pause = Math.min(2 * pause, 1000)) {
      try {
        return await this.#attempt(path, signal, body);
      } catch (error) {
        // A search for a transfer that names its heights is an answer, however few they are.
        const refused = error instanceof ApiError && (!error.retryable || error.searched);
        if (refused || error instanceof VerificationError) throw error;
        if (!signal.aborted) cause = error;
      }
      this.#current = (this.#current + 1) % this.#urls.length;
      await sleep(pause * (0.5 + Math.random()), signal);
    }
    throw new ApiError("timeout", `gave up on ${path}: ${cause ?? signal.reason}`, true);
  }

  async #attempt(path: string, outer: AbortSignal, body?: Uint8Array) {
    const attempt = new AbortController();
    const abort = () => attempt.abort();
    const timer = setTimeout(abort, ATTEMPT_MS);
    outer.addEventListener("abort", abort);
    try {
      const headers = { "content-type": "application/octet-stream" };
      const post = body && { method: "POST", headers, body: body.slice() };
      const url = this.#urls[this.#current] + path;
      const response = await this.#fetch(url, { signal: attempt.signal, ...post });
      const answer = await readJson(response);
      if (response.ok) {
        check(answer, "the answer is not JSON");
        return answer;
      }
      // A proxy's errors are not in the API's shape.
      const { code = "internal", message = `status ${response.status}` } = answer ?? {};
      throw new ApiError(
        code,
        message,
        answer?.retryable ?? response.status > 500,
        answer?.searched,
      );
    } finally {
      abort();
      clearTimeout(timer);
      outer.removeEventListener("abort", abort);
    }
  }
}

async function readJson(response: Response) {
  const reader = response.body?.getReader();
  const decoder = new TextDecoder();
  let [json, size] = ["", 0];
  for (let chunk; (chunk = (await reader?.read())?.value);) {
    check((size += chunk.length) <= MAX_ANSWER_BYTES, "the answer is too long");
    json += decoder.decode(chunk, { stream: true });
  }
  try {
    return JSON.parse(json);
  } catch {
    return undefined;
  }
}

/** Ends early once the signal is aborted. */
export function sleep(ms: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal.aborted ? 0 : ms);
    signal.addEventListener("abort", wake);
  });
}
