// The deposit page's user interface. Names and messages enter the page only through textContent.

import { Deposit, describeDeposit, GatewayError, getDepositAccess, QuotaError, Session, TreeCheck } from "./deposit-client.js";
import { readReceipt } from "./deposit-receipt.js";
import { findReference, formatReference, InvalidBlockError } from "./deposit-tree.js";

const groupSize = 7;
// A lookup stops after sampleBlockCount blocks, which is within the burst of a check without a token.
const sampleBlockCount = 64;
const depositRetrySeconds = 120, lookupRetrySeconds = 20;
const maxListedPathCount = 3;

const getElement = id => document.getElementById(id);
const setText = (id, text) => { getElement(id).textContent = text; };
const setVisible = (id, isVisible) => { getElement(id).hidden = !isVisible; };
const formatCount = count => count.toLocaleString("en");

function formatBytes(byteCount) {
  const units = [byteCount === 1 ? "byte" : "bytes", "kB", "MB", "GB", "TB"];
  const index = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** index).toFixed(index === 0 ? 0 : 1)} ${units[index]}`;
}

function describeError(error) {
  if (error instanceof DOMException) return "The file could not be read. It may have changed or moved, so choose it again.";
  if (error instanceof QuotaError) {
    return `This needs ${formatBytes(error.neededBytes)}, and this access code's allowance has ${formatBytes(error.remainingBytes)} left, ` +
      "so it was not sent. Choose a smaller file, or ask whoever runs this site for more.";
  }
  if (!(error instanceof GatewayError)) return `Something went wrong: ${error.message}`;
  if (error.status === 0) return "This site cannot be reached. Check your connection, and try again.";
  if (!error.code && error.status >= 500) return "This site's connection to the archive is down. Try again in a few minutes.";
  return {
    unauthorized: "That access code is not valid. Check it, or ask for a new one.",
    forbidden: "This site does not take deposits.",
    quota_exceeded: "The file does not fit into what is left of this access code's allowance. Ask whoever runs this site for more.",
    withheld: "This site does not accept this file.",
    group_full: "The archive has no room for this file at the moment.",
    busy: "This site is busy. Try again in a few minutes.",
    unavailable: "Too few holders are answering. Try again in a few minutes.",
    not_notarized: "The holders have signed, but none of the archive's notaries has answered to vouch for them. Ask again in a few minutes.",
    upload_timeout: "Your connection is too slow at the moment. Try again.",
  }[error.code] ?? `This site reported a problem: ${error.message}`;
}

// deposit is that of the chosen file, and depositSession is null unless a step of it is running.
let deposit = null, depositSession = null;
// lacksReceipt is true from the end of a deposit until its receipt has been saved or given up.
let lacksReceipt = false;

function chooseFile() {
  const [file] = getElement("file").files;
  deposit = file ? new Deposit(file) : null;
  setText("file-name", file?.name ?? "Choose a file");
  setText("file-size", file ? formatBytes(file.size) : "of any type and size");
  setText("deposit-button", "Deposit");
  setText("deposit-error", "");
}

function showProgress(doneCount, totalCount, detail) {
  Object.assign(getElement("progress"), { max: Math.max(1, totalCount), value: doneCount });
  setText("progress-detail", detail);
}

// runDepositStep shows the progress of step, and returns its error, or null.
async function runDepositStep(title, step) {
  const onRetry = () => setText("progress-detail", "Waiting for the archive to answer. Nothing is lost.");
  const token = getElement("token").value.trim();
  const session = depositSession = new Session({ token, retrySeconds: depositRetrySeconds, onRetry });
  setText("deposit-error", "");
  setText("progress-title", title);
  setVisible("deposit-progress", true);
  getElement("cancel").focus();
  try {
    if (/[^ -~]/.test(token)) throw new GatewayError(401, { code: "unauthorized" }); // A header cannot carry it.
    await step(session);
    return null;
  } catch (error) {
    if (error.code === "unauthorized") showTokenField();
    setText("deposit-error", session.signal.aborted ? "Stopped. What has been sent stays in the archive." : describeError(error));
    return error;
  } finally {
    session.cancel();
    depositSession = null;
    setVisible("deposit-progress", false);
  }
}

