// One request to one node. Whatever it returns is only that node's word, even for its shape.

import { randomBytes } from "@noble/hashes/utils.js";
import { join, toHex } from "./bytes.js";
import { ApiError, check, given, InputError, printable, VerificationError } from "./errors.js";
import { Gate } from "./gate.js";
import { pastHung } from "./hung.js";
import { Portion } from "./portion.js";
import { withSpares } from "./spares.js";

/** The most addresses, and the most transfers, in one request. */
export const MAX_ADDRESSES = 10_000;
export const MAX_BATCH = 4096;
/** Above a full block in JSON, which is the largest honest answer. */
const MAX_ANSWER_BYTES = 32 << 20;
/** Twice as many as a full block has. Three bytes of JSON can take a hundred in memory. */
const MAX_VALUES = 1 << 20;
/** After so many retryable refusals a connection is closed, since a balancer may have a better node. */
const REFUSALS_A_CONNECTION = 8;
/** So it is after two in a row that each took so long, as at a node that waits to be in touch. */
const HELD_REFUSAL_MS = 500;
const FOLLOW_UP_TRIES = 4;
const ATTEMPT_MS = 10_000;
/** Once no byte of a block has come in such a part of an attempt, the next node is asked beside it. */
const QUIET_MS = 2000;
/**
 * One URL may be several nodes, so a `gone` is believed only when it has come so often in a row. If
 * a balancer draws from three nodes of which one has the block, two blocks in a million are missed.
 */
export const POOL_TRIES = 32;
/** For how long one URL is asked again for handovers, or for a transfer, that another of its nodes may have. */
export const POOL_MS = 5000;
/** A block's download may go on for so long, while the other nodes are asked beside it. */
const MAX_DOWNLOAD_MS = 300_000;
/** It is given up once nobody has asked any node for it for so long. */
const UNWANTED_MS = 30_000;

/**
 * The downloads of blocks and headers from all of a client's nodes, by URL. No call waits for one longer
 * than an attempt, but they go on, since the slow link may be the client's own.
 */
export type Downloads = Map<string, Download>;

let clockName: string | undefined;

/** Bytes, or JSON as a string. */
type Body = Uint8Array | string;

export class Http {
  /** Without a user or a password, so that it can be shown. */
  readonly url: string;
  readonly gate = new Gate();
  readonly addresses = new Portion(MAX_ADDRESSES);
  readonly transfers = new Portion(MAX_BATCH);
  readonly #fetch: typeof fetch;
  readonly #blocks: Downloads;

