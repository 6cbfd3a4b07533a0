// Has the holders of a tree's blocks prove them.

import { GatewayError } from "./deposit-client.js";
import { runQueue } from "./deposit-queue.js";
import { decodeNode, protobufCodec } from "./deposit-tree.js";

const maxCheckKeyCount = 32, checkConcurrency = 2, writeQuorum = 5;
// A check remembers only so many leaves, and so may check a later one twice.
const maxSeenLeafCount = 100_000;

// Tally has the worst of some results of POST /v1/check.
class Tally {
  checkedCount = 0;
  // proverCount is the least of any block that was challenged. Each of the other counts is of the blocks with that result.
  proverCount = Infinity;
  unsavedCount = 0;
  unknownCount = 0;
  // These have the paths of the entries with a missing or a withheld block. The root's is "".
  missingPaths = new Set();
  withheldPaths = new Set();

  addResult({ path }, result) {
    this.checkedCount++;
    if (result.withheld) this.withheldPaths.add(path);
    else if (result.not_found) this.missingPaths.add(path);
    else if (result.error || !result.saved && result.unfinished_count) this.unknownCount++;
    else {
      if (!result.saved) this.unsavedCount++;
      this.proverCount = Math.min(this.proverCount, result.provers.length);
    }
  }
}

// mayImprove reports whether result may become "saved" once the members that have not answered do.
const mayImprove = result => !result.saved && !result.withheld && !result.not_found &&
  Boolean(result.error || result.provers.length + (result.awaited_members?.length ?? result.unfinished_count ?? 0) >= writeQuorum);

// TreeCheck is one check of a tree. It runs once, so that no result of an earlier check is shown as a new proof.
export class TreeCheck {
  startedAt = new Date();
  // totalBytes is what the root says about the tree, and checkedBytes the part that has a final result.
  totalBytes = 0;
  checkedBytes = 0;
  #tally = new Tally();
  // #openResults has the latest result of each block that is being retried, or was given up.
  #openResults = new Map();
  #pending;
  #seen = new Set();
  #remainingCount;
  // #unsettledCount is the blocks that are known and have no result.
  #unsettledCount = 1;

  // With a finite maxBlockCount the blocks are a random sample. Otherwise they are taken depth first, which keeps few of them pending.
  constructor(root, maxBlockCount) {
    this.#pending = [{ ...root, path: "", isRoot: true }];
    this.#remainingCount = maxBlockCount;
  }

  // getTally includes the results that may still improve. isComplete means that it covers every block.
  getTally() {
    const tally = Object.assign(new Tally(), this.#tally, { isComplete: this.#unsettledCount === 0, startedAt: this.startedAt });
    for (const [block, result] of this.#openResults) tally.addResult(block, result);
    return tally;
  }

  #takeBlock() {
    if (this.#remainingCount === 0 || this.#pending.length === 0) return undefined;
    const lastIndex = this.#pending.length - 1, index = this.#remainingCount-- === Infinity ? lastIndex : Math.floor(Math.random() * (lastIndex + 1));
    const block = this.#pending[index];
    this.#pending[index] = this.#pending[lastIndex];
    this.#pending.pop();
    return block;
  }

  // #addChildren reads block, unless it has no links or an earlier attempt has done so.
  async #addChildren(session, block) {
    if (block.codec !== protobufCodec || block.ownBytes !== undefined) return;
    const content = await session.readBlock(block), node = decodeNode(content);
    block.ownBytes = content.length;
    if (block.isRoot) this.totalBytes = node.links.reduce((sum, link) => sum + (link.totalBytes ?? 0), content.length);
    for (const link of node.links) {
      const name = !node.isDirectory ? "" : link.name.slice(node.isSharded ? 2 : 0); // A shard's link starts with its index.
      if (this.#seen.has(link.codec + link.key)) {
        this.checkedBytes += link.totalBytes ?? 0;
        continue;
      }
      if (link.codec === protobufCodec || this.#seen.size < maxSeenLeafCount) this.#seen.add(link.codec + link.key);
      this.#pending.push({ ...link, path: [block.path, name].filter(Boolean).join("/") });
      this.#unsettledCount++;
    }
  }

  // #storeResult returns an error for runQueue if block needs another attempt.
  #storeResult(block, result) {
    if (!this.#openResults.delete(block)) this.#unsettledCount--;
    if (mayImprove(result)) {
      this.#openResults.set(block, result);
      return new GatewayError(503, { ...result, code: "unavailable" });
    }
    this.#tally.addResult(block, result);
    this.checkedBytes += block.ownBytes ?? block.totalBytes ?? 0;
  }

  // #storeReadFailure is #storeResult for a block whose links cannot be read.
  #storeReadFailure(block, error) {
    if (error.code === "withheld" || error.code === "not_found") return this.#storeResult(block, { [error.code]: true });
    return error.scope === "record" ? this.#storeResult(block, { error: error.message, awaited_members: error.awaitedMembers }) : error;
  }

  // run calls reportProgress after each request. It returns once each block that it has taken has a final result, or was given up.
  async run(session, reportProgress) {
    const attempt = async blocks => {
      const readErrors = await Promise.all(blocks.map(block => this.#addChildren(session, block).catch(error => error)));
      const keys = blocks.filter((_, index) => !readErrors[index]).map(block => block.key);
      const { results } = keys.length > 0 ? await session.postKeys("v1/check", keys) : {};
      const errors = blocks.map((block, index) => readErrors[index] ? this.#storeReadFailure(block, readErrors[index]) : this.#storeResult(block, results.shift()));
      reportProgress();
      return errors;
    };
    await runQueue(session, { takeItem: () => this.#takeBlock(), attempt, batchSize: maxCheckKeyCount, getConcurrency: () => checkConcurrency });
  }
}
