// The half of the deposit page that looks a deposit up, checks it and downloads it.

import { TreeCheck } from "./deposit-check.js";
import { describeDeposit, isMissingEntry, Session } from "./deposit-client.js";
import { downloadFile, NoStorageError } from "./deposit-download.js";
import { readReceipt } from "./deposit-receipt.js";
import { findReference, findTypedReference, formatReference, InvalidBlockError } from "./deposit-tree.js";
import { addListener, describeError, describeWait, formatBytes, formatCount, formatList, getElement, setText, setVisible } from "./deposit-view.js";

const groupSize = 7;
// A lookup stops after sampleBlockCount blocks, which is within the burst of a check without a token.
const sampleBlockCount = 64;
// A check that has lasted longer has not "just" proved its first blocks.
const maxRecentMilliseconds = 60_000;
const viewableNamePattern = /\.(pdf|txt|md|csv|tsv|log|json|xml|jpe?g|png|gif|webp|avif)$/i;

// lookup is null, or has the reference of the deposit that the page shows, and later its content.
// Its checkSession and downloadSession are set while that job runs, and fileURL after a download.
let lookup = null;

function showVerdict({ tone = "", title, detail = "", proverCount }) {
  getElement("verdict").className = `verdict ${tone}`;
  setText("verdict-title", title);
  setText("verdict-detail", detail);
  setVisible("verdict-holders", proverCount !== undefined);
  [...getElement("verdict-holders").children].forEach((dot, index) => dot.classList.toggle("absent", index >= proverCount));
}

const askingVerdict = { title: "Asking the holders for proof…" };
const withheldVerdict = {
  tone: "warning", title: "This site withholds this deposit.", isUnreadable: true,
  detail: "Whoever runs this site has blocked it here. It has not been deleted from the archive.",
};
const unknownVerdict = {
  tone: "warning", title: "Too few holders answered to tell.",
  detail: "That does not mean that the deposit is lost. Check again in a few minutes.",
};
const absentKeyVerdict = {
  tone: "warning", title: "No single record has this checksum.", isUnreadable: true,
  detail: "The archive may still have your file. One above 256 KiB that was deposited here or imported is kept in parts, which its SHA-256 cannot find. " +
    "Look it up by its link, its CID or its receipt.",
};

function describeAbsence(isRootPresent) {
  return isRootPresent
    ? { tone: "bad", title: "Part of this deposit is missing.", detail: "If you have the file, deposit it again.", isUnreadable: true }
    : { tone: "bad", title: "The archive has no such deposit.", detail: "Check that the link is complete, and is for this archive.", isUnreadable: true, isAbsent: true };
}

const formatPaths = paths => formatList(Array.from(paths, path => `“${path}”`));
const formatTime = date => date.toLocaleTimeString([], { timeStyle: "short" });

// describeCopies has the tone "good" only if every block was checked, and the gateway calls each saved.
function describeCopies(check) {
  if (check.unknownCount > 0 && check.unsavedCount === 0) return unknownVerdict;
  const { proverCount, startedAt } = check, now = new Date(), isRecent = now - startedAt < maxRecentMilliseconds;
  const time = isRecent ? `at ${formatTime(now)}` : `between ${formatTime(startedAt)} and ${formatTime(now)}`;
  const proof = `${proverCount} of ${groupSize} holders ${proverCount === 1 ? "has" : "have"} ${isRecent ? "just " : ""}proved that they keep`;
  const scope = !check.isComplete ? ` This is the lowest count among ${formatCount(check.checkedCount)} of its parts.`
    : check.checkedCount > 2 ? ` This is the lowest count among all of its ${formatCount(check.checkedCount)} parts.` : "";
  if (check.unsavedCount > 0) {
    return { tone: "warning", title: `${proof} it.`, proverCount, detail: `That is too few to count as safe. Some may be offline for now.${scope}` };
  }
  if (!check.isComplete) {
    return { title: "Only a sample has been checked so far.", detail: `${proof} those parts, ${time}.${scope} Another part may have too few, so check every part to know.` };
  }
  const margin = proverCount < groupSize ? " That is enough, and the archive replaces holders that stay away." : "";
  return { tone: "good", title: `${proof} it.`, proverCount, detail: `Each read its copy to answer, ${time}.${margin}${scope}` };
}

