"""After --abandon-above, a plain nginx has one good node and one honest follower that is cut off
with the old history. New --once payments, paid on the new chain at the height at which an
abandoned block had used their nonce, are killed and run again through it, and are paid twice.
--control: only the good node is behind nginx. Needs checker/reproductions on PYTHONPATH.
"""

from kit.payers import (
    CONTROL,
    KESTREL,
    abandon,
    back_up,
    balance,
    balancer,
    blocks,
    fresh,
    height,
    http,
    kestrel,
    key,
    main,
    network,
    say,
    subprocess,
    time,
    wait,
)


def test():
    net = network(followers=1, accounts=200)
    a, old, at = net.nodes[0], net.nodes[4], {}
    top = back_up(a)
    for k in [key(net, i, f"k{i}") for i in range(14)]:  # To be abandoned.
        at[
            int(
                kestrel(
                    "send", "--key", k, "--to-hex", fresh(), "--amount", 1, quiet=True
                ).stdout.split()[-1]
            )
        ] = k
    blocks(old, 3), net.isolate([old]), net.nodes.pop(), abandon(net, top), blocks(a, 1)
    new = []
    while (h := height(a)) < max(at):
        if k := at.get(h + 1):
            new.append(
                ["send", "--key", k, "--to-hex", fresh(), "--amount", "300", "--once", f"new-{k}"]
            )
            p = subprocess.Popen([KESTREL, *new[-1]], stdout=-1)
            p.stdout.readline(), time.sleep(0.05)
            p.poll() is None and p.kill()
        blocks(a, 1)
    assert wait(lambda: all(balance(a, it[4]) == 300 for it in new), 20)
    say(len(new), "are paid by", height(a))
    wait(lambda: height(a) > height(old) + 2, 60)
    api, wrong = balancer(8001, [a] if CONTROL else [a, old]), []

    def other_client():
        link = http.client.HTTPConnection("127.0.0.1", 8001)
        link.request("GET", "/v1/status"), link.getresponse().read(), link.close()

    net.forever(other_client, 0.002)
    for it in new:
        kestrel(*it, "--api", api)
        blocks(a, 1)
        if (has := balance(a, it[4])) != 300:
            wrong.append(f"a receiver of 300 has {has}")
    return wrong and f"{len(wrong)} of {len(new)}: {wrong}"


main(test)
