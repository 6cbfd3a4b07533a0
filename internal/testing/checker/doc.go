// Package checker tests the promises P1 to P7 of docs/promises.md from outside the product.
//
// It imports no other package of this module. It has its own placement, log parser and proof code, written from the
// documentation, and reaches nodes only through the fenwick command, HTTP, signals and data directories.
//
// Recording and judging are separate steps. Run and Record write a history; Judge is a pure function of that history
// and the prune logs, so a kept directory can be judged again at any time.
package checker
