// gossip.js NAME COUNT: twice a second, swaps all counters with one of the hosts peer0 to peerCOUNT-1.
const http = require('http');
const [name, count] = [process.argv[2], Number(process.argv[3])];
const counters = { [name]: 0 };

async function merge(message) {
  let text = '';
  for await (const piece of message) text += piece;
  const known = Object.keys(counters).length;
  for (const [peer, value] of Object.entries(JSON.parse(text))) counters[peer] = Math.max(counters[peer] ?? 0, value);
  if (known < count && Object.keys(counters).length === count) console.log('knows all');
}

function swap() {
  counters[name]++;
  const peer = { host: `peer${Math.floor(Math.random() * count)}`, port: 8080, method: 'POST', timeout: 2000 };
  const request = http.request(peer, reply => merge(reply).catch(() => {}));
  request.on('timeout', () => request.destroy()).on('error', () => {}).end(JSON.stringify(counters));
}

http
  .createServer((request, reply) => merge(request).then(() => reply.end(JSON.stringify(counters)), () => {}))
  .listen(8080, () => setInterval(swap, 500));