// describeCheck sets isFinal if further blocks would not change the verdict. Within a collection, it names the entries that cannot be read.
function describeCheck(check, isDirectory) {
  const { withheldPaths, missingPaths } = check;
  if (isDirectory ? withheldPaths.has("") : withheldPaths.size > 0) return { ...withheldVerdict, isFinal: true };
  if (isDirectory ? missingPaths.has("") : missingPaths.size > 0) return { ...describeAbsence(check.checkedCount > 1), isFinal: true };
  const copies = describeCopies(check), withheld = `This site withholds ${formatPaths(withheldPaths)}.`;
  if (withheldPaths.size + missingPaths.size === 0) return copies;
  const others = `As for the rest: ${copies.title} ${copies.detail}`;
  return missingPaths.size > 0
    ? { tone: "bad", title: `The archive lacks all or part of ${formatPaths(missingPaths)}.`, detail: withheldPaths.size > 0 ? `${withheld} ${others}` : others }
    : { tone: "warning", title: withheld, detail: `${withheldVerdict.detail} ${others}` };
}

function describeLookupError(error, { root, names }) {
  if (error.status === 451) return withheldVerdict;
  if (isMissingEntry(error)) {
    return { tone: "bad", title: "This deposit has no such file.", detail: `It has nothing at “${names.join("/")}”. Check the name.`, isUnreadable: true };
  }
  if (error.code === "not_found") return describeAbsence(!error.message.includes(root.key));
  if (error.code === "unavailable") return unknownVerdict;
  if (error instanceof InvalidBlockError) return { tone: "bad", title: "This reference is not that of a file.", isUnreadable: true };
  return { tone: "warning", title: "The check did not finish.", detail: describeError(error) };
}

function showContent({ url, name, byteCount, isDirectory }) {
  setText("result-name", name ?? (isDirectory ? "A collection of files" : "A file without a name"));
  setText("result-size", byteCount === undefined ? "" : formatBytes(byteCount));
  setText("download", isDirectory ? "Browse the files" : "Download");
  const link = getElement("download");
  link.href = lookup.fileURL ?? url;
  getElement("open").href = url;
  if (isDirectory) link.removeAttribute("download");
  else link.download = name ?? "";
  setVisible("download", true);
  setVisible("open", !isDirectory && viewableNamePattern.test(name ?? ""));
}

// showProgress fills the panel of job, which is "check" or "download". Without a totalBytes its bar is indeterminate.
function showProgress(job, doneBytes, totalBytes, detail) {
  const bar = getElement(`${job}-bar`);
  if (totalBytes > 0) Object.assign(bar, { max: totalBytes, value: doneBytes });
  else bar.removeAttribute("value");
  setText(`${job}-detail`, detail);
}

// startJob shows the panel of job, and returns its session. That replaces an earlier one.
function startJob(current, job) {
  const field = `${job}Session`;
  const session = new Session({ reportWait: errors => isCurrentJob(current, job, session) && setText(`${job}-wait`, describeWait(errors, session)) });
  current[field]?.cancel();
  current[field] = session;
  showProgress(job, 0, 0, "");
  setText(`${job}-wait`, "");
  setVisible(`${job}-progress`, true);
  return session;
}

const isCurrentJob = (current, job, session) => current === lookup && current[`${job}Session`] === session;

// finishJob hides the panel of job. It returns false, and does nothing, if the page has gone on to another job.
function finishJob(current, job, session) {
  if (!isCurrentJob(current, job, session)) return false;
  current[`${job}Session`] = null;
  if (getElement(`${job}-progress`).contains(document.activeElement)) getElement("result-name").focus();
  setVisible(`${job}-progress`, false);
  return true;
}

// runCheck asks anew for the proofs of up to maxBlockCount blocks.
async function runCheck(maxBlockCount) {
  const current = lookup, session = startJob(current, "check"), isFull = maxBlockCount === Infinity;
  showVerdict(askingVerdict);
  setVisible("check-all", false);
  setVisible("check-again", false);
  getElement("result-name").focus();
  let check, verdict;
  const reportProgress = () => {
    if (!isCurrentJob(current, "check", session)) return;
    const tally = check.getTally(), interim = describeCheck(tally, current.content.isDirectory), checkedBytes = Math.min(check.checkedBytes, check.totalBytes);
    if (interim.isFinal) return session.cancel();
    showVerdict(["warning", "bad"].includes(interim.tone) ? interim : askingVerdict);
    if (isFull) showProgress("check", checkedBytes, check.totalBytes, `${formatBytes(checkedBytes)} of ${formatBytes(check.totalBytes)} checked.`);
  };
  try {
    current.content ??= await describeDeposit(session, current.reference);
    if (!isCurrentJob(current, "check", session)) return;
    showContent(current.content);
    check = new TreeCheck(current.content.block, maxBlockCount);
    await check.run(session, reportProgress);
  } catch (error) {
    if (isMissingEntry(error) && current.reference.fallback && current === lookup) return startLookup(current.reference.fallback);
    if (error.name !== "AbortError" && !(check && error.scope === "record")) verdict = describeLookupError(error, current.reference);
  }
  if (!finishJob(current, "check", session)) return;
  const tally = check?.getTally();
  verdict ??= tally?.checkedCount > 0 ? describeCheck(tally, current.content.isDirectory) : { title: "The check was stopped." };
  if (verdict.isAbsent && current.reference.isKey) verdict = absentKeyVerdict;
  showVerdict(verdict);
  if (verdict.isUnreadable) {
    setVisible("download", false);
    setVisible("open", false);
    if (!current.content?.name) setText("result-name", "Your lookup");
  }
  setVisible("check-all", Boolean(tally) && !tally.isComplete && !verdict.isUnreadable);
  setVisible("check-again", true);
}

