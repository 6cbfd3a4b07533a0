// The deposit page's user interface. Names and messages enter the page only through textContent.

import { Deposit, describeDeposit, GatewayError, getDepositAccess, Session, TreeCheck } from "./deposit-client.js";
import { findReference, formatCID, InvalidBlockError } from "./deposit-tree.js";

const groupSize = 7;
// A lookup stops after sampleBlockCount blocks, which is within the burst of a check without a token.
const sampleBlockCount = 64;
const depositRetrySeconds = 120, lookupRetrySeconds = 20;
const receiptPrefixBytes = 1 << 20;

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
  if (!(error instanceof GatewayError)) return `Something went wrong: ${error.message}`;
  if (error.status === 0) return "This site cannot be reached. Check your connection, and try again.";
  return {
    unauthorized: "That access code is not valid. Check it, or ask for a new one.",
    forbidden: "This site does not take deposits.",
    quota_exceeded: "The file does not fit into what is left of this access code's allowance. Ask whoever runs this site for more.",
    withheld: "This site does not accept this file.",
    group_full: "The archive has no room for this file at the moment.",
    busy: "This site is busy. Try again in a few minutes.",
    unavailable: "Too few holders are answering. Try again in a few minutes.",
    upload_timeout: "Your connection is too slow at the moment. Try again.",
  }[error.code] ?? `This site reported a problem: ${error.message}`;
}

// deposit is that of the chosen file, and depositSession is null unless a step of it is running.
let deposit = null, depositSession = null;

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

// runDepositStep shows the progress of step, and returns whether it has succeeded.
async function runDepositStep(title, step) {
  const onRetry = () => setText("progress-detail", "Waiting for the archive to answer. Nothing is lost.");
  const session = depositSession = new Session({ token: getElement("token").value.trim(), retrySeconds: depositRetrySeconds, onRetry });
  setText("deposit-error", "");
  setText("progress-title", title);
  setVisible("deposit-progress", true);
  getElement("cancel").focus();
  try {
    await step(session);
    return true;
  } catch (error) {
    if (error.code === "unauthorized") showTokenField();
    setText("deposit-error", session.signal.aborted ? "Stopped. What has been sent stays in the archive." : describeError(error));
    return false;
  } finally {
    session.cancel();
    depositSession = null;
    setVisible("deposit-progress", false);
  }
}

async function startDeposit() {
  if (/[^ -~]/.test(getElement("token").value.trim())) { // A header cannot carry it.
    return setText("deposit-error", describeError(new GatewayError(401, { code: "unauthorized" })));
  }
  setVisible("deposit-form", false);
  const isSaved = await runDepositStep(`Depositing ${deposit.file.name}`, session => deposit.saveFile(session, (savedBytes, totalBytes) =>
    showProgress(savedBytes, totalBytes, `${formatBytes(savedBytes)} of ${formatBytes(totalBytes)} saved. Keep this page open.`)));
  if (!isSaved) {
    setVisible("deposit-form", true);
    setText("deposit-button", "Continue");
    getElement("deposit-button").focus();
    return getElement("deposit-error").scrollIntoView({ block: "nearest" });
  }
  history.replaceState(null, "", `#${deposit.cid}`);
  closeLookup();
  getElement("link").value = getElement("reference").value = location.href;
  setText("done-title", `${deposit.file.name} is saved in the archive.`);
  setText("copy-link", "Copy");
  setVisible("deposit-done", true);
  await requestReceipt();
}

async function requestReceipt() {
  const link = getElement("receipt");
  setText("receipt-summary", "");
  setVisible("done-actions", false);
  const hasReceipt = await runDepositStep("Collecting the holders' signatures for your receipt", async session => {
    const receipt = await deposit.collectReceipt(session, (signedCount, totalCount) =>
      showProgress(signedCount, totalCount, `${formatCount(signedCount)} of ${formatCount(totalCount)} parts signed.`));
    URL.revokeObjectURL(link.href);
    Object.assign(link, { href: URL.createObjectURL(receipt), download: `${deposit.file.name}.receipt` });
  });
  setText("receipt-summary", hasReceipt
    ? "Save the receipt too, before you leave this page. It has the dated signatures of at least five holders, as evidence that they had your file today."
    : "The link works, but there is no receipt yet.");
  setVisible("receipt", hasReceipt);
  setVisible("retry-receipt", !hasReceipt);
  setVisible("done-actions", true);
  getElement("done-title").focus();
}

