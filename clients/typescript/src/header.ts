// Headers and certificates, decoded. Only `Trust` says whether they are true.

import { decode, fromHex, hash, type Hex, type Reader, text, toHex } from "./bytes.js";
import { check } from "./errors.js";
import { type Action, readChange } from "./validators.js";

export interface Header {
  digest: Hex;
  height: number;
  parent: Hex;
  /** The proposer's clock, in milliseconds since 1970. */
  timestamp: number;
  stateRoot: Hex;
  body: Hex;
  set: Hex;
  epoch: number;
  changes: Action[];
}

export function decodeHeader(encoded: Hex): Header {
  return decode(fromHex(encoded), readHeader);
}

export function readHeader(reader: Reader): Header {
  const start = reader.offset;
  const fields = {
    height: reader.uint(8),
    parent: reader.hex(32),
    timestamp: reader.uint(8),
    stateRoot: reader.hex(32),
    body: reader.hex(32),
    set: reader.hex(32),
    epoch: reader.uint(8),
  };
  reader.take(8 + 32 + 8 + 100); // the view, the leader, and the parent's view and commitment
  const changes = reader.list(32, readChange);
  const digest = hash(text("kestrel/header/v1"), reader.since(start));
  return { digest, ...fields, changes };
}

export interface Certificate {
  epoch: bigint;
  /** The digest of the header that was voted for. */
  block: Hex;
  /** The bytes that were signed, before framing. */
  proposal: Uint8Array;
  /** For each validator of the set, whether it signed. */
  signed: boolean[];
  signature: Uint8Array;
}

export function decodeCertificate(encoded: Hex): Certificate {
  return decode(fromHex(encoded), readCertificate);
}

/** Headers, and the certificate of the last. */
export function readProof(reader: Reader): { headers: Hex[]; certificate: Hex } {
  const encoded = (read: (reader: Reader) => unknown) => {
    const start = reader.offset;
    read(reader);
    return toHex(reader.since(start));
  };
  return {
    headers: reader.list(1024, () => encoded(readHeader)),
    certificate: encoded(readCertificate),
  };
}

export function readCertificate(reader: Reader): Certificate {
  const start = reader.offset;
  const [epoch, _view, _parentView] = [reader.varint(), reader.varint(), reader.varint()];
  const block = reader.hex(32);
  reader.take(100 - 32); // the rest of the commitment
  const proposal = reader.since(start);

  const size = reader.uint(8);
  check(size <= 1024, "a certificate names too many validators");
  const bitmap = [...reader.take(Math.ceil(size / 8))];
  const bits = bitmap.flatMap((byte) => Array.from({ length: 8 }, (_, i) => !!((byte >> i) & 1)));
  check(!bits.includes(true, size), "a certificate's spare bits are not zero");
  return { epoch, block, proposal, signed: bits.slice(0, size), signature: reader.take(48) };
}
