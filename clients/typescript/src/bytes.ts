// The conventions of docs/protocol.md. Every value has one encoding, and any other is refused.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { check } from "./errors.js";

/** Bytes in lower-case hex, as the API writes them. */
export type Hex = string;

export { bytesToHex as toHex, concatBytes as join, utf8ToBytes as text };

export function fromHex(hex: Hex, length?: number): Uint8Array {
  check(typeof hex === "string" && hex.length % 2 === 0 && /^[0-9a-f]*$/i.test(hex), "not hex");
  check(length === undefined || hex.length === 2 * length, `expected ${length} bytes`);
  return hexToBytes(hex);
}

export function hash(...parts: Uint8Array[]): Hex {
  return bytesToHex(sha256(concatBytes(...parts)));
}

/** A big-endian number. One that does not fit throws, and never wraps. */
export function uint(length: number, value: bigint | number): Uint8Array {
  if (BigInt(value) >> BigInt(8 * length)) throw new RangeError(`${value} is not a u${8 * length}`);
  return hexToBytes(value.toString(16).padStart(2 * length, "0"));
}

export function list(items: Uint8Array[]): Uint8Array {
  return concatBytes(uint(2, items.length), ...items);
}

export function frame(namespace: Uint8Array[], message: Uint8Array): Uint8Array {
  const name = concatBytes(...namespace);
  return concatBytes(uint(1, name.length), name, message);
}

/** Reads one value, which must take up all of the bytes. */
export function decode<T>(bytes: Uint8Array, read: (reader: Reader) => T): T {
  const reader = new Reader(bytes);
  const value = read(reader);
  check(reader.offset === bytes.length, "bytes are left over");
  return value;
}

export class Reader {
  offset = 0;

  constructor(readonly bytes: Uint8Array) {}

  take(length: number): Uint8Array {
    check(length <= this.bytes.length - this.offset, "bytes are missing");
    return this.bytes.subarray(this.offset, (this.offset += length));
  }

  /** What has been read from offset `start` on. */
  since(start: number): Uint8Array {
    return this.bytes.subarray(start, this.offset);
  }

  hex(length: number): Hex {
    return bytesToHex(this.take(length));
  }

  /** A height, a count or the like, which a `number` holds exactly. */
  uint(length: number): number {
    const value = Number(`0x${this.hex(length)}`);
    check(Number.isSafeInteger(value), "a number is too large");
    return value;
  }

  varint(): bigint {
    let value = 0n;
    for (let shift = 0n; ; shift += 7n) {
      const byte = this.uint(1);
      value |= BigInt(byte & 0x7f) << shift;
      check(shift < 64n && value < 1n << 64n, "a varint is too large");
      if (byte < 0x80) {
        check(byte > 0 || shift === 0n, "a varint is not in its shortest form");
        return value;
      }
    }
  }

  list<T>(limit: number, read: (reader: Reader) => T): T[] {
    const length = this.uint(2);
    check(length <= limit, "a list is too long");
    return Array.from({ length }, () => read(this));
  }
}
