// Connects node-postgres to the first live proxy. The argument is the output of
// `baton tenant url NAME --format node`.
const { setTimeout: sleep } = require("timers/promises");
const { Pool } = require("pg");

const ATTEMPT_TIMEOUT_MS = 2000;
const TOTAL_TIMEOUT_MS = 12000;

const pools = process.argv[2].split(/\s+/).map((connectionString) =>
  new Pool({ connectionString, connectionTimeoutMillis: ATTEMPT_TIMEOUT_MS }).on("error", console.error));
let preferredIndex = 0;

async function connectToLiveProxy() {
  const deadline = Date.now() + TOTAL_TIMEOUT_MS;
  for (let index = preferredIndex; ; index = (index + 1) % pools.length) {
    try {
      const client = await pools[index].connect();
      preferredIndex = index;
      return client;
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(50);
    }
  }
}

const startTime = Date.now();
connectToLiveProxy().then(async (client) => {
  const { rows } = await client.query("SELECT current_database() AS name");
  console.log(rows[0].name, (Date.now() - startTime) / 1000);
  client.release();
  await Promise.all(pools.map((pool) => pool.end()));
});
