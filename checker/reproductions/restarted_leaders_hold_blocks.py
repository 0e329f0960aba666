"""Four validators carry a steady 2,000 transfers a second. One has a link of 1.5 Mbit/s, and is
always late. The other three are killed and started again. Blocks are then held at 500 for a
minute, and payments wait. --control: the same restart with no thin link. --no-restart: only the
thin link. --far: no restart, but a second validator is 400 ms away (round trip). --lull: nobody
pays for 18 s before the restart.
"""

import sys
import time

from kit.operators import BINARY, CONTROL, height, main, need, put_far_away
from kit.rig import Net, now, say, sh

RATE, FAR = 2000, "--far" in sys.argv
SECONDS = 200 if FAR else 75


def test():
    net = Net(BINARY, 4, 1, accounts=20000, senders=4000, rate=0)
    *sound, slow, entry = net.nodes
    signed, sent = iter([net.sign() for _ in range(RATE * (SECONDS + 80))]), {}
    net.unpaid.clear()
    FAR and put_far_away(sound[2])
    [n.start() for n in net.nodes]
    need(lambda: height(entry) > 5, 200, "chain")
    net.any_node = lambda: entry
    net.forever(net.watch, 0.1, entry), net.forever(net.fetch, 0.2)

    def load(seconds):
        began, count, worst, first = now(), 0, 0, len(net.sizes)
        while now() - began < seconds:
            while count < (now() - began) * RATE:
                it, count = next(signed), count + 1
                net.unpaid[it[0][:80]], sent[it[0][:80]] = it, now()
            net.send(), time.sleep(0.2)
            worst = max([worst] + [now() - sent[it] for it in list(net.unpaid)[:1]])
        say(f"longest wait {worst:.1f} s, blocks", net.sizes[first:])
        if len(net.sizes) - first < seconds / 2 or max(map(height, sound)) > len(net.sizes) + 10:
            say("head", net.head, entry.call(f"/v1/blocks/{len(net.sizes)}/raw")[0])
            for n in net.nodes:
                say(n, n.process.poll(), n.brief(), n.log.read_text()[-1500:])
            need(lambda: False, 0, "blocks from the follower")
        return worst

    load(50)
    CONTROL or sh(f"tc qdisc add dev {slow.name} root tbf rate 1500kbit burst 16k latency 200ms")
    if FAR:
        sound[2].delay = 0.2
    load(25)
    "--lull" in sys.argv and time.sleep(18)
    if not FAR and "--no-restart" not in sys.argv:
        [n.kill() for n in sound], [n.start() for n in sound]
    worst = load(SECONDS)
    net.judge()
    if worst > 25 and net.sizes.count(500) > 20:
        return f"a payment waited {worst:.0f} s, and {net.sizes.count(500)} blocks had 500"


main(test)
