// One driver's side of comparison.drivers, which describes the arguments and the output.
const { Client } = require("pg");

const [url, operation, statement, repetitionCount] = process.argv.slice(2);

async function openClient() {
  const client = new Client({ connectionString: url.replace("sslmode=require", "sslmode=no-verify") });
  await client.connect();
  return client;
}

async function main() {
  const sharedClient = await openClient();
  for (let index = 0; index < Number(repetitionCount); ++index) {
    const startTime = performance.now();
    const client = operation === "connect" ? await openClient() : sharedClient;
    const { rows } = await client.query(statement);
    if (client !== sharedClient) await client.end();
    console.log((performance.now() - startTime) / 1000, rows.length);
  }
  await sharedClient.end();
}

main();
