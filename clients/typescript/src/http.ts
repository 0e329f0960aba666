// One request to one node. Whatever it returns is only that node's word, even for its shape.

import { join } from "./bytes.js";
import { ApiError, check, given, InputError, VerificationError } from "./errors.js";

/** Above a full block in JSON, which is the largest honest answer. */
const MAX_ANSWER_BYTES = 32 << 20;
const ATTEMPT_MS = 10_000;

export class Http {
  readonly url: string;
  readonly #fetch: typeof fetch;

  constructor(url: string, send: typeof fetch) {
    this.url = given(url, () => new URL(url).href.replace(/\/$/, ""));
    if (!/^https?:[^?#]*$/.test(this.url)) throw new InputError(`${url} is not the URL of an API`);
    this.#fetch = send;
  }

  /** With a body, this is a POST. */
  async json<T>(path: string, signal: AbortSignal, body?: Uint8Array): Promise<T> {
    const answer = parse(await this.bytes(path, signal, body));
    check(answer, "the answer is not JSON");
    return answer;
  }

  async bytes(path: string, outer: AbortSignal, body?: Uint8Array): Promise<Uint8Array> {
    const attempt = new AbortController();
    const abort = () => attempt.abort();
    const timer = setTimeout(abort, outer.aborted ? 0 : ATTEMPT_MS);
    outer.addEventListener("abort", abort);
    try {
      const headers = { "content-type": "application/octet-stream" };
      const post = body && { method: "POST", headers, body: body.slice() };
      // A node must not be able to send its client to another host, or off HTTPS.
      const init = { signal: attempt.signal, redirect: "error" as const, ...post };
      const response = await this.#fetch(this.url + path, init);
      const answer = await read(response);
      if (response.ok) return answer;
      // A proxy's errors are not in the API's shape.
      const { status } = response;
      const error = parse(answer) ?? {};
      const { code = "internal", message = `status ${status}`, searched } = error;
      const retryable = error.retryable ?? (status > 501 || status === 408 || status === 429);
      throw new ApiError(code, message, retryable, searched);
    } catch (error) {
      if (error instanceof ApiError || error instanceof VerificationError) throw error;
      throw new ApiError("unreachable", `${(error as Error).cause ?? error}`, true);
    } finally {
      abort();
      clearTimeout(timer);
      outer.removeEventListener("abort", abort);
    }
  }
}

async function read(response: Response): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  let [bytes, size] = [new Uint8Array(0), 0];
  for (let chunk; (chunk = (await reader?.read())?.value); size += chunk.length) {
    check(size + chunk.length <= MAX_ANSWER_BYTES, "the answer is too long");
    if (size + chunk.length > bytes.length)
      bytes = join(bytes, new Uint8Array(size + chunk.length));
    bytes.set(chunk, size);
  }
  return bytes.subarray(0, size);
}

function parse(bytes: Uint8Array) {
  try {
    return JSON.parse(new TextDecoder().decode(bytes));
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
