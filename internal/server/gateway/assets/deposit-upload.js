// Saves one file, and collects its receipt.

import { GatewayError, parseJSON } from "./deposit-client.js";
import { readChunk, scanFile } from "./deposit-file.js";
import { completeQueue, createTaker, retryRequest } from "./deposit-queue.js";
import { chunkBytes, formatCID, rawCodec, saveTree } from "./deposit-tree.js";

const uploadConcurrency = 4, receiptConcurrency = 2;
// A gateway refuses a body that falls slowUploadMilliseconds behind its minimum rate.
const slowUploadMilliseconds = 15_000;
const maxReceiptKeyCount = 256;
// A record counts towards a quota with at least minChargeBytes.
const minChargeBytes = 256;

// QuotaError refuses a file before any more of it is sent.
export class QuotaError extends Error {
  constructor(neededBytes, remainingBytes) {
    super(`the upload needs ${neededBytes} bytes, and the quota has ${remainingBytes} left`);
    Object.assign(this, { neededBytes, remainingBytes });
  }
}

// findReceiptError returns undefined if item, a record of a receipt, is acceptable.
function findReceiptError(item, allowsUnnotarized) {
  if (item.error) return item.error.includes("denylist") ? new GatewayError(451, { code: "withheld" }) : new GatewayError(503, { ...item, code: "unavailable" });
  if (item.countersignatures || allowsUnnotarized) return undefined;
  return new GatewayError(item.awaited_members ? 503 : 409, { code: "not_notarized", error: item.notary_error, awaited_members: item.awaited_members });
}

// Deposit is one file. After a failure, each method continues where it has stopped.
export class Deposit {
  #checksums;
  #chunks = [];
  // #nodeKeys has, for each level of the tree, the keys of the saved blocks with links.
  #nodeKeys = [];
  #savedBytes = 0;
  // While #isLinkSlow, uploads are sequential, because concurrent bodies would all fall below the gateway's minimum rate.
  #isLinkSlow = false;
  #unsignedBlocks;
  #receiptLines = [];
  #signers = new Set();
  isNotarized = true;

  constructor(file) { this.file = file; }

  get hasStarted() { return this.#chunks.length > 0; }

  #describeChunk(index, key) {
    const byteCount = Math.min(chunkBytes, this.file.size - index * chunkBytes);
    return { codec: rawCodec, key, totalBytes: byteCount, fileBytes: byteCount };
  }

  // #checkQuota throws a QuotaError unless the blocks that are not saved yet fit.
  async #checkQuota(session, chunkCount) {
    const { remaining_bytes: remainingBytes } = parseJSON((await retryRequest(session, () => session.sendRequest("GET", "v1/quota"))).content);
    if (remainingBytes === null) return;
    let neededBytes = 0;
    const unknownKey = "0".repeat(64), addCharge = byteCount => { neededBytes += Math.max(minChargeBytes, byteCount); return unknownKey; };
    const chunks = Array.from({ length: chunkCount }, (_, index) => {
      const chunk = this.#describeChunk(index, unknownKey);
      if (!this.#chunks[index]) addCharge(chunk.totalBytes);
      return chunk;
    });
    await saveTree(this.file.name, chunks, (contents, level) => contents.map((content, index) => this.#nodeKeys[level]?.[index] ?? addCharge(content.length)));
    if (neededBytes > remainingBytes) throw new QuotaError(neededBytes, remainingBytes);
  }

  // #saveBlock makes one attempt. Its duration measures the link, unless the gateway has waited for holders.
  async #saveBlock(session, content) {
    const startedAt = performance.now(), isSequential = this.#isLinkSlow;
    const outcome = await session.sendRequest("POST", "v1/records", content).catch(error => error);
    const duration = performance.now() - startedAt;
    if (duration >= slowUploadMilliseconds && outcome.scope !== "record") this.#isLinkSlow = true;
    if (outcome instanceof Error) throw outcome;
    if (isSequential && duration < slowUploadMilliseconds / (2 * uploadConcurrency)) this.#isLinkSlow = false;
    return parseJSON(outcome.content).key;
  }

  // #saveMissing calls saveIndex with each index below count at which saved has no element.
  #saveMissing(session, saved, count, saveIndex) {
    function* listMissingIndexes() {
      for (let index = 0; index < count; index++) if (!saved[index]) yield index;
    }
    return completeQueue(session, {
      takeItem: createTaker(listMissingIndexes()), attempt: ([index]) => saveIndex(index), getConcurrency: () => this.#isLinkSlow ? 1 : uploadConcurrency,
    });
  }

