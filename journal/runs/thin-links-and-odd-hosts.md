# Thin links, far peers and odd hosts, once more

At `c8264d46`, a far joiner was on duty within 3.8 s in ten joins, and a paused one within 8.1 s in five. The scripts for odd hosts passed.

This was a release build with all features. Each network and its lab shared three cores of a busy machine. The lab's runs had new random seeds, and it found no broken promise.

| Case | Aim | Result |
|---|---|---|
| `join-far`, five joins on stock hosts: duty, s | 10 | 2.1, 2.8, 2.0, 2.0, 1.9 |
| The same on tuned hosts | 10 | 3.2, 2.9, 2.3, 2.4, 3.8 |
| `thin-link-paused`, five runs: duty after the pause, s | 10 | 3.9, 5.4, 8.1, 3.4, 5.4 |
| `thin-link`: wiped behind 20 Mbit/s | Complete in 180 s | 93 s. Its first vote came only after 43.5 s |
| A chain that is halted on 24,000 transfers needs a joiner on 15 Mbit/s | A block in 30 s | 3.7 s |
| Nobody reads a validator's log | It votes, and stops when told | 15 blocks in 15 s, and 3.3 s |
| A validator cannot be called | It adds no margin | A margin of 0, and a warning |
| Each lookup takes 5 s | It joins | Complete after 5.8 s |
| Packets of over 1,420 bytes vanish | It joins | Complete after 8.5 s |
| A key runs twice | It is noticed | After 0.7 s |
| A limit on threads, and a key that root owns | No panic, and the key is accepted | Yes |
| Parts of the home on other volumes | Four checks | All four |

## How they differed from the files

- `join-far` had four validators in place of 16, a pruning window of 10 blocks, and no wait for the fill. The joiner was wiped once it had shown 30 votes in a row.
- `thin-link-paused` joined after 8 s in place of 25, and ended once duty was shown. It and `thin-link` had the default limit on blocks, which is harder than their 4,000.
- The script for the halt lost the flag `--assured-load`. That for volumes first failed in its setup, since a new home now has a `data/`, and was told to expect one.

Nothing here tried IPv6. [A backlog on 50 Mbit/s](../joining/behind-a-backlog.md#a-second-look) still misses its aim.