async function startDeposit() {
  setVisible("deposit-form", false);
  const failure = await runDepositStep(`Depositing ${deposit.file.name}`, session => deposit.saveFile(session, (savedBytes, totalBytes) =>
    showProgress(savedBytes, totalBytes, `${formatBytes(savedBytes)} of ${formatBytes(totalBytes)} saved. Keep this page open.`)));
  if (failure) {
    const isUnreadable = failure instanceof DOMException;
    if (isUnreadable) { // A browser reports no change if the same file is chosen again.
      clearFile();
      setText("deposit-error", describeError(failure));
    }
    setVisible("deposit-form", true);
    setText("deposit-button", deposit?.hasStarted ? "Continue" : "Deposit");
    getElement(isUnreadable ? "file" : "deposit-button").focus();
    return getElement("deposit-error").scrollIntoView({ block: "nearest" });
  }
  lacksReceipt = true;
  history.replaceState(null, "", `#${deposit.cid}`);
  closeLookup();
  getElement("link").value = getElement("reference").value = location.href;
  setText("done-title", `${deposit.file.name} is saved in the archive.`);
  setText("copy-link", "Copy");
  setVisible("deposit-done", true);
  await requestReceipt();
}

async function requestReceipt(allowsUnnotarized = false) {
  const link = getElement("receipt");
  setText("receipt-summary", "");
  setVisible("receipt-form", false);
  const failure = await runDepositStep("Collecting the holders' signatures for your receipt", async session => {
    const receipt = await deposit.collectReceipt(session, (signedCount, totalCount) =>
      showProgress(signedCount, totalCount, `${formatCount(signedCount)} of ${formatCount(totalCount)} parts signed.`), allowsUnnotarized);
    URL.revokeObjectURL(link.href);
    Object.assign(link, { href: URL.createObjectURL(receipt), download: `${deposit.file.name}.receipt` });
  });
  const evidence = deposit.isNotarized ? "It has the dated signatures of at least five holders and a notary, as evidence that they had your file today."
    : "It has five or more dated signatures, but no notary vouches that they are by your file's holders, so it is weaker evidence.";
  setText("receipt-summary", failure ? "The link works, but there is no receipt yet." : `Save the receipt too, before you leave this page. ${evidence}`);
  setVisible("receipt", !failure);
  setVisible("retry-receipt", Boolean(failure));
  setVisible("unnotarized-receipt", failure?.code === "not_notarized");
  const needsToken = failure?.code === "unauthorized";
  getElement(needsToken ? "done-actions" : "deposit-notice").before(getElement("token-field"));
  setVisible("receipt-form", true);
  getElement(needsToken ? "token" : "done-title").focus();
}

function clearFile() {
  getElement("file").value = "";
  chooseFile();
}

function resetDeposit() {
  if (lacksReceipt && !confirm("You have not saved the receipt for this file. Continue without it?")) return;
  lacksReceipt = false;
  getElement("deposit-notice").before(getElement("token-field"));
  clearFile();
  setVisible("deposit-done", false);
  setVisible("deposit-form", true);
  getElement("file").focus();
}

async function copyLink() {
  getElement("link").select();
  try {
    await navigator.clipboard.writeText(getElement("link").value);
    setText("copy-link", "Copied");
  } catch { // Only HTTPS and loopback have navigator.clipboard.
    setText("copy-link", document.execCommand("copy") ? "Copied" : "Selected");
  }
}

function showTokenField() {
  setVisible("token-field", true);
  getElement("token").required = true;
}

// lookup is null, or has the reference and the session of the deposit that the page shows, and later its content and its check.
let lookup = null;

