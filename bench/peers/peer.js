// One peer of scenario.yaml's network, in Node.js.
const assert = require("node:assert");
const { createHash } = require("node:crypto");
const http = require("node:http");
const { json } = require("node:stream/consumers");
const { setTimeout: sleep } = require("node:timers/promises");

const [peers, rounds] = process.argv.slice(2).map(Number);

function makeBlock(number) {
  return { number, text: createHash("sha256").update(String(number)).digest("hex").repeat(64) };
}

async function main() {
  await sleep(10000);
  for (let round = 0; round < rounds; round++) {
    const peer = Math.floor(peers * Math.random() ** 4);
    const number = Math.floor(Math.random() * 1e6);
    const url = `http://peer${peer}:8000/${number}`;
    const response = await new Promise((resolve) => http.get(url, { agent: false }, resolve));
    assert.deepStrictEqual(await json(response), makeBlock(number));
    await sleep(250);
  }
  console.log("all blocks were right");
}

http
  .createServer((request, response) => response.end(JSON.stringify(makeBlock(Number(request.url.slice(1))))))
  .listen(8000, "0.0.0.0", main);
