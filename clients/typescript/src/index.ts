// The package's public names. Most callers need only `Client` and `AccountKey`.

export { verifyAccount, verifyBlock } from "./answers.js";
export type { Account, AccountAnswer, Block, BlockAnswer } from "./answers.js";
export type { Hex } from "./bytes.js";
export { type CallOptions, Client, type ClientOptions, type Receipt } from "./client.js";
export { ApiError, ConflictError, UnknownSetError, VerificationError } from "./errors.js";
export type { Genesis } from "./genesis.js";
export type { Header } from "./header.js";
export { AccountKey, encodeTransfer, type Transfer, transferId } from "./transfer.js";
export { type Checkpoint, type Handover, Trust } from "./trust.js";
export type { Action, Validator, ValidatorSet } from "./validators.js";
