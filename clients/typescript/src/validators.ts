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
  /** Only once the governors of genesis have been replaced. */
  governance?: Governance;
  /** The latest switch of protocol, if there was any. */
  switch?: Switch;
  /** The most transfers in a block, only once the governors have changed it. */
  block_limit?: number;
}

export interface Governance {
  threshold: number;
  keys: Hex[];
}

/** A protocol that is in force from an epoch on. Until then the one before it is. */
export interface Switch {
  protocol: number;
  epoch: number;
}

export type Action =
  | { add: Validator }
  | { remove: Hex }
  | { move: Omit<Validator, "vote_key"> }
  | { replace: { old: Hex; new: Validator } }
  | { governors: Governance }
  | { switch: Switch }
  | { block_limit: number };

export function quorum(set: ValidatorSet): number {
  const size = set.validators.length;
  return size - Math.floor((size - 1) / 3);
}

export function setDigest(set: ValidatorSet): Hex {
  const parts = [uint(8, set.first_epoch), uint(8, set.serial)];
  parts.push(list(set.validators.map(encodeValidator)));
  if (set.governance) parts.push(uint(1, 1), encodeGovernance(set.governance));
  if (set.switch) parts.push(uint(1, 2), uint(4, set.switch.protocol), uint(8, set.switch.epoch));
  if (set.block_limit) parts.push(uint(1, 3), uint(2, set.block_limit));
  return hash(text("kestrel/set/v1"), ...parts);
}

export function encodeGovernance({ threshold, keys }: Governance): Uint8Array {
  return join(uint(1, threshold), list(keys.map((key) => fromHex(key, 32))));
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
  const next = { ...set, first_epoch: firstEpoch, serial: set.serial + actions.length };
  for (const action of actions) {
    if ("add" in action) {
      check(!members.has(action.add.mesh_key), "a change adds a validator twice");
      members.set(action.add.mesh_key, action.add);
    } else if ("remove" in action) {
      check(members.delete(action.remove), "a change removes a stranger");
    } else if ("replace" in action) {
      check(members.delete(action.replace.old), "a change replaces a stranger");
      members.set(action.replace.new.mesh_key, action.replace.new);
    } else if ("governors" in action) {
      next.governance = action.governors;
    } else if ("block_limit" in action) {
      next.block_limit = action.block_limit;
    } else if ("switch" in action) {
      // Naming the protocol in force calls off the switch that was to come.
      const { protocol, epoch } = next.switch ?? { protocol: 1, epoch: 0 };
      const inForce = firstEpoch > epoch ? protocol : protocol - 1;
      next.switch =
        action.switch.protocol > inForce ? action.switch : { protocol: inForce, epoch: 0 };
    } else {
      const member = members.get(action.move.mesh_key);
      check(member, "a change moves a stranger");
      members.set(member.mesh_key, { ...member, ...action.move });
    }
  }
  return { ...next, validators: sorted(members.values()) };
}

/** Reads a change, and keeps only what it does: the quorum has checked the rest. */
export function readChange(reader: Reader): Action {
  reader.take(8 + 32); // the serial and the base
  const action = readAction(reader);
  reader.list(16, () => reader.take(1 + 64)); // the approvals
  if ("switch" in action && reader.uint(1) === 1) {
    reader.take(Math.ceil(reader.uint(8) / 8) + 48); // the validators' signatures that they are ready
  }
  return action;
}

function readAction(reader: Reader): Action {
  const endpoint = () => new TextDecoder().decode(reader.take(reader.uint(1)));
  const addresses = () => ({ mesh_address: endpoint(), state_address: endpoint() });
  const candidate = () => {
    const validator = { mesh_key: reader.hex(32), vote_key: reader.hex(96), ...addresses() };
    reader.take(48); // the proof of possession
    return validator;
  };
  switch (reader.uint(1)) {
    case 0:
      return { add: candidate() };
    case 1:
      return { remove: reader.hex(32) };
    case 2:
      return { move: { mesh_key: reader.hex(32), ...addresses() } };
    case 3:
      return { replace: { old: reader.hex(32), new: candidate() } };
    case 4:
      return {
        governors: { threshold: reader.uint(1), keys: reader.list(16, () => reader.hex(32)) },
      };
    case 5:
      return { switch: { protocol: reader.uint(4), epoch: reader.uint(8) } };
    case 6:
      return { block_limit: reader.uint(2) };
    default:
      throw new VerificationError("a change is of no known kind");
  }
}
