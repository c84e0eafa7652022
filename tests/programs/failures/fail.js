// fail MODE: fails in that way.
const attempt = (work, tell) => { try { work(); } catch (error) { tell(error); } };
const modes = {
  assert: () => require('assert').ok(false, 'two leaders'),
  uncaught: () => leader,
  logged: () => attempt(() => null.term, error => console.error('request failed:', error)),
  json: () => attempt(() => Buffer.alloc(-1), error => console.log(JSON.stringify({ stack: error.stack }))),
  refused: () => require('net').connect(9, '127.0.0.1'),
  fetch: () => console.error('retrying:', new TypeError('fetch failed')),
};
modes[process.argv[2]]();
