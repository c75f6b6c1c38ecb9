const { readFileSync } = require("fs");
const { setTimeout: sleep } = require("timers/promises");
const { Pool } = require("pg");

const [url, certificateFile, table] = process.argv.slice(2);
const { username: user, password, hostname: host, port, pathname } = new URL(url);
// node-postgres passes no host name to TLS for an IP address, so it is named explicitly.
const ssl = { ca: readFileSync(certificateFile), host };
const pool = new Pool({ user, password, host, port, database: pathname.slice(1), ssl, max: 4 });
let nextRowId = 0;
let shouldStop = false;

async function insertRows() {
  for (; !shouldStop; await sleep(2)) {
    const rowId = nextRowId++;
    const { rows } = await pool.query(`INSERT INTO ${table} VALUES ($1, baton.get_term()) RETURNING term`, [rowId]);
    console.log(`${rowId} ${rows[0].term}`);
  }
}

process.stdin.on("end", () => (shouldStop = true)).resume();
Promise.all([1, 2, 3, 4].map(insertRows)).then(() => pool.end());