// startDownload assembles the file and saves it. One that the page cannot assemble is left to the browser's own download.
async function startDownload() {
  const current = lookup, { content } = current, session = startJob(current, "download"), link = getElement("download");
  setText("download-error", "");
  const outcome = await downloadFile(session, content.fileBlock, content.byteCount, (doneBytes, totalBytes) => isCurrentJob(current, "download", session) &&
    showProgress("download", doneBytes, totalBytes, `${formatBytes(doneBytes)} of ${formatBytes(totalBytes)} downloaded. Keep this page open.`)).catch(error => error);
  if (!finishJob(current, "download", session) || outcome.name === "AbortError") return;
  if (outcome instanceof Blob) current.fileURL = URL.createObjectURL(outcome);
  else if (outcome instanceof NoStorageError || outcome instanceof InvalidBlockError) current.fileURL = content.url;
  else return setText("download-error", { not_found: "Part of this file is missing.", withheld: withheldVerdict.title }[outcome.code] ?? describeError(outcome));
  Object.assign(link, { href: current.fileURL, download: content.name ?? content.fileBlock.key }).click();
}

export const isDownloading = () => Boolean(lookup?.downloadSession);

export function closeLookup() {
  lookup?.checkSession?.cancel();
  lookup?.downloadSession?.cancel();
  URL.revokeObjectURL(lookup?.fileURL);
  lookup = null;
  setVisible("result", false);
  setText("lookup-error", "");
}

// startLookup shows the deposit of reference or, if that is null, invalidMessage.
function startLookup(reference, invalidMessage) {
  closeLookup();
  if (!reference) return setText("lookup-error", invalidMessage);
  history.replaceState(null, "", `#${reference.isKey ? reference.root.key : formatReference(reference)}`);
  lookup = { reference };
  setVisible("receipt-note", Boolean(reference.isFromReceipt));
  setText("result-name", "Your lookup");
  setText("result-size", "");
  setText("download-error", "");
  for (const id of ["download", "open", "download-progress"]) setVisible(id, false);
  setVisible("result", true);
  runCheck(sampleBlockCount);
}

const invalidLinkMessage = "That is not the link or the reference of a deposit. Check that you have all of it.";
export const lookUpLocation = () => startLookup(findReference(location.hash), location.hash ? invalidLinkMessage : "");

const receiptMessages = {
  "other-file": "That file is not a receipt.",
  invalid: "That is not a valid receipt: it is incomplete or has been changed. Try another copy of it, or look up the deposit's link.",
  several: 'That receipt lists several separate files. Look up each by its key, or use "fenwick check".',
  unsupported: 'This page cannot read that kind of receipt. Use "fenwick receipt verify".',
};

async function lookUpReceipt(input) {
  const [file] = input.files;
  if (!file) return;
  closeLookup();
  const outcome = await readReceipt(file).catch(error => error);
  input.value = "";
  if (outcome instanceof Error) startLookup(null, receiptMessages[outcome.reason] ?? describeError(outcome));
  else startLookup({ ...outcome, isKey: false, isFromReceipt: true });
}

addListener("lookup-form", "submit", () => startLookup(findTypedReference(getElement("reference").value), invalidLinkMessage));
addListener("receipt-file", "change", lookUpReceipt);
addListener("check-again", "click", () => {
  lookup.content = undefined; // The site may have withheld its path since.
  runCheck(sampleBlockCount);
});
addListener("check-all", "click", () => runCheck(Infinity));
addListener("stop-check", "click", () => lookup.checkSession?.cancel());
addListener("stop-download", "click", () => lookup.downloadSession?.cancel());
getElement("download").addEventListener("click", event => {
  if (!lookup.content?.fileBlock || lookup.fileURL) return;
  event.preventDefault();
  if (!lookup.downloadSession) startDownload();
});
addEventListener("hashchange", lookUpLocation);
