// The package's public names. Most callers need only `Client` and `AccountKey`.

export { type Address, addressToHex, formatAddress, isAnyones, parseAddress } from "./address.js";
export { verifyAccount, verifyAccounts, verifyBlock } from "./answers.js";
export type { Account, AccountAnswer, AccountsAnswer, Block, BlockAnswer } from "./answers.js";
export { makePolicy, type Part, type Policy } from "./bundle.js";
export type { Hex } from "./bytes.js";
export { Client, type PrepareOptions } from "./client.js";
export {
  ApiError,
  ConflictError,
  InputError,
  NeverError,
  type SendError,
  UnknownSetError,
  VerificationError,
} from "./errors.js";
export type { Ancestor, Fees, Genesis } from "./genesis.js";
export type { Header } from "./header.js";
export type { Outcome, Receipt } from "./payment/outcome.js";
export { loadProposal, type Proposal, proposalMessage } from "./payment/proposal.js";
export { saveProposal, sealProposal, signProposal } from "./payment/proposal.js";
export { type Order, Run } from "./payment/signing.js";
export type { CallOptions, ClientOptions } from "./reading.js";
export { type FinalPayment, type ProvenReceipt, verifyReceipt } from "./receipt.js";
export type { FinalTransfer } from "./records.js";
export type { Anchor, Line, Period, Statement } from "./statement.js";
export { AccountKey, encodeTransfer, loadPayment, savePayment, transferId } from "./transfer.js";
export type { Payment, Transfer } from "./transfer.js";
export { type Checkpoint, type Handover, Trust } from "./trust.js";
export type { Action, Validator, ValidatorSet } from "./validators.js";
export type { BlockPayments, Resume, Watch } from "./watch.js";