  constructor(url: string, send: typeof fetch, blocks: Downloads) {
    this.#blocks = blocks;
    const shown = `${url}`.replace(/^(https?:\/\/)?.*@/s, "$1");
    const parsed = given(shown, () => new URL(url));
    const login = `${parsed.username}:${parsed.password}`;
    parsed.username = parsed.password = "";
    this.url = parsed.href.replace(/\/$/, "");
    // An `@` that is left ends a login with a slash, whose parts were taken for a host and a path.
    if (!/^https?:[^?#@]*$/.test(this.url))
      throw new InputError(`${shown} is not the URL of an API`);
    const single = withTime(login === ":" ? send : withLogin(send, login));
    this.#fetch = reconnecting(pastHung(withSpares(single)));
  }

  /** With a body, this is a POST. */
  async json<T>(path: string, signal: AbortSignal, body?: Body): Promise<T> {
    return readJson(await this.bytes(path, signal, body));
  }

  async bytes(path: string, signal: AbortSignal, body?: Body): Promise<Uint8Array> {
    for (const [url, it] of this.#blocks) {
      if (it.isUnwanted()) this.#blocks.delete(url);
      else if (url.endsWith(path)) it.want();
    }
    const url = this.url + path;
    const download = this.#blocks.get(url) ?? new Download(this.#fetch, this.gate, url, body);
    const isBlock = path.startsWith("/v1/blocks/");
    const goesOn = isBlock || path.startsWith("/v1/headers/");
    if (goesOn) this.#blocks.set(url, download);
    try {
      return await download.attempt(signal, isBlock ? QUIET_MS : ATTEMPT_MS);
    } finally {
      if (!goesOn) download.abort();
      if (download.hasEnded && this.#blocks.get(url) === download) this.#blocks.delete(url);
    }
  }
}

/**
 * Repeats a request that is refused for now, and without which an earlier answer is of no use. If the call
 * began again, a balancer that takes turns might give it to the same node each time.
 */
export async function insist<T>(request: () => Promise<T>): Promise<T> {
  for (let tries = 1; ; tries++) {
    try {
      return await request();
    } catch (error) {
      const isRefusal =
        error instanceof ApiError && error.retryable && error.code !== "unreachable";
      if (!isRefusal || tries === FOLLOW_UP_TRIES) throw error;
    }
  }
}

/** `fetch` refuses a URL with a login, so that goes in a header. `login` is percent-encoded. */
function withLogin(send: typeof fetch, login: string): typeof fetch {
  const bytes = login.replace(/%([\da-f]{2})/gi, (_, hex) =>
    String.fromCharCode(parseInt(hex, 16)),
  );
  const authorization = `Basic ${btoa(bytes)}`;
  return (url, init) => send(url, { ...init, headers: { ...init?.headers, authorization } });
}

/**
 * Sends this clock's time and a random name of it, by which a node notices a pause that its own clocks hide. They
 * are parameters of `Accept`, since any other header would cost a browser a preflight for each URL.
 */
function withTime(send: typeof fetch): typeof fetch {
  const clock = (clockName ??= toHex(randomBytes(8)));
  return (url, init) => {
    const accept = `*/*;kestrel-time=${Date.now()};kestrel-clock=${clock}`;
    return send(url, { ...init, headers: { ...init?.headers, accept } });
  };
}

/** Gives up a connection that brings refusals. A browser leaves that header out. */
function reconnecting(send: typeof fetch): typeof fetch {
  let [refusals, wasHeld, refused] = [0, false, ""];
  return async (url, init) => {
    // A node that is behind has no refusal for handovers, only an empty list.
    const closes = refusals >= REFUSALS_A_CONNECTION || `${url}`.includes("/v1/handovers");
    if (closes)
      [refusals, init] = [0, { ...init, headers: { ...init?.headers, connection: "close" } }];
    const began = performance.now();
    const response = await send(url, init);
    const isHeld = response.status > 501 && !closes && performance.now() - began >= HELD_REFUSAL_MS;
    const isStuck = isHeld && wasHeld;
    wasHeld = isHeld;
    // To count this one would close the next connection, which may be the good one.
    if (closes || response.headers.get("connection") === "close") return response;
    if (isStuck || response.status === 404 || response.status === 410)
      refusals = REFUSALS_A_CONNECTION;
    if (response.status > 501) [refusals, refused] = [refusals + 1, `${url}`];
    // It was only asked too early.
    if (response.ok && `${url}` === refused) [refusals, refused] = [0, ""];
    return response;
  };
}

/** One request, which goes on for as long as bytes keep coming. */
class Download {
  hasEnded = false;
  readonly #controller = new AbortController();
  readonly #answer: Promise<Uint8Array>;
  readonly #began = performance.now();
  #wanted = this.#began;
  #chunks = 0;
  #pause?: ReturnType<typeof setTimeout>;

  constructor(send: typeof fetch, gate: Gate, url: string, body?: Body) {
    this.#answer = this.#run(send, gate, url, body).finally(() => {
      this.hasEnded = true;
      clearTimeout(this.#pause);
      this.abort();
    });
    this.#answer.catch(() => {});
  }

  abort = () => this.#controller.abort();

  want(): void {
    this.#wanted = performance.now();
  }

  isUnwanted(): boolean {
    return performance.now() - this.#wanted > ATTEMPT_MS + UNWANTED_MS;
  }

  /** Waits for the answer, until the attempt's time is up, no byte comes in `quietMs`, or the signal ends it. */
  async attempt(signal: AbortSignal, quietMs: number): Promise<Uint8Array> {
    const over = new AbortController();
    const cutOff = async () => {
      for (
        let [left, heard] = [ATTEMPT_MS, -1];
        left > 0 && heard < this.#chunks;
        left -= quietMs
      ) {
        heard = this.#chunks;
        await sleep(quietMs, signal, over.signal);
        if (over.signal.aborted) return;
      }
      // What has already arrived is still taken.
      await sleep(0, over.signal);
    };
    const answer = await Promise.race([this.#answer, cutOff()]).finally(() => over.abort());
    if (answer) return answer;
    throw new ApiError("unreachable", "no answer from the node in time", true);
  }

  async #run(send: typeof fetch, gate: Gate, url: string, body?: Body): Promise<Uint8Array> {
    const { signal } = this.#controller;
    const onProgress = () => {
      this.#chunks++;
      clearTimeout(this.#pause);
      this.#pause = setTimeout(this.abort, ATTEMPT_MS);
      if (this.isUnwanted() || performance.now() - this.#began > MAX_DOWNLOAD_MS) this.abort();
    };
    try {
      onProgress();
      const headers = {
        "content-type": `application/${typeof body === "string" ? "json" : "octet-stream"}`,
      };
      const post = body ? { method: "POST", headers, body: body.slice() } : {};
      // A node must not be able to send its client to another host, or off HTTPS.
      // And a browser would keep a 410 for ever, unless the node forbids that.
      const init = { signal, redirect: "error", cache: "no-store", ...post } as const;
      // A node holds a request for a height that is still to come, so those must not stand before all others.
      const line = `${url.match(/\/v1\/\w+|min_height/g)}`;
      const height = Number(url.match(/min_height=(\d+)/)?.[1] ?? 0);
      const request = () =>
        gate.pass(
          line,
          signal,
          async () => {
            const response = await send(url, init);
            return [response, await read(response, signal, onProgress)] as const;
          },
          height,
        );
      let [response, answer] = await request();
      for (let tries = 1; response.status === 410 && tries < POOL_TRIES; tries++) {
        // The request that gives up the connection still reaches the same node, so it is no try.
        if (response.headers.get("connection") === "keep-alive")
          [response, answer] = await request();
        if (response.status === 410) [response, answer] = await request();
      }
      if (response.ok) return answer;
      // A proxy's errors are not in the API's shape.
      const { status } = response;
      const error = parse(answer) ?? {};
      const { code = "internal", message = `status ${status}`, searched } = error;
      const retryable = error.retryable ?? (status > 501 || status === 408 || status === 429);
      throw new ApiError(printable(code), message, retryable, searched);
    } catch (error) {
      if (error instanceof ApiError || error instanceof VerificationError) throw error;
      throw new ApiError("unreachable", `${(error as Error).cause ?? error}`, true);
    }
  }
}

async function read(
  response: Response,
  signal: AbortSignal,
  onChunk: () => void,
): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  // Node.js may not pass an abort on to a body that is being read.
  const cancel = () => void reader?.cancel().catch(() => {});
  if (signal.aborted) cancel();
  signal.addEventListener("abort", cancel);
  let [bytes, size] = [new Uint8Array(0), 0];
  for (let chunk; (chunk = (await reader?.read())?.value); size += chunk.length) {
    check(size + chunk.length <= MAX_ANSWER_BYTES, "the answer is too long");
    if (size + chunk.length > bytes.length)
      bytes = join(bytes, new Uint8Array(size + chunk.length));
    bytes.set(chunk, size);
    onChunk();
  }
  signal.removeEventListener("abort", cancel);
  signal.throwIfAborted();
  return bytes.subarray(0, size);
}

export function readJson<T>(bytes: Uint8Array): T {
  const answer = parse(bytes);
  check(answer, "the answer is not JSON");
  return answer;
}

function parse(bytes: Uint8Array) {
  // Each value comes after a comma, a bracket or a brace.
  for (let [at, values] = [0, 0]; bytes.length > MAX_VALUES && at < bytes.length; at++) {
    const byte = bytes[at];
    if ((byte === 0x2c || byte === 0x5b || byte === 0x7b) && ++values > MAX_VALUES) return;
  }
  try {
    return JSON.parse(new TextDecoder().decode(bytes));
  } catch {
    return undefined;
  }
}

/** Ends early once one of the signals is aborted. */
export function sleep(ms: number, ...signals: AbortSignal[]): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      for (const signal of signals) signal.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signals.some((it) => it.aborted) ? 0 : ms);
    for (const signal of signals) signal.addEventListener("abort", wake);
  });
}
