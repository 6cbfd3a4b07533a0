// The deposit page's entry point, and the half of it that deposits a file.

import { GatewayError, getDepositAccess, Session } from "./deposit-client.js";
import { removeOldDownloads } from "./deposit-download.js";
import { closeLookup, isDownloading, lookUpLocation } from "./deposit-lookup.js";
import { SecretError } from "./deposit-secrets.js";
import { Deposit, QuotaError } from "./deposit-upload.js";
import { addListener, describeError, describeWait, formatBytes, formatCount, getElement, setText, setVisible } from "./deposit-view.js";

const isFileUnreadable = error => error instanceof DOMException && error.name !== "AbortError";

function describeDepositError(error) {
  if (error.name === "AbortError") return "Stopped. What has been sent stays in the archive.";
  if (isFileUnreadable(error)) return "The file could not be read. It may have changed or moved, so choose it again.";
  if (error instanceof SecretError) return `This file has ${error.kind}, so none of it was sent. Anyone could use that secret, and a deposit cannot be taken back.`;
  if (error instanceof QuotaError) {
    return `This needs ${formatBytes(error.neededBytes)}, and this access code's allowance has ${formatBytes(error.remainingBytes)} left, ` +
      "so it was not sent. Choose a smaller file, or ask whoever runs this site for more.";
  }
  return describeError(error);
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
  getElement("allow-secret").checked = false;
  setVisible("secret-field", false);
}

function showProgress(doneCount, totalCount, detail) {
  Object.assign(getElement("progress"), { max: Math.max(1, totalCount), value: doneCount });
  setText("progress-detail", detail);
}

// runDepositStep shows the progress of step, and returns its error, or null. After a stop, waitCode is that of what it waited for.
async function runDepositStep(title, step) {
  const token = getElement("token").value.trim();
  let waitCode;
  const reportWait = errors => {
    if (!session.signal.aborted) waitCode = errors[0]?.code;
    setText("progress-wait", describeWait(errors, session));
  };
  const session = depositSession = new Session({ token, reportWait });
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
    setText("deposit-error", describeDepositError(error));
    return Object.assign(error, { waitCode });
  } finally {
    session.cancel();
    depositSession = null;
    setVisible("deposit-progress", false);
  }
}

async function startDeposit() {
  setVisible("deposit-form", false);
  const { file } = deposit;
  const failure = await runDepositStep(`Depositing ${file.name}`, async session => {
    const allowsSecrets = getElement("allow-secret").checked, activity = allowsSecrets ? "Reading it." : "Looking for private keys in it.";
    await deposit.prepareFile(session, (readBytes, totalBytes) => showProgress(readBytes, totalBytes, `${activity} Nothing has been sent yet.`), allowsSecrets);
    await deposit.saveFile(session, (savedBytes, totalBytes) =>
      showProgress(savedBytes, totalBytes, `${formatBytes(savedBytes)} of ${formatBytes(totalBytes)} saved. Keep this page open.`));
  });
  if (failure) {
    const isUnreadable = isFileUnreadable(failure);
    if (failure instanceof SecretError) {
      setText("secret-label", `Publish the secret in “${file.name}” for good`);
      setVisible("secret-field", true);
    }
    if (isUnreadable) { // A browser reports no change if the same file is chosen again.
      clearFile();
      setText("deposit-error", describeDepositError(failure));
    }
    setVisible("deposit-form", true);
    setText("deposit-button", deposit?.hasStarted ? "Continue" : "Deposit");
    getElement(isUnreadable || failure instanceof SecretError ? "file" : "deposit-button").focus();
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
  setVisible("unnotarized-receipt", [failure?.code, failure?.waitCode].includes("not_notarized"));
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

addListener("file", "change", chooseFile);
addListener("deposit-form", "submit", startDeposit);
addListener("cancel", "click", () => depositSession?.cancel());
addListener("receipt-form", "submit", () => requestReceipt());
addListener("unnotarized-receipt", "click", () => requestReceipt(true));
getElement("receipt").addEventListener("click", () => { lacksReceipt = false; });
addListener("deposit-another", "click", resetDeposit);
addListener("copy-link", "click", copyLink);
addEventListener("beforeunload", event => (depositSession || lacksReceipt || isDownloading()) && event.preventDefault());

chooseFile(); // A reload may keep the choice.
lookUpLocation();
const access = await getDepositAccess();
if (access === "token") showTokenField();
if (access === "closed") {
  setVisible("deposit-form", false);
  setVisible("deposit-closed", true);
}
await removeOldDownloads();
