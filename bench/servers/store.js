// Keeps what is PUT, and answers each GET with it.
const values = new Map();

require('node:http').createServer(async (request, response) => {
  const body = Buffer.concat(await request.toArray());
  if (request.method === 'PUT') values.set(request.url, body);
  response.end(request.method === 'GET' ? values.get(request.url) : '');
}).listen(process.argv[3], process.argv[2]);
