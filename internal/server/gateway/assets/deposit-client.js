// The deposit page's calls of the gateway. Every URL is relative, to keep a proxy's path prefix.

import { retryRequest } from "./deposit-queue.js";
import { decodeNode, findReference, formatReference, InvalidBlockError, rawCodec } from "./deposit-tree.js";

const attemptTimeoutMilliseconds = 90_000;
const temporaryStatuses = [0, 408, 429, 502, 503, 504];
// A stalled member is replaced after the departure timeout. minRetrySeconds covers a restart of the gateway of a network with a shorter one.
const defaultDepartureSeconds = 600, departureTimeoutFactor = 1.5, minRetrySeconds = 120;

// GatewayError has the status 0 if no response arrived, and no code if the response is not a gateway's.
// Its scope is that of runQueue, or undefined if a retry cannot help.
export class GatewayError extends Error {
  constructor(status, { code, error, awaited_members: awaitedMembers = [] } = {}, retryAfterSeconds = 0) {
    super(error ?? `HTTP status ${status}`);
    Object.assign(this, { status, code, awaitedMembers, retryAfterSeconds });
    if (temporaryStatuses.includes(status) && code !== "quota_exceeded") this.scope = code === "unavailable" || awaitedMembers.length > 0 ? "record" : "site";
  }
}

export const parseJSON = content => JSON.parse(new TextDecoder().decode(content));

// Session has the token, the cancellation and the retry timeout of one job.
export class Session {
  #controller = new AbortController();
  #departureSeconds = defaultDepartureSeconds;

  // reportWait receives the errors that are being retried, whenever those may have changed.
  constructor({ token = "", reportWait = () => {} } = {}) {
    Object.assign(this, { token, reportWait, signal: this.#controller.signal });
  }

  get retryMilliseconds() { return 1000 * Math.max(minRetrySeconds, departureTimeoutFactor * this.#departureSeconds); }

  // cancel makes the job fail with reason, or with an AbortError.
  cancel(reason) { this.#controller.abort(reason); }

  // sendRequest makes one attempt, and returns the content and the headers of a successful response.
  async sendRequest(method, path, body) {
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
    this.#departureSeconds = Number(response.headers.get("Fenwick-Departure-Timeout")) || this.#departureSeconds;
    if (response.ok) return { content, headers: response.headers };
    const isJSON = response.headers.get("Content-Type") === "application/json";
    throw new GatewayError(response.status, isJSON ? parseJSON(content) : {}, Number(response.headers.get("Retry-After")) || 0);
  }

  async postKeys(path, keys) { return parseJSON((await this.sendRequest("POST", path, JSON.stringify({ keys }))).content); }

  async readBlock(block) { return (await this.sendRequest("GET", `v1/records/${block.key}`)).content; }
}

// getDepositAccess returns "open", "token" or "closed". The request is malformed, so that only its authorization runs.
export async function getDepositAccess() {
  const failure = await new Session().postKeys("v1/receipts", []).catch(error => error);
  return { unauthorized: "token", forbidden: "closed" }[failure.code] ?? "open";
}

const readNode = async (session, block) => decodeNode(await retryRequest(session, () => session.readBlock(block)));

// isMissingEntry reports whether error says that a directory lacks a name of a path.
export const isMissingEntry = error => error?.code === "not_found" && error.message.includes("no such entry");

// resolvePath returns the block at the path of reference. The gateway applies its denylist, which may have only that path.
async function resolvePath(session, reference) {
  const { headers } = await retryRequest(session, () => session.sendRequest("GET", `ipfs/${formatReference(reference)}?format=raw`));
  const found = findReference(headers.get("Content-Disposition") ?? "");
  if (!found) throw new InvalidBlockError("the path ends at an unsupported CID");
  return found.root;
}

// describeDeposit returns the block and the url of the content that reference names, and its name and size if it has them.
// Unless it is a directory, fileBlock is the root of the file itself, whereas block may be the directory that has only that file.
export async function describeDeposit(session, reference) {
  const url = `ipfs/${formatReference(reference)}`, name = reference.names.at(-1);
  const block = name === undefined ? reference.root : await resolvePath(session, reference);
  if (block.codec === rawCodec) return { block, fileBlock: block, url, name };
  const node = await readNode(session, block);
  if (!node.isDirectory) return { block, fileBlock: block, url, name, byteCount: node.fileBytes };
  // A name that is not UTF-8 is decoded with U+FFFD, and so no longer resolves.
  if (node.links.length === 1 && !node.isSharded && !node.links[0].name.includes("\uFFFD")) {
    const [link] = node.links, child = link.codec === rawCodec ? { fileBytes: link.totalBytes } : await readNode(session, link);
    if (!child.isDirectory) {
      const file = { root: reference.root, names: [...reference.names, link.name] };
      await resolvePath(session, file);
      return { block, fileBlock: link, url: `ipfs/${formatReference(file)}`, name: link.name, byteCount: child.fileBytes };
    }
  }
  return { block, url: `${url}/`, name, isDirectory: true };
}
