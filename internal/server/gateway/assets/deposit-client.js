// The deposit page's calls of the gateway. Every URL is relative, to keep a proxy's path prefix.

import { chunkBytes, decodeNode, findReference, formatCID, formatReference, InvalidBlockError, protobufCodec, rawCodec, saveTree } from "./deposit-tree.js";

const uploadConcurrency = 4;
// A gateway refuses a body that falls slowUploadMilliseconds behind its minimum rate.
const slowUploadMilliseconds = 15_000;
const maxReceiptKeyCount = 256, maxCheckKeyCount = 32;
// A record counts towards a quota with at least minChargeBytes.
const minChargeBytes = 256;
const attemptTimeoutMilliseconds = 90_000;
const retryableStatuses = [0, 408, 429, 502, 503, 504];

// GatewayError has the status 0 if no response arrived, and no code if the response is not a gateway's.
export class GatewayError extends Error {
  constructor(status, { code, error } = {}, retrySeconds = 0) {
    super(error ?? `HTTP status ${status}`);
    Object.assign(this, { status, code, retrySeconds });
  }
}

// QuotaError refuses a file before any more of it is sent.
export class QuotaError extends Error {
  constructor(neededBytes, remainingBytes) {
    super(`the upload needs ${neededBytes} bytes, and the quota has ${remainingBytes} left`);
    Object.assign(this, { neededBytes, remainingBytes });
  }
}

// Session has the token, the cancellation and the retry policy of one job.
export class Session {
  #controller = new AbortController();
  // While isLinkSlow, each upload waits for lastUpload, because concurrent bodies would all fall below the gateway's minimum rate.
  #isLinkSlow = false;
  #lastUpload = Promise.resolve();

