// The deposit page's calls of the gateway. Every URL is relative, to keep a proxy's path prefix.

import { chunkBytes, decodeNode, formatCID, protobufCodec, rawCodec, saveTree } from "./deposit-tree.js";

const uploadConcurrency = 4;
const maxReceiptKeyCount = 256, maxCheckKeyCount = 32;
const attemptTimeoutMilliseconds = 90_000;
const retryableStatuses = [0, 408, 429, 502, 503, 504];

// GatewayError has the status 0 if no response arrived, and no code if the response is not a gateway's.
export class GatewayError extends Error {
  constructor(status, { code, error } = {}, retrySeconds = 0) {
    super(error ?? `HTTP status ${status}`);
    Object.assign(this, { status, code, retrySeconds });
  }
}

// Session has the token, the cancellation and the retry policy of one job.
export class Session {
  #controller = new AbortController();

  // A request is repeated for up to retrySeconds after temporary failures, each of which goes to onRetry.
  constructor({ token = "", retrySeconds = 0, onRetry = () => {} } = {}) {
    Object.assign(this, { token, retrySeconds, onRetry, signal: this.#controller.signal });
  }

  cancel() { this.#controller.abort(); }

  // sendRequest returns the bytes of a successful response.
  async sendRequest(method, path, body) {
    const deadline = performance.now() + this.retrySeconds * 1000;
    for (let backoffSeconds = 0.25; ; backoffSeconds = Math.min(2 * backoffSeconds, 5)) {
      try {
        return await this.#sendOnce(method, path, body);
      } catch (error) {
        const delayMilliseconds = 1000 * (error.retrySeconds + backoffSeconds * Math.random());
        const isRetryable = retryableStatuses.includes(error.status) && error.code !== "quota_exceeded";
        if (this.signal.aborted || !isRetryable || performance.now() + delayMilliseconds > deadline) throw error;
        this.onRetry(error);
        await new Promise(resolve => setTimeout(resolve, delayMilliseconds));
      }
    }
  }

  async #sendOnce(method, path, body) {
    const attempt = new AbortController(), abort = () => attempt.abort();
    const timer = setTimeout(abort, attemptTimeoutMilliseconds);
    this.signal.addEventListener("abort", abort);
    if (this.signal.aborted) abort();
    let response, content;
    try {
      const headers = this.token ? { Authorization: `Bearer ${this.token}` } : {};
      response = await fetch(path, { method, body, headers, cache: "no-store", signal: attempt.signal });
      content = new Uint8Array(await response.arrayBuffer());
    } catch (error) {
      throw new GatewayError(0, { error: error.message });
    } finally {
      clearTimeout(timer);
      this.signal.removeEventListener("abort", abort);
    }
    if (response.ok) return content;
    const isJSON = method !== "HEAD" && response.headers.get("Content-Type") === "application/json";
    throw new GatewayError(response.status, isJSON ? parseJSON(content) : {}, Number(response.headers.get("Retry-After")) || 0);
  }

  async postKeys(path, keys) { return parseJSON(await this.sendRequest("POST", path, JSON.stringify({ keys }))); }

  async saveBlock(content) { return parseJSON(await this.sendRequest("POST", "v1/records", content)).key; }
}

const parseJSON = content => JSON.parse(new TextDecoder().decode(content));

// getDepositAccess returns "open", "token" or "closed". The request is malformed, so that only its authorization runs.
export async function getDepositAccess() {
  const failure = await new Session().postKeys("v1/receipts", []).catch(error => error);
  return { unauthorized: "token", forbidden: "closed" }[failure.code] ?? "open";
}

// Deposit is one file. After a failure, each method continues where it has stopped.
export class Deposit {
  #chunks = [];
  #savedBytes = 0;
  #unsignedBlocks;
  #receiptLines = [];
  #signers = new Set();

  constructor(file) { this.file = file; }

  // saveFile sets cid. It holds uploadConcurrency chunks in memory.
  async saveFile(session, reportProgress) {
    const chunkCount = Math.max(1, Math.ceil(this.file.size / chunkBytes));
    let nextIndex = 0;
    const runWorker = async (_, workerIndex) => {
      while (nextIndex < chunkCount) {
        const index = nextIndex++;
        if (this.#chunks[index]) continue;
        const content = await this.file.slice(index * chunkBytes, (index + 1) * chunkBytes).arrayBuffer();
        const startedAt = performance.now(), key = await session.saveBlock(content);
        this.#chunks[index] ??= { codec: rawCodec, key, totalBytes: content.byteLength, fileBytes: content.byteLength };
        reportProgress(this.#savedBytes += content.byteLength, this.file.size);
        // On a slow link, concurrent bodies would each fall below the gateway's minimum rate.
        if (workerIndex > 0 && performance.now() - startedAt > 15_000) return;
      }
    };
    reportProgress(this.#savedBytes, this.file.size);
    await Promise.all(Array.from({ length: uploadConcurrency }, runWorker));
    const nodes = await saveTree(this.file.name, this.#chunks, content => session.saveBlock(content));
    this.cid = formatCID(nodes[0]);
    this.#unsignedBlocks = new Map([...nodes, ...this.#chunks].map(block => [block.key, block]));
    for (const node of nodes) this.#unsignedBlocks.set(node.key, node); // A chunk may equal a node.
    this.blockCount = this.#unsignedBlocks.size;
  }

  // collectReceipt returns the receipt file, in the format of docs/receipts.md.
  async collectReceipt(session, reportProgress) {
    while (this.#unsignedBlocks.size > 0) {
      reportProgress(this.blockCount - this.#unsignedBlocks.size, this.blockCount);
      const keys = [];
      for (const key of this.#unsignedBlocks.keys()) {
        if (keys.push(key) === maxReceiptKeyCount) break;
      }
      const { records, certificates, ...header } = await session.postKeys("v1/receipts", keys);
      const signed = records.filter(item => !item.error);
      if (signed.length === 0) throw new GatewayError(503, { code: "unavailable", error: records[0].error });
      for (const item of signed) {
        const content = this.#unsignedBlocks.get(item.key).content;
        if (content) item.block = btoa(String.fromCharCode(...content));
        this.#unsignedBlocks.delete(item.key);
      }
      const root = this.#receiptLines.length === 0 ? this.cid : undefined;
      const newCertificates = certificates.filter(({ position }) => !this.#signers.has(position));
      for (const { position } of newCertificates) this.#signers.add(position);
      // A browser can move a Blob out of memory.
      this.#receiptLines.push(new Blob([JSON.stringify({ ...header, root, records: signed, certificates: newCertificates }), "\n"]));
    }
    return new Blob(this.#receiptLines, { type: "application/octet-stream" });
  }
}

const readNode = async (session, block) => decodeNode(await session.sendRequest("GET", `v1/records/${block.key}`));

// describeDeposit returns the url of the content under root, and its name and size if it has them.
export async function describeDeposit(session, root) {
  const url = `ipfs/${formatCID(root)}`;
  if (root.codec === rawCodec) return { url };
  const node = await readNode(session, root);
  if (!node.isDirectory) return { url, byteCount: node.fileBytes };
  if (node.links.length === 1 && !node.isSharded) {
    const [link] = node.links, child = link.codec === rawCodec ? { fileBytes: link.totalBytes } : await readNode(session, link);
    if (!child.isDirectory) {
      const fileURL = `${url}/${encodeURIComponent(link.name)}`;
      await session.sendRequest("HEAD", `${fileURL}?format=raw`); // The denylist may have only the path.
      return { url: fileURL, name: link.name, byteCount: child.fileBytes };
    }
  }
  return { url: `${url}/`, isDirectory: true };
}

// TreeCheck has the holders of a tree's blocks prove them, in random order, and keeps the worst result.
export class TreeCheck {
  checkedCount = 0;
  // proverCount is the least of any block. Each of the other counts is of the blocks with that result.
  proverCount = Infinity;
  unsavedCount = 0;
  missingCount = 0;
  withheldCount = 0;
  unknownCount = 0;
  #pending;
  #queuedKeys;

  constructor(root) {
    this.#pending = [root];
    this.#queuedKeys = new Set([root.key]);
  }

  get isComplete() { return this.#pending.length === 0; }

  async checkNextBatch(session) {
    const keys = [];
    while (keys.length < maxCheckKeyCount && this.#pending.length > 0) {
      const index = Math.floor(Math.random() * this.#pending.length), block = this.#pending[index];
      this.#pending[index] = this.#pending.at(-1);
      this.#pending.pop();
      keys.push(block.key);
      for (const link of block.codec === protobufCodec ? (await readNode(session, block)).links : []) {
        if (!this.#queuedKeys.has(link.key)) this.#pending.push(link);
        this.#queuedKeys.add(link.key);
      }
    }
    for (const result of (await session.postKeys("v1/check", keys)).results) {
      this.checkedCount++;
      if (result.withheld) this.withheldCount++;
      else if (result.not_found) this.missingCount++;
      else if (result.error || !result.saved && result.unfinished_count) this.unknownCount++;
      else if (!result.saved) this.unsavedCount++;
      this.proverCount = Math.min(this.proverCount, result.provers.length);
    }
  }
}
