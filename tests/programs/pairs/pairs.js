// Pairs of different bugs of one kind: `pairs.js KIND a|b`.
const assert = require('assert');
const [kind, way] = process.argv.slice(2);

function check() {
  if (kind === 'equal') assert.strictEqual(90, 100);
  if (kind === 'deep') assert.deepStrictEqual([...Array(40).keys()], []);
  if (kind === 'plain' || kind === 'cause') throw new Error('bad state');
  undefined.page;
}
function compact() { check(); }
function replicate() { check(); }

try {
  (way === 'a' ? compact : replicate)();
} catch (error) {
  if (kind === 'json') console.log(JSON.stringify({ stack: error.stack, level: 50 }));
  else if (kind === 'margin') error.stack.split('\n').forEach((line) => console.log(`[db] ${line}`));
  else if (kind === 'cause') throw new Error('the job has failed', { cause: error });
  else throw error;
}
