# Bulk transfers and new connections through drivers

**Question.** Which of `COPY`, large results, wide rows and new connections is furthest behind a direct connection to the peer?

`./baton bench comparison.drivers baton,shared_buffers=512MB,retention=1min peer,shared_buffers=512MB,huge_pages=off --peer-wal-mb 256` ran three alternating
rounds with TLS. **All processes shared 4 cores of a busy machine**, which penalizes the system that uses more CPU time. These are milliseconds, after the change below.

| Case | Driver | Baton | Peer |
| --- | --- | --- | --- |
| `COPY FROM`, 200,000 rows of 100 bytes | psycopg | 399 (348–412) | 276 (262–313) |
| | JDBC | 378 (358–478) | 401 (349–621) |
| `COPY TO` | psycopg | 722 (720–978) | 890 (810–1,104) |
| | JDBC | 123 (117–220) | 81 (79–88) |
| The same rows as a result | psycopg | 1,095 (1,017–1,117) | 940 (851–1,157) |
| | JDBC | 119 (110–156) | 100 (72–155) |
| | node-postgres | 252 (240–254) | 262 (239–348) |
| **200 rows of 256 kB** | psycopg | 336 (211–351) | 152 (136–156) |
| | JDBC | 174 (130–227) | 117 (99–143) |
| | node-postgres | 199 (171–214) | 189 (179–205) |
| A new connection and `SELECT 1` | psycopg | 11 (10–13) | 18 (13–18) |
| | JDBC | 19 (17–22) | 23 (23–24) |
| | node-postgres | 25 (24–37) | 37 (37–39) |

**The worst gap, wide rows at up to 2.2 times the peer's time, is not fixed.** The relay thread has 48% of the servers' samples, the gateway 30% and the backend 21%.
Half of the relay thread's time is OpenSSL, which decrypts the link and encrypts for the client, 22% is the kernel, and 12% are copies. Avoiding the two copies in
`ClientSession` would save an estimated 5%, and AES-128 for clients is only 11% faster than AES-256 in `openssl speed`. Neither was built. One session is limited to about
500 MB/s by that thread.

**`COPY TO`** was the second worst. The proxy now forwards consecutive CopyData messages together, like rows. Its three functions that handle messages had 6% of the relay
thread's samples, and have about 2%, in one profile each. The elapsed time changed by less than the noise.
