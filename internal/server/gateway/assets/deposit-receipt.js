// Reads a receipt file for a lookup. It finds damage and omissions, but not forgery: that needs a trusted network file.

import { decodeNode, findReference, formatHex, InvalidBlockError, parseHex, protobufCodec } from "./deposit-tree.js";

const writeQuorum = 5, prefixBytes = 1 << 20;
const signatureDomain = new TextEncoder().encode("fenwick deposit receipt v1\0");
const countersignatureDomain = new TextEncoder().encode("fenwick receipt countersignature v1\0");

// ReceiptError has the reason "other-file", "invalid", "several" or "unsupported".
export class ReceiptError extends Error {
  constructor(reason) {
    super(`the receipt is refused: ${reason}`);
    this.reason = reason;
  }
}

function requireValid(isValid) {
  if (!isValid) throw new ReceiptError("invalid");
}

const isHex = (text, byteCount) => typeof text === "string" && text.length === 2 * byteCount && /^[0-9a-f]*$/i.test(text);
const decodeHex = text => Uint8Array.from(parseHex(text));

// importKey returns null if the browser has no Ed25519, as on a site without HTTPS.
async function importKey(publicKey) {
  requireValid(isHex(publicKey, 32));
  try {
    return await crypto.subtle.importKey("raw", decodeHex(publicKey), "Ed25519", false, ["verify"]);
  } catch {
    return null;
  }
}

// encodeInteger returns the byteCount lowest bytes of value, in big-endian order.
function encodeInteger(value, byteCount) {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigInt64(0, BigInt(value));
  return bytes.slice(8 - byteCount);
}

async function checkSignature(importedKey, signature, message) {
  requireValid(isHex(signature, 64));
  requireValid(!importedKey || await crypto.subtle.verify("Ed25519", importedKey, decodeHex(signature), Uint8Array.from(message)));
}

async function checkCountersignatures(network, { key, size, signatures, countersignatures }, signers) {
  if (!crypto.subtle) return;
  const content = [...encodeInteger(size, 4), ...signatures.flatMap(({ signed_at: signedAt, signature }) => [...encodeInteger(signedAt, 8), ...parseHex(signature)])];
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", Uint8Array.from(content)));
  const publicKeys = signatures.flatMap(({ signer }) => [...parseHex(signers.get(signer).publicKey)]);
  for (const { notary, signed_at: signedAt, group_signers: groupSigners, signature } of countersignatures ?? []) {
    await checkSignature(await importKey(notary), signature,
      [...countersignatureDomain, ...parseHex(network), ...parseHex(key), ...digest, ...encodeInteger(signedAt, 8), groupSigners, ...publicKeys]);
  }
}

// checkRecord returns the record's block, or undefined. signers has the publicKey and the importedKey of each certificate's position.
async function checkRecord(network, item, signers) {
  const { key, size, signatures, block } = item;
  requireValid(isHex(key, 32) && new Set(signatures.map(({ signer }) => signer)).size >= writeQuorum);
  for (const { signer, signed_at: signedAt, signature } of signatures) {
    requireValid(signers.has(signer));
    await checkSignature(signers.get(signer).importedKey, signature,
      [...signatureDomain, ...parseHex(network), ...parseHex(key), ...encodeInteger(size, 4), ...encodeInteger(signedAt, 8)]);
  }
  await checkCountersignatures(network, item, signers);
  if (!block) return undefined;
  const content = Uint8Array.from(atob(block), character => character.charCodeAt(0));
  requireValid(!crypto.subtle || formatHex(new Uint8Array(await crypto.subtle.digest("SHA-256", content))) === key.toLowerCase());
  return content;
}

// checkTree requires that blockByKey has every block under root, and the content of those with links.
function checkTree(root, blockByKey) {
  const blocks = new Map([[root.codec + root.key, root]]);
  for (const { codec, key } of blocks.values()) { // The iteration includes the blocks that it adds.
    requireValid(blockByKey.has(key) && (codec !== protobufCodec || blockByKey.get(key)));
    for (const link of codec === protobufCodec ? decodeNode(blockByKey.get(key)).links : []) blocks.set(link.codec + link.key, link);
  }
}

async function checkDocuments(documents) {
  const signers = new Map(), blockByKey = new Map();
  for (const { fenwick_receipt: version, network, certificates, records } of documents) {
    if (version > 1) throw new ReceiptError("unsupported");
    requireValid(version === 1 && isHex(network, 32));
    for (const { position, public_key: publicKey } of certificates ?? []) signers.set(position, { publicKey, importedKey: await importKey(publicKey) });
    const blocks = await Promise.all(records.map(item => checkRecord(network, item, signers)));
    records.forEach(({ key }, index) => blockByKey.set(key.toLowerCase(), blocks[index] ?? blockByKey.get(key.toLowerCase())));
  }
  const [{ root, other_roots: otherRoots }] = documents;
  requireValid(blockByKey.size > 0);
  if (root ? otherRoots?.length > 0 : blockByKey.size > 1) throw new ReceiptError("several");
  const reference = findReference(root ?? [...blockByKey.keys()][0]);
  if (!reference) throw new ReceiptError("unsupported");
  checkTree(reference.root, blockByKey);
  return reference;
}

// readReceipt returns the reference of the one deposit that file covers, or throws a ReceiptError.
export async function readReceipt(file) {
  if (!(await file.slice(0, prefixBytes).text()).includes('"fenwick_receipt"')) throw new ReceiptError("other-file");
  const text = await file.text();
  try {
    // Each document starts a line, also in an indented file. The response to an upload has one as its "receipt".
    return await checkDocuments(text.trim().split(/\n(?=\{)/).map(part => JSON.parse(part)).map(element => element.receipt ?? element));
  } catch (error) {
    throw error instanceof ReceiptError ? error : new ReceiptError(error instanceof InvalidBlockError ? "unsupported" : "invalid");
  }
}
