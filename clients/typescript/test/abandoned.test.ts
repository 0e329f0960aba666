// Payments beside a node that keeps blocks which the operators have abandoned. No network runs.

import assert from "node:assert/strict";
import { hash, join, list, uint } from "../src/bytes.js";
import { sleep } from "../src/http.js";
import { AccountKey, type BlockAnswer, Client, type Transfer, Trust } from "../src/index.js";
import { encodeGovernance } from "../src/validators.js";
import { timed } from "./clock.js";
import { certify, forgeBlock, forgeChain, forgeGenesis, rawOf } from "./forge.js";

const genesis = forgeGenesis(86_400);
const key = AccountKey.generate();
const pay = (amount: bigint, by = key) =>
  by.sign(genesis.chain_id, { to: hash(), amount, nonce: 0n });
const [own, rival, strangers] = [pay(10n), pay(11n), pay(1n, AccountKey.generate())];

/** A sign and zeros before a height are moved behind a `#`. */
type Node = (url: string) => Promise<Response>;

function refusal(searched?: object[]): Response {
  return Response.json({ code: "not_yet_available", searched }, { status: 503 });
}

/** Its chain has `transfer` at `height`, and ends at `newest`. */
function node(transfer: Transfer, height: number, newest: number, ageMs = 0): Node {
  const held = Array.from({ length: newest }, (_, at) =>
    at + 1 === height ? transfer : strangers,
  );
  const first = { set: new Trust(genesis).checkpoint.set, signers: 3, height: 1, ageMs };
  const chain = forgeChain(genesis, own.from, held, first);
  return async (url) => {
    if (Number(url.match(/(?:blocks\/|headers\/|min_height=)(\d+)/)?.[1]) > newest)
      return refusal(url.includes("/headers/") ? [{ from: 0, to: newest }] : undefined);
    if (url.includes("/raw"))
      return new Response(
        rawOf(chain(url) as BlockAnswer, held[parseInt(url.split("/")[5]!) - 1]!).slice(),
      );
    return Response.json(chain(url) ?? { status: transfer === own ? "final" : "dropped", height });
  };
}

/** An honest node that has not heard of the abandonment, and so is not current. */
function cutOff(transfer: Transfer, height: number, newest: number): Node {
  const old = node(transfer, height, newest, 600_000);
  return async (url) => (url.includes("/accounts/") ? refusal() : old(url));
}

/** Two of three requests go to `often`. */
function balancer(often: Node, seldom: Node): Node {
  const asked = new Map<string, number>();
  return (url) => {
    const route = url.split("/")[4]!;
    asked.set(route, (asked.get(route) ?? 0) + 1);
    return (asked.get(route)! % 3 ? often : seldom)(url);
  };
}

