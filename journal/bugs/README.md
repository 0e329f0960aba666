# The journal's bugs

Each entry says how one bug showed, what caused it, and how it was fixed. It describes the code of its time: many of these
mechanisms have since been replaced, and [the decisions](../README.md) say by what. The open bugs are in [the known issues](../../README.md#known-issues).

- [chain](chain/README.md)
- [clients](clients/README.md)
- [consensus](consensus/README.md)
- [joining](joining/README.md)
- [mempool](mempool/README.md)
- [network](network/README.md)
- [operating](operating/README.md)
- [recovery](recovery/README.md)
- [state](state/README.md)
- [testing](testing/README.md)

The history of the first fixes was lost with a machine, and `de616d2` holds them all. So the commits that entries name between
`59d6e77` and that one cannot be checked out.
