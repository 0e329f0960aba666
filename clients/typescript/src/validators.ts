// Validator sets and their changes. The types are the API's JSON, so a set can be saved as it is.

import { fromHex, hash, type Hex, join, list, type Reader, text, uint } from "./bytes.js";
import { check, VerificationError } from "./errors.js";

export interface Validator {
  mesh_key: Hex;
  vote_key: Hex;
  mesh_address: string;
  state_address: string;
}

export interface ValidatorSet {
  first_epoch: number;
  serial: number;
  validators: Validator[];
}

export type Action = { add: Validator } | { remove: Hex } | { move: Omit<Validator, "vote_key"> };

export function quorum(set: ValidatorSet): number {
  const size = set.validators.length;
  return size - Math.floor((size - 1) / 3);
}

export function setDigest({ first_epoch, serial, validators }: ValidatorSet): Hex {
  const members = list(validators.map(encodeValidator));
  return hash(text("kestrel/set/v1"), uint(8, first_epoch), uint(8, serial), members);
}

export function encodeValidator(validator: Validator): Uint8Array {
  const endpoint = (address: string) => join(uint(1, address.length), text(address));
  return join(
    fromHex(validator.mesh_key, 32),
    fromHex(validator.vote_key, 96),
    endpoint(validator.mesh_address),
    endpoint(validator.state_address),
  );
}

/** In the order that gives each its index. */
export function sorted(validators: Iterable<Validator>): Validator[] {
  return [...validators].sort((a, b) => (a.mesh_key < b.mesh_key ? -1 : 1));
}

/** The set after an epoch's changes, for which a quorum has vouched. */
export function nextSet(set: ValidatorSet, actions: Action[], firstEpoch: number): ValidatorSet {
  const members = new Map(set.validators.map((member) => [member.mesh_key, member]));
  for (const action of actions) {
    if ("add" in action) {
      check(!members.has(action.add.mesh_key), "a change adds a validator twice");
      members.set(action.add.mesh_key, action.add);
    } else if ("remove" in action) {
      check(members.delete(action.remove), "a change removes a stranger");
    } else {
      const member = members.get(action.move.mesh_key);
      check(member, "a change moves a stranger");
      members.set(member.mesh_key, { ...member, ...action.move });
    }
  }
  const serial = set.serial + actions.length;
  return { first_epoch: firstEpoch, serial, validators: sorted(members.values()) };
}

/** Reads a change, and keeps only what it does: the quorum has checked the rest. */
export function readChange(reader: Reader): Action {
  reader.take(8 + 32); // the serial and the base
  const action = readAction(reader);
  reader.list(16, () => reader.take(1 + 64)); // the approvals
  return action;
}

function readAction(reader: Reader): Action {
  const endpoint = () => new TextDecoder().decode(reader.take(reader.uint(1)));
  const addresses = () => ({ mesh_address: endpoint(), state_address: endpoint() });
  const [kind, mesh_key] = [reader.uint(1), reader.hex(32)];
  switch (kind) {
    case 0: {
      const add = { mesh_key, vote_key: reader.hex(96), ...addresses() };
      reader.take(48); // the proof of possession
      return { add };
    }
    case 1:
      return { remove: mesh_key };
    case 2:
      return { move: { mesh_key, ...addresses() } };
    default:
      throw new VerificationError("a change is of no known kind");
  }
}
