// Counts until another thread says stop, after so many milliseconds.
const { Worker, isMainThread, workerData } = require("worker_threads");

if (isMainThread) {
  const flag = new Int32Array(new SharedArrayBuffer(4));
  new Worker(__filename, { workerData: { flag, wait: Number(process.argv[2]) } });
  let turns = 0;
  while (!Atomics.load(flag, 0)) turns++;
  console.log("done");
  console.error(turns);
} else {
  setTimeout(() => Atomics.store(workerData.flag, 0, 1), workerData.wait);
}
