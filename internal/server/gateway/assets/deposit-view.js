// What the two halves of the deposit page share. Names and messages enter the page only through textContent.

import { GatewayError } from "./deposit-client.js";

const maxListedCount = 3, positionDigitCount = 8;

export const getElement = id => document.getElementById(id);
export const setVisible = (id, isVisible) => { getElement(id).hidden = !isVisible; };
export const formatCount = count => count.toLocaleString("en");

// setText leaves an equal text in place, so that a screen reader does not repeat it.
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

export function addListener(id, type, handle) {
  getElement(id).addEventListener(type, event => {
    event.preventDefault();
    handle(event.target);
  });
}

export function formatBytes(byteCount) {
  const units = [byteCount === 1 ? "byte" : "bytes", "kB", "MB", "GB", "TB"];
  const index = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** index).toFixed(index === 0 ? 0 : 1)} ${units[index]}`;
}

export function formatList(texts, maxCount = maxListedCount) {
  const listed = [...texts].sort().slice(0, maxCount).join(", ");
  return texts.length > maxCount ? `${listed} and ${formatCount(texts.length - maxCount)} more` : listed;
}

// describeWait says what the errors that session retries wait for, and for whom.
export function describeWait(errors, session) {
  if (errors.length === 0) return "";
  const [{ scope, status, code }] = errors, limit = `The page keeps trying for ${Math.ceil(session.retryMilliseconds / 60_000)} minutes.`;
  if (code === "busy" && scope === "site") return "This site is busy or limits the rate, so this takes longer.";
  if (scope === "site") return `${status === 408 ? "Your connection is too slow at the moment." : "Waiting for this site to answer again. Nothing is lost."} ${limit}`;
  const members = [...new Set(errors.flatMap(error => error.awaitedMembers))].map(position => position.slice(0, positionDigitCount));
  const role = errors.every(error => error.code === "not_notarized") ? "notaries" : "holders";
  const subject = errors.length === 1 ? "1 part waits" : `${formatCount(errors.length)} parts wait`;
  return `${subject} for ${role} that are not answering${members.length > 0 ? `: ${formatList(members, 7)}` : ""}. ${limit}`;
}

export function describeError(error) {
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
