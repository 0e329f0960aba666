// Tests on a mock clock.

import { test } from "node:test";
import { sleep } from "../src/http.js";

export function timed(name: string, scene: () => Promise<unknown>): void {
  test(name, async (t) => {
    let [now, isOver] = [0, false];
    t.mock.timers.enable({ apis: ["setTimeout"] });
    t.mock.method(performance, "now", () => now);
    t.mock.method(AbortSignal, "timeout", (ms: number) => {
      const timeout = new AbortController();
      void sleep(ms).then(() => timeout.abort());
      return timeout.signal;
    });
    const outcome = scene();
    outcome.catch(() => {}).then(() => (isOver = true));
    while (!isOver) {
      await new Promise(setImmediate);
      now += 50;
      t.mock.timers.tick(50);
    }
    await outcome;
  });
}