  // A request is repeated for up to retrySeconds after temporary failures, each of which goes to onRetry.
  constructor({ token = "", retrySeconds = 0, onRetry = () => {} } = {}) {
    Object.assign(this, { token, retrySeconds, onRetry, signal: this.#controller.signal });
  }

  cancel() { this.#controller.abort(); }

  // sendRequest returns the content and the headers of a successful response.
  async sendRequest(method, path, body) {
    let deadline = performance.now() + this.retrySeconds * 1000;
    for (let backoffSeconds = 0.25; ; backoffSeconds = Math.min(2 * backoffSeconds, 5)) {
      try {
        if (path !== "v1/records") return await this.#sendOnce(method, path, body);
        const queuedAt = performance.now();
        return await this.#scheduleUpload(() => {
          deadline += performance.now() - queuedAt;
          return this.#sendOnce(method, path, body);
        });
      } catch (error) {
        const delayMilliseconds = 1000 * (error.retrySeconds + backoffSeconds * Math.random());
        const isRetryable = retryableStatuses.includes(error.status) && error.code !== "quota_exceeded";
        if (this.signal.aborted || !isRetryable || performance.now() + delayMilliseconds > deadline) throw error;
        this.onRetry(error);
        await new Promise(resolve => setTimeout(resolve, delayMilliseconds));
      }
    }
  }

  // #scheduleUpload calls send, which makes one attempt. Its duration counts whether it succeeds or fails.
  #scheduleUpload(send) {
    const isSequential = this.#isLinkSlow;
    const upload = (isSequential ? this.#lastUpload : Promise.resolve()).then(async () => {
      const startedAt = performance.now();
      try {
        const response = await send();
        if (isSequential && performance.now() - startedAt < slowUploadMilliseconds / (2 * uploadConcurrency)) this.#isLinkSlow = false;
        return response;
      } finally {
        if (performance.now() - startedAt >= slowUploadMilliseconds) this.#isLinkSlow = true;
      }
    });
    this.#lastUpload = Promise.allSettled([this.#lastUpload, upload]).then(() => {});
    return upload;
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
    if (response.ok) return { content, headers: response.headers };
    const isJSON = response.headers.get("Content-Type") === "application/json";
    throw new GatewayError(response.status, isJSON ? parseJSON(content) : {}, Number(response.headers.get("Retry-After")) || 0);
  }

  async postKeys(path, keys) { return parseJSON((await this.sendRequest("POST", path, JSON.stringify({ keys }))).content); }

  async saveBlock(content) { return parseJSON((await this.sendRequest("POST", "v1/records", content)).content).key; }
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
  isNotarized = true;

  constructor(file) { this.file = file; }

  get hasStarted() { return this.#chunks.length > 0; }

  // #checkQuota throws a QuotaError unless the chunks that are not saved yet, and the blocks that link all chunkCount, fit.
  async #checkQuota(session, chunkCount) {
    const { remaining_bytes: remainingBytes } = parseJSON((await session.sendRequest("GET", "v1/quota")).content);
    if (remainingBytes === null) return;
    let neededBytes = 0;
    const addCharge = byteCount => { neededBytes += Math.max(minChargeBytes, byteCount); return "0".repeat(64); };
    const chunks = Array.from({ length: chunkCount }, (_, index) => {
      const byteCount = Math.min(chunkBytes, this.file.size - index * chunkBytes);
      return this.#chunks[index] ?? { codec: rawCodec, key: addCharge(byteCount), totalBytes: byteCount, fileBytes: byteCount };
    });
    await saveTree(this.file.name, chunks, content => addCharge(content.length));
    if (neededBytes > remainingBytes) throw new QuotaError(neededBytes, remainingBytes);
  }

  // saveFile sets cid. It holds uploadConcurrency chunks in memory.
  async saveFile(session, reportProgress) {
    const chunkCount = Math.max(1, Math.ceil(this.file.size / chunkBytes));
    let nextIndex = 0;
    const runWorker = async () => {
      while (nextIndex < chunkCount) {
        const index = nextIndex++;
        if (this.#chunks[index]) continue;
        const content = await this.file.slice(index * chunkBytes, (index + 1) * chunkBytes).arrayBuffer();
        const key = await session.saveBlock(content);
        this.#chunks[index] ??= { codec: rawCodec, key, totalBytes: content.byteLength, fileBytes: content.byteLength };
        reportProgress(this.#savedBytes += content.byteLength, this.file.size);
      }
    };
    reportProgress(this.#savedBytes, this.file.size);
    await this.#checkQuota(session, chunkCount);
    await Promise.all(Array.from({ length: uploadConcurrency }, runWorker));
    const nodes = await saveTree(this.file.name, this.#chunks, content => session.saveBlock(content));
    this.cid = formatCID(nodes[0]);
    this.#unsignedBlocks = new Map([...nodes, ...this.#chunks].map(block => [block.key, block]));
    for (const node of nodes) this.#unsignedBlocks.set(node.key, node); // A chunk may equal a node.
    this.blockCount = this.#unsignedBlocks.size;
  }

  // collectReceipt returns the receipt file, in the format of docs/receipts.md. Each record is notarized, unless allowsUnnotarized is set.
  async collectReceipt(session, reportProgress, allowsUnnotarized) {
    while (this.#unsignedBlocks.size > 0) {
      reportProgress(this.blockCount - this.#unsignedBlocks.size, this.blockCount);
      const keys = [];
      for (const key of this.#unsignedBlocks.keys()) {
        if (keys.push(key) === maxReceiptKeyCount) break;
      }
      const { records, certificates, ...header } = await session.postKeys("v1/receipts", keys);
      const signed = records.filter(item => !item.error && (item.countersignatures || allowsUnnotarized));
      if (signed.length === 0) {
        const error = records.find(item => item.error)?.error;
        throw new GatewayError(503, { code: !error ? "not_notarized" : error.includes("denylist") ? "withheld" : "unavailable", error });
      }
      for (const item of signed) {
        this.isNotarized &&= Boolean(item.countersignatures);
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

const readNode = async (session, block) => decodeNode((await session.sendRequest("GET", `v1/records/${block.key}`)).content);

// resolvePath returns the block at the path of reference. The gateway applies its denylist, which may have only that path.
async function resolvePath(session, reference) {
  const { headers } = await session.sendRequest("GET", `ipfs/${formatReference(reference)}?format=raw`);
  const found = findReference(headers.get("Content-Disposition") ?? "");
  if (!found) throw new InvalidBlockError("the path ends at an unsupported CID");
  return found.root;
}

// describeDeposit returns the block and the url of the content that reference names, and its name and size if it has them.
export async function describeDeposit(session, reference) {
  const url = `ipfs/${formatReference(reference)}`, name = reference.names.at(-1);
  const block = name === undefined ? reference.root : await resolvePath(session, reference);
  if (block.codec === rawCodec) return { block, url, name };
  const node = await readNode(session, block);
  if (!node.isDirectory) return { block, url, name, byteCount: node.fileBytes };
  // A name that is not UTF-8 is decoded with U+FFFD, and so no longer resolves.
  if (node.links.length === 1 && !node.isSharded && !node.links[0].name.includes("\uFFFD")) {
    const [link] = node.links, child = link.codec === rawCodec ? { fileBytes: link.totalBytes } : await readNode(session, link);
    if (!child.isDirectory) {
      const file = { root: reference.root, names: [...reference.names, link.name] };
      await resolvePath(session, file);
      return { block, url: `ipfs/${formatReference(file)}`, name: link.name, byteCount: child.fileBytes };
    }
  }
  return { block, url: `${url}/`, name, isDirectory: true };
}

// TreeCheck has the holders of a tree's blocks prove them, in random order, and keeps the worst result.
export class TreeCheck {
  checkedCount = 0;
  // proverCount is the least of any block that was challenged. Each of the other counts is of the blocks with that result.
  proverCount = Infinity;
  unsavedCount = 0;
  unknownCount = 0;
  // These have the paths of the entries with a missing or a withheld block. The root's is "".
  missingPaths = new Set();
  withheldPaths = new Set();
  #pending;
  #queued;

  constructor(root) {
    this.#pending = [{ ...root, path: "" }];
    this.#queued = new Set([root.codec + root.key]);
  }

  get isComplete() { return this.#pending.length === 0; }

  // #addChildren returns false if block cannot be read, because it is withheld or missing.
  async #addChildren(session, block) {
    let node;
    try {
      node = await readNode(session, block);
    } catch (error) {
      const paths = { withheld: this.withheldPaths, not_found: this.missingPaths }[error.code];
      if (!paths) throw error;
      paths.add(block.path);
      return false;
    }
    for (const link of node.links) {
      const name = !node.isDirectory ? "" : link.name.slice(node.isSharded ? 2 : 0); // A shard's link starts with its index.
      if (!this.#queued.has(link.codec + link.key)) this.#pending.push({ ...link, path: [block.path, name].filter(Boolean).join("/") });
      this.#queued.add(link.codec + link.key);
    }
    return true;
  }

  async checkNextBatch(session) {
    const blocks = [];
    while (blocks.length < maxCheckKeyCount && this.#pending.length > 0) {
      const index = Math.floor(Math.random() * this.#pending.length), block = this.#pending[index];
      this.#pending[index] = this.#pending.at(-1);
      this.#pending.pop();
      if (block.codec !== protobufCodec || await this.#addChildren(session, block)) blocks.push(block);
    }
    if (blocks.length === 0) return;
    const { results } = await session.postKeys("v1/check", blocks.map(block => block.key));
    for (const [index, result] of results.entries()) {
      this.checkedCount++;
      if (result.withheld) this.withheldPaths.add(blocks[index].path);
      else if (result.not_found) this.missingPaths.add(blocks[index].path);
      else if (result.error || !result.saved && result.unfinished_count) this.unknownCount++;
      else {
        if (!result.saved) this.unsavedCount++;
        this.proverCount = Math.min(this.proverCount, result.provers.length);
      }
    }
  }
}