  // prepareFile is scanFile, unless a chunk has been saved.
  async prepareFile(session, reportProgress, allowsSecrets) {
    if (!this.hasStarted) this.#checksums = await scanFile(this.file, session.signal, reportProgress, allowsSecrets);
  }

  // saveFile follows prepareFile, and sets cid. It reads a chunk for each attempt, so it holds only those that are being sent.
  async saveFile(session, reportProgress) {
    const chunkCount = this.#checksums.length;
    reportProgress(this.#savedBytes, this.file.size);
    await this.#checkQuota(session, chunkCount);
    await this.#saveMissing(session, this.#chunks, chunkCount, async index => {
      const content = await readChunk(this.file, this.#checksums, index);
      const key = await this.#saveBlock(session, content);
      if (!this.#chunks[index]) this.#savedBytes += content.byteLength; // An attempt of a stopped session may have saved it.
      this.#chunks[index] = this.#describeChunk(index, key);
      reportProgress(this.#savedBytes, this.file.size);
    });
    const nodes = await saveTree(this.file.name, this.#chunks, async (contents, level) => {
      const keys = this.#nodeKeys[level] ??= [];
      await this.#saveMissing(session, keys, contents.length, async index => { keys[index] = await this.#saveBlock(session, contents[index]); });
      return keys;
    });
    this.cid = formatCID(nodes[0]);
    this.#unsignedBlocks = new Map([...this.#chunks, ...nodes].map(block => [block.key, block])); // A chunk may equal a node, which must prevail.
    this.blockCount = this.#unsignedBlocks.size;
  }

  #addReceiptLine({ records, certificates, ...header }) {
    for (const item of records) {
      this.isNotarized &&= Boolean(item.countersignatures);
      const { content } = this.#unsignedBlocks.get(item.key);
      if (content) item.block = btoa(String.fromCharCode(...content));
      delete item.awaited_members;
      this.#unsignedBlocks.delete(item.key);
    }
    const root = this.#receiptLines.length === 0 ? this.cid : undefined;
    const newCertificates = certificates.filter(({ position }) => !this.#signers.has(position));
    for (const { position } of newCertificates) this.#signers.add(position);
    // A browser can move a Blob out of memory.
    this.#receiptLines.push(new Blob([JSON.stringify({ ...header, root, records, certificates: newCertificates }), "\n"]));
  }

  // collectReceipt returns the receipt file, in the format of docs/receipts.md. Each record is notarized, unless allowsUnnotarized is set.
  async collectReceipt(session, reportProgress, allowsUnnotarized) {
    const reportCount = () => reportProgress(this.blockCount - this.#unsignedBlocks.size, this.blockCount);
    reportCount();
    const attempt = async keys => {
      const response = await session.postKeys("v1/receipts", keys);
      const errors = response.records.map(item => findReceiptError(item, allowsUnnotarized));
      const records = response.records.filter((item, index) => !errors[index] && this.#unsignedBlocks.has(item.key));
      if (records.length > 0) this.#addReceiptLine({ ...response, records });
      reportCount();
      return errors;
    };
    await completeQueue(session, { takeItem: createTaker(this.#unsignedBlocks.keys()), attempt, batchSize: maxReceiptKeyCount, getConcurrency: () => receiptConcurrency });
    return new Blob(this.#receiptLines, { type: "application/octet-stream" });
  }
}
