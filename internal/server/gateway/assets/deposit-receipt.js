// Reads a receipt file for a lookup. It finds damage and omissions, but not forgery: that needs a trusted network file.

import { decodeNode, findReference, formatHex, InvalidBlockError, parseHex, protobufCodec } from "./deposit-tree.js";

const writeQuorum = 5, prefixBytes = 1 << 20;
const signatureDomain = new TextEncoder().encode("fenwick deposit receipt v1\0");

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
  try {
    return await crypto.subtle.importKey("raw", decodeHex(publicKey), "Ed25519", false, ["verify"]);
  } catch {
    return null;
  }
}

// checkRecord returns the record's block, or undefined. signers has the imported key of each certificate's position.
async function checkRecord(network, { key, size, signatures, block }, signers) {
  requireValid(isHex(key, 32) && new Set(signatures.map(({ signer }) => signer)).size >= writeQuorum);
  for (const { signer, signed_at: signedAt, signature } of signatures) {
    requireValid(signers.has(signer) && isHex(signature, 64));
    const integers = new DataView(new ArrayBuffer(12));
    integers.setUint32(0, size);
    integers.setBigInt64(4, BigInt(signedAt));
    const message = Uint8Array.from([...signatureDomain, ...parseHex(network), ...parseHex(key), ...new Uint8Array(integers.buffer)]);
    requireValid(!signers.get(signer) || await crypto.subtle.verify("Ed25519", signers.get(signer), decodeHex(signature), message));
  }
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
    for (const certificate of certificates ?? []) signers.set(certificate.position, await importKey(certificate.public_key));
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
