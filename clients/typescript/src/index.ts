// The package's public names. Most callers need only `Client` and `AccountKey`.

export { type Address, addressToHex, formatAddress, isAnyones, parseAddress } from "./address.js";
export { verifyAccount, verifyAccounts, verifyBlock } from "./answers.js";
export type { Account, AccountAnswer, AccountsAnswer, Block, BlockAnswer } from "./answers.js";
export type { Hex } from "./bytes.js";
export { type CallOptions, Client, type ClientOptions, type Order } from "./client.js";
export {
  ApiError,
  ConflictError,
  InputError,
  type SendError,
  UnknownSetError,
  VerificationError,
} from "./errors.js";
export type { Ancestor, Fees, Genesis } from "./genesis.js";
export type { Header } from "./header.js";
export type { Outcome, Receipt } from "./payment/outcome.js";
export type { Line, Period, Statement } from "./statement.js";
export { AccountKey, encodeTransfer, loadPayment, savePayment, transferId } from "./transfer.js";
export type { Payment, Transfer } from "./transfer.js";
export { type Checkpoint, type Handover, Trust } from "./trust.js";
export type { Action, Validator, ValidatorSet } from "./validators.js";
export type { BlockPayments, FinalTransfer, Resume, Watch } from "./watch.js";