function showVerdict({ tone = "", title, detail = "", proverCount }) {
  getElement("verdict").className = `verdict ${tone}`;
  setText("verdict-title", title);
  setText("verdict-detail", detail);
  setVisible("verdict-holders", proverCount !== undefined);
  [...getElement("verdict-holders").children].forEach((dot, index) => dot.classList.toggle("absent", index >= proverCount));
}

const withheldVerdict = {
  tone: "warning", title: "This site withholds this deposit.", isUnreadable: true,
  detail: "Whoever runs this site has blocked it here. It has not been deleted from the archive.",
};
const unknownVerdict = {
  tone: "warning", title: "Too few holders answered to tell.",
  detail: "That does not mean that the deposit is lost. Check again in a few minutes.",
};

function describeAbsence(isRootPresent) {
  return isRootPresent
    ? { tone: "bad", title: "Part of this deposit is missing.", detail: "If you have the file, deposit it again.", isUnreadable: true }
    : { tone: "bad", title: "The archive has no such deposit.", detail: "Check that the link is complete, and is for this archive.", isUnreadable: true };
}

function formatPaths(paths) {
  const listed = [...paths].sort().slice(0, maxListedPathCount).map(path => `“${path}”`).join(", ");
  return paths.size > maxListedPathCount ? `${listed} and ${formatCount(paths.size - maxListedPathCount)} more` : listed;
}

// describeCopies has the tone "good" only if every block was checked, and the gateway calls each saved.
function describeCopies(check) {
  if (check.unknownCount > 0 && check.unsavedCount === 0) return unknownVerdict;
  const { proverCount } = check, time = new Date().toLocaleTimeString([], { timeStyle: "short" });
  const proof = `${proverCount} of ${groupSize} holders ${proverCount === 1 ? "has" : "have"} just proved that they keep`;
  const scope = !check.isComplete ? ` This is the lowest count among ${formatCount(check.checkedCount)} of its parts, chosen at random.`
    : check.checkedCount > 2 ? ` This is the lowest count among all of its ${formatCount(check.checkedCount)} parts.` : "";
  if (check.unsavedCount > 0) {
    return { tone: "warning", title: `${proof} it.`, proverCount, detail: `That is too few to count as safe. Some may be offline, so check again later.${scope}` };
  }
  if (!check.isComplete) {
    return { title: "Only a sample has been checked so far.", detail: `${proof} those parts.${scope} Another part may have too few, so check every part to know.` };
  }
  const margin = proverCount < groupSize ? " That is enough, and the archive replaces holders that stay away." : "";
  return { tone: "good", title: `${proof} it.`, proverCount, detail: `Each read its copy to answer, at ${time}.${margin}${scope}` };
}

// describeCheck sets isFinal if further blocks would not change the verdict. Within a collection, it names the entries that cannot be read.
function describeCheck(check, isDirectory) {
  const { withheldPaths, missingPaths } = check;
  if (isDirectory ? withheldPaths.has("") : withheldPaths.size > 0) return { ...withheldVerdict, isFinal: true };
  if (isDirectory ? missingPaths.has("") : missingPaths.size > 0) return { ...describeAbsence(check.checkedCount > 1), isFinal: true };
  const copies = describeCopies(check), withheld = `This site withholds ${formatPaths(withheldPaths)}.`;
  if (withheldPaths.size + missingPaths.size === 0) return { ...copies, isFinal: copies === unknownVerdict };
  const others = `As for the rest: ${copies.title} ${copies.detail}`;
  return missingPaths.size > 0
    ? { tone: "bad", title: `The archive lacks all or part of ${formatPaths(missingPaths)}.`, detail: withheldPaths.size > 0 ? `${withheld} ${others}` : others }
    : { tone: "warning", title: withheld, detail: `${withheldVerdict.detail} ${others}` };
}

