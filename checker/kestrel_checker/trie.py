"""The state root at every height, and lookups in proofs (docs/protocol.md, "The trie").

There is no trie in memory here. The whole run is known beforehand, so one pass from the leaves up
gives each node's *history*: the heights at which it changes, and what it becomes. A subtree that no
block touches is hashed once, and the 256 subtrees below the first byte can be done apart.
"""

from bisect import bisect_left
from hashlib import sha256

from .wire import Reader, require

#: A hash, and whether more than one entry is below it.
Node = tuple[bytes, bool]
#: What something becomes at which height. Until the first of these it is empty.
History = dict[int, Node]

EMPTY: Node = (bytes(32), False)
SHARD_BITS = 8


def leaf(key: bytes, value: bytes) -> Node:
    return sha256(b"\0" + key + value).digest(), False


def join(left: Node, right: Node) -> Node:
    if left == EMPTY and not right[1]:
        return right
    if right == EMPTY and not left[1]:
        return left
    return sha256(b"\1" + left[0] + right[0]).digest(), True


def join_histories(left: History, right: History) -> History:
    joined, on_left, on_right = {}, EMPTY, EMPTY
    for height in sorted(left.keys() | right.keys()):
        on_left, on_right = left.get(height, on_left), right.get(height, on_right)
        joined[height] = join(on_left, on_right)
    return joined


def shard_history(founders: list[bytes], value: bytes, changes: dict[bytes, dict]) -> History:
    """The history of the subtree of some keys with one first byte.

    `founders` have `value` at height 0. `changes` has the later values of keys, by height.
    """
    keys = sorted(map(int.from_bytes, {*founders, *changes}))
    touched = sorted(map(int.from_bytes, changes))
    newcomers = changes.keys() - founders

    # These take the subtree of `keys[low:high]`, which forks at `bit`, counted from the last.
    def split(low: int, high: int, bit: int) -> int:
        return bisect_left(keys, (keys[low] >> bit | 1) << bit, low, high)

    def untouched(low: int, high: int, bit: int) -> Node:
        if high - low < 2:
            return leaf(keys[low].to_bytes(32), value) if high > low else EMPTY
        middle = split(low, high, bit)
        left, right = untouched(low, middle, bit - 1), untouched(middle, high, bit - 1)
        return sha256(b"\1" + left[0] + right[0]).digest(), True

    def history(low: int, high: int, bit: int) -> History:
        if low == high:
            return {}
        if bisect_left(touched, keys[low]) == bisect_left(touched, keys[high - 1] + 1):
            return {0: untouched(low, high, bit)}
        if high - low == 1:
            key = keys[low].to_bytes(32)
            values = changes[key] if key in newcomers else {0: value, **changes[key]}
            return {height: leaf(key, value) for height, value in values.items()}
        middle = split(low, high, bit)
        return join_histories(history(low, middle, bit - 1), history(middle, high, bit - 1))

    return history(0, len(keys), 255 - SHARD_BITS)


def roots(shards: list[History], height: int) -> list[bytes]:
    """The root at each height from 0 to `height`, from the histories of all 256 shards."""
    while len(shards) > 1:
        shards = [join_histories(*pair) for pair in zip(shards[::2], shards[1::2])]
    node = EMPTY
    return [(node := shards[0].get(at, node))[0] for at in range(height + 1)]


_NOTHING, _LEAF, _STUB, _BRANCH = range(4)


def look_up(proof: bytes, root: bytes, key: bytes) -> bytes | None:
    return look_up_all(proof, root, [key])[0]


def look_up_all(proof: bytes, root: bytes, keys: list[bytes]) -> list[bytes | None]:
    """Verifies a fragment that hangs from `root`, and returns each key's value if it has one."""
    reader, shape, open_nodes = Reader(proof), [], 1
    while open_nodes:
        byte = reader.uint(1)
        for kind in (byte >> shift & 3 for shift in (6, 4, 2, 0)):
            require(open_nodes or kind == 0, "the shape's padding is not zero")
            if open_nodes:
                shape.append(kind)
                open_nodes += 1 if kind == _BRANCH else -1
    kinds, values, wanted = iter(shape), {}, sorted(map(int.from_bytes, keys))

    def read(position: int, depth: int) -> Node:
        def covers(key: bytes) -> bool:
            return int.from_bytes(key) >> (256 - depth) == position

        kind = next(kinds)
        if kind == _NOTHING:
            return EMPTY
        if kind == _STUB:
            first, end = (bisect_left(wanted, it << 256 - depth) for it in (position, position + 1))
            require(first == end, "the proof ends in a stub")
            stub = reader.take(32)
            require(stub != EMPTY[0], "a stub stands for nothing")
            return stub, True
        if kind == _LEAF:
            found = (position >> depth % 8).to_bytes(depth // 8) + reader.take(32 - depth // 8)
            values[found] = reader.short()
            require(covers(found) and len(values[found]) <= 32, "a leaf is malformed")
            return leaf(found, values[found])
        require(depth < 256, "a branch is too deep")
        branch = join(read(2 * position, depth + 1), read(2 * position + 1, depth + 1))
        require(branch[1], "a branch has too little below it")
        return branch

    require(read(0, 0)[0] == root, "the proof is of another root")
    reader.end()
    return [values.get(key) for key in keys]