/** The node that haproxy's `balance uri` picks. */
function placeOf(url: string, nodes = 2): number {
  const { pathname, hash: spelling } = new URL(url);
  const path = pathname.replace(/(blocks|headers)\//, `$&${spelling.slice(1)}`);
  return Buffer.from(path).reduce((sum, it) => (Math.imul(sum, 65_599) + it) >>> 0, 0) % nodes;
}

function haproxy(bad: Node, place: number, good: Node): Node {
  return (url) => (placeOf(url) === place ? bad : good)(url);
}

/** A client turns to any quicker one. */
function lazy(quick: Node): Node {
  return (url) => sleep(300).then(() => quick(url));
}

/** Each header takes 20 ms. */
function slow(fast: Node): Node {
  return async (url) => {
    const [, top, bottom] = url.match(/headers\/(\d+)\?down_to=(\d+)/) ?? [];
    if (top) await sleep(20 * (+top - +bottom!));
    return fast(url);
  };
}

function clientOf(...nodes: Node[]) {
  const url = nodes.map((_, at) => `http://${at}.test`);
  const fetch = (to: unknown) =>
    nodes[url.findIndex((it) => `${to}`.startsWith(it))]!(
      `${to}`.replace(/(blocks|headers)\/((?:[+0]|%30)+)(.*)/, "$1/$3#$2"),
    );
  return new Client({ url, genesis, fetch });
}

function send(...nodes: Node[]) {
  return clientOf(...nodes).send({ ...own, unusedAt: 1 });
}

/** The amounts that the key pays in so many blocks from `first` on. */
async function watched(client: Client, first: number, count: number) {
  const [amounts, signal] = [[] as bigint[], AbortSignal.timeout(60_000)];
  for await (const { transfers } of client.watch([own.from], first, { signal })) {
    amounts.push(...transfers.map((it) => it.amount));
    if (--count === 0) break;
  }
  return amounts;
}

for (const [where, arrange] of [
  ["at a URL of its own", (old: Node, good: Node) => [old, good]],
  ["behind a balancer", (old: Node, good: Node) => [balancer(old, good)]],
] as const) {
  timed(`an abandoned block ${where} gives no receipt`, () => {
    const sent = send(...arrange(cutOff(own, 2, 4), lazy(node(rival, 3, 20))));
    return assert.rejects(sent, { name: "ConflictError", height: 3 });
  });

  for (const [what, held] of [
    ["has no payment made again", rival],
    ["hides no payment", strangers],
  ] as const)
    timed(`an abandoned block ${where} ${what}`, async () => {
      const good = node(own, 3, 6);
      const forgetful = lazy(async (url) =>
        url.includes("/transfers/") ? refusal([]) : good(url),
      );
      assert.equal((await send(...arrange(cutOff(held, 2, 4), forgetful))).height, 3);
    });
}

timed("an abandoned block above the chain's end gives no receipt, and holds none up", async () => {
  assert.equal((await send(cutOff(own, 40, 50), lazy(node(own, 3, 5)))).height, 3);
});

timed("a liar that calls an abandoned block current gives no receipt beside an honest node", () => {
  const sent = send(node(own, 2, 4, 600_000), node(rival, 3, 9));
  return assert.rejects(sent, { name: "ConflictError", height: 3 });
});

timed("an old payment needs not all headers since, beside nodes that hang or lag", async () => {
  const [good, bottoms] = [slow(node(own, 20, 1000)), [] as number[]];
  const pool = balancer(good, cutOff(strangers, 1, 1));
  const noted: Node = (url) => {
    const [, top, bottom] = url.match(/headers\/(\d+)\?down_to=(\d+)/) ?? [];
    if (Number(top) > 20) bottoms.push(+bottom!);
    return pool(url);
  };
  assert.equal((await send(noted, () => new Promise(() => {}))).height, 20);
  assert.ok(bottoms.length > 0 && Math.min(...bottoms) > 500, `${bottoms}`);
});

timed(
  "a word for an abandoned block is not taken while a current node denies it or refuses",
  async () => {
    const [old, good] = [cutOff(own, 20, 22), slow(node(rival, 2, 400))];
    const isWord = (url: string) => url.includes("/headers/20?");
    const liar: Node = (url) => (/accounts|headers/.test(url) && !isWord(url) ? good : old)(url);
    let isWalked = false;
    const joiner: Node = async (url) => {
      isWalked ||= url.endsWith("down_to=21");
      return isWord(url) && !isWalked ? refusal() : good(url);
    };
    for (const nodes of [[liar, good], [balancer(old, good)], [balancer(old, joiner)]])
      await assert.rejects(send(...nodes), { name: "ConflictError", height: 2 });
  },
);

timed("a balancer that goes by the path does not give every question to the old node", () => {
  const [old, good] = [cutOff(own, 20, 22), slow(node(rival, 21, 400))];
  const pool: Node = (url) =>
    (/transfers\/|blocks\/20$|headers\/20\?[^#]*$/.test(url) ? old : good)(url);
  return assert.rejects(clientOf(pool).send({ ...own, unusedAt: 19 }));
});

timed("a watch gives no abandoned block beside a node that is current", async () => {
  const [old, good] = [cutOff(own, 2, 4), lazy(node(rival, 3, 9))];
  for (const nodes of [[old, good], [balancer(old, good)]])
    assert.deepEqual(await watched(clientOf(...nodes), 1, 4), [11n]);
});

timed("a watch of old blocks takes one word for a whole page", async () => {
  const [good, asked] = [node(own, 1010, 3000, 10_000), new Set<number>()];
  const noted: Node = (url) => {
    if (/headers.*#/.test(url)) asked.add(Number(url.match(/headers\/(\d+)/)![1]));
    return slow(good)(url);
  };
  assert.deepEqual(await watched(clientOf(cutOff(rival, 1009, 1012), noted), 1008, 6), [10n]);
  assert.deepEqual([...asked], [1023]);
});

timed("a watch is misled by no balancer that gives its first paths to the old node", async () => {
  const [old, good] = [cutOff(own, 2, 4), node(rival, 2, 9)];
  let blocks = 0;
  const pool: Node = (url) => {
    const isOld = url.includes("/blocks/")
      ? blocks++ === 0
      : /accounts\/0{64}|headers[^#]*$/.test(url);
    return (isOld ? old : good)(url);
  };
  assert.deepEqual(await watched(clientOf(pool), 2, 1), [11n]);
});

timed("a head from just before the abandonment does not keep out the true blocks", async () => {
  let only = node(own, 2, 9, 20_000);
  const client = clientOf((url) => only(url));
  await watched(client, 2, 1);
  only = node(rival, 2, 9, 10_000);
  assert.deepEqual(await watched(client, 2, 1), [11n]);
});

timed("a head from just before the abandonment lets no abandoned block in", async () => {
  let current = node(own, 2, 9, 20_000);
  const before = current;
  const client = clientOf(
    async (url) => (url.includes("/accounts/") ? refusal() : before(url)),
    lazy((url) => current(url)),
  );
  await watched(client, 1, 1);
  current = node(rival, 2, 9, 10_000);
  await sleep(5000);
  assert.deepEqual(await watched(client, 2, 1), [11n]);
});

timed(
  "a payment is made again though a node behind the URL names its abandoned height",
  async () => {
    const [old, before, after] = [cutOff(own, 2, 4), node(rival, 9, 5), node(own, 6, 6)];
    let asked = 0;
    const pool: Node = (url) =>
      (url.includes("/transfers/") && asked++ === 0 ? old : asked ? after : before)(url);
    assert.equal((await send(pool)).height, 6);
  },
);

timed("a block is read though the request after each lookup goes to a node that lags", async () => {
  const [lagging, good] = [cutOff(strangers, 1, 1), node(own, 3, 3)];
  let last = "";
  const pool: Node = (url) => {
    const lags = last.includes("/transfers/") && url.includes("/blocks/");
    last = url;
    return (lags ? lagging : good)(url);
  };
  assert.equal((await send(pool)).height, 3);
});

timed("a watch gets past a node to which haproxy gives the path of its block", async () => {
  const gone: Node = async () => Response.json({ code: "gone", retryable: false }, { status: 410 });
  for (const bad of [cutOff(own, 2, 4), cutOff(own, 1, 1), gone])
    for (const place of [0, 1])
      assert.deepEqual(await watched(clientOf(haproxy(bad, place, node(rival, 2, 9))), 2, 3), [
        11n,
      ]);
});

timed("a watch reaches the only one of four nodes behind haproxy that has its block", async () => {
  const [good, gone] = [node(own, 2, 9), () => Response.json({ code: "gone" }, { status: 410 })];
  for (const place of [0, 1, 2, 3]) {
    const pool: Node = async (url) =>
      url.includes("/blocks/") && placeOf(url, 4) !== place ? gone() : good(url);
    assert.deepEqual(await watched(clientOf(pool), 2, 1), [10n]);
  }
});

timed("haproxy before two nodes does not give every question to the old one", () => {
  const [old, good] = [cutOff(own, 20, 22), slow(node(rival, 21, 400))];
  const words = haproxy(old, placeOf("http://0.test/v1/headers/20"), good);
  const pool: Node = (url) =>
    (/transfers\/|blocks\/20$/.test(url) ? old : url.includes("/headers/20?") ? words : good)(url);
  return assert.rejects(clientOf(pool).send({ ...own, unusedAt: 19 }), { name: "ConflictError" });
});

timed("a payment that was signed at an abandoned height is settled below it", async () => {
  const sendTo = (...nodes: Node[]) => clientOf(...nodes).send({ ...own, unusedAt: 5 });
  for (const height of [1, 3, 5])
    assert.equal((await sendTo(node(own, height, 9, 600_000))).height, height);
  await assert.rejects(sendTo(node(rival, 3, 9)), { name: "ConflictError", height: 3 });
  const [old, good] = [cutOff(rival, 4, 5), node(own, 3, 9)];
  for (const nodes of [[old, lazy(good)], [balancer(old, good)]])
    assert.equal((await sendTo(...nodes)).height, 3);
});

timed("many such payments are settled, as far as their blocks are kept", async () => {
  const payments = [0n, 1n, 2n, 3n].map((nonce) => ({
    ...key.sign(genesis.chain_id, { to: hash(), amount: 1n, nonce }),
    unusedAt: 6,
  }));
  const [first, second, third, fourth] = payments;
  const held = [first!, second!, strangers, third!, strangers, strangers, fourth!];
  const start = { set: new Trust(genesis).checkpoint.set, signers: 3, height: 1 };
  const chain = forgeChain(genesis, own.from, held, start);
  for (const [oldest, heights] of [
    [1, [1, 2, 4, 7]],
    [3, ["open", "open", 4, 7]],
  ] as const) {
    const pruned: Node = async (url) =>
      Number(url.match(/blocks\/(\d+)/)?.[1]) < oldest
        ? Response.json({ code: "gone", retryable: false }, { status: 410 })
        : Response.json(chain(url) ?? { status: "dropped" });
    const outcomes = await clientOf(pruned).sendAll(payments);
    assert.deepEqual(
      outcomes.map((it) => (it.status === "paid" ? it.height : it.status)),
      heights,
    );
  }
});

timed("no rival below that height is taken from a history that has ended", () =>
  assert.rejects(clientOf(node(rival, 3, 9, 600_000)).send({ ...own, unusedAt: 5 }), {
    mayBePaid: true,
  }),
);

// A known issue: that bound also keeps retired keys from making up a receipt at one of their own heights.
timed("expected to fail: such a payment is settled before the chain has passed that height", () =>
  assert.rejects(clientOf(node(own, 3, 5)).send({ ...own, unusedAt: 5 }), {
    message: /not in the block that the node named/,
  }),
);

/** A node that is cut off. Its block 5 is signed by a set to which an abandoned handover leads. */
function beyondHandover(): Node {
  const trust = new Trust(genesis);
  const change = join(
    new Uint8Array(40),
    uint(1, 4),
    encodeGovernance(genesis.governance),
    list([]),
  );
  const inOffice = () => ({ set: trust.checkpoint.set, signers: 3, ageMs: 600_000 });
  const handover = certify(genesis, { ...inOffice(), height: 3, changes: list([change]) });
  trust.advance(handover);
  const block = rawOf(forgeBlock(genesis, own, { ...inOffice(), height: 5 }), own);
  return async (url) => {
    if (url.includes("/handovers"))
      return Response.json({ handovers: url.endsWith("=0") ? [handover] : [] });
    return url.includes("/blocks/5/") ? new Response(block.slice()) : refusal();
  };
}

timed("a watch gives no abandoned block that follows an abandoned handover", async () => {
  const given = watched(clientOf(beyondHandover(), node(rival, 5, 20)), 5, 1);
  assert.notDeepEqual(await given.catch(() => {}), [10n]);
});

// A known issue: to this client, the true blocks are the word of retired keys.
timed("expected to fail: a watch goes on after it has taken an abandoned handover", () =>
  assert.rejects(watched(clientOf(beyondHandover(), node(rival, 5, 20)), 5, 1), {
    code: "timeout",
  }),
);

timed(
  "a watch goes on once a liar that has had a true block refused is no longer alone",
  async () => {
    const good = node(own, 1010, 3000, 10_000);
    // It gives each old header for the one above it.
    const liar: Node = (url) =>
      slow(good)(
        url.replace(/(headers\/|down_to=)(10[012]\d)\b/g, (_, before, it) => `${before}${it - 1}`),
      );
    const honest: Node = (url) => (performance.now() < 15_000 ? Promise.reject() : good(url));
    assert.deepEqual(await watched(clientOf(honest, liar), 1010, 1), [10n]);
    assert.ok(performance.now() > 15_000, "the lie had no effect");
  },
);

timed("a block stays refused while the current node is away", async () => {
  const good = node(rival, 2, 9, 10_000);
  const away: Node = (url) => {
    const isAway =
      performance.now() < 40_000 && (performance.now() > 3000 || url.includes("/blocks/"));
    return isAway ? Promise.reject() : good(url);
  };
  assert.deepEqual(await watched(clientOf(cutOff(own, 2, 4), away), 2, 1), [11n]);
});

timed("a block stays refused if the current node shows its head and then no headers", async () => {
  const good = node(rival, 2, 9, 10_000);
  const halfAway: Node = (url) => {
    const isAway =
      performance.now() < 40_000 &&
      (url.includes("/blocks/") || (performance.now() > 3000 && url.includes("/headers/")));
    return isAway ? Promise.reject() : good(url);
  };
  // The chain goes on, so that the headers of the first check do not suffice.
  const later = node(rival, 2, 30, 10_000);
  const current: Node = (url) =>
    performance.now() > 3000 && url.includes("/accounts/") ? later(url) : halfAway(url);
  assert.deepEqual(await watched(clientOf(cutOff(own, 2, 4), current), 2, 1), [11n]);
});

timed(
  "a liar's word is taken back although its denial forces a walk that is too long",
  async () => {
    const good = slow(node(own, 1010, 5000, 10_000));
    const liar: Node = (url) =>
      good(
        url.replace(/(headers\/|down_to=)(10[012]\d)\b/g, (_, before, it) => `${before}${it - 1}`),
      );
    const honest: Node = (url) => (performance.now() < 15_000 ? Promise.reject() : good(url));
    assert.deepEqual(await watched(clientOf(honest, liar), 1010, 1), [10n]);
    assert.ok(performance.now() > 15_000, "the lie had no effect");
  },
);

timed("a payment reaches the one good node of a balancer that takes turns", async () => {
  const [before, after] = [node(rival, 9, 2), node(own, 3, 3)];
  let [asked, isSent] = [0, false];
  const pool: Node = async (url) => {
    const [isGood, isPost] = [asked++ % 4 === 0, url.endsWith("/transfers")];
    if (!isGood)
      return isPost ? Response.json({}) : refusal(url.includes("/transfers/") ? [] : undefined);
    isSent ||= isPost;
    return (isSent ? after : before)(url);
  };
  assert.equal((await send(pool)).height, 3);
});

// A known issue: old blocks must be readable without a current one.
timed("expected to fail: a watch gives no abandoned block while no node is current", async () => {
  assert.deepEqual(await watched(clientOf(cutOff(own, 2, 4)), 2, 1), [10n]);
});

// A known issue: a poll names only heights, so nothing tells which of two certified histories goes on.
timed(
  "expected to fail: no receipt comes from a liar whose abandoned blocks the chain has yet to pass",
  async () => {
    assert.equal((await send(node(own, 2, 9, 600_000), node(rival, 3, 4))).height, 2);
  },
);
