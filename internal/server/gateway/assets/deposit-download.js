// Downloads a file block by block. A browser's own download would end at the first block that is unavailable.

import { completeQueue } from "./deposit-queue.js";
import { decodeNode, formatHex, InvalidBlockError, rawCodec } from "./deposit-tree.js";

const downloadConcurrency = 8;
// A file above maxMemoryBytes is assembled in the site's private storage on the disk.
const maxMemoryBytes = 128 << 20;
// Nothing tells when the browser has copied a file from there, so only a later visit removes it.
const storedFileLifetimeMilliseconds = 3_600_000;
// With any other type, a browser could run the file's scripts in the page's origin.
const binaryType = "application/octet-stream";

// NoStorageError reports that the browser gives the page no room for a file.
export class NoStorageError extends Error {}

class MemoryOutput {
  #parts = [];

  write(position, data) { this.#parts.push({ position, data: new Blob([data]) }); }
  finish() { return this.#parts.sort((first, second) => first.position - second.position).map(part => part.data); }
  discard() { this.#parts = []; }
}

// getStorageDirectory returns undefined on a site without HTTPS, and in some private windows.
const getStorageDirectory = async () => navigator.storage?.getDirectory?.().catch(() => undefined);

async function openDiskOutput(byteCount) {
  const directory = await getStorageDirectory(), { quota, usage } = directory ? await navigator.storage.estimate() : {};
  if (!(quota - usage > byteCount && FileSystemFileHandle.prototype.createWritable)) throw new NoStorageError(`no room for ${byteCount} bytes`);
  const name = `${Date.now()}-${Math.random()}`, handle = await directory.getFileHandle(name, { create: true }), stream = await handle.createWritable();
  return {
    write: (position, data) => stream.write({ type: "write", position, data }),
    finish: () => stream.close().then(async () => [await handle.getFile()]),
    discard: () => stream.abort().then(() => directory.removeEntry(name)).catch(() => {}), // A later visit removes it.
  };
}

export async function removeOldDownloads() {
  const directory = await getStorageDirectory();
  for await (const [name, handle] of directory ?? []) {
    // The removal fails for a download that is still running in another tab.
    const isOld = /^\d+-0\.\d+$/.test(name) && Date.now() - (await handle.getFile()).lastModified > storedFileLifetimeMilliseconds;
    if (isOld) await directory.removeEntry(name).catch(() => {});
  }
}

// readPart returns the bytes that block itself has, and the blocks that follow them. It requires the size that block's parent states.
async function readPart(session, block) {
  const content = await session.readBlock(block);
  if (crypto.subtle && formatHex(new Uint8Array(await crypto.subtle.digest("SHA-256", content))) !== block.key) {
    throw new Error(`this site has sent other bytes than those of record ${block.key}`);
  }
  const { data, links, childSizes, isFile } = block.codec === rawCodec ? { data: content, links: [], childSizes: [], isFile: true } : decodeNode(content);
  let position = block.position + data.length;
  const children = links.map((link, index) => ({ ...link, byteCount: childSizes[index], position: (position += childSizes[index]) - childSizes[index] }));
  const byteCount = position - block.position;
  if (!isFile || childSizes.length !== links.length || !Number.isSafeInteger(position) || byteCount !== (block.byteCount ?? byteCount)) {
    throw new InvalidBlockError(`block ${block.key} is not a part of a file with ${block.byteCount} bytes`);
  }
  return { data, byteCount, children: children.filter(child => child.byteCount > 0) };
}

// downloadFile returns the file at the block root as a Blob. expectedBytes may be undefined.
export async function downloadFile(session, root, expectedBytes, reportProgress) {
  const pending = [{ ...root, position: 0, byteCount: expectedBytes }];
  let output, totalBytes, doneBytes = 0;
  const attempt = async ([block]) => {
    const { data, byteCount, children } = await readPart(session, block);
    totalBytes ??= byteCount;
    output ??= totalBytes > maxMemoryBytes ? await openDiskOutput(totalBytes) : new MemoryOutput(); // No other attempt runs beside the root's.
    if (data.length > 0) await output.write(block.position, data);
    for (const child of children.reverse()) pending.push(child);
    reportProgress(doneBytes += data.length, totalBytes);
  };
  try {
    await completeQueue(session, { takeItem: () => pending.pop(), attempt, getConcurrency: () => downloadConcurrency });
    return new Blob(await output.finish(), { type: binaryType });
  } catch (error) {
    await output?.discard();
    throw error.name === "QuotaExceededError" ? new NoStorageError(error.message) : error;
  }
}