function resetDeposit() {
  getElement("file").value = "";
  chooseFile();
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

// lookup is null, or has the root, the session and the check of the deposit that the page shows.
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

function describeCheck(check) {
  if (check.withheldCount > 0) return withheldVerdict;
  if (check.missingCount > 0) return describeAbsence(check.checkedCount > 1);
  if (check.unknownCount > 0) return unknownVerdict;
  const { proverCount } = check, time = new Date().toLocaleTimeString([], { timeStyle: "short" });
  const title = `${proverCount} of ${groupSize} holders ${proverCount === 1 ? "has" : "have"} just proved that they keep it.`;
  const scope = !check.isComplete ? ` This is the lowest count among ${formatCount(check.checkedCount)} of its parts, chosen at random.`
    : check.checkedCount > 2 ? ` This is the lowest count among all of its ${formatCount(check.checkedCount)} parts.` : "";
  if (check.unsavedCount > 0) {
    return { tone: "warning", title, proverCount, detail: `That is too few to count as safe. Some may be offline, so check again later.${scope}` };
  }
  const margin = proverCount < groupSize ? " Five are enough, and the archive replaces holders that stay away." : "";
  return { tone: "good", title, proverCount, detail: `Each read its copy to answer, at ${time}.${margin}${scope}` };
}

function describeLookupError(error, isRootPresent) {
  if (error.status === 451) return withheldVerdict;
  if (error.code === "not_found") return describeAbsence(isRootPresent);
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
  const current = lookup, { root, session, check } = current;
  showVerdict({ title: "Asking the holders for proof…" });
  setVisible("check-all", false);
  getElement("result-name").focus();
  let verdict;
  try {
    const content = current.content ??= await describeDeposit(session, root);
    if (current !== lookup) return;
    showContent(content);
    do {
      await check.checkNextBatch(session);
      verdict = describeCheck(check);
      if (current === lookup && maxBlockCount > sampleBlockCount) setText("verdict-detail", `${formatCount(check.checkedCount)} parts checked.`);
    } while (!check.isComplete && check.checkedCount < maxBlockCount && verdict.proverCount !== undefined);
  } catch (error) {
    verdict = describeLookupError(error, !error.message.includes(root.key));
  }
  if (current !== lookup) return;
  showVerdict(verdict);
  if (verdict.isUnreadable) {
    setVisible("download", false);
    if (!current.content?.name) setText("result-name", "Your lookup");
  }
  setVisible("check-all", verdict.proverCount !== undefined && !check.isComplete);
}

function closeLookup() {
  lookup?.session.cancel();
  lookup = null;
  setVisible("result", false);
  setText("lookup-error", "");
}

// startLookup shows the deposit that text refers to, or else invalidMessage.
function startLookup(text, invalidMessage) {
  closeLookup();
  const root = findReference(text);
  if (!root) return setText("lookup-error", invalidMessage);
  history.replaceState(null, "", `#${formatCID(root)}`);
  lookup = { root, session: new Session({ retrySeconds: lookupRetrySeconds }), check: new TreeCheck(root) };
  setText("result-name", "Your lookup");
  setText("result-size", "");
  setVisible("download", false);
  setVisible("result", true);
  continueLookup(sampleBlockCount);
}

const invalidLinkMessage = "That is not the link or the reference of a deposit. Check that you have all of it.";
const lookUpLocation = () => startLookup(location.hash, location.hash ? invalidLinkMessage : "");

async function lookUpReceipt(input) {
  const prefix = await input.files[0]?.slice(0, receiptPrefixBytes).text() ?? "";
  const listValues = field => new Set(Array.from(prefix.matchAll(new RegExp(`"${field}":\\s*"(\\w+)"`, "g")), match => match[1]));
  const roots = listValues("root"), references = roots.size > 0 ? roots : listValues("key");
  input.value = "";
  if (!prefix.includes('"fenwick_receipt"') || references.size === 0) startLookup("", "That file is not a receipt.");
  else if (references.size > 1) startLookup("", 'That receipt lists several separate files. Look up each by its key, or use "fenwick check".');
  else startLookup([...references][0], "That file is not a receipt.");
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
addListener("retry-receipt", "click", requestReceipt);
addListener("deposit-another", "click", resetDeposit);
addListener("copy-link", "click", copyLink);
addListener("lookup-form", "submit", () => startLookup(getElement("reference").value, invalidLinkMessage));
addListener("receipt-file", "change", lookUpReceipt);
addListener("check-again", "click", () => startLookup(formatCID(lookup.root)));
addListener("check-all", "click", () => continueLookup(Infinity));
addEventListener("hashchange", lookUpLocation);
addEventListener("beforeunload", event => depositSession && event.preventDefault());

chooseFile(); // A reload may keep the choice.
lookUpLocation();
const access = await getDepositAccess();
if (access === "token") showTokenField();
if (access === "closed") {
  setVisible("deposit-form", false);
  setVisible("deposit-closed", true);
}
