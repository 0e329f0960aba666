# Operators are served apart from clients

**Probes have a reserve on the API's port, a second port can take all that operators call, and alerts are judged for each chain apart.**

An independent tester (a model) ran a consortium's jobs on `728ee5cb`, and a second held the code against Linux, Kubernetes and nginx. This entry has their faults around the API and `deploy/`.

## Clients shut the probes out

With 4,200 clients behind one address, 40 of 40 probes from there failed, while the validator voted. A liveness probe would have ended a sound node.

| Option | Why, or why not |
|---|---|
| A second port, on by default | Nodes on one machine take three ports in a row, so an upgrade would make neighbours collide |
| A second port, if it is set | **Built.** Prometheus then needs no access to the API. Alone it would leave the default wrong |
| A reserve on the API's port | **Built.** A connection that would be refused gets one of 64 places for a second. If it begins with `/health/` or `/metrics`, it gets one answer |

The manifest's probes go to the second port. A pod's home from `728ee5cb` has none, and its liveness probe would have ended it every minute, so `init --if-missing` adds that one setting.

The two share one piece of code, and neither counts against the clients' CPU time. A probe that gets an ordinary place still shares its address's CPU time, and both ports share the API's threads.

`/health/ready` says whether the next machine may be replaced, so no route said just "send clients here". `/health/serving` does, and fails from the first moment of a stop, while the node still answers.
It does not fail for a node that has leave to stop, since whoever can ask for that could then empty a balancer.

## Unsigned routes that change something

Any web page could call `POST /v1/leave`, also on loopback, and the shipped proxy published it. `GET /v1/copies` is of the same kind: it has peers read their disks.
Both now refuse `Origin` and `Sec-Fetch-Site`. The second is needed because an image's request has no `Origin`. A browser sends it only to HTTPS and to loopback, so a page can still ask a plain
address on a private network for `/v1/copies`. With an operators' port the API has neither route.

Newer nginx keeps connections to an `upstream`, and the node named the client once for each connection. The proxy's file now closes them, and so does the node, which is the fix.

## A test chain silenced the alerts

Rules took the `max` over all series. The usual remedy is a label `chain` on every metric. That changes every line of `/metrics`, and three of our own scripts that match lines would have
read zeros in silence. So only `kestrel_build_info` has the label, and the rules join on it and group by job and chain. A node of `728ee5cb` has no label, and those of one job form a group of their own.

## Metrics of the business

- **The oldest waiting transfer.** The pool's only clock is its blocks, which stand still in a halt, and a walk over 600,000 entries under its lock at each scrape would delay blocks. So the node notes
  the count of arrivals once a second, and looks up the head of each queue in that.
- **A backup's age** is that of the newest block which the folder restores, and not that of the last run, which may have gained nothing. The backup's unit may not write to the home, so the node reads the folders under `backups`.

## Quotas under the unit

The unit forbade `quotactl` and hid the device that it needs, so the warning of a full quota was void. The node now calls `quotactl_fd`, which the unit allows, and falls back on the device before Linux 5.14. The test has a stand-in for the kernel, since the one at hand had no quotas on any file system.

## Peers were forgotten

A follower whose configured relay had been retired found nobody after a restart. The node keeps the last 64 peers that answered in its home, and not in `data/`, since a wiped node needs them most. They come back
as learnt addresses and not as seeds: a seed may lead anywhere, and a stranger's name could then be pointed at loopback.
