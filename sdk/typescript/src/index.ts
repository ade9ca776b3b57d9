export type { Certificate } from "./certificate.js";
export { type CallOptions, Client, type ClientOptions, type NodeStatus, type SignOptions } from "./client.js";
export type { Committee } from "./committee.js";
export { type ErrorCode, TidewaterError } from "./errors.js";
export { Genesis, type Operator } from "./genesis.js";
export { Key, type Signer } from "./keys.js";
export { type Entry, type FeedEntry, type Page, type Receipt, verifyReceipt } from "./proof.js";
export { Transaction, type TransactionFields } from "./transaction.js";