function describeLookupError(error, { root, names }) {
  if (error.status === 451) return withheldVerdict;
  if (error.code === "not_found" && error.message.includes("no such entry")) {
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
  link.href = url;
  if (isDirectory) link.removeAttribute("download");
  else link.download = name ?? "";
  setVisible("download", true);
}

// continueLookup checks blocks until there are maxBlockCount results, or one that ends the check.
async function continueLookup(maxBlockCount) {
  const current = lookup, { reference, session } = current;
  showVerdict({ title: "Asking the holders for proof…" });
  setVisible("check-all", false);
  getElement("result-name").focus();
  let verdict, canContinue = false;
  try {
    const content = current.content ??= await describeDeposit(session, reference);
    const check = current.check ??= new TreeCheck(content.block);
    if (current !== lookup) return;
    showContent(content);
    do {
      await check.checkNextBatch(session);
      verdict = describeCheck(check, content.isDirectory);
      if (current === lookup && maxBlockCount > sampleBlockCount) setText("verdict-detail", `${formatCount(check.checkedCount)} parts checked.`);
    } while (!check.isComplete && check.checkedCount < maxBlockCount && !verdict.isFinal);
    canContinue = !check.isComplete && !verdict.isFinal;
  } catch (error) {
    verdict = describeLookupError(error, reference);
  }
  if (current !== lookup) return;
  showVerdict(verdict);
  if (verdict.isUnreadable) {
    setVisible("download", false);
    if (!current.content?.name) setText("result-name", "Your lookup");
  }
  setVisible("check-all", canContinue);
}

function closeLookup() {
  lookup?.session.cancel();
  lookup = null;
  setVisible("result", false);
  setText("lookup-error", "");
}

// startLookup shows the deposit of reference or, if that is null, invalidMessage.
function startLookup(reference, invalidMessage) {
  closeLookup();
  if (!reference) return setText("lookup-error", invalidMessage);
  history.replaceState(null, "", `#${formatReference(reference)}`);
  lookup = { reference, session: new Session({ retrySeconds: lookupRetrySeconds }) };
  setVisible("receipt-note", Boolean(reference.isFromReceipt));
  setText("result-name", "Your lookup");
  setText("result-size", "");
  setVisible("download", false);
  setVisible("result", true);
  continueLookup(sampleBlockCount);
}

const invalidLinkMessage = "That is not the link or the reference of a deposit. Check that you have all of it.";
const lookUpLocation = () => startLookup(findReference(location.hash), location.hash ? invalidLinkMessage : "");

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
  else startLookup({ ...outcome, isFromReceipt: true });
}

function addListener(id, type, handle) {
  getElement(id).addEventListener(type, event => {
    event.preventDefault();
    handle(event.target);
  });
}

addListener("file", "change", chooseFile);
addListener("deposit-form", "submit", startDeposit);
addListener("cancel", "click", () => depositSession?.cancel());
addListener("receipt-form", "submit", () => requestReceipt());
addListener("unnotarized-receipt", "click", () => requestReceipt(true));
getElement("receipt").addEventListener("click", () => { lacksReceipt = false; });
addListener("deposit-another", "click", resetDeposit);
addListener("copy-link", "click", copyLink);
addListener("lookup-form", "submit", () => startLookup(findReference(getElement("reference").value), invalidLinkMessage));
addListener("receipt-file", "change", lookUpReceipt);
addListener("check-again", "click", () => startLookup(lookup.reference));
addListener("check-all", "click", () => continueLookup(Infinity));
addEventListener("hashchange", lookUpLocation);
addEventListener("beforeunload", event => (depositSession || lacksReceipt) && event.preventDefault());

chooseFile(); // A reload may keep the choice.
lookUpLocation();
const access = await getDepositAccess();
if (access === "token") showTokenField();
if (access === "closed") {
  setVisible("deposit-form", false);
  setVisible("deposit-closed", true);
}
