#!/usr/bin/env node
// Credits the deposits to one script, by the client's --api. It needs Node.js 18, and no package.
//
//     tessera-client follow --roster roster.toml --state state --api 8406 &
//     examples/deposits.mjs http://127.0.0.1:8406 books.json AFTER_HASH SCRIPT_IN_HEX [CONFIRMATIONS]
//
// It prints "credit TXID:INDEX VALUE" for the blocks above AFTER_HASH, and counts confirmations only
// up to `safe_height`. A kill may repeat the last credits, so key your books by TXID:INDEX. Either
// side may stop at any time: the top block in books.json is all that it needs to go on.
import { createHash } from "node:crypto";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [api, path, after, script, confirmations = 6] = process.argv.slice(2);

function stop(problem) {
  console.error(problem);
  process.exit(1);
}

// The name, value and script of each.
function* outputs(block) {
  let at = 80;
  const take = (bytes) => block.subarray(at, (at += bytes));
  const count = () => {
    const first = take(1)[0];
    return first < 253 ? first : take(1 << (first - 252)).readUIntLE(0, first === 253 ? 2 : 4);
  };
  const times = (number, read) => Array.from({ length: number }, read);
  const sha256 = (bytes) => createHash("sha256").update(bytes).digest();
  for (let left = count(); left > 0; left--) {
    const version = take(4);
    const hasWitnesses = block[at] === 0;
    const begin = (at += hasWitnesses ? 2 : 0);
    const inputs = times(count(), () => [take(36), take(count() + 4)]);
    const paid = times(count(), () => [take(8), take(count())]);
    const body = block.subarray(begin, at);
    if (hasWitnesses) inputs.forEach(() => times(count(), () => take(count())));
    const txid = sha256(sha256(Buffer.concat([version, body, take(4)]))).reverse();
    for (const [index, [value, to]] of paid.entries())
      yield [`${txid.toString("hex")}:${index}`, value.readBigUInt64LE(), to.toString("hex")];
  }
}

// Status 503 means "try again", and any other refusal needs a person.
async function get(page) {
  const response = await fetch(api + page);
  if (response.ok) return response;
  const problem = await response.text();
  if (response.status !== 503) stop(problem);
  throw new Error(problem);
}

async function* events(top) {
  let text = "";
  for await (const more of (await get(`/events?after=${top}`)).body.pipeThrough(
    new TextDecoderStream(),
  )) {
    const lines = (text + more).split("\n");
    text = lines.pop();
    for (const line of lines) if (line.startsWith("data:")) yield JSON.parse(line.slice(5));
  }
}

function save(books) {
  const draft = fs.openSync(`${path}.new`, "w");
  fs.writeFileSync(draft, JSON.stringify(books));
  fs.fsyncSync(draft);
  fs.closeSync(draft);
  fs.renameSync(`${path}.new`, path);
}

async function follow(books) {
  let safe = 0;
  for await (const line of events(books.top)) {
    if (line.event === "risk") {
      safe = line.safe_height;
    } else if (line.event === "connect") {
      const block = Buffer.from(await (await get(`/block/${line.hash}`)).arrayBuffer());
      for (const [name, value, to] of outputs(block))
        if (to === script.toLowerCase()) books.waiting.push([line.height, `${name} ${value}`]);
      Object.assign(books, { top: line.hash, height: line.height });
    } else if (line.event === "disconnect") {
      if (line.height <= books.creditedUpTo)
        stop(`block ${line.hash} is undone, and its deposits were credited`);
      Object.assign(books, { top: line.parent, height: line.height - 1 });
      books.waiting = books.waiting.filter(([height]) => height <= books.height);
    } else {
      continue;
    }
    const confirmed = Math.min(safe, books.height) + 1 - confirmations;
    while (books.waiting.length > 0 && books.waiting[0][0] <= confirmed) {
      const [height, deposit] = books.waiting.shift();
      books.creditedUpTo = height;
      fs.writeSync(1, `credit ${deposit}\n`);
    }
    save(books);
  }
}

if (!/^([0-9a-f]{2})+$/i.test(script ?? "") || !(confirmations >= 1))
  stop("usage: deposits.mjs URL BOOKS AFTER_HASH SCRIPT_IN_HEX [CONFIRMATIONS]");
for (;;) {
  const books = fs.existsSync(path)
    ? JSON.parse(fs.readFileSync(path))
    : { top: after, height: 0, creditedUpTo: 0, waiting: [] };
  await follow(books).catch((error) => console.error(`paused: ${error.message.trim()}`));
  await sleep(1000);
}
