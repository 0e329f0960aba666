// Many paths for one height. A balancer may choose its node by the path, and would then give each
// repeat of a request to the node that could not answer it.

const SPELLINGS = 32;
/** So many requests are remembered. */
const KEPT = 1024;
const HEIGHT = /(\/v1\/(?:blocks|headers)\/)([1-9]\d*)/;

/**
 * Each of the first 32 differs, and nodes read all alike. In haproxy's hash modulo 16, a zero only flips
 * the sign, `+` changes the parity, and each `0%30` moves it by two.
 */
export function spell(height: number | string, nth: number): string {
  const [sign, pairs] = ["+".repeat(nth % 2), "0%30".repeat((nth % SPELLINGS) >> 2)];
  return `${sign}${pairs}${"0".repeat((nth >> 1) % 2)}${height}`;
}

/** Gives a request for a block or for headers another path each time. The first is the plain one. */
export function respelling(send: typeof fetch): typeof fetch {
  const asked = new Map<string, number>();
  return (to, init) => {
    const url = `${to}`;
    if (!HEIGHT.test(url)) return send(url, init);
    const nth = asked.get(url) ?? 0;
    if (nth === 0 && asked.size >= KEPT) asked.clear();
    asked.set(url, nth + 1);
    const respelt = url.replace(HEIGHT, (_, route, height) => route + spell(height, nth));
    return send(respelt, init);
  };
}
