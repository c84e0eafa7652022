// A server that sends each body back compressed, and a client that checks what it unpacks.
const crypto = require('node:crypto');
const http = require('node:http');
const zlib = require('node:zlib');

const PORT = 8080;

function serve() {
  http.createServer((request, response) => {
    response.setHeader('Content-Encoding', 'gzip');
    request.pipe(zlib.createGzip()).pipe(response);
  }).listen(PORT);
}

async function roundTrip(host, bytes) {
  const body = crypto.randomBytes(bytes).toString('hex');
  const response = await fetch(`http://${host}:${PORT}/`, { method: 'POST', body });
  return (await response.text()) === body;
}

async function ask(host) {
  const trips = Array.from({ length: 40 }, (_, index) => roundTrip(host, 1000 * (index + 1)));
  const whole = (await Promise.all(trips)).filter(Boolean);
  console.log(whole.length, 'bodies came back whole');
}

if (process.argv[2] === 'serve') serve();
else ask(process.argv[3]);
