// The one retry policy of the deposit page: uploads, receipts, checks, downloads and single requests all pass through runQueue.

const minBackoffMilliseconds = 250, maxBackoffMilliseconds = 5000;
// While maxFailedCount items have failed, a queue takes no new ones, which bounds its memory.
const maxFailedCount = 4096;

const computeDelay = (error, failureCount) => 1000 * error.retryAfterSeconds +
  Math.min(minBackoffMilliseconds * 2 ** failureCount, maxBackoffMilliseconds) * (1 + Math.random()) / 2;

// runQueue passes each item of takeItem to attempt, in arrays of up to batchSize, and returns the errors of those that it has given up.
// takeItem returns undefined if it has none, and is asked again after each attempt. An item is a small description, never content.
// attempt resolves to undefined, or to an array with an error at the index of each item that has failed. A rejection fails them all.
//
// An error with the scope "record" sets its item aside, and the others go on. One with the scope "site" delays the whole queue.
// Either is retried for session.retryMilliseconds: the first from the item's first failure, the second from the site's last answer.
// Any other error ends the queue, and cancels session.
export async function runQueue(session, { takeItem, attempt, batchSize = 1, getConcurrency = () => 1 }) {
  // An entry is in failed from a failure of its record until its success, and in postponed while it waits only for the site.
  const failed = new Set(), postponed = [], expiredErrors = [];
  let runningCount = 0, retryingCount = 0, succeededAt = performance.now(), outage = null, fatalError = null, wake = () => {};

  function takeNewEntries() {
    const entries = postponed.splice(0, batchSize);
    while (entries.length < batchSize && failed.size + expiredErrors.length < maxFailedCount) {
      const item = takeItem();
      if (item === undefined) break;
      entries.push({ item, failureCount: 0 });
    }
    return entries;
  }

  function noteOutage(error, now) {
    outage ??= { startedAt: now, failureCount: 0, dueAt: now };
    outage.error = error;
    if (now >= outage.dueAt) outage.dueAt = now + computeDelay(error, outage.failureCount++);
    if (now - outage.startedAt >= session.retryMilliseconds) fatalError ??= error;
  }

  function settleEntry(entry, error, now) {
    entry.isRunning = false;
    if (!error) {
      succeededAt = now;
      failed.delete(entry);
    } else if (error.scope === "site") {
      noteOutage(error, now);
      if (!failed.has(entry)) postponed.push(entry);
    } else if (error.scope !== "record") {
      fatalError ??= error;
    } else if (now - (entry.failedAt ??= now) >= session.retryMilliseconds) {
      failed.delete(entry);
      expiredErrors.push(error);
    } else {
      failed.add(Object.assign(entry, { error, dueAt: now + computeDelay(error, entry.failureCount++) }));
    }
  }

  async function runAttempt(entries, isRetry) {
    runningCount++;
    retryingCount += isRetry;
    for (const entry of entries) entry.isRunning = true;
    const errors = await attempt(entries.map(entry => entry.item)).catch(error => entries.map(() => error)) ?? [];
    const now = performance.now();
    if (!errors.some(error => error?.scope === "site")) outage = null;
    entries.forEach((entry, index) => settleEntry(entry, errors[index], now));
    // Once an item has expired without any success meanwhile, the remaining ones would each wait as long.
    if (now - succeededAt >= session.retryMilliseconds) fatalError ??= expiredErrors[0] ?? null;
    runningCount--;
    retryingCount -= isRetry;
    wake();
  }

  // startAttempts returns the time at which another one is due. A retry may wait seconds for its holders, so it runs beside the new items.
  function startAttempts(now) {
    if (outage && now < outage.dueAt) return outage.dueAt;
    const limit = getConcurrency();
    for (let entries; runningCount - Math.min(retryingCount, limit > 1) < limit && (entries = takeNewEntries()).length > 0;) runAttempt(entries, false);
    const idle = [...failed].filter(entry => !entry.isRunning).sort((first, second) => first.dueAt - second.dueAt);
    while (idle.length > 0 && (runningCount < limit || limit > 1 && retryingCount === 0)) {
      if (idle[0].dueAt > now) return idle[0].dueAt;
      runAttempt(idle.splice(0, batchSize), true);
    }
    return Infinity;
  }

  const wakeAtAbort = () => wake();
  session.signal.addEventListener("abort", wakeAtAbort);
  try {
    for (;;) {
      if (fatalError) session.cancel(fatalError);
      session.signal.throwIfAborted();
      const dueAt = startAttempts(performance.now());
      if (runningCount + failed.size + postponed.length === 0) return expiredErrors;
      session.reportWait(outage ? [outage.error] : Array.from(failed, entry => entry.error));
      let timer;
      await new Promise(resolve => {
        wake = resolve;
        if (dueAt < Infinity) timer = setTimeout(resolve, dueAt - performance.now());
      });
      clearTimeout(timer);
    }
  } finally {
    session.signal.removeEventListener("abort", wakeAtAbort);
    session.reportWait([]);
  }
}

// completeQueue is runQueue for a job that needs every item.
export async function completeQueue(session, job) {
  const [error] = await runQueue(session, job);
  if (error) throw error;
}

// createTaker returns a takeItem for the elements of iterable.
export function createTaker(iterable) {
  const iterator = iterable[Symbol.iterator]();
  return () => iterator.next().value;
}

// retryRequest returns the result of send, which makes one attempt.
export async function retryRequest(session, send) {
  let result;
  await completeQueue(session, { takeItem: createTaker([send]), attempt: async () => { result = await send(); } });
  return result;
}
